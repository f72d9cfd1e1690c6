package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The model follows one staged table through every order of its staging, the committed entries, their applies, checkpoints, snapshots,
// crashes and sweeps. Replicas 0 and 1 are the voters of generation 1, and a move replaces replica 1 with replica 2.
const stagingReplicaCount, stagingLogLength = 3, 5

// stagingDefect selects a broken variant of the protocol.
type stagingDefect string

const (
	stagingIsVolatile        stagingDefect = "a staged table does not outlast a crash"
	adoptionSkipsAReplica    stagingDefect = "the entry is proposed before every voter has staged the table"
	adoptionIgnoresMoves     stagingDefect = "the entry succeeds at a later generation"
	adoptionIsVolatile       stagingDefect = "an adoption waits for the next checkpoint"
	sweepNeedsAClosedShard   stagingDefect = "the sweep removes the tables of a shard that is not closed"
	missingTableIsIgnored    stagingDefect = "a replica without the table applies the entry"
	adoptionIgnoresOtherRows stagingDefect = "the entry succeeds after the rows were logged"
)

type stagingEntry uint8

const (
	entryClose stagingEntry = iota + 1
	entryAdopt
	entryRows
	entryMove
	entryOpen
)

// stagingProgress is a replica's state after index entries. copyCount counts the copies of the rows in its tree.
type stagingProgress struct {
	index, copyCount                      uint8
	isClosed, isOpen, isMoved, isRestored bool
}

type stagingReplica struct {
	applied, checkpoint                stagingProgress
	isStaged, isAcknowledged, isFailed bool
}

type stagingState struct {
	log          [stagingLogLength]stagingEntry
	length       uint8
	replicas     [stagingReplicaCount]stagingReplica
	hasLostTable bool
}

func (progress stagingProgress) mayAdoptTable() bool {
	state := &State{Descriptor: &pb.ShardDescriptor{Generation: 1}}
	if progress.isMoved {
		state.Descriptor.Generation++
	}
	if progress.isClosed || progress.isOpen {
		state.Restore = &shardpb.RestoreState{Id: 1, IsFinished: progress.isOpen}
	}
	if progress.isClosed && progress.isRestored {
		state.Restore.Spans = []*pb.Span{{}}
	}
	return state.MayAdoptTable(lsm.StagingLabel{Generation: 1, RestoreID: 1}, keyspan.Span{})
}

func (local *stagingReplica) applyEntry(entry stagingEntry, defect stagingDefect) {
	next, judged := local.applied, local.applied
	next.index++
	judged.isMoved = judged.isMoved && defect != adoptionIgnoresMoves
	judged.isRestored = judged.isRestored && defect != adoptionIgnoresOtherRows
	switch {
	case entry == entryClose, entry == entryOpen:
		next.isClosed, next.isOpen = entry == entryClose, entry == entryOpen
	case entry == entryMove:
		next.isMoved = true
	case entry == entryRows && next.isClosed && !next.isRestored:
		next.isRestored, next.copyCount = true, next.copyCount+1
	case entry != entryAdopt || !judged.mayAdoptTable():
	case !local.isStaged && defect != missingTableIsIgnored:
		local.isFailed = true
		return
	default:
		if next.isRestored = true; local.isStaged {
			next.copyCount++
		}
		if defect != adoptionIsVolatile {
			local.checkpoint = next
		}
	}
	local.applied = next
}

func (state *stagingState) countEntries(kind stagingEntry) (count int) {
	for _, entry := range state.log {
		if entry == kind {
			count++
		}
	}
	return count
}

