package receipt

import (
	"context"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// A receipt stores each state that no timestamp shows for all keys, as an empty row. Watermarks with spans could show it
// too, but their bounds may be purged, and must then leave. See journal/stored-receipt-states.md.

// statePrefixes are followed by the purge ID in the keys of those rows.
var statePrefixes = []string{confirmedPrefix, leftBackupsPrefix, heldBasePrefix}

func listStateKeys(purgeID string) (keys [][]byte) {
	for _, prefix := range statePrefixes {
		keys = append(keys, []byte(prefix+purgeID))
	}
	return keys
}

// listNeededKeys returns the keys of the rows that can change the description of purge. There are none unless some span has lagged.
func (progress *Progress) listNeededKeys(purge *pb.Purge) (keys [][]byte) {
	if !coversPurge(progress.cluster, purge) && coversPurge(progress.reached, purge) {
		keys = append(keys, []byte(confirmedPrefix+purge.Id))
	}
	return append(keys, progress.backups.listNeededKeys(purge)...)
}

// NeedsStoredStates reports whether DescribeErasure may be incomplete for purge, unless Catalog.DescribeErasure calls it.
func (progress *Progress) NeedsStoredStates(purge *pb.Purge) bool {
	return len(progress.listNeededKeys(purge)) > 0
}

// addStoredStates returns a copy of progress that has rows, which were read after it.
func (progress *Progress) addStoredStates(rows []*pb.Row) *Progress {
	extended := *progress
	extended.hasRow = indexKeys(rows)
	return &extended
}

func indexKeys(rows []*pb.Row) map[string]bool {
	hasRow := map[string]bool{}
	for _, row := range rows {
		hasRow[string(row.Key)] = true
	}
	return hasRow
}

// DescribeErasure is Progress.DescribeErasure for each of purges, with the states that their receipts store.
func (catalog *Catalog) DescribeErasure(ctx context.Context, progress *Progress, purges ...*pb.Purge) error {
	var keys [][]byte
	var rows []*pb.Row
	for _, purge := range purges {
		keys = append(keys, progress.listNeededKeys(purge)...)
	}
	for batch := range slices.Chunk(keys, pb.MaxMultiGetKeyCount) {
		var page pb.ScanResponse
		response, err := catalog.ServeSystem(ctx, &pb.Request{MultiGet: &pb.MultiGetRequest{Keys: batch}})
		if err == nil {
			err = page.UnmarshalVT(response.Scan.GetEncodedRows())
		}
		if err != nil {
			return err
		}
		rows = append(rows, page.Rows...)
	}
	progress = progress.addStoredStates(rows)
	for _, purge := range purges {
		progress.DescribeErasure(purge)
	}
	return nil
}

// storeStates writes the missing rows with prefix of those receipts for which hasState is true.
func (service *Service) storeStates(prefix string, receipts []*storedReceipt, hasState func(*pb.Purge) bool, done func(*pb.Error)) {
	var keys [][]byte
	for _, stored := range receipts {
		if purge := stored.receipt.ToPurge(); hasState(purge) {
			keys = append(keys, []byte(prefix+purge.Id))
		}
	}
	service.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		if hasRow := indexKeys(rows); failure != nil {
			done(failure)
		} else {
			service.insertEmptyRows(slices.DeleteFunc(keys, func(key []byte) bool { return hasRow[string(key)] }), done)
		}
	})
}

// storeStatesBetween is storeStates for the receipts that committed in (after, through].
func (service *Service) storeStatesBetween(prefix string, after, through hlc.Timestamp, hasState func(*pb.Purge) bool, done func(*pb.Error)) {
	service.visitReceiptsBetween(after, through, func(page []*storedReceipt, done func(*pb.Error)) { service.storeStates(prefix, page, hasState, done) }, done)
}

// matchCovered returns coversPurge for marks.
func matchCovered(marks watermark.Map) func(*pb.Purge) bool {
	return func(purge *pb.Purge) bool { return coversPurge(marks, purge) }
}

// insertEmptyRows fails instead of replacing a row, whose timestamp is a time of erasure.
func (service *Service) insertEmptyRows(keys [][]byte, done func(*pb.Error)) {
	if len(keys) == 0 {
		done(nil)
		return
	}
	count := min(len(keys), pb.MaxPreconditionCount)
	write := new(pb.WriteRequest)
	for _, key := range keys[:count] {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: key})
		write.Preconditions = append(write.Preconditions, &pb.Precondition{Key: key, IfAbsent: true})
	}
	if count == 1 {
		write.Precondition, write.Preconditions = write.Preconditions[0], nil
	}
	service.writeRows(write, func(failure *pb.Error) {
		if failure != nil {
			done(failure)
		} else {
			service.insertEmptyRows(keys[count:], done)
		}
	})
}
