package raftlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

func makeTag(index uint64) hlc.Timestamp { return hlc.Timestamp(index) }

func TestOneSyncServesEveryGroupInCallOrder(t *testing.T) {
	harness := newHarness(t, 1)
	first := harness.restart(0)
	second := harness.log.OpenGroup(secondKey, 0, 1)
	harness.waitUntilIdle()
	syncCount := harness.log.GetStats().SyncCount

	var order []int
	for number, group := range []*Group{first, second} {
		group.Append([]raft.Entry{makeEntry(1, 1, "data")}, HardState{Term: 1}, 0)
		harness.log.Sync(func() { order = append(order, number) })
	}
	harness.process.SetStalled(env.TaskLog, true)
	harness.world.RunFor(time.Second)
	require.Empty(t, order)
	require.Greater(t, harness.log.GetSyncDelay(), 900*time.Millisecond)
	harness.process.SetStalled(env.TaskLog, false)
	harness.waitUntilIdle()
	require.Equal(t, []int{0, 1}, order)
	require.Zero(t, harness.log.GetSyncDelay())

	harness.waitUntilIdle()
	first.Append(nil, HardState{Term: 2}, 0)
	harness.world.RunFor(time.Second)
	require.Equal(t, syncCount+1, harness.log.GetStats().SyncCount)
}

func TestGroupFollowsRaftStorage(t *testing.T) {
	harness := newHarness(t, 1)
	group := harness.restart(10)
	for _, data := range []string{"a", "b", "c"} {
		harness.appendSynced(group, data)
	}
	group.Truncate(11)
	group.ReleaseCache(12)
	_, err := group.GetEntries(11, 13, math.MaxInt)
	require.ErrorContains(t, err, "holds (11, 13], not [11, 13)")
	_, err = group.GetEntries(12, 15, math.MaxInt)
	require.ErrorContains(t, err, "holds (11, 13], not [12, 15)")
	require.Zero(t, group.GetTerm(10))
	require.Zero(t, group.GetTerm(14))
	require.Equal(t, 2*(1+raft.EntryOverheadBytes), group.GetEntryBytes(5, 20))
	require.True(t, group.hasEntry(11, 1))
	entries, err := group.GetEntries(12, 14, 0)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.EqualValues(t, 12, entries[0].Index)
	require.Equal(t, []string{"b", "c"}, readAllData(t, group))
	require.Panics(t, func() { group.Append([]raft.Entry{makeEntry(15, 1, "gap")}, HardState{}, 0) })
}

func TestOpenGroupComparesTheLogWithTheCheckpoint(t *testing.T) {
	for name, testCase := range map[string]struct {
		index, term   uint64
		expectedData  []string
		expectedState HardState
	}{
		"at the start":        {10, 1, []string{"a", "b"}, HardState{1, 7, 10, true, 0, ""}},
		"within":              {12, 1, []string{"a", "b"}, HardState{1, 7, 12, true, 0, ""}},
		"another term":        {11, 2, nil, HardState{2, 0, 11, true, 0, ""}},
		"ahead of the log":    {20, 1, nil, HardState{1, 7, 20, true, 0, ""}},
		"behind a truncation": {9, 1, nil, HardState{1, 7, 9, false, 0, ""}},
	} {
		t.Run(name, func(t *testing.T) {
			harness := newHarness(t, 1)
			group := harness.restart(10)
			harness.appendSynced(group, "a")
			harness.appendSynced(group, "b")
			for range 2 {
				require.NoError(t, harness.openLog())
				group = harness.log.OpenGroup(firstKey, testCase.index, testCase.term)
				require.Empty(t, harness.log.FinishRecovery())
				require.Equal(t, testCase.expectedData, readAllData(t, group))
				require.Equal(t, testCase.expectedState, group.GetHardState())
				harness.waitUntilIdle()
			}
		})
	}
}

