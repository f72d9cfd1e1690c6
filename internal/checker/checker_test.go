package checker

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bug is a defect of testStore.
type bug string

const (
	bugNone             bug = ""
	bugFlippedTie       bug = "flipped tie"
	bugLostTombstone    bug = "lost tombstone"
	bugWideTombstone    bug = "tombstone covers writes up to its commit"
	bugHalfBatch        bug = "half-applied batch"
	bugHalfUnknownBatch bug = "half-applied batch of unknown outcome"
	bugRetryTwice       bug = "retry applied twice"
	bugStaleRead        bug = "stale read"
	bugStaleCutoff      bug = "stale default cutoff"
	bugRefusedApplied   bug = "refused write applied"
	bugLostWrite        bug = "acknowledged write lost"
	bugNoPrecondition   bug = "precondition ignored"
)

const testKeyCount = 12

// testStore keeps the whole state after each commit, so it has nothing in common with the checker's model.
type testStore struct {
	bug    bug
	random *rand.Rand
	// states[timestamp] maps each visible key to its row.
	states  []map[string]Row
	now     time.Duration
	history History
	// delayed holds the writes of unknown outcome that may still apply.
	delayed []Write
}

func newTestStore(seed uint64, injected bug) *testStore {
	return &testStore{bug: injected, random: rand.New(rand.NewPCG(seed, 0)), states: []map[string]Row{{}, {}}}
}

func (store *testStore) getLatest() uint64 { return uint64(len(store.states) - 1) }

func (store *testStore) hasBug(injected bug) bool {
	return store.bug == injected && store.random.IntN(2) == 0
}

func formatTestKey(index int) string { return fmt.Sprintf("key%02d", index) }

func (store *testStore) drawSpan() Span {
	start := store.random.IntN(testKeyCount)
	return Span{formatTestKey(start), formatTestKey(start + 1 + store.random.IntN(testKeyCount/2))}
}

// drawInterval returns the times of a call that takes effect now, and overlaps its neighbors.
func (store *testStore) drawInterval() (startTime, endTime time.Duration) {
	store.now += 10
	return store.now - time.Duration(store.random.IntN(25)), store.now + time.Duration(store.random.IntN(25))
}

func (store *testStore) applyWrite(write Write) uint64 {
	state, commit := maps.Clone(store.states[store.getLatest()]), store.getLatest()+1
	cutoff := write.Cutoff
	if store.bug == bugFlippedTie {
		cutoff--
	} else if store.bug == bugWideTombstone {
		cutoff = commit
	}
	if !store.hasBug(bugLostTombstone) {
		maps.DeleteFunc(state, func(key string, row Row) bool { return write.deletesRangeOver(key) && row.Timestamp <= cutoff })
	}
	if store.hasBug(bugHalfBatch) || (write.Outcome == OutcomeUnknown && store.bug == bugHalfUnknownBatch) {
		write.Mutations = write.Mutations[:(len(write.Mutations)+1)/2]
	}
	for _, mutation := range write.Mutations {
		state[mutation.Key] = Row{mutation.Key, mutation.Value, commit}
		if mutation.IsDelete {
			delete(state, mutation.Key)
		}
	}
	store.states = append(store.states, state)
	return commit
}

func (store *testStore) drawWrite() Write {
	random := store.random
	write := Write{Outcome: OutcomeAcknowledged}
	write.StartTime, write.EndTime = store.drawInterval()
	for _, index := range random.Perm(testKeyCount)[:random.IntN(4)] {
		write.Mutations = append(write.Mutations, Mutation{formatTestKey(index), ValueHash(random.Uint64() | 1), random.IntN(5) == 0})
	}
	if len(write.Mutations) == 0 || random.IntN(10) == 0 {
		write.RangeDeletes, write.Cutoff = []Span{store.drawSpan()}, store.getLatest()
		write.HasDefaultCutoff = random.IntN(2) == 0
		if !write.HasDefaultCutoff || store.bug == bugStaleCutoff {
			write.Cutoff -= min(write.Cutoff-1, random.Uint64N(8))
		}
	}
	return write
}

func (store *testStore) runWrite() {
	write := store.drawWrite()
	switch choice := store.random.IntN(40); {
	case choice == 0:
		write.Outcome = OutcomeNotApplied
		if store.bug == bugRefusedApplied {
			store.applyWrite(write)
		}
	case choice <= 2:
		write.Outcome = OutcomeUnknown
		if store.random.IntN(4) > 0 {
			store.delayed = append(store.delayed, write)
		}
		if write.HasDefaultCutoff && store.random.IntN(2) == 0 {
			write.Cutoff = 0
		}
	case store.hasBug(bugLostWrite):
		write.Commit = store.applyWrite(Write{})
	default:
		if key := formatTestKey(store.random.IntN(testKeyCount)); choice < 10 {
			write.Precondition = &Precondition{key, store.states[store.getLatest()][key].Timestamp}
			if store.bug == bugNoPrecondition {
				write.Precondition.Timestamp = store.states[store.getLatest()/2][key].Timestamp
			}
		}
		write.Commit = store.applyWrite(write)
		if store.hasBug(bugRetryTwice) {
			store.applyWrite(write)
		}
	}
	store.history.Writes = append(store.history.Writes, write)
}

