package tombstone

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/wilvane/tidemark/internal/hlc"
)

// fixedBytes is the size of an encoded tombstone without its keys: the rule version, five
// 64-bit fields and two 32-bit key lengths.
const fixedBytes = 1 + 5*8 + 2*4

// AppendEncoded appends the tombstones to buffer. Two encodings concatenate to a third.
// The caller supplies the checksum.
func AppendEncoded(buffer []byte, tombstones []Tombstone) []byte {
	for index := range tombstones {
		tombstone := &tombstones[index]
		buffer = append(buffer, tombstone.RuleVersion)
		buffer = binary.LittleEndian.AppendUint64(buffer, tombstone.ID.ClientID)
		buffer = binary.LittleEndian.AppendUint64(buffer, tombstone.ID.Sequence)
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(tombstone.ID.Timestamp))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(tombstone.Cutoff))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(tombstone.Commit))
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(tombstone.Span.Start)))
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(tombstone.Span.End)))
		buffer = append(buffer, tombstone.Span.Start...)
		buffer = append(buffer, tombstone.Span.End...)
	}
	return buffer
}

// Decode reverses AppendEncoded. The result does not alias data.
func Decode(data []byte) ([]Tombstone, error) {
	var tombstones []Tombstone
	for len(data) > 0 {
		if data[0] != CurrentRuleVersion {
			return nil, fmt.Errorf("decode tombstone %d: rule version %d is not supported, expected %d",
				len(tombstones), data[0], CurrentRuleVersion)
		}
		if len(data) < fixedBytes {
			return nil, fmt.Errorf("decode tombstone %d: %d bytes remain, expected at least %d", len(tombstones), len(data), fixedBytes)
		}
		tombstone := Tombstone{
			RuleVersion: data[0],
			ID: RequestID{
				ClientID:  binary.LittleEndian.Uint64(data[1:]),
				Sequence:  binary.LittleEndian.Uint64(data[9:]),
				Timestamp: hlc.Timestamp(binary.LittleEndian.Uint64(data[17:])),
			},
			Cutoff: hlc.Timestamp(binary.LittleEndian.Uint64(data[25:])),
			Commit: hlc.Timestamp(binary.LittleEndian.Uint64(data[33:])),
		}
		startBytes := uint64(binary.LittleEndian.Uint32(data[41:]))
		keyBytes := startBytes + uint64(binary.LittleEndian.Uint32(data[45:]))
		data = data[fixedBytes:]
		if keyBytes > uint64(len(data)) {
			return nil, fmt.Errorf("decode tombstone %d: keys need %d bytes, but %d remain", len(tombstones), keyBytes, len(data))
		}
		keys := bytes.Clone(data[:keyBytes])
		if startBytes > 0 {
			tombstone.Span.Start = keys[:startBytes:startBytes]
		}
		if keyBytes > startBytes {
			tombstone.Span.End = keys[startBytes:]
		}
		tombstones = append(tombstones, tombstone)
		data = data[keyBytes:]
	}
	return tombstones, nil
}
