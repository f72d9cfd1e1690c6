package erasure

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This model visits every state of two shards that merge, with one purge in each, and two nodes. The cluster record stores whether
// each shard is erased, so it has the key between them while they differ. See journal/stored-receipt-states.md.

const (
	sideCount = 2
	// The first node has both shards, and may return to an old disk. The second has only the first shard, and may be absent.
	restoredNode, absentNode = 0, 1
)

// levelingRules each enable one part of the design.
type levelingRules struct {
	storesStates, keepsReached, waitsForFiles, checksConfirmation, exemptsAbsentNode, lowersWatermarks bool
}

type sideFlags [sideCount]bool

type levelingState struct {
	// hasRows describes each node's disk, and reportedRows its last report.
	hasRows, reportedRows [2]sideFlags
	copiedRows            sideFlags
	hasCopy, isRestored   bool
	// isReportPending is set between a restore and the node's first report.
	isReportPending, isRegressed, isAbsent, hasAbsenceRecord, isMerged bool
	// recorded and reached are the cluster record's maps. confirmed is the copy of recorded that the running pass uses.
	recorded, reached, confirmed sideFlags
	isPassRunning, isPassDone    bool
	hasStoredState, wasErased    sideFlags
}

func (state levelingState) hasStep() bool {
	return state.recorded[0] != state.recorded[1] || state.reached[0] != state.reached[1]
}

func (state levelingState) isErased(side int) bool {
	return (state.recorded[side] || state.hasStoredState[side]) && !state.isRegressed
}

func (state levelingState) findViolation() string {
	for side := range sideCount {
		switch {
		case state.isErased(side) && (state.hasRows[absentNode][side] || state.hasRows[restoredNode][side] && !state.isReportPending):
			return "a disk has the rows of an erased purge"
		case state.wasErased[side] && !state.isErased(side) && !state.isRestored:
			return "an erased purge is committed again"
		}
	}
	return ""
}

func (state levelingState) applyReport(node int, rules levelingRules) levelingState {
	state.reportedRows[node], state.isReportPending = state.hasRows[node], state.isReportPending && node != restoredNode
	isExempt := node == absentNode && state.hasAbsenceRecord && rules.exemptsAbsentNode
	for side := range sideCount {
		state.isRegressed = state.isRegressed || state.hasRows[node][side] && state.reached[side] && !isExempt
	}
	return state
}

// applyRound lets limitedSides keep their watermarks, as a purged bound does.
func (state levelingState) applyRound(limitedSides sideFlags) levelingState {
	var result sideFlags
	for side := range sideCount {
		result[side] = !state.hasRows[restoredNode][side] && !state.hasRows[absentNode][side] && !limitedSides[side] && !(state.isAbsent && side == 0)
	}
	if state.isMerged {
		result = sideFlags{result[0] && result[1], result[0] && result[1]}
	}
	hasCaughtUp := true
	for side := range sideCount {
		hasCaughtUp = hasCaughtUp && (result[side] || !state.reached[side])
		state.recorded[side], state.reached[side] = state.recorded[side] || result[side], state.reached[side] || result[side]
	}
	state.isRegressed = state.isRegressed && !hasCaughtUp
	state.hasAbsenceRecord = state.isAbsent || state.hasAbsenceRecord && !hasCaughtUp
	return state
}

func (state levelingState) canLevel(rules levelingRules) bool {
	hasReportedRows := state.reportedRows[restoredNode] != sideFlags{} ||
		!state.hasAbsenceRecord && (state.isAbsent || state.reportedRows[absentNode] != sideFlags{})
	return rules.lowersWatermarks && state.isPassDone && state.isMerged && state.hasStep() &&
		!(rules.waitsForFiles && hasReportedRows) && !(rules.checksConfirmation && state.confirmed != state.recorded)
}

