package raftlog

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

const testDirectory = "log"

var firstKey, secondKey = GroupKey{ShardID: 2, ReplicaID: 7}, GroupKey{ShardID: 3, ReplicaID: 7}

// harness runs one log on a simulated process and disk.
type harness struct {
	t          testing.TB
	world      *simenv.World
	process    *simenv.Process
	disk       *memfs.FS
	witness    *MemoryWitness
	cacheBytes int64
	// configure, if not nil, changes the options of each Open.
	configure func(*Options)
	log       *Log
	failure   error
}

func newHarness(t testing.TB, seed uint64) *harness {
	world := simenv.NewWorld(seed)
	return &harness{t: t, world: world, disk: memfs.New(world.NewRandom()), witness: &MemoryWitness{}, cacheBytes: 1000}
}

// openLog kills the current process, and opens the log in a new one.
func (harness *harness) openLog() (err error) {
	if harness.process != nil {
		harness.process.Kill()
	}
	harness.process, harness.failure = harness.world.StartProcess(), nil
	options := Options{
		FS: harness.disk, Directory: testDirectory, Loop: harness.process, Executor: harness.process,
		SegmentBytes: 1000, CacheBytes: harness.cacheBytes, Witness: harness.witness, Random: harness.world.NewRandom(),
		OnFailure: func(err error) { harness.failure = err },
	}
	if harness.configure != nil {
		harness.configure(&options)
	}
	harness.log, err = Open(options)
	return err
}

// restart reopens the log with only firstKey, checkpointed at checkpointIndex in term 1.
func (harness *harness) restart(checkpointIndex uint64) *Group {
	require.NoError(harness.t, harness.openLog())
	group := harness.log.OpenGroup(firstKey, checkpointIndex, 1)
	harness.log.FinishRecovery()
	return group
}

func (harness *harness) waitUntilIdle() {
	isSynced := false
	harness.log.Sync(func() { isSynced = true })
	harness.world.RunFor(10 * time.Second)
	require.NoError(harness.t, harness.failure)
	require.True(harness.t, isSynced)
}

// appendSynced appends one verified entry in term 1, tagged with its index, and syncs it.
func (harness *harness) appendSynced(group *Group, data string) {
	index := group.GetLastIndex() + 1
	group.Append([]raft.Entry{makeEntry(index, 1, data)}, HardState{Term: 1, Vote: 7, IsVerified: true}, makeTag(index))
	harness.waitUntilIdle()
}

func (harness *harness) containsText(text string) bool {
	for _, name := range harness.disk.ListFiles() {
		if bytes.Contains(harness.disk.ReadFile(name), []byte(text)) {
			return true
		}
	}
	return false
}

func makeEntry(index, term uint64, data string) raft.Entry {
	return raft.Entry{Index: index, Term: term, Data: []byte(data)}
}

func readAllData(t testing.TB, group *Group) []string {
	entries, err := group.GetEntries(group.baseIndex+1, group.GetLastIndex()+1, math.MaxInt)
	require.NoError(t, err)
	var actual []string
	for _, entry := range entries {
		actual = append(actual, string(entry.Data))
	}
	return actual
}
