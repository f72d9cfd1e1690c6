package lsm

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

func TestUntrimmedRevisionLimitsTheWatermarksOfBothPartsOfASplit(t *testing.T) {
	model := newErasureModel(t, 1, 1, 4000)
	deleted := model.rows[3000]
	model.deleteRows(3000, 30)
	model.publishCheckpoint(model.clock)
	defer model.AcquireView().Release()
	require.NoError(t, model.runErasure())
	model.splitAt(model.rows[2000].Key, model.clock)
	model.fs.Crash()
	model.fs.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.HasSuffix(path, ".table") {
			return syscall.ENOSPC
		}
		return nil
	})
	model.openEngine()
	require.True(t, model.isOnDisk(deleted.Value[8:20]))
	builder := watermark.NewBuilder(hlc.MaxTimestamp)
	model.engine.AddWatermarks(builder)
	require.Less(t, builder.BuildMap().GetLowestIn(keyspan.FromKey([]byte(deleted.Key))), model.clock)
}