func TestVerificationSurvivesOnlyAWitnessedRestart(t *testing.T) {
	for name, testCase := range map[string]struct {
		interrupt  func(harness *harness, oldDisk *memfs.FS)
		isVerified bool
	}{
		"process restart": {func(*harness, *memfs.FS) {}, true},
		"death before the witness is updated": {func(harness *harness, _ *memfs.FS) {
			lineage, sequence := harness.witness.Load()
			harness.restart(0)
			harness.witness.Store(lineage, sequence)
		}, true},
		"reboot":   {func(harness *harness, _ *memfs.FS) { harness.witness = &MemoryWitness{} }, false},
		"old disk": {func(harness *harness, oldDisk *memfs.FS) { harness.disk = oldDisk }, false},
		"old disk, restarted twice": {func(harness *harness, oldDisk *memfs.FS) {
			harness.disk = oldDisk
			harness.restart(0)
		}, false},
		"disk from before a later life": {func(harness *harness, oldDisk *memfs.FS) {
			newDisk := harness.disk
			harness.disk = oldDisk
			harness.restart(0)
			harness.disk = newDisk
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			harness := newHarness(t, 1)
			group := harness.restart(0)
			harness.appendSynced(group, "a")
			oldDisk := harness.disk.Clone()
			harness.appendSynced(group, "b")
			harness.appendSynced(group, "c")
			testCase.interrupt(harness, oldDisk)
			state := harness.restart(0).GetHardState()
			require.Equal(t, HardState{Term: 1, Vote: 7, IsVerified: testCase.isVerified}, state)
		})
	}
}

func TestEveryFlippedByteLeavesAnUnverifiedPrefix(t *testing.T) {
	original := newHarness(t, 1)
	group := original.restart(0)
	var expected []string
	var lastBatchOffset int
	for number := range 12 {
		expected, lastBatchOffset = append(expected, fmt.Sprintf("%0100d", number)), int(original.log.syncedEnd.offset)
		original.appendSynced(group, expected[number])
	}
	names := original.disk.ListFiles()
	require.Len(t, names, 2)
	for fileIndex, name := range names {
		size := int(original.log.segments[fileIndex].length)
		for offset := range size {
			harness := newHarness(t, uint64(offset))
			harness.disk = original.disk.Clone()
			harness.witness.Store(original.witness.Load())
			require.True(t, harness.disk.Corrupt(name, int64(offset)))
			group := harness.restart(0)
			actual := readAllData(t, group)
			require.Less(t, len(actual), len(expected))
			require.Equal(t, strings.Join(expected[:len(actual)], ""), strings.Join(actual, ""))
			require.False(t, group.GetHardState().IsVerified)
			if fileIndex == 1 && offset >= lastBatchOffset {
				require.NoError(t, harness.log.GetStats().Corruption, "damage to the last batch looks like a torn write")
			} else {
				require.ErrorIs(t, harness.log.GetStats().Corruption, ErrCorruption, "%s at offset %d", name, offset)
			}
			require.Equal(t, actual, readAllData(t, harness.restart(0)))
			require.NoError(t, harness.log.GetStats().Corruption)
		}
	}
}

func TestCorruptEntryIsNeverReturned(t *testing.T) {
	harness := newHarness(t, 1)
	group := harness.restart(0)
	harness.appendSynced(group, "data")
	group.ReleaseCache(1)
	harness.disk.Corrupt(harness.disk.ListFiles()[0], int64(group.slots[0].offset))
	_, err := group.GetEntries(1, 2, math.MaxInt)
	require.ErrorIs(t, err, ErrCorruption)
	require.ErrorIs(t, harness.failure, ErrCorruption)
}

func TestFailedSyncStopsTheLogAndRecoveryRewritesTheTail(t *testing.T) {
	for seed := range uint64(20) {
		harness := newHarness(t, seed)
		group := harness.restart(0)
		harness.waitUntilIdle()
		harness.disk.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				return syscall.EIO
			}
			return nil
		})
		group.Append([]raft.Entry{makeEntry(1, 1, "cached")}, HardState{Term: 1}, 0)
		harness.log.Sync(func() { t.Error("a failed write was acknowledged") })
		harness.world.RunFor(time.Second)
		require.ErrorIs(t, harness.failure, syscall.EIO)
		harness.disk.SetInjector(nil)
		harness.log.Sync(func() { t.Error("a failed sync was retried") })
		harness.world.RunFor(time.Second)

		require.Equal(t, []string{"cached"}, readAllData(t, harness.restart(0)))
		harness.disk.Crash()
		require.Equal(t, []string{"cached"}, readAllData(t, harness.restart(0)))
	}
}

