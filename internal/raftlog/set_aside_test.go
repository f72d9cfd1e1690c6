package raftlog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

// setAsideTest appends one fixed history to each of two groups, while segments are damaged and put back.
type setAsideTest struct {
	*harness
	random *rand.Rand
	// syncedIndexes are the highest that each group has ever synced.
	checkpoints, syncedIndexes map[GroupKey]uint64
	// savedFiles has the intact contents of the damaged segments.
	savedFiles map[string][]byte
	hasLoss    bool
}

var setAsideKeys = []GroupKey{firstKey, secondKey}

func makeHistoryEntry(key GroupKey, index uint64) raft.Entry {
	return makeEntry(index, index/7+1, fmt.Sprintf("%d<%d>%s", key.ShardID, index, strings.Repeat("x", 150)))
}

func (test *setAsideTest) writeFile(name string, contents []byte) {
	file, err := test.disk.Create(name)
	require.NoError(test.t, err)
	_, err = file.WriteAt(contents, 0)
	require.NoError(test.t, err)
	require.NoError(test.t, file.Sync())
	require.NoError(test.t, file.Close())
}

// changeFiles removes or corrupts one segment, or puts all back.
func (test *setAsideTest) changeFiles() {
	names := slices.DeleteFunc(test.disk.ListFiles(), func(name string) bool { return path.Ext(name) != segmentSuffix || test.savedFiles[name] != nil })
	switch choice := test.random.IntN(5); {
	case choice < 2:
		for _, name := range slices.Sorted(maps.Keys(test.savedFiles)) {
			test.writeFile(name, test.savedFiles[name])
		}
		clear(test.savedFiles)
	case choice < 4 && len(names) > 0:
		// The first segment of the live generation is exempt. Its absence looks like a retirement, which the store detects.
		name := names[test.random.IntN(len(names))]
		if name == test.log.getPath(test.log.segments[0].header.Number, segmentSuffix) {
			return
		}
		test.savedFiles[name] = slices.Clone(test.disk.ReadFile(name))
		if choice == 2 {
			require.NoError(test.t, test.disk.Remove(name))
		} else {
			test.disk.Corrupt(name, test.random.Int64N(int64(len(test.savedFiles[name]))))
		}
	}
	require.NoError(test.t, test.disk.SyncDirectory(testDirectory))
}

// reopenLog repeats Open until it meets no injected failure.
func (test *setAsideTest) reopenLog() {
	for isOpen := false; !isOpen; {
		if test.disk.Crash(); test.random.IntN(3) == 0 {
			test.disk.FailAfter(test.random.IntN(15))
		}
		test.process = test.world.StartProcess()
		var err error
		test.log, err = Open(Options{
			FS: test.disk, Directory: testDirectory, Loop: test.process, Executor: test.process,
			SegmentBytes: 1000, CacheBytes: test.cacheBytes, Witness: test.witness, Random: test.world.NewRandom(),
			OnFailure:          func(err error) { test.failure = err },
			OnDataLoss:         func(error) error { test.hasLoss = true; return nil },
			IsRestorable:       func(GroupKey) bool { return test.hasLoss },
			GetCheckpointIndex: func(key GroupKey) uint64 { return test.checkpoints[key] },
		})
		isOpen = err == nil
		require.True(test.t, isOpen || test.disk.HasFailed(), "%v", err)
	}
	test.disk.FailAfter(-1)
	for _, key := range setAsideKeys {
		group := test.log.OpenGroup(key, test.checkpoints[key], makeHistoryEntry(key, test.checkpoints[key]).Term)
		if len(test.savedFiles) == 0 || !test.hasLoss {
			require.GreaterOrEqual(test.t, group.GetLastIndex(), test.syncedIndexes[key], "every file is back, or no loss is recorded")
		}
	}
	test.log.FinishRecovery()
	test.waitUntilIdle()
}

func (test *setAsideTest) checkEntries(key GroupKey) {
	group := test.log.groupsByKey[key]
	require.Equal(test.t, group.GetLastIndex(), group.GetSyncedIndex())
	entries, err := group.GetEntries(group.baseIndex+1, group.GetLastIndex()+1, math.MaxInt)
	require.NoError(test.t, err)
	for _, actual := range entries {
		require.Equal(test.t, makeHistoryEntry(key, actual.Index), actual)
	}
}

var entryPattern = regexp.MustCompile(`<(\d+)>x{150}`)

// checkTimestamp requires that no file has an entry below the log's timestamps.
func (test *setAsideTest) checkTimestamp() {
	lowest := min(test.log.GetLowestTimestamp(), test.log.GetSetAsideTimestamp())
	require.Positive(test.t, lowest, "no unreadable part remains")
	for _, name := range test.disk.ListFiles() {
		for _, match := range entryPattern.FindAllSubmatch(test.disk.ReadFile(name), -1) {
			index, err := strconv.ParseUint(string(match[1]), 10, 64)
			require.NoError(test.t, err)
			require.GreaterOrEqual(test.t, makeTag(index), lowest, name)
		}
	}
}

func (test *setAsideTest) runRandomOperation() {
	key := setAsideKeys[test.random.IntN(len(setAsideKeys))]
	group := test.log.groupsByKey[key]
	isBehind := func(key GroupKey) bool { return test.log.groupsByKey[key].GetLastIndex() < test.syncedIndexes[key] }
	switch choice := test.random.IntN(20); {
	case choice < 16:
		entry := makeHistoryEntry(key, group.GetLastIndex()+1)
		group.Append([]raft.Entry{entry}, HardState{Term: entry.Term}, makeTag(entry.Index))
		test.syncedIndexes[key] = max(test.syncedIndexes[key], entry.Index)
	case choice < 17:
		test.checkpoints[key] += test.random.Uint64N(group.GetLastIndex() - test.checkpoints[key] + 1)
		group.CommitAndTruncate(test.checkpoints[key])
	case choice < 18:
		group.Rewrite(getSegmentWatermark)
	case !slices.ContainsFunc(setAsideKeys, isBehind):
		test.hasLoss = false
		if removeFiles, finishRemoval := test.log.PlanSetAsideRemoval(); removeFiles != nil {
			require.NoError(test.t, removeFiles())
			finishRemoval()
			test.checkTimestamp()
		}
	}
	test.waitUntilIdle()
	test.checkEntries(key)
}

func TestSegmentsThatAreDamagedAndPutBackLoseNoEntry(t *testing.T) {
	pinnedStartCount := 0
	for seed := range uint64(200) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			harness := newHarness(t, seed)
			test := &setAsideTest{
				harness: harness, random: harness.world.NewRandom(), savedFiles: map[string][]byte{},
				checkpoints: map[GroupKey]uint64{firstKey: 1, secondKey: 1}, syncedIndexes: map[GroupKey]uint64{},
			}
			for range 12 {
				if test.reopenLog(); len(test.log.GetSetAsidePins()) > 0 {
					pinnedStartCount++
				}
				for range test.random.IntN(25) {
					test.runRandomOperation()
				}
				test.process.Kill()
				test.disk.CloseHandles()
				test.changeFiles()
			}
		})
	}
	require.Positive(t, pinnedStartCount)
}
