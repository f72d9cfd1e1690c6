package lsm

import (
	"errors"
	"flag"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds for each randomized test")

// runSeeds runs test once for each of a fraction of the seeds.
func runSeeds(t *testing.T, divisor uint64, test func(t *testing.T, seed uint64)) {
	for seed := range max(1, *seedCount/divisor) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestRandomOperationsMatchReferenceMap(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, seed uint64) {
		model := newModel(t, seed)
		for range 500 {
			name, err := model.runOperation()
			require.NoError(t, err, name)
		}
		model.finishRun()
	})
}

// Each operation is first run to its end, which counts its file mutations, and then once per
// mutation, from the same history, with a crash at that mutation.
func TestCrashAtEveryFileOperation(t *testing.T) {
	prepareModel := func(t *testing.T, seed uint64) (*model, *modelShard) {
		model := newModel(t, seed)
		for range 120 {
			name, err := model.runOperation()
			require.NoError(t, err, name)
		}
		shard := model.shards[0]
		shard.checkpoint = nil
		for range 2 {
			for range 8 {
				require.NoError(t, model.writeEntry())
			}
			require.NoError(t, model.advanceThreshold())
			require.NoError(t, errors.Join(model.stepCheckpoint(shard), model.stepCheckpoint(shard)))
		}
		for range 8 {
			require.NoError(t, model.writeEntry())
		}
		return model, shard
	}
	operations := map[string]func(model *model, shard *modelShard) error{
		"checkpoint": func(model *model, shard *modelShard) error {
			return errors.Join(model.stepCheckpoint(shard), model.stepCheckpoint(shard))
		},
		"compaction": func(_ *model, shard *modelShard) error {
			return (&Compaction{tree: shard.tree, splitCount: shard.tree.splitCount.Load(), inputs: shard.tree.peekView().tables}).Run()
		},
		"split":    (*model).splitShard,
		"snapshot": (*model).installSnapshot,
		"reclaim":  func(model *model, _ *modelShard) error { return model.engine.Reclaim(model.clock) },
		"recovery": func(model *model, _ *modelShard) error {
			model.fs.SetInjector(nil)
			_, _, err := Open(model.engine.options)
			return err
		},
	}
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 15, func(t *testing.T, seed uint64) {
				for mutationCount, hasFailed := 0, true; hasFailed; mutationCount++ {
					model, shard := prepareModel(t, seed)
					model.fs.FailAfter(mutationCount)
					err := operation(model, shard)
					hasFailed = model.fs.HasFailed()
					require.True(t, err == nil || hasFailed, "error without a fault: %v", err)
					require.NoError(t, model.restartEngine())
					model.checkErasure()
					model.finishRun()
				}
			})
		})
	}
}

func TestFullDiskIsRetryable(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		model := newModel(t, seed)
		failureCount := 0
		for range 400 {
			shard := model.drawShard()
			require.NoError(t, model.writeEntry())
			model.fs.SetInjector(func(operation memfs.Operation, _ string) error {
				if operation == memfs.OperationWrite && model.random.IntN(3) == 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			step := []func(*modelShard) error{model.stepCheckpoint, model.stepCheckpoint, model.stepCompaction, model.splitShard}[model.random.IntN(4)]
			if err := step(shard); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				failureCount++
			}
			model.fs.SetInjector(nil)
			if model.random.IntN(10) == 0 {
				require.NoError(t, errors.Join(model.advanceThreshold(), model.checkReads(shard), model.reclaimFiles()))
			}
		}
		require.Positive(t, failureCount)
		require.NoError(t, model.restartEngine())
		model.finishRun()
	})
}
