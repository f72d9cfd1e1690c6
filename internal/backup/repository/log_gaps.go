package repository

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A run names the gaps of its shard's log that it reaches. One that ends in a gap which it does not name was written from entries
// that the shard has since lost, so the runs from after that loss must not be combined with it.

// isLostInGap reports whether run has entries of the writer writerID that a log with gap lacks.
func isLostInGap(run *backuppb.Run, writerID uint64, gap *shardpb.LogGap) bool {
	stream := Stream(run.Stream)
	return gap.ContainsTimestamp(run.EndTimestamp) && stream.GetWriterID() == writerID && (stream.IsBase() || run.StartTimestamp < run.EndTimestamp) &&
		!slices.ContainsFunc(run.LogGaps, func(own *shardpb.LogGap) bool { return own.ContainsTimestamp(run.EndTimestamp) })
}

// HasLostRun reports whether the ledger's writer has a run of span with entries that a log with gap lacks.
// After a merge, only some keys of span may have had gap. If a run names gap, the others are those that later runs continue without it.
func (ledger *Ledger) HasLostRun(span keyspan.Span, gap *shardpb.LogGap) bool {
	writerID := ledger.State.Summary.WriterClusterId
	var lostRuns, continuations []*backuppb.Run
	isGapNamed := false
	for _, run := range ledger.State.Catalog.Runs {
		stream := Stream(run.Stream)
		if !run.Span.GetKeySpan().Overlaps(span) || stream.GetWriterID() != writerID {
			continue
		}
		isLost := isLostInGap(run, writerID, gap)
		if isLost {
			lostRuns = append(lostRuns, run)
		}
		// A chain of continuations counts only if it reaches the end of gap: otherwise its last run is lost.
		if !stream.IsBase() && run.StartTimestamp < gap.EndTimestamp && (isLost || run.EndTimestamp >= gap.EndTimestamp) {
			continuations = append(continuations, run)
		}
		isGapNamed = isGapNamed || slices.ContainsFunc(run.LogGaps, func(named *shardpb.LogGap) bool {
			return named.StartTimestamp == gap.StartTimestamp && named.EndTimestamp == gap.EndTimestamp
		})
	}
	slices.SortFunc(continuations, func(left, right *backuppb.Run) int { return bytes.Compare(left.Span.GetStart(), right.Span.GetStart()) })
	return slices.ContainsFunc(lostRuns, func(run *backuppb.Run) bool {
		return !isGapNamed || !isContinuedWithoutGap(run.Span.GetKeySpan().Intersect(span), run.EndTimestamp, continuations)
	})
}

// isContinuedWithoutGap reports whether runs, which are sorted by start key, pass timestamp for all of span, and name no gap there.
func isContinuedWithoutGap(span keyspan.Span, timestamp uint64, runs []*backuppb.Run) bool {
	isContinued := false
	uncovered := span
	for _, run := range runs {
		keys := run.Span.GetKeySpan()
		if timestamp < run.StartTimestamp || timestamp >= run.EndTimestamp || !keys.Overlaps(span) {
			continue
		} else if slices.ContainsFunc(run.LogGaps, func(gap *shardpb.LogGap) bool { return gap.ContainsTimestamp(timestamp) }) {
			return false
		} else if !isContinued && keys.ContainsKey(uncovered.Start) {
			isContinued = keys.Intersect(uncovered).Equal(uncovered)
			uncovered.Start = keys.End
		}
	}
	return isContinued
}

// findLostGaps takes the runs of the region. If one is lost in a gap, those that name the gap count only from its end on.
// The lost writes then stay restorable, and the later ones need a new base.
func (region *Region) findLostGaps(runs []*backuppb.Run) {
	for _, run := range runs {
		for _, gap := range run.LogGaps {
			if !slices.ContainsFunc(runs, func(other *backuppb.Run) bool { return isLostInGap(other, Stream(run.Stream).GetWriterID(), gap) }) {
				continue
			} else if region.lostGapEnds == nil {
				region.lostGapEnds = map[*backuppb.Run]uint64{}
			}
			region.lostGapEnds[run], region.LostGapEnd = max(region.lostGapEnds[run], gap.EndTimestamp), max(region.LostGapEnd, gap.EndTimestamp)
		}
	}
}

// getRunStart returns the timestamp from which run counts in the region.
func (region *Region) getRunStart(run *backuppb.Run) uint64 {
	return max(run.StartTimestamp, region.lostGapEnds[run])
}
