package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// erasureModel has rows whose keys and values are random, so that a search of the files' bytes finds them.
type erasureModel struct {
	*fixture
	random *rand.Rand
	clock  hlc.Timestamp
	// rows are sorted. removed maps the keys and values that were deleted or overwritten to the timestamp of that.
	rows    []row
	removed map[string]hlc.Timestamp
}

func newErasureModel(t *testing.T, seed uint64, tableCount, tableRowCount int) *erasureModel {
	return newErasureModelWithOptions(t, Options{MinRevisedBytes: 1}, seed, tableCount, tableRowCount)
}

func newErasureModelWithOptions(t *testing.T, options Options, seed uint64, tableCount, tableRowCount int) *erasureModel {
	model := &erasureModel{fixture: newFixtureWithOptions(t, options), random: rand.New(rand.NewPCG(seed, 3))}
	model.removed = map[string]hlc.Timestamp{}
	for range tableCount {
		for range tableRowCount {
			model.rows = append(model.rows, model.putRow(model.drawText(3)))
		}
		model.publishCheckpoint(0)
	}
	slices.SortFunc(model.rows, func(left, right row) int { return strings.Compare(left.Key, right.Key) })
	return model
}

func (model *erasureModel) drawText(wordCount int) string {
	var text []byte
	for range wordCount {
		text = binary.BigEndian.AppendUint64(text, model.random.Uint64())
	}
	return string(text)
}

func (model *erasureModel) putRow(key string) row {
	model.clock++
	written := row{key, model.drawText(4 + model.random.IntN(60)), model.clock}
	model.Put([]byte(key), []byte(written.Value), model.clock, tombstone.RequestID{})
	return written
}

func (model *erasureModel) deleteRows(startIndex, count int) {
	model.clock += 2
	deleted := model.rows[startIndex:][:count]
	if count == 1 {
		model.Delete([]byte(deleted[0].Key), model.clock, tombstone.RequestID{})
	} else {
		model.deleteRange(deleted[0].Key, deleted[count-1].Key+"\x00", model.clock-1)
	}
	for _, each := range deleted {
		model.removed[each.Key], model.removed[each.Value] = model.clock, model.clock
	}
	model.rows = slices.Delete(model.rows, startIndex, startIndex+count)
}

// changeFewRows often deletes the first and the last row, whose keys are in the tables' metadata too.
func (model *erasureModel) changeFewRows() {
	for range 1 + model.random.IntN(3) {
		count := 1 + model.random.IntN(2)*model.random.IntN(30)
		model.deleteRows(min(max(model.random.IntN(2*len(model.rows))-len(model.rows)/2, 0), len(model.rows)-count), count)
		overwritten := &model.rows[model.random.IntN(len(model.rows))]
		model.removed[overwritten.Value] = model.clock + 1
		*overwritten = model.putRow(overwritten.Key)
	}
	model.publishCheckpoint(model.clock)
}

func (model *erasureModel) runErasure() error {
	if compaction := model.PlanCompaction(PlanOptions{EraseThrough: model.clock, FanIn: 100}); compaction != nil {
		return compaction.Run()
	}
	return nil
}

// checkFiles compares the rows, and requires that no table file has a byte string that the watermark reports as erased.
func (model *erasureModel) checkFiles() {
	actual, err := scanRows(model.peekView(), keyspan.Span{}, model.clock, false, 0)
	require.NoError(model.t, err)
	require.True(model.t, slices.Equal(model.rows, actual), "expected %d rows, actual %d", len(model.rows), len(actual))
	require.NoError(model.t, model.verifyTables())
	watermark := model.engine.GetErasedThrough()
	for _, path := range model.fs.ListFiles() {
		contents := model.fs.ReadFile(path)
		for text, timestamp := range model.removed {
			isFound := timestamp <= watermark && strings.HasSuffix(path, ".table") && bytes.Contains(contents, []byte(text[8:20]))
			require.False(model.t, isFound, "%s has data that was removed at %d, but the watermark is %d", path, timestamp, watermark)
		}
	}
}

func (model *erasureModel) finishErasure() {
	require.NoError(model.t, model.runErasure())
	require.NoError(model.t, model.engine.Reclaim(hlc.MaxTimestamp))
	require.Equal(model.t, model.clock, model.engine.GetErasedThrough())
	model.checkFiles()
}

func TestErasingOnePercentWritesLittleAndFreesItsSpace(t *testing.T) {
	model := newErasureModel(t, 1, 2, 20_000)
	initial, initialUsage := model.engine.GetStats(), model.getAvailableBytes()
	model.deleteRows(7000, 200)
	model.deleteRows(30_000, 200)
	model.publishCheckpoint(model.clock)
	require.True(t, model.isOnDisk(model.rows[0].Value[8:20]))
	model.finishErasure()
	require.Less(t, model.engine.GetStats().CompactedBytes, initial.TableBytes/50)
	require.Greater(t, model.getAvailableBytes()-initialUsage, initial.TableBytes/200)
}

