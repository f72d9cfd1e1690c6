package receipt

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The rows of the system shards, as specified in docs/internals/formats/receipts.md. One range delete over rowPrefix expires them all by age.
const (
	rowPrefix         = identity.DirectoryEndKey + "/"
	receiptPrefix     = rowPrefix + "by-id/"         // PARTITION/PURGE_ID/PART: shardpb.Receipt, with some of the spans or keys
	namePrefix        = rowPrefix + "by-name/"       // HASH/name/NAME: the purge ID; HASH/claim/NAME: purgepb.Claim
	spanPrefix        = rowPrefix + "span/"          // HEX_PREFIX/PURGE_ID/PART: the pb.Span that contains that part's spans or keys
	earlyPrefix       = rowPrefix + "early/"         // PURGE_ID/PART: a copy of a span row that has a low timestamp
	markPrefix        = rowPrefix + "erased/"        // WATERMARK: the running time; the row's timestamp says when it was reached
	partialMarkPrefix = rowPrefix + "erased-except/" // BASE/RUNNING_TIME: directorypb.Watermarks in which all keys lag, likewise
	confirmedPrefix   = rowPrefix + "confirmed/"     // PURGE_ID: empty; the row's timestamp says when the purge was known to be erased
	leftBackupsPrefix = rowPrefix + "left-backups/"  // PURGE_ID: empty; no file of the repository has the purge's rows
	heldBasePrefix    = rowPrefix + "held-base/"     // PURGE_ID: empty; a later base has held history from before the purge
	expiredKey        = rowPrefix + "expired"        // expiryBounds
	// uncheckedThroughKey never expires. It has the highest commit timestamp among the
	// receipts of format version 1, which have no early rows.
	uncheckedThroughKey = "purge-unchecked-through"
	// valueHashesRemovedKey never expires. It exists once no claim has a hash of values.
	valueHashesRemovedKey = "purge-value-hashes-removed"

	// maxPartBytes keeps the rows of a receipt with many spans below the limit of a value.
	maxPartBytes = 256 << 10
	// keyOverheadBytes is the most that the encoding of a receipt adds to a key.
	keyOverheadBytes = 4
	// maxIndexedPrefixBytes bounds the number of scans in a search by span.
	maxIndexedPrefixBytes = 32
)

// formatTimestamp returns text that sorts as timestamps do, and begins the IDs of the purges committed at timestamp.
func formatTimestamp(timestamp hlc.Timestamp) string { return fmt.Sprintf("%016x", uint64(timestamp)) }

// parseTimestamp reverses formatTimestamp, and returns zero for empty text.
func parseTimestamp(text []byte) hlc.Timestamp {
	value, _ := strconv.ParseUint(string(text), 16, 64)
	return hlc.Timestamp(value)
}

func makePrefixSpan(prefix string) keyspan.Span { return keyspan.FromPrefix([]byte(prefix)) }

// makeSpanAfter returns the keys under prefix whose timestamp is above the given one.
func makeSpanAfter(prefix string, timestamp hlc.Timestamp) keyspan.Span {
	return keyspan.Span{Start: makePrefixSpan(prefix + formatTimestamp(timestamp)).End, End: makePrefixSpan(prefix).End}
}

// getPurgeID returns the purge ID in the key of a receipt row or a span row.
func getPurgeID(key []byte) string {
	segments := strings.Split(string(key), "/")
	return segments[len(segments)-2]
}

// getPartID returns PURGE_ID/PART, the end of the key of a receipt row, a span row or an early row.
func getPartID(key []byte) string { return getPurgeID(key) + "/" + path.Base(string(key)) }

func isFirstPart(key []byte) bool { return bytes.HasSuffix(key, []byte("/0000")) }

func getCommitTimestamp(purgeID string) hlc.Timestamp {
	commit, _ := shardpb.ParsePurgeID(purgeID)
	return commit
}

// splitBySize divides items into groups of about maxPartBytes, in order.
func splitBySize[Item any](items []Item, getSize func(Item) int) (groups [][]Item) {
	start, groupBytes := 0, 0
	for index, item := range items {
		groupBytes += getSize(item)
		if groupBytes >= maxPartBytes || index == len(items)-1 {
			groups, start, groupBytes = append(groups, items[start:index+1]), index+1, 0
		}
	}
	return groups
}

// splitReceipt returns the parts in which the directory stores receipt: those with its spans, and then those with its keys.
func splitReceipt(receipt *shardpb.Receipt) (parts []*shardpb.Receipt) {
	addPart := func(spans []*pb.Span, keys [][]byte) {
		parts = append(parts, &shardpb.Receipt{
			Id: receipt.Id, Spans: spans, Keys: keys, Cutoff: receipt.Cutoff, CommitTimestamp: receipt.CommitTimestamp, Name: receipt.Name,
			Principal: receipt.Principal, ErasureDeadline: receipt.ErasureDeadline, Seal: receipt.Seal, RecoveryIds: receipt.RecoveryIds,
			PolicyId: receipt.PolicyId, HasPuts: receipt.HasPuts, HasVersionIds: receipt.HasVersionIds,
		})
	}
	for _, spans := range splitBySize(shardpb.MergeSpans(receipt.Spans), (*pb.Span).SizeVT) {
		addPart(spans, nil)
	}
	for _, keys := range splitBySize(receipt.Keys, func(key []byte) int { return len(key) + keyOverheadBytes }) {
		addPart(nil, keys)
	}
	return parts
}

// getPartHull returns the smallest span that contains the spans or keys of a part of splitReceipt.
func getPartHull(part *shardpb.Receipt) keyspan.Span {
	if len(part.Spans) > 0 {
		return shardpb.GetHull(part.Spans)
	}
	return keyspan.Span{Start: part.Keys[0], End: keyspan.GetSuccessor(part.Keys[len(part.Keys)-1])}
}

// makeSpanRow returns the span row of the part whose key ends with partID, which is PURGE_ID/PART.
func makeSpanRow(partID string, part *shardpb.Receipt) *pb.Mutation {
	hull := getPartHull(part)
	key := fmt.Appendf(nil, "%s%x/%s", spanPrefix, hull.GetCoveringPrefix(maxIndexedPrefixBytes), partID)
	return &pb.Mutation{Key: key, Value: shardpb.MustMarshal(pb.NewSpan(hull))}
}

// makeReceiptRows returns the rows of receipt. Part 0 comes last, so a receipt that has it is complete.
func makeReceiptRows(receipt *shardpb.Receipt) (rows []*pb.Mutation) {
	purgeID := receipt.GetPurgeID()
	for number, part := range slices.Backward(splitReceipt(receipt)) {
		partID := fmt.Sprintf("%s/%04d", purgeID, number)
		rows = append(rows, makeSpanRow(partID, part), &pb.Mutation{Key: MakePartKey(partID), Value: shardpb.MustMarshal(part)})
	}
	if receipt.PolicyId != "" {
		rows = append(rows, &pb.Mutation{Key: []byte(unreplacedPrefix + purgeID)})
	}
	if receipt.Name != "" {
		rows = append(rows, &pb.Mutation{Key: NameRow.MakeKey(receipt.Name), Value: []byte(purgeID)})
	}
	return rows
}
