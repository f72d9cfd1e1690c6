package lsm

import (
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

// listStoredValues returns an empty value for a point delete, unless that is above threshold.
func (shard *fixture) listStoredValues(threshold hlc.Timestamp) (values []string) {
	for _, live := range shard.peekView().tables {
		var cursor table.Cursor
		cursor.Open(live.file.Table, keyspan.Span{}, table.ModeBulk)
		for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
			if !entry.IsDelete || entry.Timestamp <= threshold {
				values = append(values, string(entry.Value))
			}
		}
		require.NoError(shard.t, cursor.GetError())
	}
	slices.Sort(values)
	return values
}

// Few keys recur, so that many tables have no garbage, and others have only one entry of it.
func TestErasureOfSparseGarbageKeepsExactlyTheReadableVersions(t *testing.T) {
	type lifetime struct {
		key        string
		start, end hlc.Timestamp
	}
	keptCount := 0
	for seed := range uint64(100) {
		random, shard := rand.New(rand.NewPCG(seed, 0)), newFixtureWithOptions(t, Options{MaxTableBytes: 64 << (seed % 5), MinRevisedBytes: int64(seed % 2)})
		var versions []*lifetime
		var clock, threshold hlc.Timestamp
		endVersions := func(start, end string, timestamp hlc.Timestamp) {
			for _, version := range versions {
				if start <= version.key && version.key < end {
					version.end = min(version.end, timestamp)
				}
			}
		}
		for range 40 {
			for range 1 + random.IntN(8) {
				clock += 10
				switch key, choice := fmt.Sprintf("%03d", random.IntN(400)), random.IntN(16); choice {
				case 0:
					shard.Delete([]byte(key), clock, tombstone.RequestID{})
					endVersions(key, key+"0", clock)
				case 1:
					shard.deleteRange(key, key[:2]+"z", clock)
					endVersions(key, key[:2]+"z", clock+1)
				default:
					shard.putKeys(clock, key)
					endVersions(key, key+"0", clock)
					versions = append(versions, &lifetime{key, clock, hlc.MaxTimestamp})
				}
			}
			threshold += hlc.Timestamp(random.Uint64N(uint64(clock-threshold) + 1))
			shard.publishCheckpoint(threshold)
			options := PlanOptions{EraseThrough: threshold * hlc.Timestamp(random.IntN(2)), FanIn: 2 + random.IntN(8)}
			if compaction := shard.PlanCompaction(options); compaction != nil {
				require.NoError(t, compaction.Run())
				kept, _ := partitionTables(shard.peekView().tables, compaction.inputs)
				keptCount += len(kept)
			}
			if random.IntN(8) == 0 {
				shard.restartEngine()
			}
			if options.EraseThrough == 0 {
				continue
			}
			var expected []string
			for _, version := range versions {
				if version.end > threshold {
					expected = append(expected, fmt.Sprintf("%s@%d", version.key, version.start))
				}
			}
			slices.Sort(expected)
			require.Equal(t, expected, shard.listStoredValues(threshold), "seed %d, threshold %d", seed, threshold)
		}
	}
	require.NotZero(t, keptCount)
}
