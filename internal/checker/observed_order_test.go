package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeleteAfterAReadOfABatchMustFollowTheWholeBatch(t *testing.T) {
	batch := []Mutation{{Key: "a", Value: 1}, {Key: "b", Value: 1}}
	for deleteCommit, expectedCount := range map[uint64]int{19: 1, 21: 0} {
		report := Check(History{
			Writes: []Write{
				{StartTime: 1, EndTime: 9, Mutations: batch, Outcome: OutcomeAcknowledged, Commit: 20},
				{StartTime: 4, EndTime: 5, Mutations: []Mutation{{Key: "b", IsDelete: true}}, Outcome: OutcomeAcknowledged, Commit: deleteCommit},
			},
			Reads: []Read{{StartTime: 2, EndTime: 3, Span: NewKeySpan("a"), Timestamp: 20, Rows: []Row{{Key: "a", Value: 1, Timestamp: 20}}}},
		})
		require.Equal(t, expectedCount, report.ViolationCount, report.Violations)
	}
}
