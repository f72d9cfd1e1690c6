package table

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/hlc"
)

// The index blocks of a table are packed and adjacent, so that they stay in memory in that form, at about 17 bytes
// per data block. The block cache holds those that are in use unpacked. See journal/table-index.md.
const (
	// An index block ends at indexBlockBytes of unpacked records, if it has minIndexRecordCount.
	indexBlockBytes      = 4 << 10
	minIndexRecordCount  = 16
	maxIndexBlockBytes   = minIndexRecordCount * (recordHeaderBytes + 2*MaxKeyBytes + firstKeyOffset + originBytes)
	largeBytesFieldBytes = 6
	firstKeyOffset       = blockHandleBytes + largeBytesFieldBytes
	// packedFieldCount is the number of varints in a packed record. Earlier encodings lack the last one or two.
	packedFieldCount = 7
	// packedOriginFlag is added to the last of those if one more follows: the highest timestamp less the highest origin.
	packedOriginFlag = MaxKeyBytes + 1
	// indexChunkBytes is the unit in which the packed index is read and cached.
	indexChunkBytes = 8 << 10
)

var errInvalidPackedIndex = errors.New("invalid packed index record")

// childReference is an index record.
type childReference struct {
	// key is at or above the child's last key. It is below the next child's first key, unless both are equal.
	key          []byte
	maxTimestamp hlc.Timestamp
	handle       blockHandle
	// largeBytes is the decoded length of the large data blocks under the child.
	largeBytes int64
	// firstKey is empty unless the child is a data block that follows a gap.
	firstKey []byte
	// maxOrigin is at least the origin of every version under the child, or zero if only maxTimestamp bounds those.
	maxOrigin hlc.Timestamp
}

func (reference *childReference) hasOrigin() bool {
	return reference.maxOrigin != 0 && reference.maxOrigin < reference.maxTimestamp
}

// getValueBytes returns the length of the unpacked record's value.
func (reference *childReference) getValueBytes() int {
	if reference.largeBytes == 0 && len(reference.firstKey) == 0 {
		return blockHandleBytes
	}
	return firstKeyOffset + len(reference.firstKey)
}

// getLargeBytes returns childReference.largeBytes of a record, from format version 3 on.
func (current *block) getLargeBytes(index int) int64 {
	var field [8]byte
	copy(field[:largeBytesFieldBytes], current.getValue(index)[blockHandleBytes:])
	return int64(binary.LittleEndian.Uint64(field[:]))
}

// shortenSeparator returns a short key in [lastKey, nextKey), or lastKey if both are equal. It overwrites lastKey.
func shortenSeparator(lastKey, nextKey []byte) []byte {
	sharedLength := GetCommonPrefixLength(lastKey, nextKey)
	for index := sharedLength; index < len(lastKey)-1; index++ {
		reachesNextKey := index == sharedLength && len(nextKey) == index+1 && lastKey[index]+1 == nextKey[index]
		if lastKey[index] != 0xff && !reachesNextKey {
			lastKey[index]++
			return lastKey[:index+1]
		}
	}
	return lastKey
}

// packedBlock is an index block that is not stored yet.
type packedBlock struct {
	records                    []byte
	recordCount, unpackedBytes int
	last                       childReference
	maxTimestamp, maxOrigin    hlc.Timestamp
	largeBytes                 int64
	hasOrigins                 bool
}

// indexLevel builds the index blocks of one level.
type indexLevel []packedBlock

func (level *indexLevel) addReference(added childReference) {
	if count := len(*level); count == 0 || (*level)[count-1].isFull() {
		*level = append(*level, packedBlock{})
	}
	packed := &(*level)[len(*level)-1]
	last := &packed.last
	sharedLength := GetCommonPrefixLength(last.key, added.key)
	lastField := int64(len(added.firstKey))
	if added.hasOrigin() {
		lastField += packedOriginFlag
	}
	for _, field := range [packedFieldCount]int64{
		int64(sharedLength), int64(len(added.key) - sharedLength), int64(added.maxTimestamp - last.maxTimestamp),
		added.handle.offset - last.handle.getEnd(), added.handle.length, added.largeBytes, lastField,
	} {
		packed.records = binary.AppendVarint(packed.records, field)
	}
	if added.hasOrigin() {
		packed.records = binary.AppendVarint(packed.records, int64(added.maxTimestamp-added.maxOrigin))
		packed.unpackedBytes, packed.hasOrigins = packed.unpackedBytes+originBytes, true
	}
	packed.records = append(packed.records, added.key[sharedLength:]...)
	if len(added.firstKey) > 0 {
		sharedLength = GetCommonPrefixLength(added.key, added.firstKey)
		packed.records = append(binary.AppendVarint(packed.records, int64(sharedLength)), added.firstKey[sharedLength:]...)
	}
	packed.recordCount++
	packed.unpackedBytes += recordHeaderBytes + len(added.key) + added.getValueBytes()
	packed.largeBytes += added.largeBytes
	packed.maxTimestamp = max(packed.maxTimestamp, added.maxTimestamp)
	packed.maxOrigin = max(packed.maxOrigin, cmp.Or(added.maxOrigin, added.maxTimestamp))
	*last = childReference{key: append(last.key[:0], added.key...), maxTimestamp: added.maxTimestamp, handle: added.handle}
}

