package table

import (
	"encoding/binary"
	"iter"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A record is a self-contained entry, as write buffers, blocks and snapshots hold it:
//
//	timestamp (8) | key length (2) | flags (2) | value length (4) | key | value | origin (8, optional) | request ID (24, optional)
const (
	recordHeaderBytes = 16
	originBytes       = 8
	requestIDBytes    = 24

	flagDelete = 1 << 0
	flagID     = 1 << 1
	flagOrigin = 1 << 2

	// MaxKeyBytes is the longest key that the formats can hold.
	MaxKeyBytes = 1<<16 - 1
)

func (entry *Entry) getFlags() (flags byte) {
	if entry.IsDelete {
		flags |= flagDelete
	}
	if entry.HasID() {
		flags |= flagID
	}
	if entry.IsLoaded() {
		flags |= flagOrigin
	}
	return flags
}

// GetRecordSize returns the number of bytes that AppendRecord appends.
func (entry *Entry) GetRecordSize() int {
	size := recordHeaderBytes + len(entry.Key) + len(entry.Value)
	if entry.IsLoaded() {
		size += originBytes
	}
	if entry.HasID() {
		size += requestIDBytes
	}
	return size
}

// AppendRecord appends the entry's record to destination.
func (entry *Entry) AppendRecord(destination []byte) []byte {
	destination = appendRecordHeader(destination, entry.Timestamp, len(entry.Key), entry.getFlags(), len(entry.Value))
	destination = append(append(destination, entry.Key...), entry.Value...)
	if entry.IsLoaded() {
		destination = binary.LittleEndian.AppendUint64(destination, uint64(entry.LoadedOrigin))
	}
	if entry.HasID() {
		destination = appendRequestID(destination, entry.ID)
	}
	return destination
}

func appendRecordHeader(destination []byte, timestamp hlc.Timestamp, keyLength int, flags byte, valueLength int) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, uint64(timestamp))
	return binary.LittleEndian.AppendUint64(destination, uint64(keyLength)|uint64(flags)<<16|uint64(valueLength)<<32)
}

// getRecordSize returns the size of the record at the start of data, or zero if data is too short.
func getRecordSize(data []byte) int {
	if len(data) < recordHeaderBytes {
		return 0
	}
	header := binary.LittleEndian.Uint64(data[8:])
	size := recordHeaderBytes + int(uint16(header)) + int(header>>32)
	if header>>16&(flagOrigin|flagID) != 0 {
		size += int(header>>16&flagOrigin)*(originBytes/flagOrigin) + int(header>>16&flagID)*(requestIDBytes/flagID)
	}
	if size > len(data) {
		return 0
	}
	return size
}

// DecodeRecord points the entry into the record at the start of data. It returns the record's
// size, or zero if data is too short.
func (entry *Entry) DecodeRecord(data []byte) int {
	size := getRecordSize(data)
	if size == 0 {
		return 0
	}
	header := binary.LittleEndian.Uint64(data[8:])
	keyEnd := recordHeaderBytes + int(uint16(header))
	valueEnd := keyEnd + int(header>>32)
	entry.Timestamp = GetRecordTimestamp(data)
	entry.Key, entry.Value = data[recordHeaderBytes:keyEnd:keyEnd], data[keyEnd:valueEnd:valueEnd]
	entry.IsDelete, entry.LoadedOrigin, entry.ID = header>>16&flagDelete != 0, 0, tombstone.RequestID{}
	if size > valueEnd {
		if header>>16&flagOrigin != 0 {
			entry.LoadedOrigin = hlc.Timestamp(binary.LittleEndian.Uint64(data[valueEnd:]))
		}
		if header>>16&flagID != 0 {
			entry.ID = decodeRequestID(data[size-requestIDBytes:])
		}
	}
	return size
}

// GetRecordTimestamp returns the timestamp of the valid record at the start of data.
func GetRecordTimestamp(data []byte) hlc.Timestamp {
	return hlc.Timestamp(binary.LittleEndian.Uint64(data))
}

// GetRecordVersion returns the key, the origin and the commit timestamp of the valid record at the start of data.
func GetRecordVersion(data []byte) (key []byte, origin, commit hlc.Timestamp) {
	key, commit = GetRecordKey(data), GetRecordTimestamp(data)
	header := binary.LittleEndian.Uint64(data[8:])
	if header>>16&flagOrigin == 0 {
		return key, commit, commit
	}
	return key, hlc.Timestamp(binary.LittleEndian.Uint64(data[recordHeaderBytes+len(key)+int(header>>32):])), commit
}

// GetRecordKey returns the key of the valid record at the start of data.
func GetRecordKey(data []byte) []byte {
	return data[recordHeaderBytes : recordHeaderBytes+int(binary.LittleEndian.Uint16(data[8:]))]
}

func appendRequestID(destination []byte, id tombstone.RequestID) []byte {
	destination = binary.BigEndian.AppendUint64(destination, id.ClientID)
	destination = binary.BigEndian.AppendUint64(destination, id.Sequence)
	return binary.BigEndian.AppendUint64(destination, uint64(id.Timestamp))
}

func decodeRequestID(data []byte) tombstone.RequestID {
	return tombstone.RequestID{
		ClientID:  binary.BigEndian.Uint64(data),
		Sequence:  binary.BigEndian.Uint64(data[8:]),
		Timestamp: hlc.Timestamp(binary.BigEndian.Uint64(data[16:])),
	}
}

// listRecords yields the entries of valid records. Each is valid until the next.
func listRecords(records []byte) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var entry Entry
		for remaining := records; len(remaining) > 0; {
			remaining = remaining[entry.DecodeRecord(remaining):]
			if !yield(&entry) {
				return
			}
		}
	}
}
