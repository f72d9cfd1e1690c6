package raftlog

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

type modelEntry struct {
	term uint64
	data string
}

// modelGroup is a group whose entries are never truncated: entries[i] has index i.
type modelGroup struct {
	state   HardState
	entries []modelEntry
}

// crashTest compares a log with a list of the states after each append.
type crashTest struct {
	*harness
	random *rand.Rand
	// versions[0] was acknowledged last. A crash may recover any one of them.
	versions []map[GroupKey]modelGroup
	// droppedCount is the number of versions removed from the front.
	droppedCount int
	// checkpoints are durable outside the log, and are never overwritten.
	checkpoints map[GroupKey]uint64
	nextTag     hlc.Timestamp
}

func (test *crashTest) getLatest() map[GroupKey]modelGroup {
	return test.versions[len(test.versions)-1]
}

func (test *crashTest) addVersion(change func(map[GroupKey]modelGroup)) {
	next := maps.Clone(test.getLatest())
	change(next)
	test.versions = append(test.versions, next)
}

func (test *crashTest) appendEntries(key GroupKey, group *Group) {
	model := test.getLatest()[key]
	nextIndex := uint64(len(model.entries))
	if checkpoint := test.checkpoints[key]; test.random.IntN(5) == 0 && checkpoint+1 < nextIndex {
		nextIndex = checkpoint + 1 + test.random.Uint64N(nextIndex-checkpoint-1)
		model.state.Term++
	}
	model.entries = slices.Clone(model.entries[:nextIndex])
	var entries []raft.Entry
	test.nextTag++
	for offset := range 1 + test.random.Uint64N(3) {
		data := fmt.Sprintf("<tag %d>%s", test.nextTag, strings.Repeat("x", test.random.IntN(200)))
		entries = append(entries, makeEntry(nextIndex+offset, model.state.Term, data))
		model.entries = append(model.entries, modelEntry{model.state.Term, data})
	}
	model.state.Vote, model.state.RejoinTimestamp = uint64(test.nextTag), test.nextTag%3
	group.Append(entries, model.state, test.nextTag)
	test.addVersion(func(version map[GroupKey]modelGroup) { version[key] = model })
}

func (test *crashTest) runRandomOperation() {
	key := GroupKey{ShardID: identity.ShardID(test.random.IntN(3))}
	group := test.log.groupsByKey[key]
	if group == nil {
		test.log.OpenGroup(key, 0, 1)
		test.addVersion(func(version map[GroupKey]modelGroup) {
			version[key] = modelGroup{HardState{Term: 1}, []modelEntry{{term: 1}}}
		})
		return
	}
	switch choice := test.random.IntN(100); {
	case choice < 35:
		test.appendEntries(key, group)
	case choice < 55:
		versionNumber := test.droppedCount + len(test.versions) - 1
		test.log.Sync(func() {
			test.versions, test.droppedCount = test.versions[versionNumber-test.droppedCount:], versionNumber
		})
	case choice < 70:
		// The checkpoint covers only entries that every recoverable version has.
		index := uint64(test.random.IntN(len(test.getLatest()[key].entries)))
		if !slices.ContainsFunc(test.versions, func(version map[GroupKey]modelGroup) bool {
			entries := version[key].entries
			return uint64(len(entries)) <= index || entries[index] != test.getLatest()[key].entries[index]
		}) {
			test.checkpoints[key] = max(test.checkpoints[key], index)
			group.Truncate(index)
		}
	case choice < 74:
		group.ReleaseCache(test.random.Uint64N(group.GetLastIndex() + 2))
	case choice < 75:
		group.Rewrite(getSegmentWatermark)
	case choice < 76:
		test.log.Rotate()
	case choice < 77:
		group.Remove()
		delete(test.checkpoints, key)
		test.addVersion(func(version map[GroupKey]modelGroup) { delete(version, key) })
	default:
		test.world.RunFor(time.Duration(test.random.IntN(8000)) * time.Microsecond)
	}
}

// matchesVersion reports whether the log holds the version, except entries below the checkpoints.
func (test *crashTest) matchesVersion(version map[GroupKey]modelGroup) bool {
	for key, model := range version {
		group := test.log.groupsByKey[key]
		if group == nil || group.state != model.state || group.GetLastIndex() != uint64(len(model.entries)-1) ||
			group.baseTerm != model.entries[group.baseIndex].term {
			return false
		}
		for offset, data := range readAllData(test.t, group) {
			index := group.baseIndex + 1 + uint64(offset)
			if (modelEntry{group.getTerm(index), data}) != model.entries[index] {
				return false
			}
		}
	}
	return len(version) == len(test.log.groups)
}

var tagPattern = regexp.MustCompile(`<tag (\d+)>`)

func (test *crashTest) checkLowestTimestamp() {
	var allBytes [][]byte
	for _, name := range test.disk.ListFiles() {
		allBytes = append(allBytes, test.disk.ReadFile(name))
	}
	lowest := test.log.GetLowestTimestamp()
	for _, match := range tagPattern.FindAllSubmatch(bytes.Join(allBytes, nil), -1) {
		tag, err := strconv.ParseUint(string(match[1]), 10, 64)
		require.NoError(test.t, err)
		require.GreaterOrEqual(test.t, hlc.Timestamp(tag), lowest)
	}
}

// crashAndRecover ends the process, also in the middle of recoveries, and checks what survives.
func (test *crashTest) crashAndRecover() {
	for isOpen := false; !isOpen; isOpen = test.openLog() == nil {
		if test.random.IntN(3) == 0 {
			test.disk.CloseHandles()
		} else {
			test.disk.Crash()
		}
		if test.random.IntN(3) == 0 {
			test.disk.FailAfter(test.random.IntN(15))
		}
	}
	test.disk.FailAfter(-1)
	require.NoError(test.t, test.log.GetStats().Corruption)
	index := slices.IndexFunc(test.versions, test.matchesVersion)
	require.GreaterOrEqual(test.t, index, 0, "the recovered log is not a state at or after the last acknowledged one")
	test.versions = test.versions[index : index+1]
	for _, group := range test.log.groups {
		group.isOpened = true
		if checkpoint, isKnown := test.checkpoints[group.key]; isKnown {
			require.LessOrEqual(test.t, group.baseIndex, checkpoint, "entries above the checkpoint were lost")
		} else {
			test.checkpoints[group.key] = group.baseIndex
		}
	}
	test.log.FinishRecovery()
}

func TestRandomOperationsAndCrashesMatchTheModel(t *testing.T) {
	var total Stats
	for seed := range uint64(300) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			harness := newHarness(t, seed)
			test := &crashTest{
				harness: harness, random: harness.world.NewRandom(),
				versions: []map[GroupKey]modelGroup{{}}, checkpoints: map[GroupKey]uint64{},
			}
			for range 6 {
				test.crashAndRecover()
				test.disk.FailAfter(test.random.IntN(200))
				for step := 0; step < 300 && test.failure == nil; step++ {
					test.runRandomOperation()
					if step%50 == 0 {
						require.True(t, test.matchesVersion(test.getLatest()))
						test.checkLowestTimestamp()
					}
				}
				stats := test.log.GetStats()
				total.RecycledCount += stats.RecycledCount
				total.CacheMissCount += stats.CacheMissCount
				total.CacheEvictionCount += stats.CacheEvictionCount
				total.HadTornTail = total.HadTornTail || stats.HadTornTail
			}
		})
	}
	require.Positive(t, min(total.RecycledCount, total.CacheMissCount, total.CacheEvictionCount))
	require.True(t, total.HadTornTail)
}
