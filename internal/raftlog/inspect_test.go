package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

func TestSyncedIndexCountsRewrittenButNotReplacedEntries(t *testing.T) {
	harness := newHarness(t, 1)
	group := harness.restart(0)
	harness.appendSynced(group, "first")
	harness.appendSynced(group, "second")
	group.Append([]raft.Entry{makeEntry(3, 1, "unsynced")}, HardState{Term: 1}, 0)
	group.Rewrite(getSegmentWatermark)
	require.EqualValues(t, 2, group.GetSyncedIndex())
	group.Append([]raft.Entry{makeEntry(2, 2, "replaced")}, HardState{Term: 2}, 0)
	require.EqualValues(t, 1, group.GetSyncedIndex())
	harness.log.Sync(func() {})
	harness.waitUntilIdle()
	require.EqualValues(t, 2, group.GetSyncedIndex())
}
