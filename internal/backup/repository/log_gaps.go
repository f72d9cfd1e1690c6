package repository

import (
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
func (ledger *Ledger) HasLostRun(span keyspan.Span, gap *shardpb.LogGap) bool {
	return slices.ContainsFunc(ledger.State.Catalog.Runs, func(run *backuppb.Run) bool {
		return isLostInGap(run, ledger.State.Summary.WriterClusterId, gap) && run.Span.GetKeySpan().Overlaps(span)
	})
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
