package receipt

import (
	"maps"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// maxUnindexedMarkCount is the number of marks whose receipts cost less to read than the span rows of a wide purge may.
const maxUnindexedMarkCount = 16

// undoneSearch finds the undone purges that overlap spans. Its first failure ends it. Its methods run in the order of this file.
type undoneSearch struct {
	service *Service
	// spans are disjoint, and in key order.
	spans          []keyspan.Span
	committedAfter hlc.Timestamp
	// isOverlapping has the purges that may overlap spans. The value is set if that is known.
	isOverlapping map[string]bool
	undoneIDs     []string
	done          func([]string, *pb.Error)
}

// listUndoneIDs calls done with the ID of purge, and those of the undone purges that overlap it and did not commit before it.
func (service *Service) listUndoneIDs(purge *pb.Purge, done func([]string, *pb.Error)) {
	search := &undoneSearch{
		service: service, spans: keyspan.Merge(pb.ConvertSpans(purge.ListCoveredSpans())), committedAfter: hlc.Timestamp(purge.CommitTimestamp - 1),
		isOverlapping: map[string]bool{purge.Id: true}, undoneIDs: []string{purge.Id}, done: done,
	}
	search.readFirstMarks()
}

func (search *undoneSearch) continueWith(failure *pb.Error, next func()) {
	if failure != nil {
		search.done(nil, failure)
	} else {
		next()
	}
}

func (search *undoneSearch) readFirstMarks() {
	marks := makeSpanAfter(undonePrefix, search.committedAfter)
	scan := &pb.ScanRequest{Span: pb.NewSpan(marks), Limit: maxUnindexedMarkCount}
	search.service.readPage(scan, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		rows = append(rows, search.service.listRecoveredMarks(marks)...)
		search.continueWith(failure, func() {
			if remaining == nil && len(rows) <= maxUnindexedMarkCount {
				search.addMarks(rows)
			} else {
				search.readIndex(listIndexSpans(keyspan.Span{Start: search.spans[0].Start, End: search.spans[len(search.spans)-1].End}))
			}
		})
	})
}

// readIndex adds the purges of the span rows in unread to isOverlapping.
func (search *undoneSearch) readIndex(unread []keyspan.Span) {
	if len(unread) == 0 {
		search.readIndexedMarks()
		return
	}
	scan := &pb.ScanRequest{Span: pb.NewSpan(unread[0]), Limit: maxSearchPageLength}
	search.service.readPage(scan, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		for _, row := range rows {
			var hull pb.Span
			if err := hull.UnmarshalVT(row.Value); err != nil {
				failure = convertDecodeError(err)
			}
			purgeID := getPurgeID(row.Key)
			if span, isFound := search.findSpan(hull.GetKeySpan()); isFound && getCommitTimestamp(purgeID) > search.committedAfter {
				search.isOverlapping[purgeID] = search.isOverlapping[purgeID] || span.ContainsSpan(hull.GetKeySpan())
			}
		}
		unread[0] = remaining.GetKeySpan()
		if remaining == nil {
			unread = unread[1:]
		}
		search.continueWith(failure, func() { search.readIndex(unread) })
	})
}

// findSpan returns the first of search.spans that overlaps other.
func (search *undoneSearch) findSpan(other keyspan.Span) (_ keyspan.Span, isFound bool) {
	index := sort.Search(len(search.spans), func(index int) bool { return search.spans[index].EndsAfter(other.Start) })
	if index == len(search.spans) {
		return keyspan.Span{}, false
	}
	return search.spans[index], search.spans[index].Overlaps(other)
}

func (search *undoneSearch) readIndexedMarks() {
	var keys [][]byte
	var recovered []*pb.Row
	for _, purgeID := range slices.Sorted(maps.Keys(search.isOverlapping)) {
		if key := []byte(undonePrefix + purgeID); search.service.options.Directory.GetRecoveries().IsPurgeUndone(purgeID) {
			recovered = append(recovered, &pb.Row{Key: key})
		} else {
			keys = append(keys, key)
		}
	}
	search.service.getRows(keys, func(marks []*pb.Row, failure *pb.Error) {
		search.continueWith(failure, func() { search.addMarks(append(marks, recovered...)) })
	})
}

// addMarks adds the purges of marks that overlap search.spans, and ends the search.
func (search *undoneSearch) addMarks(marks []*pb.Row) {
	for index, mark := range marks {
		purgeID := string(mark.Key[len(undonePrefix):])
		if search.isOverlapping[purgeID] {
			search.undoneIDs = append(search.undoneIDs, purgeID)
			continue
		}
		search.service.FindReceipt(purgeID, func(receipt *shardpb.Receipt, failure *pb.Error) {
			if receipt != nil && slices.ContainsFunc(receipt.ToPurge().ListCoveredSpans(), func(covered *pb.Span) bool {
				_, isFound := search.findSpan(covered.GetKeySpan())
				return isFound
			}) {
				search.undoneIDs = append(search.undoneIDs, purgeID)
			}
			search.continueWith(failure, func() { search.addMarks(marks[index+1:]) })
		})
		return
	}
	search.done(slices.Compact(slices.Sorted(slices.Values(search.undoneIDs))), nil)
}

// listRecoveredMarks returns the marks in span that the plans of recoveries imply. The system shards may store them too.
func (service *Service) listRecoveredMarks(span keyspan.Span) (marks []*pb.Row) {
	for _, plan := range service.options.Directory.GetRecoveries() {
		for _, purgeID := range plan.UndonePurgeIds {
			if key := []byte(undonePrefix + purgeID); span.ContainsKey(key) {
				marks = append(marks, &pb.Row{Key: key})
			}
		}
	}
	return marks
}
