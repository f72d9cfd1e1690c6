package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/retention"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// retentionSeedDivisor selects the seeds that have retention policies.
	retentionSeedDivisor = 7
	retentionPeriod      = 250 * time.Millisecond
)

// retentionHistory records the changes of policies, and the purges that leaders have applied for them.
type retentionHistory struct {
	changes    []*retentionChange
	purges     []*shardpb.Receipt
	isRecorded map[string]bool
}

// retentionChange is one call that sets or removes a policy.
type retentionChange struct {
	span               keyspan.Span
	keep               time.Duration
	isRemoval          bool
	startTime, endTime time.Duration
	// policyID is empty unless the call has set a policy and returned.
	policyID string
	// bound is at or above every commit in span that preceded the acknowledgement, and below every later one. Zero means unknown.
	bound uint64
}

// changeRetention makes and records one call, with the retries of a client.
func (cluster *cluster) changeRetention(change *retentionChange, attemptTimeout time.Duration, done func(*pb.Error)) {
	change.startTime, cluster.history.retention.changes = cluster.getTime(), append(cluster.history.retention.changes, change)
	span := pb.NewSpan(change.span)
	id := cluster.newSealRequest(span).Id
	var fence *pb.Fence
	finish := func(failure *pb.Error) {
		if change.endTime != 0 {
			return
		}
		change.endTime = cluster.getTime()
		cluster.printEvent("retention change %+v: %v", *change, failure)
		cluster.countOutcome("retention change", failure)
		if failure == nil {
			cluster.requestSealFence(span, func(later *pb.Fence) { change.bound = later.Token })
		}
		done(failure)
	}
	sendAttempt := func(sentFence *pb.Fence) {
		if change.endTime != 0 {
			return
		}
		fence = sentFence
		call := retention.Change{Request: &pb.ChangeRetentionRequest{Span: span, Id: id, Fence: fence}, IsRemoval: change.isRemoval, Keep: change.keep}
		cluster.callAnyNode(func(gateway *node.Node) {
			gateway.Purges.Retention.ChangePolicy(call, func(response *pb.ChangeRetentionResponse, failure *pb.Error) {
				if failure == nil || failure.Code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
					change.policyID = cmp.Or(change.policyID, response.GetPolicy().GetId())
					cluster.world.Schedule(time.Microsecond, func() { finish(failure) })
				} else if failure.Code == pb.ErrorCode_ERROR_CODE_STALE_FENCE {
					fence = nil
				}
			})
		}, func(*pb.Error) {})
	}
	for index := range time.Duration(sealAttemptCount) {
		cluster.world.Schedule(index*attemptTimeout, func() {
			if change.endTime == 0 && fence == nil {
				cluster.requestSealFence(span, sendAttempt)
			} else {
				sendAttempt(fence)
			}
		})
	}
	cluster.world.Schedule(sealAttemptCount*attemptTimeout, func() {
		finish(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no attempt has succeeded"))
	})
}

// scheduleRetention sets, replaces and removes the policies of random spans.
func (cluster *cluster) scheduleRetention() {
	cluster.scheduleRepeated(cluster.loadDuration/10, func() {
		change := &retentionChange{span: cluster.drawSpan().GetKeySpan(), isRemoval: cluster.random.IntN(5) == 0}
		if earlier := cluster.history.retention.changes; len(earlier) > 0 && cluster.random.IntN(2) == 0 {
			change.span = drawElement(cluster.random, earlier...).span
		}
		if !change.isRemoval {
			change.keep = drawElement(cluster.random, 0, time.Millisecond, time.Millisecond, 300*time.Millisecond, time.Hour)
		}
		cluster.changeRetention(change, drawDuration(cluster.random, 20*time.Millisecond, time.Second), func(*pb.Error) {})
	})
}

