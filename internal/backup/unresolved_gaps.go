package backup

import (
	"bytes"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A gap is the span between two neighboring keys of unresolved writes. Each gap that gets change files adds a run to the catalog.
// If a shard has many, only those with changes get files. The others have the same rows at the end of their coverage.

// maxUnresolvedSpanCount is the number of a shard's unresolved spans up to which all gaps get change files.
const maxUnresolvedSpanCount = 256

// gapScan finds the gaps of one shard that have changes. It is an lsm.ChangeVisitor.
type gapScan struct {
	// blocked has the unresolved spans. isChanged has an element for the gap that follows each.
	blocked   []keyspan.Span
	isChanged []bool
	// The scan has found the changes from the gaps' progress through this timestamp.
	through hlc.Timestamp
}

func getHull(spans []keyspan.Span) keyspan.Span {
	return keyspan.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}

func getGap(blocked []keyspan.Span, index int) keyspan.Span {
	return keyspan.Span{Start: blocked[index].End, End: blocked[index+1].Start}
}

// findGaps returns the range of the indexes of the gaps that overlap span.
func (scan *gapScan) findGaps(span keyspan.Span) (first, end int) {
	gapCount := len(scan.blocked) - 1
	first = sort.Search(gapCount, func(index int) bool { return bytes.Compare(scan.blocked[index+1].Start, span.Start) > 0 })
	return first, max(first, sort.Search(gapCount, func(index int) bool { return !span.EndsAfter(scan.blocked[index].End) }))
}

func (scan *gapScan) markGaps(span keyspan.Span) {
	for index, end := scan.findGaps(span); index < end; index++ {
		scan.isChanged[index] = true
	}
}

func (scan *gapScan) hasChanges(span keyspan.Span) bool {
	first, end := scan.findGaps(span)
	return slices.Contains(scan.isChanged[first:end], true)
}

func (scan *gapScan) VisitVersion(entry *table.Entry) { scan.markGaps(keyspan.FromKey(entry.Key)) }

func (scan *gapScan) VisitTombstone(part tombstone.Tombstone) { scan.markGaps(part.Span) }

// canContinue reports whether blocked only adds spans between those of scan. A resolved write may have committed below through.
func (scan *gapScan) canContinue(blocked []keyspan.Span) bool {
	return scan != nil && getHull(scan.blocked).Equal(getHull(blocked)) && !slices.ContainsFunc(scan.blocked, func(previous keyspan.Span) bool {
		current := findOverlapping(blocked, getOwnSpan, previous)
		return len(current) != 1 || !current[0].ContainsSpan(previous)
	})
}

// readChanges marks the gaps with changes in window.
func (scan *gapScan) readChanges(machine *shard.Machine, window lsm.ChangeWindow, pageBytes int) error {
	reader := machine.OpenAppliedChangeReader()
	defer reader.Close()
	_, err := finishKeys(reader, lsm.ChangeWindow{Span: window.Span, Through: window.After}, window.Through, pageBytes, scan, func() bool { return false })
	return err
}

// listUnresolvedSpans returns the keys that a round at now omits. The state has every change of the other keys through the timestamp.
func (writer *changeWriter) listUnresolvedSpans(state *shard.State, now hlc.Timestamp) ([]keyspan.Span, hlc.Timestamp) {
	timestamp := now.Add(-writer.getInterval() / 2)
	return state.ListUnresolvedSpans(timestamp), min(timestamp, state.HighestTimestamp)
}

// scanGaps updates gapScans. After a failed read, the next round repeats it.
func (writer *changeWriter) scanGaps(task *task, now hlc.Timestamp) {
	scans := map[identity.ShardID]*gapScan{}
	for _, leader := range writer.listOwnShards() {
		state, machine, previous := leader.GetState(), leader.GetMachine(), writer.gapScans[leader.GetShardID()]
		blocked, through := writer.listUnresolvedSpans(state, now)
		if len(blocked) <= maxUnresolvedSpanCount || leader.IsClosed() {
			continue
		}
		scan, hull := &gapScan{blocked: blocked, isChanged: make([]bool, len(blocked)), through: through}, getHull(blocked)
		if previous.canContinue(blocked) {
			scan.through = previous.through
			for index := range len(blocked) - 1 {
				scan.isChanged[index] = previous.hasChanges(getGap(blocked, index))
			}
		} else {
			for _, part := range writer.progress.listParts(hull) {
				scan.through = min(scan.through, part.Timestamp)
			}
		}
		window := lsm.ChangeWindow{Span: hull.Intersect(state.Descriptor.GetKeySpan()), After: max(scan.through, getHistoryStart(state)), Through: through}
		if task.runBlocking(func() error { return scan.readChanges(machine, window, writer.Tuning.PageBytes) }) == nil {
			scan.through = max(scan.through, through)
		}
		scans[leader.GetShardID()] = scan
	}
	writer.gapScans = scans
}

// joinUnchangedGaps adds to blocked the gaps in which scan, which may be nil, has found no change.
func joinUnchangedGaps(blocked []keyspan.Span, scan *gapScan) []keyspan.Span {
	joined := []keyspan.Span{blocked[0]}
	for index, next := range blocked[1:] {
		if scan != nil && scan.hasChanges(getGap(blocked, index)) {
			joined = append(joined, next)
		} else {
			joined[len(joined)-1].End = next.End
		}
	}
	return joined
}
