package workload

import (
	"bytes"
	"encoding/binary"
	"strings"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
)

// encoder appends records of calls, which have no pointers for the garbage collector to follow.
// Only a decoder of the same executable reads them.
type encoder struct{ bytes []byte }

func (output *encoder) appendNumbers(numbers ...uint64) {
	for _, number := range numbers {
		output.bytes = binary.LittleEndian.AppendUint64(output.bytes, number)
	}
}

func (output *encoder) appendFlag(isSet bool) {
	output.bytes = append(output.bytes, 0)
	if isSet {
		output.bytes[len(output.bytes)-1] = 1
	}
}

func appendKey[Key string | []byte](output *encoder, key Key) {
	output.bytes = append(binary.LittleEndian.AppendUint16(output.bytes, uint16(len(key))), key...)
}

func (output *encoder) appendSpan(span checker.Span) {
	appendKey(output, span.Start)
	appendKey(output, span.End)
}

func (output *encoder) appendWrite(write *checker.Write) {
	output.appendFlag(true)
	output.appendNumbers(uint64(write.StartTime), uint64(write.EndTime), write.Cutoff, write.Commit, uint64(write.Outcome))
	output.appendFlag(write.HasDefaultCutoff)
	output.appendNumbers(uint64(write.CutoffTime), uint64(write.SessionID))
	output.appendNumbers(uint64(len(write.Mutations)), uint64(len(write.RangeDeletes)))
	for _, mutation := range write.Mutations {
		appendKey(output, mutation.Key)
		output.appendNumbers(uint64(mutation.Value))
		output.appendFlag(mutation.IsDelete)
	}
	for _, span := range write.RangeDeletes {
		output.appendSpan(span)
	}
	if output.appendFlag(write.Precondition != nil); write.Precondition != nil {
		appendKey(output, write.Precondition.Key)
		output.appendNumbers(write.Precondition.Timestamp)
	}
}

// appendRead marks the rows whose write ID is below firstWriteID as those of an earlier run.
func (output *encoder) appendRead(read *checker.Read, rows []client.Row, firstWriteID uint64) {
	output.appendFlag(false)
	output.appendNumbers(uint64(read.StartTime), uint64(read.EndTime), read.Timestamp, uint64(read.Limit), uint64(read.Replica))
	output.appendFlag(read.IsReverse)
	output.appendFlag(read.IsLatest)
	output.appendFlag(read.IsSessionRead)
	output.appendNumbers(uint64(read.SessionID))
	output.appendSpan(read.Span)
	output.appendNumbers(uint64(len(rows)))
	var firstValue [writeIDBytes]byte
	binary.BigEndian.PutUint64(firstValue[:], firstWriteID)
	for _, row := range rows {
		value := checker.PreexistingValue
		if bytes.Compare(row.Value, firstValue[:]) >= 0 {
			value = checker.HashValue(row.Value)
		}
		appendKey(output, row.Key)
		output.appendNumbers(uint64(value), uint64(row.Timestamp))
	}
}

// decoder reads what an encoder appended. The keys of reads share its memory.
type decoder struct{ remaining string }

func (input *decoder) readBytes(byteCount int) (content string) {
	content, input.remaining = input.remaining[:byteCount], input.remaining[byteCount:]
	return content
}

func (input *decoder) readNumber() uint64 {
	return binary.LittleEndian.Uint64([]byte(input.readBytes(8)))
}

func (input *decoder) readFlag() bool { return input.readBytes(1)[0] != 0 }

func (input *decoder) readKey() string {
	return input.readBytes(int(binary.LittleEndian.Uint16([]byte(input.readBytes(2)))))
}

func (input *decoder) cloneKey() string { return strings.Clone(input.readKey()) }

// readRecord returns either a write or a read.
func (input *decoder) readRecord() (*checker.Write, *checker.Read) {
	if input.readFlag() {
		return input.readWrite(), nil
	}
	read := &checker.Read{
		StartTime: time.Duration(input.readNumber()), EndTime: time.Duration(input.readNumber()), Timestamp: input.readNumber(),
		Limit: int(input.readNumber()), Replica: uint32(input.readNumber()), IsReverse: input.readFlag(), IsLatest: input.readFlag(),
		IsSessionRead: input.readFlag(), SessionID: checker.SessionID(input.readNumber()),
		Span: checker.Span{Start: input.readKey(), End: input.readKey()}, Rows: make([]checker.Row, input.readNumber()),
	}
	for index := range read.Rows {
		read.Rows[index] = checker.Row{Key: input.readKey(), Value: checker.ValueHash(input.readNumber()), Timestamp: input.readNumber()}
	}
	return nil, read
}

func (input *decoder) readWrite() *checker.Write {
	write := &checker.Write{
		StartTime: time.Duration(input.readNumber()), EndTime: time.Duration(input.readNumber()),
		Cutoff: input.readNumber(), Commit: input.readNumber(), Outcome: checker.Outcome(input.readNumber()), HasDefaultCutoff: input.readFlag(),
		CutoffTime: time.Duration(input.readNumber()), SessionID: checker.SessionID(input.readNumber()),
		Mutations: make([]checker.Mutation, input.readNumber()), RangeDeletes: make([]checker.Span, input.readNumber()),
	}
	for index := range write.Mutations {
		write.Mutations[index] = checker.Mutation{Key: input.cloneKey(), Value: checker.ValueHash(input.readNumber()), IsDelete: input.readFlag()}
	}
	for index := range write.RangeDeletes {
		write.RangeDeletes[index] = checker.Span{Start: input.cloneKey(), End: input.cloneKey()}
	}
	if input.readFlag() {
		write.Precondition = &checker.Precondition{Key: input.cloneKey(), Timestamp: input.readNumber()}
	}
	return write
}
