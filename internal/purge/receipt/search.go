package receipt

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// maxSearchPageLength bounds the pages of a search that finds few candidates.
const maxSearchPageLength = 4096

// searchReceipts yields, newest first, the receipts in ids whose span rows overlap span. ids excludes
// the commits at or below committedAfter.
func (catalog *Catalog) searchReceipts(ctx context.Context, span, ids keyspan.Span, committedAfter hlc.Timestamp,
	limit int) iter.Seq2[*pb.Purge, error] {
	return func(yield func(*pb.Purge, error) bool) {
		for {
			candidates, err := catalog.findCandidates(ctx, candidateSet{span: span, ids: ids, count: limit + 1}, committedAfter)
			if err != nil {
				yield(nil, err)
				return
			}
			// Receipts can be large, and a page ends at maxListBytes, so only a few are read ahead.
			for purgeIDs := range slices.Chunk(candidates, readConcurrency) {
				purges, err := catalog.findByIDs(ctx, purgeIDs)
				if err != nil {
					yield(nil, err)
					return
				}
				for _, purge := range purges {
					if purge != nil && !yield(purge, nil) {
						return
					}
				}
			}
			if len(candidates) <= limit {
				return
			}
			ids.End = []byte(candidates[limit])
		}
	}
}

// findByIDs runs FindByID for all of purgeIDs at once.
func (catalog *Catalog) findByIDs(ctx context.Context, purgeIDs []string) ([]*pb.Purge, error) {
	purges := make([]*pb.Purge, len(purgeIDs))
	var group errgroup.Group
	for index, purgeID := range purgeIDs {
		group.Go(func() (err error) {
			purges[index], err = catalog.readReceipt(ctx, purgeID)
			return err
		})
	}
	return purges, group.Wait()
}

// candidateSet collects the count highest purge IDs in ids that have a span row which overlaps span.
type candidateSet struct {
	span, ids keyspan.Span
	count     int
	// purgeIDs are in descending order.
	purgeIDs []string
}

func (set *candidateSet) isFull() bool { return len(set.purgeIDs) == set.count }

func (set *candidateSet) addIDs(purgeIDs []string) {
	set.purgeIDs = append(set.purgeIDs, purgeIDs...)
	slices.SortFunc(set.purgeIDs, func(left, right string) int { return strings.Compare(right, left) })
	set.purgeIDs = slices.Compact(set.purgeIDs)
	set.purgeIDs = set.purgeIDs[:min(len(set.purgeIDs), set.count)]
}

// collectCandidates adds the span rows that scan reads to set. prepareScan may change scan before each page,
// or return false to end it.
func (catalog *Catalog) collectCandidates(ctx context.Context, set *candidateSet, scan *pb.ScanRequest, prepareScan func() bool) error {
	for scan.Limit = uint32(set.count); scan.Span != nil && !scan.Span.GetKeySpan().IsEmpty() && prepareScan(); {
		rows, remaining, err := catalog.readPage(ctx, &pb.ScanRequest{
			Span: scan.Span, Limit: scan.Limit, Reverse: scan.Reverse, WrittenAfter: scan.WrittenAfter,
		})
		if err != nil {
			return err
		}
		var purgeIDs []string
		for _, row := range rows {
			var hull pb.Span
			if err := hull.UnmarshalVT(row.Value); err != nil {
				return err
			}
			if purgeID := getPurgeID(row.Key); set.ids.ContainsKey([]byte(purgeID)) && hull.GetKeySpan().Overlaps(set.span) {
				purgeIDs = append(purgeIDs, purgeID)
			}
		}
		if set.addIDs(purgeIDs); scan.Limit < maxSearchPageLength {
			scan.Limit += scan.Limit/4 + 1
		}
		scan.Span = remaining
	}
	return nil
}

// findCandidates returns the IDs of an empty set after all span rows have been added to it.
//
// The covering prefix of a span that overlaps result.span is a proper prefix of the latter's start, or
// lies between its bounds. The rows of one prefix are in order of ID, and so are the early rows.
func (catalog *Catalog) findCandidates(ctx context.Context, result candidateSet, committedAfter hlc.Timestamp) ([]string, error) {
	start := result.span.Start[:min(len(result.span.Start), maxIndexedPrefixBytes)]
	orderedPrefixes := []string{earlyPrefix}
	for length := range start {
		orderedPrefixes = append(orderedPrefixes, fmt.Sprintf("%s%x/", spanPrefix, start[:length]))
	}
	sets := slices.Repeat([]candidateSet{result}, 1+len(orderedPrefixes))
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	group.Go(func() error {
		end := result.span.End[:min(len(result.span.End), maxIndexedPrefixBytes+1)]
		rowSpan := keyspan.AddPrefix(spanPrefix, keyspan.Span{Start: fmt.Appendf(nil, "%x", start), End: fmt.Appendf(nil, "%x", end)})
		return catalog.searchUnorderedRows(ctx, &sets[0], rowSpan, committedAfter)
	})
	for index, prefix := range orderedPrefixes {
		set, scan := &sets[1+index], &pb.ScanRequest{Span: pb.NewSpan(keyspan.AddPrefix(prefix, result.ids)), Reverse: true}
		group.Go(func() error { return catalog.collectCandidates(ctx, set, scan, func() bool { return !set.isFull() }) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, set := range sets {
		result.addIDs(set.purgeIDs)
	}
	return result.purgeIDs, nil
}

// searchUnorderedRows adds the span rows of rowSpan to set, except perhaps those that have an early row.
// Each page asks only for the rows that were written late enough to enter the set, and the engine skips the others unread.
// Pages alternate between the two ends, so that the bound also rises quickly if the IDs follow the key order.
func (catalog *Catalog) searchUnorderedRows(ctx context.Context, set *candidateSet, rowSpan keyspan.Span,
	committedAfter hlc.Timestamp) error {
	marker, err := catalog.getRow(ctx, uncheckedThroughKey)
	if err != nil {
		return err
	}
	scan := &pb.ScanRequest{Span: pb.NewSpan(rowSpan)}
	return catalog.collectCandidates(ctx, set, scan, func() bool {
		if set.isFull() {
			committedAfter = getCommitTimestamp(set.purgeIDs[set.count-1]) - 1
		}
		if marker != nil && committedAfter >= parseTimestamp(marker.Value) {
			scan.WrittenAfter = uint64(committedAfter)
		}
		scan.Reverse = !scan.Reverse
		return true
	})
}
