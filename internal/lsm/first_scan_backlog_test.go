package lsm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstScanAfterIndexBacklogDoesNotNeedTheBackground(t *testing.T) {
	for _, rowsPerTombstone := range []int{1, eagerWorkPerTombstone / 2} {
		t.Run(fmt.Sprint(rowsPerTombstone), func(t *testing.T) {
			newShard := func() *fixture {
				shard := newFixtureWithoutBackground(t)
				shard.putKeys(1, "a", "z")
				shard.hideRowsInGroups(skippedRowCount/rowsPerTombstone, rowsPerTombstone)
				shard.publishCheckpoint(0)
				return shard
			}
			require.Greater(t, newShard().countPages(false), 1, "the scan without IndexBacklog")
			shard := newShard()
			shard.IndexBacklog()
			require.Equal(t, 1, shard.countPages(false))
		})
	}
}
