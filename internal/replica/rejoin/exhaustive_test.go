//go:build !race

package rejoin

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

var usesLargeBounds = flag.Bool("large-bounds", false, "search the bounds that take minutes")

// search visits every reachable state depth first. States are compared by 64-bit hash.
type search struct {
	model *model
	// visited has the budgets with which each state was visited.
	visited map[uint64][]budget
	// violation is that of the first bad state, and trace has the steps to it in reverse.
	violation string
	trace     []string
	// highestCommittedTerm shows that the bounds let a new leader commit.
	highestCommittedTerm uint64
}

func runSearch(t *testing.T, limits bounds, removedRules rule) *search {
	require.Equal(t, machineFieldCount, reflect.TypeFor[Machine]().NumField(), "computeFingerprint must cover every field of Machine")
	model, initial := newModel(limits, removedRules)
	started := &search{model: model, visited: map[uint64][]budget{}}
	started.visitState(&initial)
	slices.Reverse(started.trace)
	t.Logf("%d states\n%s", len(started.visited), strings.Join(started.trace, "\n"))
	return started
}

func (search *search) visitState(state *modelState) {
	model, next := search.model, new(modelState)
	search.violation, search.highestCommittedTerm = state.violation, max(search.highestCommittedTerm, state.committed.term)
	for index := 0; index < model.replicaCount && search.violation == ""; index++ {
		if symmetric := state.symmetricReplicas; symmetric>>index&1 != 0 && symmetric&(1<<index-1) != 0 {
			continue
		}
		visitSteps(model.getHost(state, index), func(description string, operand int, perform func(host)) {
			if search.violation != "" {
				return
			}
			*next = *state
			next.symmetricReplicas &^= 1 << index
			perform(model.getHost(next, index))
			model.checkInvariants(next)
			if model.dropsStaleMessages {
				model.dropStaleMessages(next)
			}
			if search.addState(next) || next.violation != "" {
				search.visitState(next)
			}
			if search.violation != "" {
				step := formatStep(index, description, operand)
				if description == receiveDescription {
					step += " " + model.messages[operand].formatEvent()
				}
				search.trace = append(search.trace, step)
			}
		})
	}
}

// addState reports whether state is new, or has steps left that no earlier visit had.
func (search *search) addState(state *modelState) bool {
	fingerprint := state.computeFingerprint(search.model.replicaCount)
	budgets := search.visited[fingerprint]
	if slices.ContainsFunc(budgets, state.remaining.isWithin) {
		return false
	}
	search.visited[fingerprint] = append(budgets, state.remaining)
	return true
}

func (received *message) formatEvent() string {
	if received.event == nil {
		return fmt.Sprintf("a nomination above term %d", received.term)
	}
	return fmt.Sprintf("%T%+v", received.event, received.event)
}

