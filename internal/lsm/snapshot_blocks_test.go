package lsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// newBlockFixture has one table with the keys 0000 to 9999, in about 200 blocks.
func newBlockFixture(t testing.TB) *fixture {
	source, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	for index := range 10_000 {
		source.Put(fmt.Appendf(nil, "%04d", index), fmt.Append(nil, random.Perm(50)), 10, tombstone.RequestID{})
	}
	source.publishCheckpoint(0)
	return source
}

// readBlockStream returns the payloads of the snapshot's chunks with blocks.
func readBlockStream(source *fixture) (stream []byte) {
	const maxBytes = 64 << 10
	reader := source.OpenSnapshot()
	defer reader.Close()
	for {
		chunk, isLast, err := reader.ReadChunk(maxBytes)
		require.NoError(source.t, err)
		require.LessOrEqual(source.t, len(chunk), maxBytes)
		if chunk[5] != chunkTombstones {
			stream = append(stream, chunk[chunkHeaderBytes:]...)
		}
		if isLast {
			return stream
		}
	}
}

func TestSnapshotCopiesStoredBlocks(t *testing.T) {
	source := newBlockFixture(t)
	var decoder table.StreamDecoder
	blockCount, copiedCount := 0, 0
	for stream := readBlockStream(source); len(stream) > 0; blockCount++ {
		rest, err := decoder.DecodeBlock(stream)
		require.NoError(t, err)
		// A flush compresses less than a snapshot, so a block that is encoded again differs.
		if source.isOnDisk(string(stream[4 : len(stream)-len(rest)-4])) {
			copiedCount++
		}
		stream = rest
	}
	require.Greater(t, blockCount, 100)
	require.GreaterOrEqual(t, copiedCount, blockCount-1)
}

func TestSnapshotBlocksHaveNoGarbageAndNoRowsOutsideTheSpan(t *testing.T) {
	source := newBlockFixture(t)
	source.deleteRange("5010", "5012", 20)
	source.putKeys(25, "6020")
	source = source.splitAt("3333", 30)
	var expected, actual []string
	for index := 3333; index < 10_000; index++ {
		if index != 5010 && index != 5011 {
			expected = append(expected, fmt.Sprint(index))
		}
	}
	var decoder table.StreamDecoder
	for stream := readBlockStream(source); len(stream) > 0; {
		var err error
		stream, err = decoder.DecodeBlock(stream)
		require.NoError(t, err)
		for entry := range decoder.ListEntries() {
			actual = append(actual, string(entry.Key))
		}
	}
	require.Equal(t, expected, actual)

	installed, err := copySnapshot(source.Tree, newFixture(t).engine, 64<<10)
	require.NoError(t, err)
	expectedRows, err := scanRows(source.AcquireView(), keyspan.Span{}, hlc.MaxTimestamp, false, 0)
	require.NoError(t, err)
	actualRows, err := scanRows(installed.AcquireView(), keyspan.Span{}, hlc.MaxTimestamp, true, 0)
	require.NoError(t, err)
	slices.Reverse(actualRows)
	require.Equal(t, expectedRows, actualRows)
}

func TestInvalidSnapshotBlocksAreRefused(t *testing.T) {
	stream := readBlockStream(newBlockFixture(t))
	writeBlocks := func(span keyspan.Span, payload []byte) error {
		writer := newFixture(t).engine.NewSnapshotWriter(TreeSpec{ShardID: 1, Span: span})
		defer writer.Abort()
		return writer.writePayload(chunkBlocks, payload)
	}
	corrupt := bytes.Clone(stream)
	corrupt[100]++
	require.NoError(t, writeBlocks(keyspan.Span{}, stream))
	require.ErrorIs(t, writeBlocks(makeSpan("", "9999"), stream), ErrCorruption)
	for _, payload := range [][]byte{stream[:2], stream[:len(stream)-1], slices.Concat(stream, stream), corrupt} {
		require.ErrorIs(t, writeBlocks(keyspan.Span{}, payload), ErrCorruption)
	}
}
