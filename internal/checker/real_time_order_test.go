package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesOfTwoShardsWithInvertedTimestamps(t *testing.T) {
	countViolations := func(isStrict bool, afterTimestamp uint64) int {
		return Check(History{
			Writes: []Write{
				{StartTime: 2, EndTime: 3, Mutations: []Mutation{{Key: "a", Value: 1}}, Outcome: OutcomeAcknowledged, Commit: 30},
				{StartTime: 4, EndTime: 5, Mutations: []Mutation{{Key: "b", Value: 1}}, Outcome: OutcomeAcknowledged, Commit: 10,
					AfterTimestamp: afterTimestamp},
			},
			Reads: []Read{{StartTime: 1, EndTime: 6, IsLatest: true, IsStrict: isStrict, Timestamp: 20, Rows: []Row{{"b", 1, 10}}}},
		}).ViolationCount
	}
	require.Zero(t, countViolations(false, 9))
	require.Equal(t, 1, countViolations(true, 0))
	require.Equal(t, 1, countViolations(false, 10))
}

func TestOrderCoversTheOtherKeysOfAMultiGet(t *testing.T) {
	countViolations := func(otherKey string) int {
		return Check(History{
			Writes: []Write{
				{StartTime: 2, EndTime: 3, Mutations: []Mutation{{Key: "a", Value: 1}}, Outcome: OutcomeAcknowledged, Commit: 30},
				{StartTime: 4, EndTime: 5, Mutations: []Mutation{{Key: "b", Value: 1}}, Outcome: OutcomeAcknowledged, Commit: 10},
			},
			Reads: []Read{{
				StartTime: 1, EndTime: 6, IsLatest: true, IsStrict: true, Timestamp: 20, Span: NewKeySpan("a"), OtherSpans: []Span{NewKeySpan(otherKey)},
			}},
		}).ViolationCount
	}
	require.Equal(t, 1, countViolations("b"))
	require.Zero(t, countViolations("c"))
}