var smallBounds = map[string]bounds{
	"ordinary-election": {voterCount: 5, maxTerm: 2, hasFixedRoles: true,
		budget: budget{campaigns: 2, writes: 1, rejoins: 2, rollbacks: 2}},
	"partial-appends": {voterCount: 3, maxTerm: 2, hasPartialAppends: true, restoresAnyDisk: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 2, rollbacks: 2}},
	"recovery": {voterCount: 3, maxTerm: 2,
		budget: budget{campaigns: 2, nominations: 2, writes: 1, rejoins: 1, powerLosses: 1, rollbacks: 1}},
	"recovery-of-five": {voterCount: 5, maxTerm: 2, dropsStaleMessages: true,
		budget: budget{campaigns: 1, nominations: 1, powerLosses: 1, rollbacks: 1}},
	"rollbacks-in-turn": {voterCount: 3, maxTerm: 3, hasOnlyRecoveries: true,
		budget: budget{campaigns: 2, nominations: 2, powerLosses: 1, rollbacks: 3}},
	"witness": {voterCount: 3, maxTerm: 2,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, restarts: 1, directoryMoves: 1}},
	"running-copy": {voterCount: 3, maxTerm: 2,
		budget: budget{campaigns: 1, writes: 1, rejoins: 2, copies: 1, switches: 2}},
	"slow-probes": {voterCount: 3, maxTerm: 2, hasSlowProbes: true,
		budget: budget{campaigns: 1, nominations: 1, rejoins: 1, lateReplies: 1, restarts: 1, rollbacks: 1}},
	"lost-split": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true,
		budget: budget{campaigns: 1, nominations: 1, writes: 1, rejoins: 1, splitLosses: 1}},
	"move-before-split": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, directoryMoves: 1}},
	"skipped-split": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true, canSkipSplit: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, restarts: 1, directoryMoves: 1}},
	"skipped-lost-split": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true, canSkipSplit: true,
		budget: budget{campaigns: 1, nominations: 1, writes: 1, rejoins: 1, splitLosses: 1}},
	"skipped-split-of-copy": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true, canSkipSplit: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, copies: 1, switches: 2}},
	"split-crash": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true, canSkipSplit: true, hasSplitCrashes: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, restarts: 1, rollbacks: 1}},
	"split-crash-and-move": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true, hasSplitCrashes: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, directoryMoves: 1}},
	"split-crash-of-copy": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true, hasSplitCrashes: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, copies: 1, switches: 2}},
	"removed-skipped-child": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true, canSkipSplit: true, hasSplitCrashes: true,
		hasLearner: true, dropsStaleMessages: true, budget: budget{campaigns: 1, rollbacks: 1}},
	"early-voters": {voterCount: 3, maxTerm: 2, hasLearner: true, endsJointEarly: true, dropsStaleMessages: true,
		budget: budget{campaigns: 1, writes: 1}},
	"early-voters-recovery": {voterCount: 3, maxTerm: 2, hasLearner: true, endsJointEarly: true, hasOnlyRecoveries: true,
		dropsStaleMessages: true, budget: budget{campaigns: 1, nominations: 1, powerLosses: 1}},
	"membership-rejoin": {voterCount: 3, maxTerm: 2, hasLearner: true, dropsStaleMessages: true,
		budget: budget{campaigns: 1, rejoins: 1, rollbacks: 1}},
	"membership-recovery": {voterCount: 3, maxTerm: 2, hasLearner: true, hasOnlyRecoveries: true, dropsStaleMessages: true,
		budget: budget{campaigns: 1, nominations: 1, powerLosses: 1, rollbacks: 1}},
	"known-losses": {voterCount: 3, maxTerm: 2, damagesMajority: true, excludesSilentVoters: true,
		budget: budget{campaigns: 1, nominations: 1, writes: 1, rejoins: 1, powerLosses: 1, corruptions: 2}},
	"two-voters": {voterCount: 2, maxTerm: 3,
		budget: budget{campaigns: 2, nominations: 2, writes: 1, rejoins: 1, restarts: 3}},
	"excluded-voter": {voterCount: 3, hasExcludedVoter: true, maxTerm: 2, hasOnlyRecoveries: true,
		budget: budget{campaigns: 1, nominations: 1, writes: 1, rejoins: 1, powerLosses: 1, rollbacks: 1}},
}

var largeBounds = map[string]bounds{
	"ordinary-election": {voterCount: 5, maxTerm: 2, dropsStaleMessages: true,
		budget: budget{campaigns: 2, rejoins: 2, rollbacks: 2}},
	"recovery-of-five": {voterCount: 5, maxTerm: 2, dropsStaleMessages: true,
		budget: budget{campaigns: 2, nominations: 2, writes: 1, powerLosses: 1, rollbacks: 2}},
	"rollbacks-in-turn": {voterCount: 3, maxTerm: 3, dropsStaleMessages: true,
		budget: budget{campaigns: 2, nominations: 2, rejoins: 1, powerLosses: 1, rollbacks: 3}},
	"witness": {voterCount: 3, maxTerm: 2,
		budget: budget{campaigns: 1, nominations: 1, writes: 1, rejoins: 2, directoryMoves: 2}},
	"running-copy": {voterCount: 3, maxTerm: 2, hasPartialAppends: true,
		budget: budget{campaigns: 1, rejoins: 2, restarts: 1, copies: 1, switches: 2}},
	"running-copy-of-five": {voterCount: 5, maxTerm: 2, dropsStaleMessages: true,
		budget: budget{campaigns: 1, writes: 1, rejoins: 1, copies: 1, switches: 2}},
	"split": {voterCount: 3, maxTerm: 2, hasUnappliedSplit: true,
		budget: budget{campaigns: 1, nominations: 1, writes: 1, rejoins: 1, directoryMoves: 1, splitLosses: 1}},
	"membership-recovery": {voterCount: 3, maxTerm: 2, hasLearner: true, dropsStaleMessages: true,
		budget: budget{campaigns: 1, nominations: 1, rejoins: 1, powerLosses: 1, rollbacks: 1}},
	"membership-witness": {voterCount: 3, maxTerm: 2, hasLearner: true, dropsStaleMessages: true,
		budget: budget{campaigns: 1, rejoins: 1, directoryMoves: 1}},
	"membership-excluded-voter": {voterCount: 3, hasExcludedVoter: true, maxTerm: 2, hasLearner: true, hasOnlyRecoveries: true, dropsStaleMessages: true,
		budget: budget{campaigns: 1, nominations: 1, powerLosses: 1, rollbacks: 1}},
	"membership-losses": {voterCount: 3, maxTerm: 2, hasLearner: true, damagesMajority: true, excludesSilentVoters: true,
		dropsStaleMessages: true, budget: budget{campaigns: 1, nominations: 1, powerLosses: 1, corruptions: 2}},
	"excluded-voter": {voterCount: 3, hasExcludedVoter: true, maxTerm: 3, dropsStaleMessages: true,
		budget: budget{campaigns: 2, nominations: 2, writes: 1, powerLosses: 1, rollbacks: 1}},
}

