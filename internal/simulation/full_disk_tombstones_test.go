package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The range deletes are in the history when the bound is due.
func TestMergeOfAPurgedBoundCopiesNoLargeTombstonesToFullDisks(t *testing.T) {
	t.Parallel()
	const purgeCount, spanCount, keyBytes, maxCopiedBytes = 10, 100, 500, 768 << 10
	scenario := startScenario(t, 1, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.splitBytes = 20*time.Second, 120*time.Second, 64<<20
	})
	key := scenario.splitAtNewRow()
	scenario.deleteRow(key)
	scenario.runFor(scenario.historyDuration * 3 / 4)
	for range purgeCount {
		purge := &pb.WriteRequest{}
		for range spanCount {
			purge.RangeDeletes = append(purge.RangeDeletes, pb.NewSpan(keyspan.FromKey(append(makeKey(5), scenario.drawPadding(keyBytes)...))))
		}
		require.Nil(t, scenario.tryWrite(purge))
	}
	scenario.fillBelowReserve(24, scenario.machines...)
	scenario.runFor(scenario.historyDuration * 3 / 4)
	var copiedBytes uint64
	for _, leader := range scenario.machines {
		copiedBytes += leader.node.Directory.Merges.GetStats().CopiedBytes
	}
	assert.LessOrEqual(knownbug.ExpectFailure(t, "merge-copies-tombstones-into-reserve"), copiedBytes, uint64(maxCopiedBytes))
}
