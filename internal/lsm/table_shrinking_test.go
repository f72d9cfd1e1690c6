package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

const shrinkingSpaceBytes = 8 * testTableBytes

// newOversizedModel has one table of rowCount rows, with garbage in every block, and a limit of testTableBytes for later tables.
func newOversizedModel(t *testing.T, rowCount int, wasSplit bool) *erasureModel {
	model := newErasureModel(t, 1, 1, rowCount)
	if model.options.MaxTableBytes = testTableBytes; wasSplit {
		model.splitAt(model.rows[rowCount/10*9].Key, 0)
		model.rows = model.rows[:rowCount/10*9]
		require.NoError(t, model.engine.RemoveShard(2))
	}
	for index := len(model.rows) - 1; index >= 0; index -= 10 {
		model.deleteRows(index, 1)
	}
	model.publishCheckpoint(model.clock)
	model.restartEngine()
	return model
}

func (model *erasureModel) planErasureWithLittleSpace() *Compaction {
	return model.PlanCompaction(PlanOptions{EraseThrough: model.clock, HasSpaceLimit: true, MaxReclamationBytes: shrinkingSpaceBytes})
}

func TestErasureDividesATableThatExceedsTheFreeSpace(t *testing.T) {
	for _, wasSplit := range []bool{false, true} {
		model := newOversizedModel(t, 6000, wasSplit)
		require.Greater(t, model.GetStats().TableBytes, int64(5*shrinkingSpaceBytes))
		model.limitFreeSpace(shrinkingSpaceBytes / testTableBytes)
		require.NoError(t, model.planErasureWithLittleSpace().Run())
		require.NoError(t, model.engine.Reclaim(hlc.MaxTimestamp))
		require.Equal(t, model.clock, model.engine.GetErasedThrough())
		model.checkFiles()
	}
}

func TestCrashAtEveryFileOperationOfADivisionInPlace(t *testing.T) {
	for mutationCount, hasFailed := 0, true; hasFailed; mutationCount++ {
		model := newOversizedModel(t, 1200, mutationCount%2 == 0)
		model.fs.FailAfter(mutationCount)
		err := model.planErasureWithLittleSpace().Run()
		hasFailed = model.fs.HasFailed()
		require.True(t, hasFailed || err == nil, "error %v", err)
		model.options.DefersRemoval = true
		model.restartEngine()
		model.checkFiles()
		model.finishErasure()
	}
}
