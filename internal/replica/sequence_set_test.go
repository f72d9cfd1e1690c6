package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestSequenceSetEqualsAQueue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set sequenceSet
	var queue []tombstone.RequestID
	for range 20_000 {
		id := tombstone.RequestID{ClientID: random.Uint64N(3), Sequence: random.Uint64N(12), Timestamp: 5}
		require.Equal(t, slices.Contains(queue, id), set.containsID(id))
		if !set.containsID(id) && random.IntN(5) < 3 {
			set.addID(id)
			queue = append(queue, id)
		} else if len(queue) > 0 {
			set.removeID(queue[0])
			queue = queue[1:]
		}
	}
	for _, id := range queue {
		set.removeID(id)
	}
	require.Empty(t, set.clients)
	require.Empty(t, set.unordered)
}