func (state *stagingState) listSuccessors(defect stagingDefect) (successors []stagingState) {
	addStep := func(isEnabled bool, change func(*stagingState)) {
		if next := *state; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	isAcknowledged := state.replicas[0].isAcknowledged && (state.replicas[1].isAcknowledged || defect == adoptionSkipsAReplica)
	for entry, isEnabled := range map[stagingEntry]bool{
		entryAdopt: isAcknowledged && state.countEntries(entryAdopt) < 2, // A retry repeats the entry.
		entryRows:  state.countEntries(entryRows) == 0, entryMove: state.countEntries(entryMove) == 0,
		entryOpen: state.countEntries(entryOpen) == 0 && state.replicas[0].applied.isRestored,
	} {
		addStep(isEnabled && state.length < stagingLogLength, func(next *stagingState) { next.log[next.length], next.length = entry, next.length+1 })
	}
	for index, local := range state.replicas {
		addLocalStep := func(isEnabled bool, change func(*stagingReplica)) {
			addStep(isEnabled, func(next *stagingState) { change(&next.replicas[index]) })
		}
		isRunning := !local.isFailed && (index < 2 || local.applied.isMoved)
		addLocalStep(isRunning && local.applied.isClosed && !local.applied.isMoved, func(next *stagingReplica) { next.isStaged, next.isAcknowledged = true, true })
		addLocalStep(isRunning && local.applied.index < state.length, func(next *stagingReplica) { next.applyEntry(state.log[next.applied.index], defect) })
		addLocalStep(isRunning, func(next *stagingReplica) { next.checkpoint = next.applied })
		addLocalStep(true, func(next *stagingReplica) {
			next.applied, next.isStaged = next.checkpoint, next.isStaged && defect != stagingIsVolatile
		})
		addLocalStep(!local.applied.mayAdoptTable() || defect == sweepNeedsAClosedShard && !local.applied.isClosed, func(next *stagingReplica) { next.isStaged = false })
		addStep(local.isStaged, func(next *stagingState) { next.replicas[index].isStaged, next.hasLostTable = false, true })
		for _, sender := range state.replicas {
			addLocalStep(sender.checkpoint.index > local.applied.index && (index < 2 || sender.checkpoint.isMoved), func(next *stagingReplica) {
				next.applied, next.checkpoint, next.isFailed = sender.checkpoint, sender.checkpoint, false
			})
		}
	}
	return successors
}

// isViolated reports a replica with other rows than its state says, one that has failed without a lost file, or a table that outlasts the restore.
func (state *stagingState) isViolated() bool {
	for _, local := range state.replicas {
		if local.applied.isRestored != (local.applied.copyCount > 0) || local.applied.copyCount > 1 || local.isFailed && !state.hasLostTable ||
			local.applied.isOpen && local.applied.mayAdoptTable() {
			return true
		}
	}
	return false
}

func exploreStaging(defect stagingDefect) (isViolated, opensWithTable bool, stateCount int) {
	initial := stagingState{log: [stagingLogLength]stagingEntry{entryClose}, length: 1}
	isVisited := map[stagingState]bool{initial: true}
	for pending := []stagingState{initial}; len(pending) > 0; pending = pending[1:] {
		state := &pending[0]
		if state.isViolated() {
			return true, opensWithTable, len(isVisited)
		}
		opensWithTable = opensWithTable || state.replicas[1].applied.isOpen && state.countEntries(entryRows) == 0
		for _, next := range state.listSuccessors(defect) {
			if !isVisited[next] {
				isVisited[next], pending = true, append(pending, next)
			}
		}
	}
	return false, opensWithTable, len(isVisited)
}

func TestEveryReplicaAdoptsAStagedTableOnce(t *testing.T) {
	t.Parallel()
	isViolated, opensWithTable, stateCount := exploreStaging("")
	t.Logf("%d states", stateCount)
	require.False(t, isViolated)
	require.True(t, opensWithTable)
	for _, defect := range []stagingDefect{
		stagingIsVolatile, adoptionSkipsAReplica, adoptionIgnoresMoves, adoptionIsVolatile, sweepNeedsAClosedShard, missingTableIsIgnored, adoptionIgnoresOtherRows,
	} {
		isViolated, _, _ = exploreStaging(defect)
		require.True(t, isViolated, defect)
	}
}
