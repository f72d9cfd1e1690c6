package table

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeTextRecord(recordBytes int) []byte {
	entry, random := Entry{Key: []byte("key"), Timestamp: 1}, rand.NewPCG(1, 1)
	for range recordBytes - entry.GetRecordSize() {
		entry.Value = append(entry.Value, 'a'+byte(random.Uint64()%16))
	}
	return entry.AppendRecord(nil)
}

func TestTextBlocksUpToTheLimitUseZstd(t *testing.T) {
	for _, recordBytes := range []int{200, blockBytes, 64<<10 + 1, maxZstdBlockBytes, maxZstdBlockBytes + 1} {
		records := makeTextRecord(recordBytes)
		stored := appendStoredBlock([]byte("earlier block"), records, 7, CompressionSmall)[len("earlier block"):]
		require.Equal(t, recordBytes <= maxZstdBlockBytes, stored[len(stored)-blockTrailerBytes] == encodingZstd, "%d bytes", recordBytes)
		decoded, err := decodeStoredBlock(nil, stored, 7)
		require.NoError(t, err)
		require.Equal(t, records, decoded)
	}
}

func FuzzZstdBlock(f *testing.F) {
	compressed := appendCompressed(nil, makeTextRecord(blockBytes), CompressionSmall)
	f.Add(compressed[:len(compressed)-1])
	f.Add([]byte("\x28\xb5\x2f\xfd\xe0\x00\x00\x00\x00\x01\x00\x00\x00")) // A frame that declares 4 GiB.
	f.Fuzz(func(t *testing.T, payload []byte) {
		if records, err := decodeStoredBlock(nil, appendChecksum(append(payload, encodingZstd), 0, 0), 0); err == nil {
			require.LessOrEqual(t, len(records), maxZstdBlockBytes)
		}
	})
}
