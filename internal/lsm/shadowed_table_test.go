package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestTableWhoseRowsAreAllDeletedIsReclaimedInALargeShard(t *testing.T) {
	const rowCount = 200
	forEachKey := func(write func(shard *fixture, key []byte)) func(*fixture) {
		return func(shard *fixture) {
			for row := range rowCount {
				write(shard, fmt.Appendf(nil, "b/%04d", row))
			}
		}
	}
	deletions := map[string]func(*fixture){
		"range delete":  func(shard *fixture) { shard.deleteRange("b/", "b0", 2) },
		"point deletes": forEachKey(func(shard *fixture, key []byte) { shard.Delete(key, 2, tombstone.RequestID{}) }),
		"overwrites":    forEachKey(func(shard *fixture, key []byte) { shard.putKeys(2, string(key)) }),
	}
	for name, deleteRows := range deletions {
		for _, keptCount := range []int{10 * rowCount, 100 * rowCount} {
			t.Run(fmt.Sprintf("%s/%d", name, keptCount), func(t *testing.T) {
				shard, random, value := newFixture(t), rand.NewChaCha8([32]byte{}), make([]byte, 1000)
				putTable := func(prefix string, count int) {
					for row := range count {
						_, _ = random.Read(value)
						shard.Put(fmt.Appendf(nil, "%s/%04d", prefix, row), value, 1, tombstone.RequestID{})
					}
					shard.publishCheckpoint(0)
				}
				putTable("a", keptCount)
				putTable("b", rowCount)
				kept, deleted := shard.peekView().tables[0].file, shard.peekView().tables[1].file
				deleteRows(shard)
				shard.searchShadows()
				require.True(t, shard.FreesSpace(0, 10, 0))
				expected, err := scanRows(shard.peekView(), keyspan.Span{}, 10, false, 0)
				require.NoError(t, err)

				shard.publishCheckpoint(10)
				shard.searchShadows()
				options := PlanOptions{MinReclaimedFraction: 0.5, MaxReclamationBytes: 1 << 30}
				compaction := shard.PlanCompaction(options)
				require.NotNil(t, compaction)
				require.NoError(t, compaction.Run())
				require.False(t, containsFile(shard.peekView().tables, deleted))
				require.True(t, containsFile(shard.peekView().tables, kept))
				require.Less(t, shard.GetStats().TableBytes-kept.FileBytes, deleted.FileBytes/10)

				shard.searchShadows()
				require.Nil(t, shard.PlanCompaction(options), "the remaining point deletes must not be rewritten again")
				require.False(t, shard.FreesSpace(10, 20, 0))
				actual, err := scanRows(shard.peekView(), keyspan.Span{}, 10, false, 0)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			})
		}
	}
}

func TestFirstSearchFindsThePointDeletesOfABusyWriteBuffer(t *testing.T) {
	const rowCount = 2 * maxSearchedGrowth
	shard := newFixture(t)
	for row := range rowCount {
		shard.putKeys(1, string(makeSkippedKey(row)))
	}
	shard.publishCheckpoint(0)
	for row := range rowCount {
		shard.Delete(makeSkippedKey(row), 2, tombstone.RequestID{})
	}
	shard.searchShadows()
	require.EqualValues(t, 2, shard.peekView().tables[0].getShadowedFrom(0))
}
