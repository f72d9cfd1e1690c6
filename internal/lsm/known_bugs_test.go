package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestPointDeletesOfLargeRowsFreeTheirSpace(t *testing.T) {
	const rowCount, rowsPerLargeRow = 20_000, 100
	isReclaimed := func(deleteRow func(shard *fixture, key string)) bool {
		shard, largeValue := newFixture(t), make([]byte, 32<<10)
		random := rand.NewChaCha8([32]byte{})
		for row := range rowCount {
			if key := fmt.Sprintf("%05d", row); row%rowsPerLargeRow != 0 {
				shard.putKeys(1, key)
			} else {
				_, _ = random.Read(largeValue)
				shard.Put([]byte(key), largeValue, 1, tombstone.RequestID{})
			}
		}
		shard.publishCheckpoint(0)
		initialBytes := shard.peekView().tables[0].file.FileBytes
		for row := 0; row < rowCount; row += rowsPerLargeRow {
			deleteRow(shard, fmt.Sprintf("%05d", row))
		}
		shard.publishCheckpoint(10)
		if compaction := shard.PlanCompaction(PlanOptions{MinReclaimedFraction: 0.5, MaxReclamationBytes: 1 << 30}); compaction != nil {
			require.NoError(t, compaction.Run())
		}
		var finalBytes int64
		for _, live := range shard.peekView().tables {
			finalBytes += live.file.FileBytes
		}
		return finalBytes < initialBytes/2
	}
	require.True(t, isReclaimed(func(shard *fixture, key string) { shard.deleteRange(key, key+"\x00", 2) }))
	assert.True(knownbug.ExpectFailure(t, "point-delete-reclamation"),
		isReclaimed(func(shard *fixture, key string) { shard.Delete([]byte(key), 2, tombstone.RequestID{}) }))
}

func TestRangeDeleteOfAFewVeryLargeRowsFreesTheirSpace(t *testing.T) {
	shard, largeValue := newFixture(t), make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largeValue)
	for row := range 20_000 {
		shard.putKeys(1, fmt.Sprintf("a/%05d", row))
	}
	for row := range 3 {
		shard.Put(fmt.Appendf(nil, "b/%d", row), largeValue, 1, tombstone.RequestID{})
	}
	assert.True(knownbug.ExpectFailure(t, "point-delete-reclamation"), shard.isDeletionReclaimed(func() { shard.deleteRange("b/", "b0", 2) }))
}

func TestPurgeAmongManyCompressibleRowsFreesItsSpace(t *testing.T) {
	require.True(t, isPurgeReclaimed(t, 0, 0))
	assert.True(knownbug.ExpectFailure(t, "compressible-rows-hide-garbage"), isPurgeReclaimed(t, 4096, 16<<10))
}
