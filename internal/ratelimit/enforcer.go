// Package ratelimit stores limits on the rows per second of spans, and enforces them on the node that receives a request.
// See journal/rate-limits.md.
package ratelimit

import (
	"cmp"
	"log/slog"
	"math"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
)

// maxEstimatedRowCount bounds what a scan is charged until its page is known.
const maxEstimatedRowCount = 1000

// Options configures an Enforcer.
type Options struct {
	Loop      env.Loop
	Directory *directory.Directory
	Endpoint  *rpc.Endpoint
	Routes    *routing.Cache
	Logger    *slog.Logger
}

// Stats describes an Enforcer.
type Stats struct {
	LimitCount   int
	RefusedCount uint64
}

// Enforcer belongs to the loop.
type Enforcer struct {
	options Options
	// buckets are disjoint, and in key order.
	buckets      []*bucket
	refusedCount uint64
}

// New returns an enforcer that follows the directory's limits.
func New(options Options) *Enforcer {
	enforcer := &Enforcer{options: options}
	options.Directory.WatchSetting(SettingName, enforcer.loadLimits)
	usageMethod.Handle(options.Endpoint, enforcer.handleUsage)
	return enforcer
}

// loadLimits keeps the buckets of unchanged limits.
func (enforcer *Enforcer) loadLimits(encoded []byte) {
	list, failure := decodeLimits(encoded)
	if failure != nil {
		enforcer.options.Logger.Error("no rate limit applies", "error", failure)
	}
	var buckets []*bucket
	for _, limit := range list.GetLimits() {
		span, rate := limit.Span.GetKeySpan(), float64(limit.RowsPerSecond)
		loaded := enforcer.findBucket(span.Start)
		if loaded == nil || !loaded.span.Equal(span) || loaded.rowsPerSecond != rate {
			loaded = &bucket{span: span, rowsPerSecond: rate, balance: rate}
		}
		buckets = append(buckets, loaded)
	}
	enforcer.buckets = buckets
}

// findBucket returns the bucket whose span contains key, or nil.
func (enforcer *Enforcer) findBucket(key []byte) *bucket {
	buckets := enforcer.buckets
	index := sort.Search(len(buckets), func(index int) bool { return buckets[index].span.EndsAfter(key) })
	if index == len(buckets) || !buckets[index].span.ContainsKey(key) {
		return nil
	}
	return buckets[index]
}

// GetStats returns the current counters.
func (enforcer *Enforcer) GetStats() Stats {
	return Stats{LimitCount: len(enforcer.buckets), RefusedCount: enforcer.refusedCount}
}

// AdmitRequest refuses request through respond, or passes it to serve at once.
func (enforcer *Enforcer) AdmitRequest(request *pb.Request, respond func(*pb.Response), serve func(*pb.Request, func(*pb.Response))) {
	if len(enforcer.buckets) > 0 {
		respond = enforcer.chargeRequest(request, respond)
	}
	if respond != nil {
		serve(request, respond)
	}
}

// chargeRequest charges a valid request, and returns the responder with which the caller serves it. That may run on any goroutine.
// If a limit refuses the request, it calls respond and returns nil. It may lower the limit of a scan or multi-scan.
func (enforcer *Enforcer) chargeRequest(request *pb.Request, respond func(*pb.Response)) func(*pb.Response) {
	if request.Scan != nil {
		enforcer.limitPage(request.Scan)
	} else if request.MultiScan != nil {
		enforcer.limitPages(request)
	}
	charges := enforcer.listCharges(request)
	for _, charged := range charges.buckets {
		if charged.getBalance(enforcer.options.Loop.GetMonotonicTime()) <= 0 {
			enforcer.refusedCount++
			// The caller may have no permission to see the limit's bounds.
			failure := pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
				"a span of the request has reached its rate limit of %.0f rows per second", charged.rowsPerSecond)
			failure.IsRateLimited = true
			respond(&pb.Response{Error: failure})
			return nil
		}
	}
	for _, charged := range charges.buckets {
		enforcer.chargeRows(charged, charges.rowCounts[charged])
	}
	if request.Scan == nil && request.MultiScan == nil || len(charges.buckets) == 0 {
		return respond
	}
	// The limits of a multi-scan share its rows as they shared the estimate.
	spanCount := int64(max(len(request.MultiScan.GetSpans()), 1))
	estimatedCount := cmp.Or(spanCount*int64(request.MultiScan.GetLimit()), charges.rowCounts[charges.buckets[0]])
	return func(response *pb.Response) {
		var rowCount int64
		if response.Error == nil {
			rowCount = max(int64(response.Scan.GetRowCount()), spanCount)
		}
		enforcer.options.Loop.Post(func() {
			for _, charged := range charges.buckets {
				enforcer.chargeRows(charged, charges.rowCounts[charged]*rowCount/estimatedCount-charges.rowCounts[charged])
			}
		})
		respond(response)
	}
}

