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
	commandSplitField            = 7
	commandSetGCPolicyField      = 12
	commandLoadField             = 30
	commandMergeStepField        = 60
	commandRestoreField          = 80
	restoreTimestampField        = 4
	restoreRecordsField          = 6
	mergeStepWatermarkField      = 7
	preparePendingTimestampField = 5
	loadFilterTimestampField     = 1
	commandDecideField           = 3
	commandResolveField          = 4
	commandOrderField            = 15
	orderResolveField            = 1
	decideCommitField            = 30
	resolveCommitField           = 2
	countersField                = 31
)

// GetEntryWatermark returns a timestamp at which no value in entry is deleted or overwritten, given
// the committedTimestamp of an earlier entry of the same log. It is MaxTimestamp without values.
//
// The entry's own timestamp does not qualify. A deposed leader logs a write that its successor may
// have committed and purged long ago, though only after everything that both have committed.
// A Prepare may be a delayed duplicate, but its write commits above the pending timestamp.
// The values of a Load were not deleted at its filter timestamp.
func GetEntryWatermark(entry raft.Entry, committedTimestamp hlc.Timestamp) hlc.Timestamp {
	_, body, _ := openEntry(entry) // Apply reports a malformed entry.
	summary := body.getValueSummary()
	watermark := summary.lowestWatermark
	if summary.hasWrite {
		watermark = min(watermark, committedTimestamp)
	}
	return max(watermark, 1) // The log takes zero for none.
}

// valueSummary says which commands of an entry hold values.
type valueSummary struct {
	// hasWrite also stands for a command with a shard bound, which a purge may cover.
	hasWrite bool
	// lowestWatermark is the lowest pending timestamp of a Prepare or filter timestamp of a Load, or MaxTimestamp.
	lowestWatermark hlc.Timestamp
}

func summarizeValues(commands []byte) valueSummary {
	summary := valueSummary{lowestWatermark: hlc.MaxTimestamp}
	for len(commands) > 0 {
		var encoding byte
		var body []byte
		encoding, body, commands, _ = cutCommand(commands)
		if encoding == encodingPlainWrite {
			summary.hasWrite = true
		} else if kind, _, size := protowire.ConsumeTag(body); size > 0 { // A Command has one field.
			summary.addCommand(kind, body[size:])
		}
	}
	return summary
}

// addCommand takes the number and the length-prefixed message of a Command's field.
func (summary *valueSummary) addCommand(kind protowire.Number, field []byte) {
	switch message, _ := protowire.ConsumeBytes(field); kind {
	case commandWriteField, commandSplitField, commandSetGCPolicyField:
		summary.hasWrite = true
	case commandPrepareField:
		summary.lowerWatermark(field, preparePendingTimestampField)
	case commandLoadField:
		summary.lowerWatermark(field, loadFilterTimestampField)
	case commandRestoreField:
		if findField(message, restoreRecordsField) != nil {
			summary.lowerWatermark(field, restoreTimestampField)
		}
	case commandMergeStepField:
		if summary.hasWrite = true; findField(message, mergeStepWatermarkField) != nil {
			summary.lowerWatermark(field, mergeStepWatermarkField)
		}
	case commandOrderField:
		summary.addCounters(findField(message, orderResolveField), resolveCommitField)
	case commandResolveField:
		summary.addCounters(field, resolveCommitField)
	case commandDecideField:
		summary.addCounters(field, decideCommitField)
	}
}

// addCounters applies the commit timestamp of a length-prefixed Decide or Resolve, which may be nil, if that has counters.
func (summary *valueSummary) addCounters(encoded []byte, commitField protowire.Number) {
	if message, _ := protowire.ConsumeBytes(encoded); findField(message, countersField) != nil {
		summary.lowerWatermark(encoded, commitField)
	}
}

// lowerWatermark applies the timestamp in one field of a length-prefixed message.
func (summary *valueSummary) lowerWatermark(encoded []byte, timestampField protowire.Number) {
	message, _ := protowire.ConsumeBytes(encoded)
	timestamp, _ := protowire.ConsumeFixed64(findField(message, timestampField))
	summary.lowestWatermark = min(summary.lowestWatermark, hlc.Timestamp(timestamp))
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
