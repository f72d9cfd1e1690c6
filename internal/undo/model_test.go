package undo

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An exhaustive model of a job. One purge of a current retention policy covers two shards. Two leaders of the directory run the job. Each decides
// on a step from the state that it reads, and that step takes effect at any later time.
const shardCount, leaderCount = 2, 2

// rules each enable one part of the design.
type rules struct {
	waitsForHolds, fencesByPhase, waitsForLedger, stopsPolicyFirst, holdsUntilDone, checksRolesAtApply, fencesPolicyStop, cancelsOnlyHolding bool
	listsAfterStop, releasesAfterEnd                                                                                                         bool
}

type phase uint8

const (
	phaseHolding phase = iota
	phaseCommitted
	phaseLoading
	phaseDone
	phaseRefused
)

type stepKind uint8

const (
	stepNone stepKind = iota
	stepLogHold
	stepRefuse
	stepCommit
	stepStopPolicy
	stepMarkLater
	stepRelease
	stepCopy
	stepFinish
)

type step struct {
	kind  stepKind
	shard int
	// listsLaterPurge is set if the listing of a stepMarkLater has found that purge.
	listsLaterPurge bool
}

type shardState struct {
	// hasHistory is cleared once the GC threshold has passed the purge. hasRows is set while the restored rows are visible.
	hasHistory, isHeld, isCopied, hasRows bool
}

type state struct {
	phase  phase
	shards [shardCount]shardState
	// pending has the step that each leader has decided on.
	pending [leaderCount]step
	// The mark is in the write that commits the job. isPolicyReplaced is set once an operator has set another policy after the job.
	isMarked, isInLedger, isPolicyStopped, isPolicyReplaced, isRevoked bool
	hasLoadedWhileRevoked, hasStoppedLaterPolicy                       bool
	// The policy can make one more purge until it stops.
	hasLaterPurge, isLaterPurgeMarked bool
}

func (current state) findViolation() string {
	for _, shard := range current.shards {
		switch {
		case current.isMarked && !shard.isCopied && !shard.hasHistory:
			return "a marked purge has lost its rows"
		case shard.isCopied && !current.isInLedger:
			return "a row has returned before the ledger has the mark"
		case current.phase == phaseDone && !shard.hasRows:
			return "the policy has removed the rows again"
		}
	}
	switch {
	case current.phase == phaseRefused && (current.isMarked || current.isPolicyStopped):
		return "a refused undo has changed something"
	case current.phase == phaseDone && current.hasLaterPurge && !current.isLaterPurgeMarked:
		return "a purge of the policy is not undone"
	case current.hasLoadedWhileRevoked:
		return "a load has followed the revocation"
	case current.hasStoppedLaterPolicy:
		return "a delayed step has stopped a later policy"
	}
	return ""
}

// listSteps returns what a leader may decide on after reading current.
func (current state) listSteps(design rules) (steps []step) {
	isHeld, isCopied := true, true
	mayCopy := (current.phase == phaseLoading || current.phase == phaseCommitted && !design.stopsPolicyFirst) && !current.isRevoked &&
		(current.isInLedger || !design.waitsForLedger)
	for index, shard := range current.shards {
		isHeld, isCopied = isHeld && shard.isHeld, isCopied && shard.isCopied
		switch {
		case current.phase == phaseHolding && !shard.hasHistory:
			steps = append(steps, step{kind: stepRefuse})
		case current.phase == phaseHolding && !shard.isHeld:
			steps = append(steps, step{kind: stepLogHold, shard: index})
		case mayCopy && !shard.isCopied:
			steps = append(steps, step{kind: stepCopy, shard: index})
		}
	}
	if current.phase == phaseCommitted && (current.isPolicyStopped || !design.listsAfterStop) {
		steps = append(steps, step{kind: stepMarkLater, listsLaterPurge: current.hasLaterPurge})
	}
	if current.phase == phaseDone || current.phase == phaseRefused || current.phase == phaseHolding && !design.releasesAfterEnd {
		steps = append(steps, step{kind: stepRelease})
	}
	switch {
	case current.phase == phaseHolding && (isHeld || !design.waitsForHolds):
		steps = append(steps, step{kind: stepCommit})
	case current.phase == phaseCommitted && !current.isPolicyStopped:
		steps = append(steps, step{kind: stepStopPolicy})
	case current.phase == phaseLoading && isCopied:
		steps = append(steps, step{kind: stepFinish})
	}
	return steps
}

func (current *state) applyStep(applied step, design rules) {
	isHolding := current.phase == phaseHolding || !design.fencesByPhase && current.phase == phaseRefused
	switch shard := &current.shards[applied.shard]; {
	case applied.kind == stepLogHold && current.phase == phaseHolding:
		shard.isHeld = shard.hasHistory
	case applied.kind == stepRefuse && isHolding:
		current.phase = phaseRefused
	case applied.kind == stepCommit && isHolding && !current.isRevoked:
		current.phase, current.isMarked = phaseCommitted, true
	case applied.kind == stepMarkLater && current.phase == phaseCommitted && current.isPolicyStopped && !current.isRevoked:
		current.phase, current.isLaterPurgeMarked = phaseLoading, applied.listsLaterPurge
	case applied.kind == stepRelease:
		for index := range current.shards {
			current.shards[index].isHeld = false
		}
	case applied.kind == stepStopPolicy && current.isPolicyReplaced:
		current.hasStoppedLaterPolicy = !design.fencesPolicyStop
	case applied.kind == stepStopPolicy:
		current.isPolicyStopped = true
	case applied.kind == stepCopy && shard.hasHistory && !(current.isRevoked && design.checksRolesAtApply):
		shard.isCopied, shard.hasRows, current.hasLoadedWhileRevoked = true, true, current.isRevoked
	case applied.kind == stepFinish:
		current.phase = phaseDone
	}
}

