package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func configureLargeTombstones(parameters *parameters) {
	configureAutomaticMerges(parameters)
	parameters.historyDuration, parameters.erasureDeadline, parameters.splitBytes = 20*time.Second, 120*time.Second, 64<<20
}

// purgeLongSpans adds about 100 KB of tombstones after the key at keyIndex with each of purgeCount purges.
func (scenario *scenario) purgeLongSpans(keyIndex, purgeCount int) {
	const spanCount, keyBytes = 100, 500
	for range purgeCount {
		purge := &pb.WriteRequest{}
		for range spanCount {
			purge.RangeDeletes = append(purge.RangeDeletes, pb.NewSpan(keyspan.FromKey(append(makeKey(keyIndex), scenario.drawPadding(keyBytes)...))))
		}
		require.Nil(scenario.t, scenario.tryWrite(purge))
	}
}

// The range deletes are in the history when the bound is due. The bound is erased after them, while the disks are still full.
func TestMergeOfAPurgedBoundCopiesNoLargeTombstonesToFullDisks(t *testing.T) {
	const maxCopiedBytes = 768 << 10
	runScenario(t, configureLargeTombstones, func(scenario *scenario) {
		key := scenario.splitAtNewRow()
		receipt := scenario.deleteRow(key)
		scenario.runFor(scenario.historyDuration * 3 / 4)
		scenario.purgeLongSpans(5, 10)
		scenario.fillBelowReserve(24, scenario.machines...)
		scenario.runFor(scenario.historyDuration * 3 / 4)
		var copiedBytes uint64
		for _, leader := range scenario.machines {
			copiedBytes += leader.node.Directory.Merges.GetStats().CopiedBytes
		}
		assert.LessOrEqual(scenario.t, copiedBytes, uint64(maxCopiedBytes))
		scenario.requireKeyErasure(receipt, key, scenario.runBriefly)
		scenario.removeFillers(scenario.machines...)
	})
}

// A split writes the tombstones of the source again, and the start of a merge those of the target.
func TestPurgedBoundRewritesNoLargeTombstonesOnFullDisks(t *testing.T) {
	for name, keyIndex := range map[string]int{"target": 1, "source": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := startScenario(t, 1, configureLargeTombstones)
			key := scenario.splitAtNewRow()
			if name == "source" {
				scenario.putLargeRows(8, 1)
			}
			receipt := scenario.deleteRow(key)
			scenario.runFor(scenario.historyDuration * 3 / 4)
			scenario.purgeLongSpans(keyIndex, 40)
			scenario.runFor(2 * time.Second) // A checkpoint stores the tombstones.
			// The reserve is 25%. The source's nodes free over 1% meanwhile, and a quorum above its reserves may split.
			scenario.fillBelowReserve(map[string]uint64{"target": 24, "source": 22}[name], scenario.machines...)
			expected := scenario.listDataShards()
			scenario.runFor(scenario.historyDuration * 3 / 4)
			actual := scenario.listDataShards()
			require.Len(t, actual, len(expected))
			for index, descriptor := range actual {
				assert.Equal(t, expected[index].Start, descriptor.Start)
			}
			scenario.requireKeyErasure(receipt, key, scenario.runBriefly)
		})
	}
}
