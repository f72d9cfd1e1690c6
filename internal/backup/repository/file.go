package repository

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minlz"

	"github.com/wilvane/tidemark/internal/backup/objectstore"
)

const (
	magic         = "TIDEMARK"
	formatVersion = 1
	// The header has the magic, the format version, the repository's ID and the size of the message.
	versionOffset, idOffset, sizeOffset, headerBytes = 8, 12, 20, 24

	checksumBytes = 8
	// blockBytes is the size at which a block ends, before compression.
	blockBytes = 512 << 10
)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// appendBlock appends the size and the compressed form of block, which has 1 byte to 8 MiB.
func appendBlock(data, block []byte) ([]byte, error) {
	offset := len(data) + 4
	data = slices.Grow(data, 4+minlz.MaxEncodedLen(len(block)))[:offset]
	compressed, err := minlz.Encode(data[offset:], block, minlz.LevelFastest)
	binary.LittleEndian.PutUint32(data[offset-4:], uint32(len(compressed)))
	return append(data, compressed...), err
}

// visitBlocks reverses appendBlock. visit must not retain its argument.
func visitBlocks(data []byte, visit func(block []byte) error) (err error) {
	var block []byte
	for len(data) > 0 && err == nil {
		block, data, err = cutBlock(data, block)
		if err == nil {
			err = visit(block)
		}
	}
	return err
}

// measureCompleteBlocks returns the size of data without a last block that more data can complete.
func measureCompleteBlocks(data []byte) (byteCount int) {
	for len(data)-byteCount >= 4 {
		size := int(binary.LittleEndian.Uint32(data[byteCount:]))
		if size > minlz.MaxEncodedLen(minlz.MaxBlockSize) { // It is corrupt, which decoding reports.
			return len(data)
		} else if byteCount+4+size > len(data) {
			break
		}
		byteCount += 4 + size
	}
	return byteCount
}

// cutBlock decompresses the first block of data, which is not empty. The block may use the memory of buffer.
func cutBlock(data, buffer []byte) (block, remaining []byte, err error) {
	if len(data) < 4 || int(binary.LittleEndian.Uint32(data)) > len(data)-4 {
		return nil, nil, errors.New("the last block is incomplete")
	}
	size := 4 + int(binary.LittleEndian.Uint32(data))
	block, err = minlz.Decode(buffer, data[4:size])
	return block, data[size:], err
}

// encodeFile returns the file that has source as its message, followed by payload.
func encodeFile(repositoryID uint64, name string, source message, payload []byte) ([]byte, error) {
	encoded, err := source.MarshalVT()
	data := make([]byte, headerBytes)
	copy(data, magic)
	binary.LittleEndian.PutUint32(data[versionOffset:], formatVersion)
	binary.LittleEndian.PutUint64(data[idOffset:], repositoryID)
	for block := range slices.Chunk(encoded, blockBytes) {
		if err == nil {
			data, err = appendBlock(data, block)
		}
	}
	binary.LittleEndian.PutUint32(data[sizeOffset:], uint32(len(data)-headerBytes))
	return append(binary.LittleEndian.AppendUint64(data, computeChecksum(data, name)), payload...), err
}

// computeChecksum includes the name, so that no file passes for another.
func computeChecksum(data []byte, name string) uint64 {
	return xxhash.Sum64(data) ^ xxhash.Sum64String(name)
}

// decodeHeader returns where the payload begins in the file that starts with data.
func decodeHeader(data []byte) (payloadOffset int, _ error) {
	if objectstore.IsEncrypted(data) {
		return 0, errEncrypted
	} else if len(data) < headerBytes || !bytes.HasPrefix(data, []byte(magic)) {
		return 0, errors.New("it is truncated, or not Tidemark's")
	}
	if version := binary.LittleEndian.Uint32(data[versionOffset:]); version != formatVersion {
		return 0, fmt.Errorf("it has format version %d, expected %d", version, formatVersion)
	}
	return headerBytes + int(binary.LittleEndian.Uint32(data[sizeOffset:])) + checksumBytes, nil
}

// decodeMessage checks the file that starts with data up to payloadOffset, and decodes its message.
func decodeMessage(data []byte, payloadOffset int, name string, destination message) (repositoryID uint64, _ error) {
	if len(data) < payloadOffset {
		return 0, fmt.Errorf("it is truncated: it has %d bytes, expected at least %d", len(data), payloadOffset)
	}
	end := payloadOffset - checksumBytes
	if expected, actual := binary.LittleEndian.Uint64(data[end:]), computeChecksum(data[:end], name); expected != actual {
		return 0, fmt.Errorf("its first %d bytes are corrupt: expected checksum %#x, actual %#x", end, expected, actual)
	}
	var encoded []byte
	err := visitBlocks(data[headerBytes:end], func(block []byte) error {
		encoded = append(encoded, block...)
		return nil
	})
	return binary.LittleEndian.Uint64(data[idOffset:]), errors.Join(err, destination.UnmarshalVT(encoded))
}