func (packed *packedBlock) isFull() bool {
	return packed.recordCount >= minIndexRecordCount && packed.unpackedBytes >= indexBlockBytes
}

// appendTo appends the block's payload and encoding.
func (packed *packedBlock) appendTo(destination []byte) []byte {
	encoding := byte(encodingPackedIndex)
	if packed.hasOrigins {
		encoding = encodingOriginIndex
	}
	return append(append(binary.AppendVarint(destination, int64(packed.unpackedBytes)), packed.records...), encoding)
}

// unpackIndex returns the records of a packed index block, in destination if they fit. Each has fieldCount varints.
func unpackIndex(destination, payload []byte, fieldCount int) ([]byte, error) {
	unpackedBytes, length := binary.Varint(payload)
	if length <= 0 || uint64(unpackedBytes) > maxIndexBlockBytes {
		return nil, errInvalidPackedIndex
	}
	destination = slices.Grow(destination[:0], int(unpackedBytes))
	var last childReference
	for payload = payload[length:]; len(payload) > 0; {
		var fields [packedFieldCount]int64
		for index := range fieldCount {
			if fields[index], length = binary.Varint(payload); length <= 0 {
				return nil, errInvalidPackedIndex
			}
			payload = payload[length:]
		}
		var originDistance int64
		var flags byte
		if fields[6]&packedOriginFlag != 0 {
			if originDistance, length = binary.Varint(payload); length <= 0 {
				return nil, errInvalidPackedIndex
			}
			flags, payload = flagOrigin, payload[length:]
		}
		sharedLength, suffixLength := uint64(fields[0]), uint64(fields[1])
		if sharedLength > uint64(len(last.key)) || suffixLength > min(uint64(len(payload)), MaxKeyBytes-sharedLength) ||
			len(destination) >= int(unpackedBytes) {
			return nil, errInvalidPackedIndex
		}
		last.maxTimestamp += hlc.Timestamp(fields[2])
		last.handle, last.largeBytes = blockHandle{last.handle.getEnd() + fields[3], fields[4]}, fields[5]
		firstKeyLength, valueBytes := int(uint16(fields[6])), last.getValueBytes()
		if firstKeyLength != 0 {
			valueBytes = firstKeyOffset + firstKeyLength
		}
		destination = appendRecordHeader(destination, last.maxTimestamp, int(sharedLength+suffixLength), flags, valueBytes)
		keyOffset := len(destination)
		destination = append(append(destination, last.key[:sharedLength]...), payload[:suffixLength]...)
		last.key, payload = destination[keyOffset:], payload[suffixLength:]
		destination = last.handle.appendTo(destination)
		if valueBytes > blockHandleBytes {
			var field [8]byte
			binary.LittleEndian.PutUint64(field[:], uint64(last.largeBytes))
			destination = append(destination, field[:largeBytesFieldBytes]...)
		}
		if firstKeyLength != 0 {
			prefixLength, length := binary.Varint(payload)
			end := length + firstKeyLength - int(prefixLength)
			if length <= 0 || uint64(prefixLength) > uint64(min(firstKeyLength, len(last.key))) || end > len(payload) {
				return nil, errInvalidPackedIndex
			}
			destination, payload = append(append(destination, last.key[:prefixLength]...), payload[length:end]...), payload[end:]
		}
		if flags != 0 {
			destination = binary.LittleEndian.AppendUint64(destination, uint64(last.maxTimestamp)-uint64(originDistance))
		}
	}
	return destination, nil
}

// indexSection is the part of a file that holds the index blocks below the root. It is empty in format version 1.
type indexSection struct {
	blockHandle
	// chunks are in the index cache. Their data is a copy of the file, and is verified when a block is unpacked.
	chunks []atomic.Pointer[block]
}

// copyIndexBlock fills destination from offset, which is within the index section.
func (table *Table) copyIndexBlock(destination []byte, offset int64, mode ReadMode) error {
	section := &table.index
	for position := offset - section.offset; len(destination) > 0; {
		slot, start := &section.chunks[position/indexChunkBytes], position-position%indexChunkBytes
		chunk := slot.Load()
		if chunk == nil {
			var err error
			if chunk, err = table.readIndexChunk(start, mode); err != nil {
				return err
			}
			table.store.addIndexChunk(slot, chunk)
		}
		chunk.markReferenced()
		count := copy(destination, chunk.data[position-start:])
		destination, position = destination[count:], position+int64(count)
	}
	return nil
}

// readIndexChunk allocates nothing if it fails, as the first attempt of a cold read does.
func (table *Table) readIndexChunk(start int64, mode ReadMode) (*block, error) {
	buffer := fetchBuffers.Get(int(min(indexChunkBytes, table.index.length-start)))
	defer fetchBuffers.Put(buffer)
	if err := table.readAt(*buffer, table.index.offset+start, mode); err != nil {
		return nil, err
	}
	return &block{data: slices.Clone(*buffer)}, nil
}