func (shard *fixture) getAvailableBytes() int64 {
	usage, err := shard.fs.GetDiskUsage(testDirectory)
	require.NoError(shard.t, err)
	return int64(usage.AvailableBytes)
}

func TestViewKeepsItsRevisionAndHoldsBackTheWatermark(t *testing.T) {
	model := newErasureModel(t, 1, 1, 2000)
	view, expected, readTimestamp := model.AcquireView(), slices.Clone(model.rows), model.clock
	for range 2 { // The second erasure cannot revise the file again.
		model.changeFewRows()
		require.NoError(t, model.runErasure())
		require.NoError(t, model.engine.Reclaim(hlc.MaxTimestamp))
		require.EqualValues(t, 1, model.engine.GetStats().RevisionCount)
		require.LessOrEqual(t, model.engine.GetErasedThrough(), readTimestamp+1)
	}
	actual, err := scanRows(view, keyspan.Span{}, readTimestamp, false, 0)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, actual))
	view.Release()
	model.finishErasure()
}

func TestCrashAtEveryFileOperationOfARevision(t *testing.T) {
	runSeeds(t, 15, func(t *testing.T, seed uint64) {
		for mutationCount, hasFailed := 0, true; hasFailed; mutationCount++ {
			model := newErasureModelWithOptions(t, Options{MinRevisedBytes: 1, MaxTableBytes: 128 << 10}, seed, 2, 1000)
			for range seed % 2 {
				model.changeFewRows()
				model.finishErasure()
			}
			model.changeFewRows()
			model.fs.FailAfter(mutationCount)
			err := model.runErasure()
			hasFailed = model.fs.HasFailed()
			require.True(t, hasFailed || err == nil && model.engine.GetStats().RevisionCount > 0, "error %v", err)
			model.options.DefersRemoval = true
			model.restartEngine()
			model.checkFiles()
			model.finishErasure()
		}
	})
}

func TestRepeatedRevisionsKeepExactlyTheRows(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		model := newErasureModelWithOptions(t, Options{MinRevisedBytes: 1, MaxTableBytes: 32 << 10 << (seed % 5)}, seed, 3, 1000)
		for range 25 {
			model.changeFewRows()
			model.fs.SetInjector(func(operation memfs.Operation, _ string) error {
				if operation == memfs.OperationWrite && model.random.IntN(20) == 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			if err := model.runErasure(); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
			}
			model.fs.SetInjector(nil)
			if model.random.IntN(4) == 0 {
				model.restartEngine()
			}
			model.checkFiles()
			model.finishErasure()
		}
	})
}

func TestCopyThatOverlappedATrimIsTrimmedAgain(t *testing.T) {
	model := newErasureModel(t, 1, 1, 2000)
	for range 2 { // The second hole extends the first.
		path := filepath.Join(testDirectory, model.peekView().tables[0].file.number.GetFileName())
		untrimmed := model.fs.ReadFile(path)
		model.deleteRows(0, 60)
		model.publishCheckpoint(model.clock)
		model.finishErasure()
		file, err := model.fs.Open(path)
		require.NoError(t, err)
		_, err = file.WriteAt(untrimmed[:len(untrimmed)/2], 0)
		require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
		model.restartEngine()
		model.finishErasure()
	}
}

func TestErasureOfScatteredGarbageLeavesAtMostTwoHoles(t *testing.T) {
	model := newErasureModel(t, 1, 1, 10_000)
	for index := range 200 {
		model.deleteRows(40*index, 1)
	}
	model.publishCheckpoint(0)
	model.compactTables(0, 1)
	model.publishCheckpoint(model.clock)
	model.finishErasure()
	require.LessOrEqual(t, model.engine.unpacedTrimBytes.Load(), int64(2*pacedHoleBytes))
}

func TestCheckpointDoesNotWaitForATrim(t *testing.T) {
	model := newErasureModel(t, 1, 1, 2000)
	view, erasedValue := model.AcquireView(), model.rows[100].Value[8:20]
	model.deleteRows(100, 10)
	model.publishCheckpoint(model.clock)
	require.NoError(t, model.runErasure())
	view.Release()

	model.publishCheckpoint(model.clock)
	require.True(t, model.isOnDisk(erasedValue))
	require.NoError(t, model.engine.Reclaim(0))
	require.False(t, model.isOnDisk(erasedValue))
}
