package receipt

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// minLookupPageLength is the number of rows that cost about as much to read as one more round trip.
const minLookupPageLength = 128

// CutoffQuery selects the purges that can remove rows of some keys.
type CutoffQuery struct {
	// Keys are in ascending order.
	Keys [][]byte
	// The purges have commit timestamps in (CommittedAfter, CommittedThrough].
	CommittedAfter, CommittedThrough hlc.Timestamp
	// ExemptIDs are the IDs of purges to ignore.
	ExemptIDs []string
}

// Cutoffs is the result of a CutoffQuery.
type Cutoffs struct {
	// ByKey has, for each key of the query, the highest cutoff of the purges that cover it, or zero.
	ByKey []hlc.Timestamp
	// ExpiredThrough is the highest commit timestamp of a receipt that may have expired before the lookup read it.
	ExpiredThrough hlc.Timestamp
}

// FindCutoffs answers query from the receipts that were published when it was called. It does not wait for others.
// Its cost follows the number of keys and of the receipts that cover them, and it retains one page of rows at a time.
func (service *Service) FindCutoffs(query CutoffQuery, done func(Cutoffs, *pb.Error)) {
	findCutoffs(service.serve, query, nil, done)
}

// FindKeyCutoff is FindCutoffs for one key, and the purges that committed in (after, through].
// It ignores those that are undone or given up, because the key may still have the row that they covered,
// and sets hasOmitted if there is one.
func (service *Service) FindKeyCutoff(key []byte, after, through hlc.Timestamp, done func(cutoff hlc.Timestamp, hasOmitted bool, failure *pb.Error)) {
	var markKeys [][]byte
	hasOmitted := false
	cutoffByID, history := map[string]hlc.Timestamp{}, service.options.Directory.GetRecoveries()
	query := CutoffQuery{Keys: [][]byte{key}, CommittedAfter: after, CommittedThrough: through}
	visitPart := func(part *shardpb.Receipt) {
		if purge := part.ToPurge(); history.GetPurgeState(purge) == 0 {
			single := cutoffLookup{CutoffQuery: query, cutoffs: []hlc.Timestamp{cutoffByID[purge.Id]}}
			single.applyPart(part)
			cutoffByID[purge.Id] = single.cutoffs[0]
			for _, kind := range markKinds {
				markKeys = append(markKeys, []byte(kind.prefix+purge.Id))
			}
		} else {
			hasOmitted = true
		}
	}
	findCutoffs(service.serve, query, visitPart, func(_ Cutoffs, failure *pb.Error) {
		if failure != nil {
			done(0, false, failure)
			return
		}
		slices.SortFunc(markKeys, bytes.Compare)
		service.getRows(slices.CompactFunc(markKeys, bytes.Equal), func(marks []*pb.Row, failure *pb.Error) {
			for _, mark := range marks {
				for _, kind := range markKinds {
					delete(cutoffByID, strings.TrimPrefix(string(mark.Key), kind.prefix))
				}
			}
			done(slices.Max(append(slices.Collect(maps.Values(cutoffByID)), 0)), hasOmitted || len(marks) > 0, failure)
		})
	})
}

// cutoffLookup is one call of FindCutoffs. Its first failure ends it.
type cutoffLookup struct {
	CutoffQuery
	serveSystem func(*pb.Request, func(*pb.Response))
	cutoffs     []hlc.Timestamp
	done        func(Cutoffs, *pb.Error)
	// visitPart, unless it is nil, receives each part that is read.
	visitPart func(*shardpb.Receipt)
}

func findCutoffs(serveSystem func(*pb.Request, func(*pb.Response)), query CutoffQuery, visitPart func(*shardpb.Receipt),
	done func(Cutoffs, *pb.Error),
) {
	lookup := &cutoffLookup{query, serveSystem, make([]hlc.Timestamp, len(query.Keys)), done, visitPart}
	if query.CommittedThrough <= query.CommittedAfter {
		lookup.finishLookup()
		return
	}
	lookup.scanIndex(lookup.listIndexPrefixes(), nil, minLookupPageLength)
}

