package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCutoffMustNotCoverAWriteSentAfterItWasFixed(t *testing.T) {
	history := History{Writes: []Write{
		{StartTime: 1, CutoffTime: 5, EndTime: 9, RangeDeletes: everyKey, HasDefaultCutoff: true, Cutoff: 10, Commit: 30},
		{StartTime: 5, EndTime: 7, Mutations: []Mutation{{Key: "a", Value: 1}}, Commit: 10},
	}}
	history.Writes[0].Outcome, history.Writes[1].Outcome = OutcomeAcknowledged, OutcomeAcknowledged
	require.Empty(t, Check(history).Violations)
	history.Writes[1].StartTime++
	violations := Check(history).Violations
	require.Len(t, violations, 1)
	require.Equal(t, KindLateCutoff, violations[0].Kind)
}