func (store *testStore) runRead() {
	random := store.random
	read := Read{Span: store.drawSpan(), IsReverse: random.IntN(2) == 0, Limit: random.IntN(5), IsLatest: random.IntN(2) == 0, Timestamp: store.getLatest()}
	read.StartTime, read.EndTime = store.drawInterval()
	if !read.IsLatest || store.bug == bugStaleRead {
		read.Timestamp -= min(read.Timestamp-1, random.Uint64N(10))
	}
	state := store.states[read.Timestamp]
	keys := slices.Sorted(maps.Keys(state))
	if read.IsReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if read.Span.containsKey(key) && (read.Limit == 0 || len(read.Rows) < read.Limit) {
			read.Rows = append(read.Rows, state[key])
		}
	}
	store.history.Reads = append(store.history.Reads, read)
}

func generateHistory(seed uint64, injected bug) History {
	store := newTestStore(seed, injected)
	for range 600 {
		if len(store.delayed) > 0 && store.random.IntN(8) == 0 {
			store.applyWrite(store.delayed[0])
			store.delayed = store.delayed[1:]
		}
		if store.random.IntN(2) == 0 {
			store.runWrite()
		} else {
			store.runRead()
		}
	}
	return store.history
}

// checkIncrementally adds each operation when it ends, and prunes as early as the interface allows.
func checkIncrementally(history History) Report {
	const step, maxCallTime, retainedCommitCount = 50, 50, 20
	checker := New(Options{LookAhead: 1})
	var highestCommit uint64
	for now := time.Duration(0); now < 7000; now += step {
		for index := range history.Writes {
			if write := &history.Writes[index]; now-step <= write.EndTime && write.EndTime < now {
				checker.AddWrite(write)
				highestCommit = max(highestCommit, write.Commit)
			}
		}
		for index := range history.Reads {
			if read := &history.Reads[index]; now-step <= read.EndTime && read.EndTime < now {
				checker.AddRead(read)
			}
		}
		checker.Advance(now - maxCallTime)
		checker.Prune(highestCommit-min(highestCommit, retainedCommitCount), nil)
	}
	return checker.Finish()
}

func TestCorrectHistoriesPass(t *testing.T) {
	var tieCount, unknownCount int
	for seed := range uint64(300) {
		history := generateHistory(seed, bugNone)
		report := Check(history)
		require.Empty(t, report.Violations, "seed %d", seed)
		require.Len(t, history.Reads, report.ReadCount)
		tieCount, unknownCount = tieCount+report.TieCount, unknownCount+report.UnknownWriteCount

		report = checkIncrementally(history)
		require.Empty(t, report.Violations, "seed %d, with pruning", seed)
		require.Greater(t, report.ReadCount, len(history.Reads)*9/10)
	}
	require.Greater(t, tieCount, 1000)
	require.Greater(t, unknownCount, 1000)
}

func TestInjectedBugsFail(t *testing.T) {
	for injected, expectedKind := range map[bug]ViolationKind{
		bugFlippedTie:       KindResurrectedRow,
		bugLostTombstone:    KindResurrectedRow,
		bugWideTombstone:    KindLostRow,
		bugHalfBatch:        KindLostRow,
		bugHalfUnknownBatch: KindPartialWrite,
		bugRetryTwice:       KindDuplicateWrite,
		bugStaleRead:        KindStaleRead,
		bugStaleCutoff:      KindTimestampOrder,
		bugRefusedApplied:   KindUnexpectedRow,
		bugLostWrite:        KindLostRow,
		bugNoPrecondition:   KindPrecondition,
	} {
		t.Run(string(injected), func(t *testing.T) {
			const seedCount = 40
			var completeCount, incrementalCount int
			var kinds []ViolationKind
			for seed := range uint64(seedCount) {
				history := generateHistory(seed, injected)
				complete := Check(history)
				incremental := checkIncrementally(history)
				completeCount += min(complete.ViolationCount, 1)
				incrementalCount += min(incremental.ViolationCount, 1)
				for _, violation := range complete.Violations {
					kinds = append(kinds, violation.Kind)
				}
			}
			t.Logf("detected in %d complete and %d incremental checks of %d", completeCount, incrementalCount, seedCount)
			require.Contains(t, kinds, expectedKind)
			// In some short histories, later writes overwrite every effect of the bug before it is read.
			require.Greater(t, min(completeCount, incrementalCount), seedCount/2)
		})
	}
}