// makePeriodSpan returns the keys that are prefix followed by the ID of a purge in the query's period.
func (lookup *cutoffLookup) makePeriodSpan(prefix string) keyspan.Span {
	return keyspan.Span{Start: makeSpanAfter(prefix, lookup.CommittedAfter).Start, End: makeSpanAfter(prefix, lookup.CommittedThrough).Start}
}

// listIndexPrefixes returns the covering prefixes that a span over one of the keys can have, in ascending order.
// That is also the order of their span rows.
func (lookup *cutoffLookup) listIndexPrefixes() (prefixes [][]byte) {
	for index, key := range lookup.Keys {
		for length := range min(len(key), maxIndexedPrefixBytes) + 1 {
			if index == 0 || !bytes.HasPrefix(lookup.Keys[index-1], key[:length]) {
				prefixes = append(prefixes, key[:length])
			}
		}
	}
	return prefixes
}

func (lookup *cutoffLookup) makeIndexSpan(prefix []byte) keyspan.Span {
	return lookup.makePeriodSpan(fmt.Sprintf("%s%x/", spanPrefix, prefix))
}

// scanIndex applies the receipts that have span rows under prefixes, from the row startKey on. A page extends over the
// prefixes that have few rows between them, and the next one skips to the first prefix that is still unread.
func (lookup *cutoffLookup) scanIndex(prefixes [][]byte, startKey []byte, pageLength uint32) {
	prefixes = prefixes[sort.Search(len(prefixes), func(index int) bool {
		return bytes.Compare(lookup.makeIndexSpan(prefixes[index]).End, startKey) > 0
	}):]
	if len(prefixes) == 0 {
		lookup.finishLookup()
		return
	}
	span := keyspan.Span{Start: startKey, End: lookup.makeIndexSpan(prefixes[len(prefixes)-1]).End}
	if first := lookup.makeIndexSpan(prefixes[0]); !first.ContainsKey(startKey) {
		span.Start, pageLength = first.Start, minLookupPageLength
	}
	lookup.readPage(span, pageLength, func(rows []*pb.Row, remaining *pb.Span) {
		partIDs, err := lookup.selectParts(rows)
		if err != nil {
			lookup.done(Cutoffs{}, convertDecodeError(err))
			return
		}
		lookup.applyPartIDs(partIDs, func() {
			if remaining == nil {
				lookup.finishLookup()
			} else {
				lookup.scanIndex(prefixes, remaining.Start, min(2*pageLength, maxSearchPageLength))
			}
		})
	})
}

// selectParts returns the IDs of the parts whose span rows are in the period and contain one of the keys.
func (lookup *cutoffLookup) selectParts(spanRows []*pb.Row) (partIDs []string, _ error) {
	for _, row := range spanRows {
		var hull pb.Span
		err := hull.UnmarshalVT(row.Value)
		if err != nil {
			return nil, err
		}
		if len(lookup.getCutoffsIn(hull.GetKeySpan())) == 0 {
			continue
		}
		if commit := getCommitTimestamp(getPurgeID(row.Key)); lookup.CommittedAfter < commit && commit <= lookup.CommittedThrough {
			partIDs = append(partIDs, getPartID(row.Key))
		}
	}
	return partIDs, nil
}

// getCutoffsIn returns the part of lookup.cutoffs that belongs to the keys in span.
func (lookup *cutoffLookup) getCutoffsIn(span keyspan.Span) []hlc.Timestamp {
	start, _ := slices.BinarySearchFunc(lookup.Keys, span.Start, bytes.Compare)
	if span.IsUnbounded() {
		return lookup.cutoffs[start:]
	}
	count, _ := slices.BinarySearchFunc(lookup.Keys[start:], span.End, bytes.Compare)
	return lookup.cutoffs[start : start+count]
}

