package shard

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
)

// Field numbers in shard.proto.
const (
	commandWriteField            = 1
	commandPrepareField          = 2
	preparePendingTimestampField = 5
)

// GetEntryWatermark returns a timestamp at which no value in entry is deleted or overwritten, for a
// replica that logs entry after it has applied appliedTimestamp. It is MaxTimestamp without values.
//
// The entry's own timestamp does not qualify. A deposed leader logs a write that its successor may
// have committed and purged long ago, though only after everything that the replica has applied.
// A Prepare may be a delayed duplicate, but its write commits above the pending timestamp.
func GetEntryWatermark(entry *raftpb.Entry, appliedTimestamp hlc.Timestamp) hlc.Timestamp {
	watermark := hlc.MaxTimestamp
	_, commands, err := openEntry(entry)
	for err == nil && len(commands) > 0 { // Apply reports a malformed entry.
		var encoding byte
		var body []byte
		encoding, body, commands, err = cutCommand(commands)
		if encoding == encodingPlainWrite || findField(body, commandWriteField) != nil {
			watermark = min(watermark, appliedTimestamp)
		} else if field := findField(body, commandPrepareField); field != nil {
			prepare, _ := protowire.ConsumeBytes(field)
			pendingTimestamp, _ := protowire.ConsumeFixed64(findField(prepare, preparePendingTimestampField))
			watermark = min(watermark, hlc.Timestamp(pendingTimestamp))
		}
	}
	return max(watermark, 1) // The log takes zero for none.
}

// findField returns the encoded value of a message's field, or nil. Unlike decoding, it copies nothing.
func findField(message []byte, expected protowire.Number) []byte {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil
		}
		if number == expected {
			return message[protowire.SizeTag(number):size]
		}
		message = message[size:]
	}
	return nil
}
