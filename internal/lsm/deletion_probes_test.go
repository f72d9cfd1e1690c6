package lsm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// deleteWithoutProbe adds a point delete as the copy of a merge does, which leaves the indexing to the first scan.
func (shard *fixture) deleteWithoutProbe(key []byte, timestamp hlc.Timestamp) {
	shard.addEntry(&table.Entry{Key: key, Timestamp: timestamp, IsDelete: true})
}

func TestFirstScanBehindManyPointDeletesIsCheap(t *testing.T) {
	const lastTimestamp = skippedRowCount + 2
	shuffled := rand.New(rand.NewPCG(1, 1)).Perm(skippedRowCount)
	for name, order := range map[string][]int{"ascending": slices.Sorted(slices.Values(shuffled)), "shuffled": shuffled} {
		t.Run(name, func(t *testing.T) {
			shard := newFixtureWithOptions(t, Options{PageWorkLimit: 2048})
			for _, row := range order {
				shard.putKeys(1, string(makeSkippedKey(row)))
			}
			shard.putKeys(1, "z")
			for index, row := range order {
				shard.Delete(makeSkippedKey(row), hlc.Timestamp(index+2), tombstone.RequestID{})
			}
			assert.Equal(t, 1, shard.countPagesForRows(nil, 0, lastTimestamp, 1))
			shard.publishCheckpoint(0)
			shard.restartEngine()
			assert.Equal(t, 1, shard.countPagesForRows(nil, 0, lastTimestamp, 1))
		})
	}
}
