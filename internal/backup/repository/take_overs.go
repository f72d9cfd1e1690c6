package repository

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Each timestamp belongs to one writer. What a writer has added above the start of the next one is ignored: that one's purges
// can commit below it, and would then not apply to its rows.

// term says that the timestamps in (start, end] belong to one writer.
type term struct {
	writerID, start, end uint64
	// takeOver is nil for the first writer, and if the catalog has no record.
	takeOver *backuppb.TakeOver
}

// terms are ordered by their timestamps.
type terms []term

// isUnfinished reports whether takeOver belongs to a restore whose cluster has never served.
func isUnfinished(takeOver *backuppb.TakeOver) bool {
	return takeOver.Restored != nil && takeOver.Restored.RowsTimestamp == 0
}

// IsWriterRestoring reports whether the ledger's writer has taken over for a restore, and has not begun to serve.
func (ledger *Ledger) IsWriterRestoring() bool {
	takeOvers := ledger.State.Catalog.TakeOvers
	return len(takeOvers) > 0 && isUnfinished(takeOvers[len(takeOvers)-1]) &&
		takeOvers[len(takeOvers)-1].WriterClusterId == ledger.State.Summary.WriterClusterId
}

// listTerms starts a writer that has no record with its first run.
func listTerms(catalog *backuppb.Catalog) (listed terms) {
	for _, takeOver := range catalog.TakeOvers {
		if !isUnfinished(takeOver) {
			listed = append(listed, term{writerID: takeOver.WriterClusterId, start: takeOver.PreviousEndTimestamp, takeOver: takeOver})
		}
	}
	for _, run := range catalog.Runs {
		stream, start := Stream(run.Stream), run.StartTimestamp
		if stream.IsBase() {
			start = run.EndTimestamp - 1
		}
		if known := listed.findByWriter(stream.GetWriterID()); known == nil {
			listed = append(listed, term{writerID: stream.GetWriterID(), start: start})
		} else if known.takeOver == nil {
			known.start = min(known.start, start)
		}
	}
	slices.SortStableFunc(listed, func(left, right term) int { return cmp.Compare(left.start, right.start) })
	end := uint64(hlc.MaxTimestamp)
	for index := range slices.Backward(listed) {
		listed[index].end, end = end, listed[index].start
	}
	return listed
}

func (listed terms) findByWriter(writerID uint64) *term {
	if index := slices.IndexFunc(listed, func(next term) bool { return next.writerID == writerID }); index >= 0 {
		return &listed[index]
	}
	return nil
}

// findTakeOver returns the record of writerID, or nil.
func (listed terms) findTakeOver(writerID uint64) *backuppb.TakeOver {
	if found := listed.findByWriter(writerID); found != nil {
		return found.takeOver
	}
	return nil
}

// HasRecoveredState reports whether the change files of the ledger's writer may continue those of a predecessor.
func (ledger *Ledger) HasRecoveredState() bool {
	return slices.ContainsFunc(ledger.State.Catalog.TakeOvers, func(takeOver *backuppb.TakeOver) bool {
		return takeOver.WriterClusterId == ledger.State.Summary.WriterClusterId && takeOver.Recovered != nil
	})
}

// findWriter returns the writer to which timestamp belongs, or zero.
func (listed terms) findWriter(timestamp uint64) uint64 {
	for _, next := range listed {
		if next.start < timestamp && timestamp <= next.end {
			return next.writerID
		}
	}
	return 0
}

// listLineage returns writerID, and then the writers whose history it has continued through recoveries, newest first.
func (listed terms) listLineage(writerID uint64) []uint64 {
	lineage := []uint64{writerID}
	for _, next := range slices.Backward(listed) {
		if next.writerID == lineage[len(lineage)-1] && next.takeOver != nil && next.takeOver.Restored == nil {
			lineage = append(lineage, next.takeOver.PreviousWriterClusterId)
		}
	}
	return lineage
}

// findFirstTime returns the first keys of span that have the same time, with that time. It is timestamp outside staleSpans.
func findFirstTime(span keyspan.Span, timestamp uint64, staleSpans []*pb.StaleSpan) (keyspan.Span, uint64) {
	index := sort.Search(len(staleSpans), func(index int) bool { return staleSpans[index].Span.GetKeySpan().EndsAfter(span.Start) })
	if index == len(staleSpans) {
		return span, timestamp
	}
	stale := staleSpans[index].Span.GetKeySpan()
	if bytes.Compare(stale.Start, span.Start) <= 0 {
		return span.Intersect(stale), staleSpans[index].Timestamp
	}
	return span.Intersect(keyspan.Span{End: stale.Start}), timestamp
}