func TestNoReachableStateViolatesAnInvariant(t *testing.T) {
	all := smallBounds
	if *usesLargeBounds {
		all = largeBounds
	}
	for name, limits := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSearch(t, limits, 0)
			require.Empty(t, result.violation)
			require.Equal(t, limits.maxTerm, result.highestCommittedTerm)
		})
	}
}

func TestRemovingARuleLosesAWrite(t *testing.T) {
	for name, testCase := range map[string]struct {
		boundsName   string
		removedRules rule
	}{
		"recovery votes name their candidate": {"recovery", recoveryVotesNameCandidate | nominationsNameCandidate},
		"ordinary votes name their candidate": {"ordinary-election", ordinaryVotesNameCandidate},
		"recovery requests name their voters": {"rollbacks-in-turn", requestsNameVoters},
		"losses cover children":               {"lost-split", lossesCoverChildren},
		"the witness excludes earlier splits": {"move-before-split", witnessExcludesEarlierSplits | rejoinsSupersedeProcesses},
		"skipped splits freeze the record":    {"skipped-split", skippedSplitsFreezeRecord},
		"the witness covers skipped splits":   {"split-crash", witnessCoversSkippedSplits},
		"skipped keys are used once":          {"split-crash", skippedKeysAreUsedOnce},
		"only logged splits prove children":   {"split-crash", onlyLoggedSplitsProveChildren},
		"a joint end needs its commit":        {"early-voters", jointEndNeedsCommit},
		"admissions name their receiver":      {"partial-appends", admissionsNameReceiver},
		"admissions follow the commit":        {"partial-appends", admissionsFollowCommit},
		"recovery needs every voter":          {"recovery", recoveryNeedsEveryVoter},
		"recovery checks losses":              {"known-losses", recoveryChecksLosses},
		"rejoins supersede processes":         {"running-copy", rejoinsSupersedeProcesses},
		"rejoins supersede disks":             {"witness", rejoinsSupersedeDisks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, lostWrite, runSearch(t, smallBounds[testCase.boundsName], testCase.removedRules).violation)
		})
	}
}

// A superseded disk whose child starts as Current behaves like a paused process, which the second rule stops.
// TestRemovingARuleLosesAWrite removes both rules, so its lost write depends on each of them.
func TestEitherRuleProtectsTheChildOfAMovedDirectory(t *testing.T) {
	for name, removedRule := range map[string]rule{
		"without the witness's generation": witnessExcludesEarlierSplits,
		"without superseded processes":     rejoinsSupersedeProcesses,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Empty(t, runSearch(t, smallBounds["move-before-split"], removedRule).violation)
		})
	}
}

// Without admissions, no replica rejoins a running leader. The search has no invariant of liveness that would report it.
func TestKnownBugSearchMissesAReplicaThatNeverRejoins(t *testing.T) {
	limits := bounds{voterCount: 3, maxTerm: 2, budget: budget{campaigns: 1, rejoins: 1, rollbacks: 1}}
	result := runSearch(t, limits, admissionsAreSent)
	require.Less(t, len(result.visited), len(runSearch(t, limits, 0).visited))
	assert.NotEmpty(knownbug.ExpectFailure(t, "rejoin-check-bounds"), result.violation)
}
