package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// The layout is specified in docs/internals/formats/log.md.
const (
	segmentMagic       = "TDMKRLOG"
	formatVersion      = 2
	segmentHeaderBytes = 76
	// unownedHeaderBytes is the size of a header of version 1, which lacks the owner.
	unownedHeaderBytes = 64
	batchHeaderBytes   = 36
	segmentSuffix      = ".log"
	spareSuffix        = ".spare"
)

// ErrCorruption marks damage to data that was synced.
var ErrCorruption = errors.New("log corruption")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// hasValidChecksum reports whether the last four bytes of header are the checksum of the others.
func hasValidChecksum(header []byte) bool {
	end := len(header) - 4
	return computeChecksum(header[:end]) == binary.LittleEndian.Uint32(header[end:])
}

func formatFileName(number uint64, suffix string) string {
	return fmt.Sprintf("%012d%s", number, suffix)
}

func parseFileName(name, suffix string) (number uint64, isMatch bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
	return number, err == nil && name == formatFileName(number, suffix)
}

// SegmentHeader starts each segment file.
type SegmentHeader struct {
	Number uint64
	// Salt starts each batch of this segment. It is random, so neither a stored value nor the
	// earlier contents of a recycled file can pass for a batch.
	Salt uint64
	// Lineage is random for each Open. ParentLineage is the witness's lineage at that Open if the
	// log reached the witness, and otherwise zero.
	Lineage, ParentLineage uint64
	FirstSequence          uint64
	CreationTime           hlc.Timestamp
	Owner                  identity.Owner
}

func (header SegmentHeader) appendEncoded(buffer []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, segmentMagic...), formatVersion)
	for _, field := range [...]uint64{
		header.Number, header.Salt, header.Lineage, header.ParentLineage, header.FirstSequence, uint64(header.CreationTime),
		uint64(header.Owner.ClusterID),
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(header.Owner.NodeID))
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// decodeSegmentHeader returns the header at the start of data, and its size.
func decodeSegmentHeader(data []byte) (header SegmentHeader, size int, _ error) {
	hasHeader := func(size int) bool {
		return len(data) >= size && string(data[:8]) == segmentMagic && hasValidChecksum(data[:size])
	}
	if size = segmentHeaderBytes; hasHeader(unownedHeaderBytes) && binary.LittleEndian.Uint32(data[8:]) != formatVersion {
		size = unownedHeaderBytes
	} else if !hasHeader(size) {
		return header, 0, fmt.Errorf("%w: invalid segment header", ErrCorruption)
	}
	version := binary.LittleEndian.Uint32(data[8:])
	if version != 1 && version != formatVersion {
		return header, 0, fmt.Errorf("unsupported format version %d: this release reads versions 1 to %d", version, formatVersion)
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(data[12+8*index:]) }
	header = SegmentHeader{getField(0), getField(1), getField(2), getField(3), getField(4), hlc.Timestamp(getField(5)), identity.Owner{}}
	if version == formatVersion {
		header.Owner = identity.Owner{ClusterID: identity.ClusterID(getField(6)), NodeID: identity.NodeID(binary.LittleEndian.Uint32(data[68:]))}
	}
	return header, size, nil
}

// batchHeader precedes the records of one write.
type batchHeader struct {
	salt, sequence          uint64
	lowestTimestamp         hlc.Timestamp
	length, payloadChecksum uint32
}

func (header batchHeader) encodeTo(buffer []byte) {
	binary.LittleEndian.PutUint64(buffer, header.salt)
	binary.LittleEndian.PutUint64(buffer[8:], header.sequence)
	binary.LittleEndian.PutUint64(buffer[16:], uint64(header.lowestTimestamp))
	binary.LittleEndian.PutUint32(buffer[24:], header.length)
	binary.LittleEndian.PutUint32(buffer[28:], header.payloadChecksum)
	binary.LittleEndian.PutUint32(buffer[32:], computeChecksum(buffer[:32]))
}

func decodeBatchHeader(data []byte, salt uint64) (header batchHeader, isValid bool) {
	if len(data) < batchHeaderBytes || binary.LittleEndian.Uint64(data) != salt || !hasValidChecksum(data[:batchHeaderBytes]) {
		return batchHeader{}, false
	}
	return batchHeader{
		salt:            salt,
		sequence:        binary.LittleEndian.Uint64(data[8:]),
		lowestTimestamp: hlc.Timestamp(binary.LittleEndian.Uint64(data[16:])),
		length:          binary.LittleEndian.Uint32(data[24:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[28:]),
	}, true
}

// decodeBatch returns the batch at the start of data if it is complete and has the given sequence.
func decodeBatch(data []byte, salt, sequence uint64) (header batchHeader, payload []byte, isValid bool) {
	header, isValid = decodeBatchHeader(data, salt)
	if !isValid || header.sequence != sequence || int(header.length) > len(data)-batchHeaderBytes {
		return batchHeader{}, nil, false
	}
	payload = data[batchHeaderBytes:][:header.length]
	return header, payload, computeChecksum(payload) == header.payloadChecksum
}

// containsLaterBatch reports whether data holds the header of a batch above sequence. A batch is
// written only after its predecessor is synced, so that header proves that sequence was durable.
func containsLaterBatch(data []byte, salt, sequence uint64) bool {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		offset := bytes.Index(data, pattern)
		if offset < 0 {
			return false
		}
		if header, isValid := decodeBatchHeader(data[offset:], salt); isValid && header.sequence > sequence {
			return true
		}
		data = data[offset+1:]
	}
}

// Record flags.
const (
	flagVerified = 1 << iota
	flagRemoved
	flagHasRejoinTimestamp
	// flagPadding stands alone, and ends the batch's records.
	flagPadding
	flagHasPayload
	// flagObsolete was written by format version 5 of the data directory, and is ignored.
	flagObsolete
	knownFlags = flagVerified | flagRemoved | flagHasRejoinTimestamp | flagHasPayload | flagObsolete
)

