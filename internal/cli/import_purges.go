package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	// The shards check each row against the purges within the history. Refreshing the receipts
	// covers those that leave the history during a long import.
	receiptRefreshInterval = 250 * time.Millisecond
	// receiptRefreshRatio is the least interval as a multiple of a refresh's duration.
	receiptRefreshRatio = 10
)

// purgeVerdict says whether a purge after the export has removed a row.
type purgeVerdict uint8

const (
	notPurged purgeVerdict = iota
	purged
	// possiblyPurged means that a purge covers the row's key, and nothing orders the two.
	possiblyPurged
)

// purgeFilter applies the rule to exported rows, with the receipts as its tombstones.
type purgeFilter struct {
	app    *app
	purges pb.PurgesClient
	// span holds every key that has been read. It is nil before the header or the first key.
	span *keyspan.Span
	// lowestKey and highestKey bound the keys of the rows.
	lowestKey, highestKey []byte
	// exportTimestamp is when the rows existed, on this cluster's timeline. It is zero if that is unknown.
	exportTimestamp hlc.Timestamp
	// foreignTimestamp is the time of an export by another cluster's clocks. It decides nothing, and only appears in errors.
	foreignTimestamp hlc.Timestamp
	// startTimestamp is the cluster's time when the import began.
	startTimestamp hlc.Timestamp
	// checkedThrough is a time of the cluster from before the listing that a row is checked against. The shards check the later purges.
	checkedThrough hlc.Timestamp
	receipts       listedReceipts
	// concurrentPurges cover the whole file, and may have committed after some of their rows were imported.
	// knownPurgeIDs holds the IDs of all such purges, including those that the importer has removed from the list.
	concurrentPurges []tombstone.Tombstone
	knownPurgeIDs    map[string]bool
	// hasEarlyCutoff is set if a purge that committed during the import is left out of concurrentPurges for its cutoff.
	hasEarlyCutoff bool
}

type listedReceipts struct {
	index           *tombstone.Index
	expiredThrough  hlc.Timestamp
	refreshTime     time.Time
	refreshDuration time.Duration
}

// includeKey widens the filter to hold key. The span ends at the first byte in which two keys differ, so it
// seldom grows, and stays within the permissions of a tenant whose keys share a prefix.
func (filter *purgeFilter) includeKey(key []byte) {
	if filter.lowestKey == nil || bytes.Compare(key, filter.lowestKey) < 0 {
		filter.lowestKey = key
	}
	if bytes.Compare(key, filter.highestKey) > 0 {
		filter.highestKey = key
	}
	if filter.span != nil && filter.span.ContainsKey(key) {
		return
	}
	lowest, highest, length := filter.lowestKey, filter.highestKey, 0
	for length < len(lowest) && lowest[length] == highest[length] {
		length++
	}
	span := keyspan.Span{Start: lowest[:min(length+1, len(lowest))], End: keyspan.GetSuccessor(highest)}
	if length < len(highest) {
		span.End = keyspan.FromPrefix(highest[:length+1]).End
	}
	filter.span, filter.receipts = &span, listedReceipts{}
}

// getComparableTimestamp returns the row's timestamp on this cluster's timeline, or zero if it has none.
func (filter *purgeFilter) getComparableTimestamp(row client.Row) hlc.Timestamp {
	return min(row.Timestamp, filter.exportTimestamp)
}

// getMinUndoCutoff returns the lowest cutoff of a purge for which the import undoes its writes.
func (filter *purgeFilter) getMinUndoCutoff() hlc.Timestamp {
	return cmp.Or(filter.exportTimestamp, filter.startTimestamp)
}

func (filter *purgeFilter) classifyRow(row client.Row) purgeVerdict {
	index, exportTimestamp := filter.receipts.index, filter.exportTimestamp
	if !index.IsCoveredAfter(row.Key, filter.getComparableTimestamp(row), exportTimestamp) {
		return notPurged
	}
	if exportTimestamp != 0 && index.IsCoveredAfter(row.Key, min(cmp.Or(row.Timestamp, exportTimestamp), exportTimestamp), exportTimestamp) {
		return purged
	}
	return possiblyPurged
}

func (filter *purgeFilter) makeAmbiguityError(row client.Row) error {
	reason := "the row has no timestamp to compare with the purge's cutoff; add timestamps to the file"
	switch {
	case filter.exportTimestamp != 0:
	case filter.foreignTimestamp != 0:
		reason = fmt.Sprintf("the export does not name this cluster, so only clocks can order the two; if the clocks agreed, pass --exported-at %d",
			filter.foreignTimestamp)
	default:
		reason = "the file does not say whether it is older than the purge; pass --exported-at with the time at which it was made"
	}
	return newInputError("a purge covers the key %.80s, and %s, or pass --skip-purged to leave out such rows, or --restore-purged to load all",
		filter.app.formatData(row.Key), reason)
}

// areReceiptsDue reports whether the last listing is too old for the next chunk.
func (filter *purgeFilter) areReceiptsDue() bool {
	return time.Since(filter.receipts.refreshTime) >= max(receiptRefreshInterval, receiptRefreshRatio*filter.receipts.refreshDuration)
}

// checkExpiry fails if a receipt that matters may have expired before it was listed.
func (filter *purgeFilter) checkExpiry() error {
	if filter.exportTimestamp < filter.receipts.expiredThrough {
		return newInputError("receipts have expired through %s, and the rows are not known to be newer, so purged rows cannot be recognized; "+
			"pass --exported-at if the file was made later, or --restore-purged to load all rows", formatTime(uint64(filter.receipts.expiredThrough)))
	}
	return nil
}

// listReceipts lists every purge since the export, because a receipt can be published any time after later ones.
func (filter *purgeFilter) listReceipts(ctx context.Context) (err error) {
	if filter.purges == nil {
		if filter.purges, err = filter.app.connectPurges(); err != nil {
			return err
		}
	}
	receipts := &filter.receipts
	startTime := time.Now()
	request := &pb.ListPurgesRequest{
		Span: pb.NewSpan(*filter.span), Limit: purgePageLength, WaitForReceipts: true, CommittedAfter: uint64(filter.exportTimestamp),
	}
	var tombstones []tombstone.Tombstone
	for page, err := range filter.app.listPurgePages(ctx, filter.purges, request) {
		if err != nil {
			return err
		}
		receipts.expiredThrough = max(receipts.expiredThrough, hlc.Timestamp(page.ExpiredThrough))
		for _, purge := range page.Purges {
			firstIndex := len(tombstones)
			for _, span := range purge.Spans {
				tombstones = append(tombstones, tombstone.Tombstone{
					Span: span.GetKeySpan(), Cutoff: hlc.Timestamp(purge.Cutoff), Commit: hlc.Timestamp(purge.CommitTimestamp),
				})
			}
			// An earlier cutoff, as of retention, counts from the import for the rows that are already written.
			if hlc.Timestamp(purge.Cutoff) < filter.getMinUndoCutoff() {
				filter.hasEarlyCutoff = filter.hasEarlyCutoff || hlc.Timestamp(purge.CommitTimestamp) > filter.startTimestamp
			} else if !filter.knownPurgeIDs[purge.Id] {
				filter.knownPurgeIDs[purge.Id] = true
				filter.concurrentPurges = append(filter.concurrentPurges, tombstones[firstIndex:]...)
			}
		}
	}
	receipts.index, receipts.refreshTime, receipts.refreshDuration = receipts.index.Insert(tombstones), time.Now(), time.Since(startTime)
	return nil
}
