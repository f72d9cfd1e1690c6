package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

func TestSmallEntriesStopSharingTheirAllocation(t *testing.T) {
	shared := []byte("abcde")
	group := &Group{baseIndex: 9, slots: make([]slot, 4), cache: []raft.Entry{
		{Index: 11, Data: shared[:1]}, {Index: 12, Data: shared[1:2]}, {Index: 13, Data: shared[2:]},
	}}
	group.CopySmallEntries(12, 2)
	copy(shared, "ABCDE")
	expected := []raft.Entry{{Index: 11, Data: []byte("A")}, {Index: 12, Data: []byte("b")}, {Index: 13, Data: []byte("CDE")}}
	require.Equal(t, expected, group.GetCachedEntries(11, 5))
	require.Equal(t, expected[1:2], group.GetCachedEntries(12, 1))
	require.Empty(t, group.GetCachedEntries(10, 5))
	require.Empty(t, group.GetCachedEntries(14, 5))
}
