package receipt

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// These methods copy receipts to and from a backup's ledger. Those of Catalog start no goroutine, so a coroutine of the loop may call them.

// givenUpPrefix is like undonePrefix, for the given-up purges whose receipts a restore or a successor has copied from the ledger.
const givenUpPrefix = "purge-given-up/"

// Mark is a state of a purge that has its own row.
type Mark struct {
	PurgeID string
	State   pb.PurgeState
}

var markKinds = []struct {
	prefix string
	state  pb.PurgeState
}{{givenUpPrefix, pb.PurgeState_PURGE_STATE_GIVEN_UP}, {undonePrefix, pb.PurgeState_PURGE_STATE_UNDONE}}

// ListMarks returns all marks. Of two for one purge, the later one counts.
func (catalog *Catalog) ListMarks(ctx context.Context) (marks []Mark, _ error) {
	for _, kind := range markKinds {
		for row, err := range catalog.scanRows(ctx, makePrefixSpan(kind.prefix), false, 0) {
			if err != nil {
				return nil, err
			}
			marks = append(marks, Mark{string(row.Key[len(kind.prefix):]), kind.state})
		}
	}
	return marks, nil
}

// IsGivenUp reports whether a recovery may have given up the purge of receipt, by the cluster's plans or by a mark.
func (service *Service) IsGivenUp(receipt *shardpb.Receipt, done func(bool, *pb.Error)) {
	if service.options.Directory.GetRecoveries().FindGivingUp(receipt.ToPurge()) != nil {
		done(true, nil)
		return
	}
	service.getRow(givenUpPrefix+receipt.GetPurgeID(), func(mark *pb.Row, failure *pb.Error) { done(mark != nil, failure) })
}

// ListNewReceipts returns about maxBytes of the receipts that committed above after, and for whose IDs isKnown is false.
// It omits none that was published before the call and committed at or below through.
func (catalog *Catalog) ListNewReceipts(ctx context.Context, after hlc.Timestamp, isKnown func(purgeID string) bool, maxBytes int,
) (receipts []*shardpb.Receipt, through hlc.Timestamp, _ error) {
	through = hlc.MaxTimestamp
	for _, partition := range listPartitions() {
		lastID, byteCount := "", 0
		for row, err := range catalog.scanRows(ctx, makeSpanAfter(partition, after), false, 0) {
			if err != nil {
				return nil, 0, err
			}
			purgeID := getPurgeID(row.Key)
			if isFirstPart(row.Key) && !isKnown(purgeID) {
				if byteCount > maxBytes/len(partitionDigits) {
					through = min(through, getCommitTimestamp(purgeID)-1)
					break
				}
				lastID, receipts = purgeID, append(receipts, new(shardpb.Receipt))
			}
			if purgeID != lastID {
				continue
			}
			byteCount, err = byteCount+len(row.Value), receipts[len(receipts)-1].UnmarshalVT(row.Value) // This appends the spans or keys.
			if err != nil {
				return nil, 0, err
			}
		}
	}
	return receipts, through, nil
}

// ReadExpiryBounds returns the commit timestamps through which all receipts have expired, and through which some may have.
func (catalog *Catalog) ReadExpiryBounds(ctx context.Context) (complete, partial hlc.Timestamp, _ error) {
	row, err := catalog.getRow(ctx, expiredKey)
	bounds := parseExpiryBounds(row)
	return bounds.complete, max(bounds.complete, bounds.partial), err
}

// listIndexSpans returns the spans of the span rows whose hulls can overlap span.
func listIndexSpans(span keyspan.Span) (spans []keyspan.Span) {
	start := span.Start[:min(len(span.Start), maxIndexedPrefixBytes)]
	for length := range start {
		spans = append(spans, makePrefixSpan(fmt.Sprintf("%s%x/", spanPrefix, start[:length])))
	}
	return append(spans, keyspan.AddPrefix(spanPrefix, keyspan.Span{Start: fmt.Appendf(nil, "%x", start), End: fmt.Appendf(nil, "%x", span.End)}))
}

// VisitOverlappingParts passes to visit each part of a receipt that committed above after and may overlap span.
func (service *Service) VisitOverlappingParts(span keyspan.Span, after hlc.Timestamp, visit func(*shardpb.Receipt), done func(*pb.Error)) {
	lookup := &cutoffLookup{serveSystem: service.serve, visitPart: visit, done: func(_ Cutoffs, failure *pb.Error) { done(failure) }}
	var readSpans func(unread []keyspan.Span)
	readSpans = func(unread []keyspan.Span) {
		if len(unread) == 0 {
			done(nil)
			return
		}
		lookup.readPage(unread[0], maxSearchPageLength, func(rows []*pb.Row, remaining *pb.Span) {
			var partIDs []string
			for _, row := range rows {
				var hull pb.Span
				if getCommitTimestamp(getPurgeID(row.Key)) > after && (hull.UnmarshalVT(row.Value) != nil || hull.GetKeySpan().Overlaps(span)) {
					partIDs = append(partIDs, getPartID(row.Key))
				}
			}
			unread[0] = remaining.GetKeySpan()
			if remaining == nil {
				unread = unread[1:]
			}
			lookup.applyPartIDs(partIDs, func() { readSpans(unread) })
		})
	}
	readSpans(listIndexSpans(span))
}

// ReadClaims calls done with the encoded claim of each name of receipts.
func (service *Service) ReadClaims(receipts []*shardpb.Receipt, done func(map[string][]byte, *pb.Error)) {
	service.getNameValues(ClaimRow, receipts, done)
}

// StoreReceipts publishes receipts from a ledger. claims has, by purge ID, the claim of each receipt that is known to be
// the newest with its name. The others need RestoreNames.
func (service *Service) StoreReceipts(receipts []*shardpb.Receipt, claims map[string][]byte, done func(*pb.Error)) {
	var rows []*pb.Mutation
	for _, receipt := range receipts {
		rows = append(rows, makeReceiptRows(receipt)...)
		if claim := claims[receipt.GetPurgeID()]; len(claim) > 0 {
			rows = append(rows, &pb.Mutation{Key: ClaimRow.MakeKey(receipt.Name), Value: claim})
		} else if isNameRow(rows[len(rows)-1]) {
			rows = rows[:len(rows)-1]
		}
	}
	service.publisher.writeRows(rows, done)
}

// StoreMissingReceipts is StoreReceipts, without claims, for those of receipts that are not published.
func (service *Service) StoreMissingReceipts(receipts []*shardpb.Receipt, done func(*pb.Error)) {
	var keys [][]byte
	for _, receipt := range receipts { // A span row is small, and is written with its part.
		keys = append(keys, makeSpanRow(receipt.GetPurgeID()+"/0000", splitReceipt(receipt)[0]).Key)
	}
	service.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		isStored := map[string]bool{}
		for _, row := range rows {
			isStored[getPurgeID(row.Key)] = true
		}
		if failure != nil {
			done(failure)
		} else {
			service.StoreReceipts(slices.DeleteFunc(receipts, func(next *shardpb.Receipt) bool { return isStored[next.GetPurgeID()] }), nil, done)
		}
	})
}

// StoreMarks stores marks, without waiting for the ledger.
func (service *Service) StoreMarks(marks []Mark, done func(*pb.Error)) {
	var rows []*pb.Mutation
	for _, mark := range marks {
		for _, kind := range markKinds {
			if kind.state == mark.State {
				rows = append(rows, &pb.Mutation{Key: []byte(kind.prefix + mark.PurgeID)})
			}
		}
	}
	service.publisher.writeRows(rows, done)
}