// CheckDefaultPlan fails unless plan has the history of the last cluster that has served. That of an earlier writer may
// have been rolled back, and lacks the later one's writes in any case.
func (ledger *Ledger) CheckDefaultPlan(plan *Plan, allowsStale bool) *pb.Error {
	catalog, servingID := ledger.State.Catalog, ledger.State.Summary.WriterClusterId
	for _, takeOver := range slices.Backward(catalog.TakeOvers) {
		if takeOver.WriterClusterId == servingID && isUnfinished(takeOver) {
			servingID = takeOver.PreviousWriterClusterId
		}
	}
	isPredecessor, advice := slices.Contains(listTerms(catalog).listLineage(servingID), plan.WriterID), ", or use --allow-stale"
	if plan.WriterID == servingID || isPredecessor && allowsStale {
		return nil
	} else if !isPredecessor {
		advice = ", because it may have restored an earlier one"
	}
	return pb.NewInvalidError("cluster %d has taken the repository over, but has no base of some keys, and the backups of cluster %d end at %s; "+
		"choose a time with --at%s", servingID, plan.WriterID, formatTimestamp(plan.Timestamp), advice)
}

// CheckWriterHistory fails unless the ledger's writer has inherited or made all writes of span through timestamp.
// A timestamp that belongs to no writer passes, because it has no plan.
func (ledger *Ledger) CheckWriterHistory(span keyspan.Span, timestamp uint64) *pb.Error {
	listed, writerID := listTerms(ledger.State.Catalog), ledger.State.Summary.WriterClusterId
	if listed.findWriter(timestamp) == 0 {
		return nil
	}
	inherited := listed.findInheritedTimestamp(writerID, span, timestamp)
	if inherited == timestamp {
		return nil
	}
	advice := ""
	if inherited != 0 {
		advice = fmt.Sprintf(", and --at %d precedes them", inherited)
	}
	return pb.NewInvalidError("cluster %d has taken the repository over, and may have rolled back writes of the span before %s; "+
		"choose a time: --at %d includes those writes%s", writerID, formatTimestamp(timestamp), timestamp, advice)
}

// findInheritedTimestamp finds, for each key of span, the newest timestamp up to limit that is in the history of writerID, and returns
// the lowest. It is zero if the records show none.
func (listed terms) findInheritedTimestamp(writerID uint64, span keyspan.Span, limit uint64) uint64 {
	index := slices.IndexFunc(listed, func(next term) bool { return next.writerID == writerID })
	if index < 0 {
		return 0
	} else if limit > listed[index].start {
		return limit
	}
	takeOver, earlier := listed[index].takeOver, listed[:index]
	for remaining, lowest := span, limit; ; {
		first, kept := findFirstTime(remaining, 0, takeOver.GetRecovered().GetCommonSpans())
		previousID := takeOver.GetPreviousWriterClusterId()
		if restored := takeOver.GetRestored(); restored != nil {
			first, kept = findFirstTime(remaining, restored.Timestamp, restored.StaleSpans)
			previousID = earlier.findWriter(kept)
		}
		lowest = min(lowest, earlier.findInheritedTimestamp(previousID, first, min(limit, kept)))
		if bytes.Equal(first.End, span.End) {
			return lowest
		}
		remaining.Start = first.End
	}
}

// GetLastRestoredTimestamp returns the rows_timestamp of the last take-over that has one, or zero. That writer has begun with the
// ledger's purges, rules and settings, so the ledger lacks none of them at that timestamp, even before ledger_timestamp has reached it.
func (ledger *Ledger) GetLastRestoredTimestamp() (timestamp uint64) {
	for _, takeOver := range ledger.State.Catalog.TakeOvers {
		timestamp = max(timestamp, takeOver.Restored.GetRowsTimestamp())
	}
	return timestamp
}

// ListOriginalHolds returns the ledger's legal holds, with the timestamps that they had before a take-over shortened them.
func (ledger *Ledger) ListOriginalHolds() []*pb.Hold {
	holds := slices.Clone(ledger.State.Settings.GetLegalHolds())
	for _, takeOver := range ledger.State.Catalog.TakeOvers {
		for _, original := range takeOver.Restored.GetShortenedHolds() {
			index := slices.IndexFunc(holds, func(hold *pb.Hold) bool { return hold.Name == original.Name })
			if index >= 0 && holds[index].Span.GetKeySpan().Equal(original.Span.GetKeySpan()) && original.Timestamp < holds[index].Timestamp &&
				holds[index].Timestamp <= takeOver.PreviousEndTimestamp { // A new hold of that name is not below the cluster's history.
				holds[index] = original
			}
		}
	}
	return holds
}

// removeExpiredTakeOvers removes the records that no run of an earlier writer needs. They have keys.
func removeExpiredTakeOvers(catalog *backuppb.Catalog) {
	catalog.TakeOvers = slices.DeleteFunc(slices.Clone(catalog.TakeOvers), func(takeOver *backuppb.TakeOver) bool {
		return !slices.ContainsFunc(catalog.Runs, func(run *backuppb.Run) bool {
			stream := Stream(run.Stream)
			return stream.GetWriterID() == takeOver.PreviousWriterClusterId || uint64(stream.GetTimestamp()) <= takeOver.PreviousEndTimestamp
		})
	})
}

// ReadNewSegments applies the segments that another writer has appended since the ledger was loaded, and returns their receipts.
// Only a successful append proves that no checkpoint had replaced them. After an error, load the ledger again.
func (ledger *Ledger) ReadNewSegments() (receipts []*backuppb.LedgerReceipt, err error) {
	err = ledger.readSegmentsThrough(0, func(segment *backuppb.Segment) { receipts = append(receipts, segment.Receipts...) })
	return receipts, err
}
