package ratelimit

import (
	"bytes"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/ratelimit/ratelimitpb"
	"github.com/wilvane/tidemark/internal/rpc"
)

// A node reports the rows of one limit at most once per reportInterval.
const reportInterval, reportTimeout = 50 * time.Millisecond, time.Second

var usageMethod = rpc.NewMethod[ratelimitpb.Usage, ratelimitpb.Balance](56)

// bucket is the token bucket of one limit, and holds the rows of at most one second. The leader of the span's first shard has the
// cluster's. Any other node has a copy, which each of its reports corrects, and which it enforces alone if they fail.
type bucket struct {
	span          keyspan.Span
	rowsPerSecond float64
	// balance is the number of rows at updateTime. Requests are served while it is positive, so the last one leaves a debt.
	balance    float64
	updateTime time.Duration
	// isReporting is set during a report and the interval after it.
	unreportedCount int64
	isReporting     bool
}

func (bucket *bucket) getBalance(now time.Duration) float64 {
	return min(bucket.balance+(now-bucket.updateTime).Seconds()*bucket.rowsPerSecond, bucket.rowsPerSecond)
}

func (bucket *bucket) subtractRows(rowCount int64, now time.Duration) {
	bucket.balance, bucket.updateTime = bucket.getBalance(now)-float64(rowCount), now
}

// chargeRows takes rowCount, which may be negative, from the node's bucket, and later from the cluster's.
func (enforcer *Enforcer) chargeRows(charged *bucket, rowCount int64) {
	charged.subtractRows(rowCount, enforcer.options.Loop.GetMonotonicTime())
	charged.unreportedCount += rowCount
	if !charged.isReporting {
		enforcer.reportUsage(charged)
	}
}

func (enforcer *Enforcer) reportUsage(reported *bucket) {
	options := &enforcer.options
	owner := identity.NodeID(options.Routes.Find(reported.span.Start).GetLeaderNodeId())
	rowCount := reported.unreportedCount
	reported.unreportedCount, reported.isReporting = 0, rowCount != 0 && owner != 0 && owner != options.Endpoint.GetNodeID()
	if !reported.isReporting {
		return
	}
	usage := &ratelimitpb.Usage{StartKey: reported.span.Start, RowCount: rowCount}
	usageMethod.Call(options.Endpoint, owner, usage, reportTimeout, func(balance *ratelimitpb.Balance, _ error) {
		if balance.GetHasLimit() {
			reported.balance, reported.updateTime = balance.RowCount-float64(reported.unreportedCount), options.Loop.GetMonotonicTime()
		}
		options.Loop.Schedule(reportInterval, func() { enforcer.reportUsage(reported) })
	})
}

func (enforcer *Enforcer) handleUsage(_ identity.NodeID, usage *ratelimitpb.Usage, respond func(*ratelimitpb.Balance)) {
	found, now := enforcer.findBucket(usage.StartKey), enforcer.options.Loop.GetMonotonicTime()
	if found == nil || !bytes.Equal(found.span.Start, usage.StartKey) {
		respond(&ratelimitpb.Balance{})
		return
	}
	found.subtractRows(usage.RowCount, now)
	respond(&ratelimitpb.Balance{HasLimit: true, RowCount: found.getBalance(now)})
}