// applyPartIDs applies the receipt rows of partIDs. Cutoffs.ExpiredThrough covers those that are absent.
func (lookup *cutoffLookup) applyPartIDs(partIDs []string, onApplied func()) {
	isApplied := map[string]bool{}
	listMissingKeys := func(makeKey func(partID string) []byte) (keys [][]byte) {
		for _, partID := range partIDs {
			if !isApplied[partID] {
				keys = append(keys, makeKey(partID))
			}
		}
		return keys
	}
	lookup.readParts(listMissingKeys(MakePartKey), pb.MaxMultiGetKeyCount, isApplied, func() {
		lookup.readParts(listMissingKeys(makeLegacyPartKey), pb.MaxMultiGetKeyCount, isApplied, onApplied)
	})
}

// readParts applies the receipt rows at partKeys, batchLength at a time, and adds their part IDs to isApplied.
func (lookup *cutoffLookup) readParts(partKeys [][]byte, batchLength int, isApplied map[string]bool, onApplied func()) {
	if len(partKeys) == 0 {
		onApplied()
		return
	}
	count := min(len(partKeys), batchLength)
	lookup.serveSystem(&pb.Request{MultiGet: &pb.MultiGetRequest{Keys: partKeys[:count]}}, func(response *pb.Response) {
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT && count > 1 { // The rows exceed the size of a response.
			lookup.readParts(partKeys, max(1, count/8), isApplied, onApplied)
			return
		}
		lookup.decodeRows(response, func(parts []*pb.Row, _ *pb.Span) {
			for _, part := range parts {
				isApplied[getPartID(part.Key)] = true
			}
			lookup.applyParts(parts, func() { lookup.readParts(partKeys[count:], batchLength, isApplied, onApplied) })
		})
	})
}

// applyParts raises the cutoffs of the keys that receipt rows cover.
func (lookup *cutoffLookup) applyParts(parts []*pb.Row, onApplied func()) {
	for _, row := range parts {
		if slices.Contains(lookup.ExemptIDs, getPurgeID(row.Key)) {
			continue
		}
		var part shardpb.Receipt
		err := part.UnmarshalVT(row.Value)
		if err != nil {
			lookup.done(Cutoffs{}, convertDecodeError(err))
			return
		}
		if lookup.visitPart != nil {
			lookup.visitPart(&part)
		}
		lookup.applyPart(&part)
	}
	onApplied()
}

func (lookup *cutoffLookup) applyPart(part *shardpb.Receipt) {
	for _, span := range part.Spans {
		lookup.raiseCutoffs(span.GetKeySpan(), hlc.Timestamp(part.Cutoff))
	}
	for _, key := range part.Keys {
		lookup.raiseCutoffs(keyspan.FromKey(key), hlc.Timestamp(part.CommitTimestamp-1))
	}
}

func (lookup *cutoffLookup) raiseCutoffs(span keyspan.Span, cutoff hlc.Timestamp) {
	cutoffs := lookup.getCutoffsIn(span)
	for index := range cutoffs {
		cutoffs[index] = max(cutoffs[index], cutoff)
	}
}

func (lookup *cutoffLookup) readPage(span keyspan.Span, pageLength uint32, onRead func(rows []*pb.Row, remaining *pb.Span)) {
	request := &pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(span), Limit: pageLength}}
	lookup.serveSystem(request, func(response *pb.Response) { lookup.decodeRows(response, onRead) })
}

func (lookup *cutoffLookup) decodeRows(response *pb.Response, onRead func(rows []*pb.Row, remaining *pb.Span)) {
	var page pb.ScanResponse
	failure := cmp.Or(response.Error, convertDecodeError(page.UnmarshalVT(response.Scan.GetEncodedRows())))
	if failure != nil {
		lookup.done(Cutoffs{}, failure)
	} else {
		onRead(page.Rows, response.Scan.GetRemainingSpan())
	}
}

// finishLookup reads the expiry bounds last, so that they cover the rows that expired during the lookup.
func (lookup *cutoffLookup) finishLookup() {
	lookup.serveSystem(&pb.Request{Get: &pb.GetRequest{Key: []byte(expiredKey)}}, func(response *pb.Response) {
		bounds := parseExpiryBounds(response.Get.GetRow())
		lookup.done(Cutoffs{ByKey: lookup.cutoffs, ExpiredThrough: max(bounds.complete, bounds.partial)}, response.Error)
	})
}