func TestSegmentsAreRecycledAndErased(t *testing.T) {
	harness := newHarness(t, 1)
	group := harness.restart(0)
	idle := harness.log.OpenGroup(secondKey, 0, 1)
	harness.appendSynced(idle, "idle")
	for range 10 {
		harness.appendSynced(group, strings.Repeat("secret", 50))
	}
	require.Equal(t, []Pin{{firstKey, 3}, {secondKey, 1}}, harness.log.GetPinningGroups())
	group.Truncate(10)
	idle.Truncate(1)
	harness.waitUntilIdle()
	require.Positive(t, harness.log.GetStats().SpareCount)
	for harness.log.GetStats().RecycledCount == 0 {
		harness.appendSynced(group, "public")
	}
	require.True(t, harness.containsText("secret"))
	require.Equal(t, makeTag(1), harness.log.GetLowestTimestamp())
	require.Greater(t, harness.log.GetOldestSegmentAge(), time.Minute)

	group.Truncate(math.MaxUint64)
	for range 2 {
		harness.log.Rotate()
		harness.waitUntilIdle()
	}
	require.False(t, harness.containsText("secret"))
	require.Equal(t, hlc.MaxTimestamp, harness.log.GetLowestTimestamp())
	require.Zero(t, harness.log.GetOldestSegmentAge())
	require.Len(t, harness.disk.ListFiles(), 1)

	require.NoError(t, harness.openLog())
	require.Equal(t, HardState{1, 7, 1, true, 0, ""}, harness.log.OpenGroup(secondKey, 1, 1).GetHardState())
	require.Equal(t, []GroupKey{firstKey}, harness.log.FinishRecovery())
}

func TestUnknownVersionIsRefusedAndKept(t *testing.T) {
	harness := newHarness(t, 1)
	harness.restart(0)
	name := harness.disk.ListFiles()[0]
	data := harness.disk.ReadFile(name)
	data[8] = 3
	binary.LittleEndian.PutUint32(data[72:], computeChecksum(data[:72]))
	installFile(t, harness.disk, name, data)
	require.ErrorContains(t, harness.openLog(), "unsupported format version 3")
	require.Equal(t, data, harness.disk.ReadFile(name))
}

func installFile(t testing.TB, disk *memfs.FS, name string, data []byte) {
	require.NoError(t, disk.MakeDirectory(testDirectory))
	file, err := disk.Create(name)
	require.NoError(t, err)
	require.NoError(t, writeDurably(file, data, 0))
}

const goldenName = "000000000001.log"

// The golden file was written by the first release. Never regenerate it.
func TestGoldenSegmentOpens(t *testing.T) {
	data, err := os.ReadFile(filepath.Join("testdata", "v1", goldenName))
	require.NoError(t, err)
	harness := newHarness(t, 1)
	installFile(t, harness.disk, testDirectory+"/"+goldenName, data)
	group := harness.restart(10)
	require.Equal(t, []string{"first", "replacement"}, readAllData(t, group))
	require.Equal(t, HardState{Term: 2, Vote: 9, Commit: 11}, group.GetHardState())
	require.Equal(t, makeTag(11), harness.log.GetLowestTimestamp())
}

// FuzzRecovery checks that no segment, even one with valid checksums, makes recovery panic.
func FuzzRecovery(f *testing.F) {
	golden, err := os.ReadFile(filepath.Join("testdata", "v1", goldenName))
	require.NoError(f, err)
	record := appendRecordHeader(nil, &Record{Key: firstKey, PreviousTerm: 1}, 1)
	f.Add(golden, false)
	f.Add(appendEntry(record, makeEntry(1, 1, "data")), true)
	f.Fuzz(func(t *testing.T, data []byte, isPayload bool) {
		if isPayload {
			framed := append(SegmentHeader{Number: 1, FirstSequence: 1}.appendEncoded(nil), make([]byte, batchHeaderBytes)...)
			batchHeader{sequence: 1, length: uint32(len(data)), payloadChecksum: computeChecksum(data)}.encodeTo(framed[segmentHeaderBytes:])
			data = append(framed, data...)
		}
		harness := newHarness(t, 1)
		installFile(t, harness.disk, testDirectory+"/"+goldenName, data)
		if err := harness.openLog(); err != nil {
			require.ErrorContains(t, err, "unsupported")
			return
		}
		expected := readAllData(t, harness.restart(0))
		require.Equal(t, expected, readAllData(t, harness.restart(0)))
	})
}
