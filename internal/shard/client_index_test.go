package shard

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestClientIndexMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual clientIndex
		expected := map[uint64]*clientResults{}
		for _, clientID := range rapid.SliceOfN(rapid.Uint64Range(0, 100), 1, 300).Draw(t, "client IDs") {
			require.Same(t, expected[clientID], actual.getClient(clientID))
			expected[clientID] = new(clientResults)
			actual.putClient(clientID, expected[clientID])
		}
		require.Len(t, expected, actual.count)
		require.Equal(t, slices.Sorted(maps.Keys(expected)), actual.listSortedIDs())
	})
}