// Record sets a group's hard state and replaces its entries after PreviousIndex. If the group has
// no entry with PreviousIndex and PreviousTerm, the record replaces all of them.
type Record struct {
	Key                         GroupKey
	State                       HardState
	PreviousIndex, PreviousTerm uint64
	// IsRemoval deletes the group instead.
	IsRemoval bool
	// isCopied is set if the data of Entries outlives the scan.
	isCopied bool
	Entries  []RecordEntry
}

// Entry types.
const (
	entryTypePlain = 0
	// entryTypeWrapped is a membership change of release 0.1.0: a protobuf message with the data in wrappedDataField.
	entryTypeWrapped = 2
	wrappedDataField = 3
)

// RecordEntry is one decoded Raft entry of a Record.
type RecordEntry struct {
	Term uint64
	// Offset is the position of Data in the segment file.
	Offset int
	Data   []byte
	// checksum is that of Data. Scan does not set it.
	checksum uint32
}

func makeRecordEntry(entry raft.Entry, offset int) RecordEntry {
	return RecordEntry{Term: entry.Term, Offset: offset, Data: entry.Data, checksum: computeChecksum(entry.Data)}
}

// appendRecordHeader encodes record, except its entries: entryCount calls of appendEntry follow.
func appendRecordHeader(buffer []byte, record *Record, entryCount int) []byte {
	var flags uint64
	if record.State.IsVerified {
		flags |= flagVerified
	}
	if record.IsRemoval {
		flags |= flagRemoved
	}
	if record.State.RejoinTimestamp != 0 {
		flags |= flagHasRejoinTimestamp
	}
	if record.State.Payload != "" {
		flags |= flagHasPayload
	}
	for _, field := range [...]uint64{
		flags, uint64(record.Key.ShardID), uint64(record.Key.ReplicaID), record.State.Term, record.State.Vote,
		record.State.Commit, record.PreviousIndex, record.PreviousTerm,
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	if flags&flagHasRejoinTimestamp != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(record.State.RejoinTimestamp))
	}
	if flags&flagHasPayload != 0 {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(record.State.Payload))), record.State.Payload...)
	}
	return binary.AppendUvarint(buffer, uint64(entryCount))
}

func appendEntry(buffer []byte, entry raft.Entry) []byte {
	buffer = binary.AppendUvarint(buffer, entry.Term)
	buffer = binary.AppendUvarint(buffer, entryTypePlain)
	buffer = binary.AppendUvarint(buffer, uint64(len(entry.Data)))
	return append(buffer, entry.Data...)
}

// recordDecoder reads a batch's payload. After malformed input, isMalformed stays set.
type recordDecoder struct {
	payload     []byte
	position    int
	isMalformed bool
}

func (decoder *recordDecoder) readNumber() uint64 {
	number, length := binary.Uvarint(decoder.payload[decoder.position:])
	decoder.isMalformed = decoder.isMalformed || length <= 0
	decoder.position += max(length, 0)
	return number
}

func (decoder *recordDecoder) readBytes() []byte {
	length := decoder.readNumber()
	if length > uint64(len(decoder.payload)-decoder.position) {
		decoder.isMalformed = true
		return nil
	}
	decoder.position += int(length)
	return decoder.payload[decoder.position-int(length) : decoder.position]
}

// readEntry returns the next entry, with its offset in the payload.
func (decoder *recordDecoder) readEntry() RecordEntry {
	term, entryType, data := decoder.readNumber(), decoder.readNumber(), decoder.readBytes()
	if entryType == entryTypePlain {
		return RecordEntry{Term: term, Offset: decoder.position - len(data), Data: data}
	}
	for entryType == entryTypeWrapped {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		field := data[:length]
		if data = data[length:]; number == wrappedDataField && wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(field[protowire.SizeTag(number):])
			return RecordEntry{Term: term, Offset: decoder.position - len(data) - len(value), Data: value}
		}
	}
	decoder.isMalformed = true
	return RecordEntry{}
}

// decodeRecords calls visit for each record of a payload that starts at fileOffset. It reuses the Record.
func decodeRecords(payload []byte, fileOffset int, record *Record, visit func(*Record)) error {
	decoder := recordDecoder{payload: payload}
	for decoder.position < len(payload) {
		recordOffset := fileOffset + decoder.position
		flags := decoder.readNumber()
		if flags == flagPadding {
			return nil
		}
		record.IsRemoval = flags&flagRemoved != 0
		record.Key = GroupKey{identity.ShardID(decoder.readNumber()), identity.ReplicaID(decoder.readNumber())}
		record.State = HardState{
			Term: decoder.readNumber(), Vote: decoder.readNumber(), Commit: decoder.readNumber(),
			IsVerified: flags&flagVerified != 0,
		}
		record.PreviousIndex, record.PreviousTerm = decoder.readNumber(), decoder.readNumber()
		if flags&flagHasRejoinTimestamp != 0 {
			record.State.RejoinTimestamp = hlc.Timestamp(decoder.readNumber())
		}
		if flags&flagHasPayload != 0 {
			record.State.Payload = string(decoder.readBytes())
		}
		record.Entries = record.Entries[:0]
		for count := decoder.readNumber(); count > 0 && !decoder.isMalformed; count-- {
			entry := decoder.readEntry()
			entry.Offset += fileOffset
			record.Entries = append(record.Entries, entry)
		}
		if decoder.isMalformed || flags&^knownFlags != 0 {
			return fmt.Errorf("unsupported record at offset %d with flags %#x", recordOffset, flags)
		}
		visit(record)
	}
	return nil
}