func (current state) listSuccessors(design rules) (successors []state) {
	addSuccessor := func(isEnabled bool, change func(*state)) {
		if next := current; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	for leader, pending := range current.pending {
		for _, decided := range current.listSteps(design) {
			addSuccessor(pending.kind == stepNone, func(next *state) { next.pending[leader] = decided })
		}
		addSuccessor(pending.kind != stepNone, func(next *state) { next.pending[leader] = step{} }) // The leader stops.
		addSuccessor(pending.kind != stepNone, func(next *state) { next.pending[leader] = step{}; next.applyStep(pending, design) })
	}
	for index, shard := range current.shards {
		addSuccessor(shard.isHeld && !design.holdsUntilDone, func(next *state) { next.shards[index].isHeld = false })
		addSuccessor(!shard.isHeld, func(next *state) { next.shards[index].hasHistory = false })
		addSuccessor(!current.isPolicyStopped, func(next *state) { next.shards[index].hasRows = false })
	}
	addSuccessor(!current.isPolicyStopped, func(next *state) { next.hasLaterPurge = true })
	addSuccessor(current.isMarked, func(next *state) { next.isInLedger = true })
	addSuccessor(true, func(next *state) { next.isRevoked = !next.isRevoked })
	addSuccessor(current.phase == phaseDone, func(next *state) { next.isPolicyReplaced = true })
	addSuccessor(current.phase == phaseHolding || current.phase == phaseCommitted && !design.cancelsOnlyHolding, func(next *state) {
		next.phase = phaseRefused // The user cancels, or the job times out.
	})
	return successors
}

// explore returns the first violation, or an empty string, and the number of states. A marked job must always be able to finish.
func explore(design rules) (violation string, stateCount int) {
	initial := state{shards: [shardCount]shardState{{hasHistory: true}, {hasHistory: true}}}
	predecessors := map[state][]state{initial: nil}
	var finished []state
	for queue := []state{initial}; len(queue) > 0; queue = queue[1:] {
		if violation = queue[0].findViolation(); violation != "" {
			return violation, len(predecessors)
		} else if queue[0].phase == phaseDone {
			finished = append(finished, queue[0])
		}
		for _, next := range queue[0].listSuccessors(design) {
			if _, isVisited := predecessors[next]; !isVisited {
				queue = append(queue, next)
			}
			predecessors[next] = append(predecessors[next], queue[0])
		}
	}
	canFinish := map[state]bool{}
	for ; len(finished) > 0; finished = finished[1:] {
		if !canFinish[finished[0]] {
			canFinish[finished[0]], finished = true, append(finished, predecessors[finished[0]]...)
		}
	}
	for visited := range predecessors {
		if (visited.isMarked || visited == initial) && !canFinish[visited] {
			return "the job cannot finish", len(predecessors)
		}
	}
	return "", len(predecessors)
}

func TestUndoJobModel(t *testing.T) {
	const lostRows = "a marked purge has lost its rows"
	for name, variant := range map[string]struct {
		breakRules func(*rules)
		expected   string
	}{
		"design":                     {func(*rules) {}, ""},
		"mark before the holds":      {func(design *rules) { design.waitsForHolds = false }, lostRows},
		"unconditional commit":       {func(design *rules) { design.fencesByPhase = false }, lostRows},
		"expiring hold":              {func(design *rules) { design.holdsUntilDone = false }, lostRows},
		"copy before the ledger":     {func(design *rules) { design.waitsForLedger = false }, "a row has returned before the ledger has the mark"},
		"copy before the stop":       {func(design *rules) { design.stopsPolicyFirst = false }, "the policy has removed the rows again"},
		"roles checked by a leader":  {func(design *rules) { design.checksRolesAtApply = false }, "a load has followed the revocation"},
		"stop without the policy ID": {func(design *rules) { design.fencesPolicyStop = false }, "a delayed step has stopped a later policy"},
		"listing before the stop":    {func(design *rules) { design.listsAfterStop = false }, "a purge of the policy is not undone"},
		"release of a prepared job":  {func(design *rules) { design.releasesAfterEnd = false }, lostRows},
		"cancel after the mark":      {func(design *rules) { design.cancelsOnlyHolding = false }, "a refused undo has changed something"},
	} {
		t.Run(name, func(t *testing.T) {
			design := rules{true, true, true, true, true, true, true, true, true, true}
			variant.breakRules(&design)
			actual, stateCount := explore(design)
			t.Logf("%d states", stateCount)
			require.Equal(t, variant.expected, actual)
		})
	}
}
