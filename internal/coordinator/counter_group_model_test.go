package coordinator

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model has one counter, three adds of a group, an add of another home shard, and one deletion. Add i has the delta 1<<i.
// Any undecided write may be aborted at any time, which stands for a refusal, a timeout, a split and a later leader.
const (
	groupedAddCount = 3
	outsideAdd      = groupedAddCount
	modelAddCount   = groupedAddCount + 1
	// A timestamp's residue is the index of its add, or ownResidue for a command of the counter's shard.
	modelModulus, ownResidue = 5, 4
)

// groupRule is a part of the protocol that a search can remove.
type groupRule string

const (
	ruleOnlyProposer groupRule = "only the proposing leader commits the writes of a group"
	ruleUnchanged    groupRule = "a change since the group's first timestamp aborts"
	rulePreceding    groupRule = "a decision needs the commit of the preceding write"
	ruleOwnGroup     groupRule = "a read ignores only the adds of its own group"
)

type addStep uint8

const (
	addLogged addStep = iota
	addPrepared
	addHasLatest
	addHasTimestamp
	addHasRead
	addEvaluated
	addCommitted
	addResolved
	addAborted
)

type modelAdd struct {
	step addStep
	// round is shared by the adds that are verified together. preceding is one more than the index of Decide.preceding_id.
	round, preceding uint8
	// timestamp is the latest one of the shard until addHasTimestamp. total is the stored one until addEvaluated.
	prepareTimestamp, timestamp, firstTimestamp, total uint8
	hasPart                                            bool
}

type groupState struct {
	adds                              [modelAddCount]modelAdd
	highestTimestamp, deleteTimestamp uint8
}

func chooseModelTimestamp(lowerBound uint8, residue int) uint8 {
	return (lowerBound/modelModulus+1)*modelModulus + uint8(residue)
}

// findRow returns the counter at timestamp and the time of its last change, from the adds of at least minStep.
func (state *groupState) findRow(timestamp uint8, minStep addStep) (total, changeTimestamp uint8) {
	if state.deleteTimestamp <= timestamp {
		changeTimestamp = state.deleteTimestamp
	}
	for _, add := range state.adds {
		if add.step >= minStep && add.step != addAborted && add.timestamp <= timestamp && add.timestamp > changeTimestamp {
			total, changeTimestamp = add.total, add.timestamp
		}
	}
	return total, changeTimestamp
}

func (state *groupState) hasWrongTotal() bool {
	for index, add := range state.adds {
		if previous, _ := state.findRow(add.timestamp-1, addCommitted); (add.step == addCommitted || add.step == addResolved) && add.total != previous|1<<index {
			return true
		}
	}
	return false
}

// hasOtherPart is shard.State.hasOtherPartOn.
func (state *groupState) hasOtherPart(reader int, timestamp uint8, removed groupRule) bool {
	for index, add := range state.adds {
		isIgnored := index == reader || reader != outsideAdd && (index != outsideAdd || removed == ruleOwnGroup)
		if add.hasPart && add.prepareTimestamp <= timestamp && !isIgnored {
			return true
		}
	}
	return false
}

// listRound returns the adds in the round of index that have not aborted, or nil unless all of them are at step.
func (state *groupState) listRound(index int, step addStep) (indexes []int) {
	for other, add := range state.adds {
		if add.round == state.adds[index].round && add.step != addAborted {
			if add.step != step {
				return nil
			}
			indexes = append(indexes, other)
		}
	}
	return indexes
}

func (state *groupState) abortAdd(index int) {
	add := &state.adds[index]
	*add = modelAdd{step: addAborted, hasPart: add.hasPart, prepareTimestamp: add.prepareTimestamp}
}

