package shard

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// Field numbers in shard.proto.
const (
	commandWriteField            = 1
	commandPrepareField          = 2
	preparePendingTimestampField = 5
)

// GetEntryWatermark returns a timestamp at which no value in entry is deleted or overwritten, given
// the committedTimestamp of an earlier entry of the same log. It is MaxTimestamp without values.
//
// The entry's own timestamp does not qualify. A deposed leader logs a write that its successor may
// have committed and purged long ago, though only after everything that both have committed.
// A Prepare may be a delayed duplicate, but its write commits above the pending timestamp.
func GetEntryWatermark(entry raft.Entry, committedTimestamp hlc.Timestamp) hlc.Timestamp {
	_, body, _ := openEntry(entry) // Apply reports a malformed entry.
	summary := body.getValueSummary()
	watermark := summary.lowestPending
	if summary.hasWrite {
		watermark = min(watermark, committedTimestamp)
	}
	return max(watermark, 1) // The log takes zero for none.
}

// valueSummary says which commands of an entry hold values.
type valueSummary struct {
	hasWrite bool
	// lowestPending is the lowest pending timestamp of a Prepare, or MaxTimestamp.
	lowestPending hlc.Timestamp
}

func summarizeValues(commands []byte) valueSummary {
	summary := valueSummary{lowestPending: hlc.MaxTimestamp}
	for len(commands) > 0 {
		var encoding byte
		var body []byte
		encoding, body, commands, _ = cutCommand(commands)
		if encoding == encodingPlainWrite || findField(body, commandWriteField) != nil {
			summary.hasWrite = true
		} else if field := findField(body, commandPrepareField); field != nil {
			prepare, _ := protowire.ConsumeBytes(field)
			pendingTimestamp, _ := protowire.ConsumeFixed64(findField(prepare, preparePendingTimestampField))
			summary.lowestPending = min(summary.lowestPending, hlc.Timestamp(pendingTimestamp))
		}
	}
	return summary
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