// observeRetention adds the purges of policies to the history. A receipt stays in its shard until a leader has seen it.
func (cluster *cluster) observeRetention(observed *machine) {
	history, process := &cluster.history.retention, observed.process
	observed.node.Store.Subscribe(store.Observer{OnLeaderState: func(_ identity.ShardID, state *shard.State) {
		for _, receipt := range state.Receipts {
			if receipt.PolicyId == "" || history.isRecorded[receipt.GetPurgeID()] || !process.IsAlive() || !observed.isInCluster() {
				continue
			}
			history.isRecorded[receipt.GetPurgeID()], history.purges = true, append(history.purges, receipt)
			record := &checker.Write{
				EndTime: cluster.getTime(), RangeDeletes: []checker.Span{convertSpan(receipt.Spans[0])},
				Cutoff: receipt.Cutoff, Commit: receipt.CommitTimestamp, Outcome: checker.OutcomeAcknowledged,
			}
			cluster.history.writes, cluster.history.acknowledged = append(cluster.history.writes, record), append(cluster.history.acknowledged, record)
			cluster.counts["purges of retention policies"]++
			cluster.printEvent("purge of %s: %+v", receipt.PolicyId, *record)
			cluster.checkPurgeAge(receipt)
		}
	}})
}

// listSources returns the calls that may have set the policy of receipt.
func (history *retentionHistory) listSources(receipt *shardpb.Receipt) []*retentionChange {
	commit, _ := pb.ParsePolicyID(receipt.PolicyId)
	return slices.DeleteFunc(slices.Clone(history.changes), func(change *retentionChange) bool {
		return change.keep == 0 || pb.MakePolicyID(change.span, commit) != receipt.PolicyId || change.policyID != "" && change.policyID != receipt.PolicyId
	})
}

// checkPurgeAge requires that the purge of a policy stays in its span, and removes no young row, whatever the wall clocks.
// Only right wall clocks also bound its cutoff.
func (cluster *cluster) checkPurgeAge(receipt *shardpb.Receipt) {
	hasRightMonotonicClocks := cluster.skippedTime == 0 && cluster.clockRate <= 1
	hasRightClocks := 2*len(cluster.observed.hadWrongClock) < cluster.getReplicationFactor() && hasRightMonotonicClocks
	span, rowAge := receipt.Spans[0].GetKeySpan(), time.Duration(math.MaxInt64)
	isInSpan := func(mutation checker.Mutation) bool { return span.ContainsKey([]byte(mutation.Key)) }
	for _, write := range cluster.history.writes {
		if write.Commit != 0 && write.Commit <= receipt.Cutoff && slices.ContainsFunc(write.Mutations, isInSpan) {
			rowAge = min(rowAge, cluster.getTime()-write.StartTime)
		}
	}
	age := cluster.world.GetWallTime().Sub(hlc.Timestamp(receipt.Cutoff).ToTime())
	if !slices.ContainsFunc(cluster.history.retention.listSources(receipt), func(source *retentionChange) bool {
		return source.span.ContainsSpan(span) && (!hasRightClocks || age >= source.keep+maxClockOffset) &&
			(!hasRightMonotonicClocks || rowAge >= source.keep)
	}) {
		cluster.reportFailure("retention: no policy permits the purge %v, whose cutoff is %v old, and its youngest row %v", receipt, age, rowAge)
	}
}

// checkRetentionOrder requires that no policy purges a key after a later change has taken that key from it.
func (cluster *cluster) checkRetentionOrder() {
	history := &cluster.history.retention
	for _, receipt := range history.purges {
		isSuperseded := func(source *retentionChange) bool {
			return slices.ContainsFunc(history.changes, func(later *retentionChange) bool {
				if later.bound == 0 || later.bound >= receipt.CommitTimestamp || !later.span.Overlaps(receipt.Spans[0].GetKeySpan()) {
					return false
				}
				if later.span.Equal(source.span) {
					return source.endTime != 0 && source.endTime < later.startTime
				}
				return source.span.ContainsSpan(later.span) && !slices.ContainsFunc(history.changes, func(removal *retentionChange) bool {
					return removal.isRemoval && removal.span.Equal(later.span) && (removal.endTime == 0 || removal.endTime >= later.startTime)
				})
			})
		}
		if len(slices.DeleteFunc(history.listSources(receipt), isSuperseded)) == 0 {
			cluster.reportFailure("retention: the purge %v has committed after a change that superseded its policy", receipt)
		}
	}
}