// advanceAdd takes the next step of one add, or of its whole round.
func (state *groupState) advanceAdd(index int, removed groupRule) {
	switch add := &state.adds[index]; add.step {
	case addLogged:
		// The refusal of a contended Prepare is one of the arbitrary aborts, so no answer depends on it.
		state.highestTimestamp = chooseModelTimestamp(state.highestTimestamp, ownResidue)
		add.step, add.hasPart, add.prepareTimestamp = addPrepared, true, state.highestTimestamp
	case addPrepared:
		add.step, add.timestamp = addHasLatest, state.highestTimestamp
	case addHasLatest:
		round, timestamp := state.listRound(index, addHasLatest), uint8(0)
		for _, member := range round {
			timestamp = max(timestamp, state.adds[member].timestamp)
		}
		for _, member := range round {
			timestamp = chooseModelTimestamp(timestamp, member)
			state.adds[member].step, state.adds[member].timestamp = addHasTimestamp, timestamp
			state.adds[member].firstTimestamp = state.adds[round[0]].timestamp
		}
	case addHasTimestamp:
		state.highestTimestamp = max(state.highestTimestamp, add.timestamp)
		total, changeTimestamp := state.findRow(add.timestamp, addResolved)
		if state.hasOtherPart(index, add.timestamp, removed) || changeTimestamp >= add.firstTimestamp && removed != ruleUnchanged {
			state.abortAdd(index)
		} else {
			add.step, add.total = addHasRead, total
		}
	case addHasRead:
		preceding := uint8(0)
		for _, member := range state.listRound(index, addHasRead) {
			next := &state.adds[member]
			if preceding != 0 {
				next.total = state.adds[preceding-1].total
			}
			next.step, next.total, next.preceding, preceding = addEvaluated, next.total|1<<member, preceding, uint8(member+1)
		}
	case addEvaluated:
		if add.preceding == 0 || removed == rulePreceding || slices.Contains([]addStep{addCommitted, addResolved}, state.adds[add.preceding-1].step) {
			add.step = addCommitted
		} else {
			state.abortAdd(index)
		}
	case addCommitted:
		state.highestTimestamp = max(state.highestTimestamp, add.timestamp)
		add.step, add.hasPart = addResolved, false
	case addAborted:
		add.hasPart, add.prepareTimestamp = false, 0
	case addResolved:
	}
}

func (state groupState) listSuccessors(removed groupRule) (successors []groupState) {
	if deleted := state; state.deleteTimestamp == 0 {
		deleted.deleteTimestamp = chooseModelTimestamp(state.highestTimestamp, ownResidue)
		deleted.highestTimestamp = deleted.deleteTimestamp
		successors = append(successors, deleted)
	}
	for index, add := range state.adds {
		advanced, aborted, resumed := state, state, state
		advanced.advanceAdd(index, removed)
		if successors = append(successors, advanced); add.step >= addCommitted {
			continue
		}
		aborted.abortAdd(index)
		if successors = append(successors, aborted); removed == ruleOnlyProposer && add.round == 0 && add.hasPart {
			resumed.adds[index] = modelAdd{step: addPrepared, round: uint8(2 + index), hasPart: true, prepareTimestamp: add.prepareTimestamp}
			successors = append(successors, resumed)
		}
	}
	return successors
}

// searchGroupModel visits every state, or stops at a wrong total. It also returns the most adds that any state has resolved.
func searchGroupModel(removed groupRule) (hasWrongTotal bool, stateCount, maxResolvedCount int) {
	var initial groupState
	initial.adds[outsideAdd].round = 1
	isVisited, unexpanded := map[groupState]bool{initial: true}, []groupState{initial}
	for len(unexpanded) > 0 && !hasWrongTotal {
		state := unexpanded[len(unexpanded)-1]
		unexpanded, hasWrongTotal = unexpanded[:len(unexpanded)-1], state.hasWrongTotal()
		resolved := slices.DeleteFunc(slices.Clone(state.adds[:]), func(add modelAdd) bool { return add.step != addResolved })
		maxResolvedCount = max(maxResolvedCount, len(resolved))
		for _, next := range state.listSuccessors(removed) {
			if !isVisited[next] {
				isVisited[next], unexpanded = true, append(unexpanded, next)
			}
		}
	}
	return hasWrongTotal, len(isVisited), maxResolvedCount
}

func TestCounterGroupModelNeedsEachRule(t *testing.T) {
	t.Parallel()
	for _, removed := range []groupRule{"", ruleOnlyProposer, ruleUnchanged, rulePreceding, ruleOwnGroup} {
		t.Run(string(cmp.Or(removed, "all rules")), func(t *testing.T) {
			hasWrongTotal, stateCount, maxResolvedCount := searchGroupModel(removed)
			t.Logf("%d states", stateCount)
			if require.Equal(t, removed != "", hasWrongTotal); removed == "" {
				require.Equal(t, modelAddCount, maxResolvedCount)
			}
		})
	}
}
