package readindex

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type scenario struct {
	name           string
	reachableCount int
	budget         budget
	// requiredRules each prevent a stale read within the budget.
	requiredRules []rule
}

var scenarios = []scenario{
	{"elections", 1, budget{reads: 3, elections: 2}, []rule{ruleNewRound, ruleMatchingEpoch, ruleRevokeOnTerm, ruleNoLaterTerm}},
	{"two reachable peers", 2, budget{reads: 2, elections: 1}, nil},
	{"old disks", 1, budget{reads: 2, elections: 2, peerRestarts: 1, closes: 1}, []rule{ruleEpochBoot, ruleRevokeOnClose, ruleCurrent}},
	{"leader restart", 1, budget{reads: 4, elections: 2, localRestarts: 1}, []rule{ruleRoundBoot}},
	{"split", 1, budget{reads: 2, elections: 1, splits: 1, peerRestarts: 1}, []rule{ruleNoInheritance}},
	{"move", 1, budget{reads: 2, elections: 2, moveSteps: 2, closes: 1}, []rule{ruleBothMajorities}},
	{"move with three reachable peers", 3, budget{reads: 1, elections: 1, moveSteps: 2}, nil},
}

func (description step) String() string {
	if description.message != nil {
		return fmt.Sprintf("deliver %+v", *description.message)
	}
	return fmt.Sprintf("%s (shard %d, peer %d)", description.name, description.shardIndex, description.peer)
}

// findStaleRead visits every state within the scenario's budget. trace is empty unless one has confirmed a stale read.
func (scenario scenario) findStaleRead(removedRule rule) (trace []string, stateCount int) {
	model := &model{reachableCount: scenario.reachableCount, removedRule: removedRule, messageIndexes: map[modelMessage]int{}}
	seed, visitedHashes := maphash.MakeSeed(), map[uint64]struct{}{}
	var searchFrom func(state *modelState) bool
	searchFrom = func(state *modelState) bool {
		isFound, next := model.hasStaleRead(state), new(modelState)
		model.visitSteps(state, func(description step, isEnabled bool, apply func(*modelState)) {
			if isFound || !isEnabled {
				return
			}
			*next = *state
			if apply(next); *next == *state {
				return
			}
			hash := maphash.Comparable(seed, *next)
			if _, isVisited := visitedHashes[hash]; isVisited || !next.canReadStale() {
				return
			}
			visitedHashes[hash] = struct{}{}
			if isFound = searchFrom(next); isFound {
				trace = append(trace, description.String())
			}
		})
		return isFound
	}
	searchFrom(new(makeInitialState(scenario.budget)))
	slices.Reverse(trace)
	return trace, len(visitedHashes)
}

// canReadStale is false if no stale read waits, and the remaining budget cannot start one.
func (state *modelState) canReadStale() bool {
	return slices.ContainsFunc(state.shards[:], func(shard modelShard) bool {
		isDeposed := shard.leaderTerm != 0 && shard.leaderTerm < shard.committedTerm
		return shard.staleRound != 0 || state.remaining.reads > 0 && (isDeposed || state.remaining.elections > 0)
	})
}

func TestNoInterleavingConfirmsAStaleRead(t *testing.T) {
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			trace, stateCount := scenario.findStaleRead("")
			require.Empty(t, strings.Join(trace, "\n"))
			t.Logf("%d states", stateCount)
		})
	}
}

func TestRemovingAnyRuleConfirmsAStaleRead(t *testing.T) {
	for _, scenario := range scenarios {
		for _, removedRule := range scenario.requiredRules {
			t.Run(string(removedRule), func(t *testing.T) {
				t.Parallel()
				trace, _ := scenario.findStaleRead(removedRule)
				require.NotEmpty(t, trace)
				t.Log(strings.Join(trace, "\n"))
			})
		}
	}
}