// limitPage ends the page of a limited scan after one second's rows, because the span's other requests wait until it is repaid.
func (enforcer *Enforcer) limitPage(scan *pb.ScanRequest) {
	rowCount := cmp.Or(scan.Limit, pb.DefaultPageRows)
	if scan.Limit == 0 && scan.CountOnly {
		rowCount = math.MaxUint32
	}
	if found := enforcer.findSpanBucket(scan.Span); found != nil && found.rowsPerSecond < float64(rowCount) {
		scan.Limit = max(uint32(found.rowsPerSecond), 1)
	}
}

// limitPages is limitPage for a multi-scan, whose spans within one limit share that second.
func (enforcer *Enforcer) limitPages(request *pb.Request) {
	charges, requestedLimit := enforcer.listCharges(request), float64(request.MultiScan.Limit)
	limit := requestedLimit
	for _, charged := range charges.buckets {
		limit = min(limit, requestedLimit*charged.rowsPerSecond/float64(charges.rowCounts[charged]))
	}
	request.MultiScan.Limit = max(uint32(limit), 1)
}

// findSpanBucket returns the bucket whose span contains scanned, or nil.
func (enforcer *Enforcer) findSpanBucket(scanned *pb.Span) *bucket {
	span := scanned.GetKeySpan()
	if found := enforcer.findBucket(span.Start); found != nil && found.span.ContainsSpan(span) {
		return found
	}
	return nil
}

// chargeList holds a request's rows by limit. buckets gives them a deterministic order.
type chargeList struct {
	buckets   []*bucket
	rowCounts map[*bucket]int64
}

// addRows does nothing if charged is nil.
func (charges *chargeList) addRows(charged *bucket, rowCount int64) {
	if charged == nil {
		return
	}
	if charges.rowCounts == nil {
		charges.rowCounts = map[*bucket]int64{}
	}
	if charges.rowCounts[charged] == 0 {
		charges.buckets = append(charges.buckets, charged)
	}
	charges.rowCounts[charged] += rowCount
}

func (enforcer *Enforcer) listCharges(request *pb.Request) (charges chargeList) {
	switch {
	case request.Get != nil:
		charges.addRows(enforcer.findBucket(request.Get.Key), 1)
	case request.MultiGet != nil:
		for _, key := range request.MultiGet.Keys {
			charges.addRows(enforcer.findBucket(key), 1)
		}
	case request.MultiScan != nil:
		for _, span := range request.MultiScan.Spans {
			charges.addRows(enforcer.findSpanBucket(span), int64(request.MultiScan.Limit))
		}
	case request.Scan != nil:
		rowCount := int64(request.Scan.Limit)
		if rowCount == 0 || rowCount > maxEstimatedRowCount {
			rowCount = maxEstimatedRowCount
		}
		charges.addRows(enforcer.findSpanBucket(request.Scan.Span), rowCount)
	case request.Write != nil && !request.Write.Purge.GetClaimsOnly():
		for _, mutation := range request.Write.Mutations {
			if !mutation.Delete || !request.Write.IsPurge() { // No limit delays an erasure.
				charges.addRows(enforcer.findBucket(mutation.Key), 1)
			}
		}
	}
	return charges
}
