package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

func TestUnidentifiedTableDoesNotInheritTheCheckpointWatermark(t *testing.T) {
	for name, truncatedBytes := range map[string]int{"another ID": 0, "incomplete footer": 1} {
		t.Run(name, func(t *testing.T) {
			shard := newFixture(t)
			shard.putKeys(10, "a", "b")
			shard.publishCheckpoint(15)
			oldContents := shard.fs.ReadFile(testDirectory + "/00000001.table")
			shard.deleteRange("a", "b", 20)
			shard.publishCheckpoint(30)
			shard.compactTables()
			shard.putKeys(40, "c")
			shard.publishCheckpoint(30)
			require.NoError(t, shard.engine.Reclaim(30))

			// Neither a missing table nor the intact one after it lowers the watermark.
			const path = testDirectory + "/00000002.table"
			require.NoError(t, shard.fs.Remove(path))
			require.ErrorIs(t, shard.openEngine()[0].Err, ErrCorruption)
			require.Equal(t, hlc.Timestamp(30), shard.engine.GetErasedThrough())

			file, err := shard.fs.Create(path)
			require.NoError(t, err)
			_, err = file.WriteAt(oldContents[:len(oldContents)-truncatedBytes], 0)
			require.NoError(t, err)
			require.NoError(t, file.Sync())
			require.NoError(t, file.Close())
			require.NoError(t, shard.fs.SyncDirectory(testDirectory))
			require.ErrorIs(t, shard.openEngine()[0].Err, ErrCorruption)
			require.True(t, shard.isOnDisk("a@10"))
			require.Zero(t, shard.engine.GetErasedThrough())

			require.NoError(t, shard.engine.RemoveShard(1))
			require.False(t, shard.isOnDisk("a@10"))
			require.GreaterOrEqual(t, shard.engine.GetErasedThrough(), hlc.Timestamp(30))
		})
	}
}
