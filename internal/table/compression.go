package table

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
)

// Compression selects how hard a writer compresses. See journal/text-compression.md.
type Compression int

// The levels of compression.
const (
	// CompressionFast uses MinLZ.
	CompressionFast Compression = iota
	// CompressionSmall uses Zstandard for the blocks of text, which takes three times the CPU time for a quarter fewer bytes.
	// It needs the gate version.ZstdBlocks.
	CompressionSmall
)

// maxZstdBlockBytes bounds the records of a block with encodingZstd, and so the memory of an encoder and of a decoder.
const maxZstdBlockBytes = 1 << 20

// The options are constant and valid, so the constructors cannot fail. With a concurrency of 1 they start no goroutine.
var (
	zstdEncoderPool = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(64<<10))
		return encoder
	}}
	zstdDecoderPool = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxZstdBlockBytes))
		return decoder
	}}
)

// appendCompressed appends the payload and the encoding of a block.
func appendCompressed(destination, records []byte, compression Compression) []byte {
	start := len(destination)
	destination = slices.Grow(destination, len(records)+blockTrailerBytes+16)
	if compression == CompressionSmall && isText(records) {
		encoder := zstdEncoderPool.Get().(*zstd.Encoder)
		defer zstdEncoderPool.Put(encoder)
		return append(encoder.EncodeAll(records, destination), encodingZstd)
	}
	if compressed := minlz.TryEncode(destination[start:], records, minlz.LevelFastest); compressed != nil {
		return append(destination[:start+len(compressed)], encodingMinLZ)
	}
	return append(append(destination, records...), encodingRaw)
}

func decodeZstd(destination, payload []byte) ([]byte, error) {
	decoder := zstdDecoderPool.Get().(*zstd.Decoder)
	defer zstdDecoderPool.Put(decoder)
	return decoder.DecodeAll(payload, destination)
}

// isText reports whether the entropy coding of Zstandard would shrink the values of a data block. It estimates from a
// sample how often two of their bytes are equal: once in 256 for random bytes, in 64 for Base64, and in 15 for English.
func isText(records []byte) bool {
	const sampleBytes, minSampleBytes, maxPairsPerCollision = 512, 64, 80
	if len(records) > maxZstdBlockBytes {
		return false
	}
	var counts [256]int32
	sampleCount, collisionCount := 0, 0
	for entry := range listRecords(records) {
		// The end of a value stands for all of it, because its start tends to be a header.
		length := min(len(entry.Value)/2, 1+len(entry.Value)*sampleBytes/len(records))
		for _, value := range entry.Value[len(entry.Value)-length:] {
			collisionCount += int(counts[value])
			counts[value]++
		}
		sampleCount += length
	}
	return sampleCount >= minSampleBytes && maxPairsPerCollision*collisionCount >= sampleCount*(sampleCount-1)/2
}

// IsCompressedAs reports whether a Writer with compression would encode the block no harder than it is.
func (whole WholeBlock) IsCompressedAs(compression Compression) bool {
	stored := whole.cursor.dataReader.getStoredBlock(whole.cursor.bulkHandle)
	return compression == CompressionFast || stored[len(stored)-blockTrailerBytes] == encodingZstd || !isText(whole.cursor.leaf.data)
}