func (state levelingState) listSuccessors(rules levelingRules) (successors []levelingState) {
	addStep := func(isEnabled bool, change func(*levelingState)) {
		if next := state; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	for node := range state.hasRows {
		isRunning := node != absentNode || !state.isAbsent
		addStep(isRunning, func(next *levelingState) { *next = next.applyReport(node, rules) })
		for side := range sideCount {
			addStep(isRunning, func(next *levelingState) { next.hasRows[node][side] = false })
		}
	}
	addStep(!state.hasCopy, func(next *levelingState) { next.hasCopy, next.copiedRows = true, next.hasRows[restoredNode] })
	addStep(state.hasCopy && !state.isRestored, func(next *levelingState) {
		next.hasRows[restoredNode], next.isRestored, next.isReportPending = next.copiedRows, true, true
	})
	addStep(true, func(next *levelingState) { next.isAbsent = !next.isAbsent })
	addStep(true, func(next *levelingState) { next.isMerged = true })
	for _, limitedSides := range []sideFlags{{}, {true, false}, {false, true}} {
		addStep(!state.isReportPending && !(state.isAbsent && state.isRegressed), func(next *levelingState) { *next = next.applyRound(limitedSides) })
	}
	addStep(true, func(next *levelingState) {
		next.isPassRunning, next.isPassDone, next.confirmed = true, false, next.recorded
	})
	addStep(state.isPassRunning, func(next *levelingState) {
		next.isPassRunning, next.isPassDone = false, true
		for side := range sideCount {
			next.hasStoredState[side] = next.hasStoredState[side] || next.confirmed[side] && rules.storesStates
		}
	})
	addStep(state.canLevel(rules), func(next *levelingState) {
		next.recorded, next.reached = sideFlags{}, sideFlags{rules.keepsReached, rules.keepsReached}
	})
	addStep(true, func(next *levelingState) {
		next.wasErased = sideFlags{next.wasErased[0] || next.isErased(0), next.wasErased[1] || next.isErased(1)}
	})
	return successors
}

// exploreLeveling returns the first violation, or an empty string, and the number of states.
func exploreLeveling(rules levelingRules) (violation string, stateCount int) {
	rows := [2]sideFlags{{true, true}, {true, false}}
	queue := []levelingState{{hasRows: rows, reportedRows: rows}}
	isVisited, removesKeyDuringAbsence := map[levelingState]bool{queue[0]: true}, false
	for ; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		if violation = state.findViolation(); violation != "" {
			return violation, len(isVisited)
		}
		for _, next := range state.listSuccessors(rules) {
			removesKeyDuringAbsence = removesKeyDuringAbsence || state.isAbsent && state.recorded[1] && state.hasStep() && !next.hasStep()
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	if !removesKeyDuringAbsence {
		violation = "the key stays while a node is absent"
	}
	return violation, len(isVisited)
}

func TestLevelingModel(t *testing.T) {
	const falseErasure, falseReversal = "a disk has the rows of an erased purge", "an erased purge is committed again"
	for name, variant := range map[string]struct {
		breakRules func(*levelingRules)
		expected   string
	}{
		"design":                   {func(*levelingRules) {}, ""},
		"no leveling":              {func(rules *levelingRules) { rules.lowersWatermarks = false }, "the key stays while a node is absent"},
		"no stored states":         {func(rules *levelingRules) { rules.storesStates = false }, falseReversal},
		"no reached watermarks":    {func(rules *levelingRules) { rules.keepsReached = false }, falseErasure},
		"no wait for files":        {func(rules *levelingRules) { rules.waitsForFiles = false }, falseReversal},
		"unconditional leveling":   {func(rules *levelingRules) { rules.checksConfirmation = false }, falseReversal},
		"no exemption for absence": {func(rules *levelingRules) { rules.exemptsAbsentNode = false }, falseReversal},
	} {
		t.Run(name, func(t *testing.T) {
			rules := levelingRules{true, true, true, true, true, true}
			variant.breakRules(&rules)
			actual, stateCount := exploreLeveling(rules)
			t.Logf("%d states", stateCount)
			require.Equal(t, variant.expected, actual)
		})
	}
}
