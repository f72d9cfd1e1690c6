package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesOfOneShardFollowTheOrderOfTheCalls(t *testing.T) {
	acknowledged := Write{StartTime: 1, EndTime: 3, Mutations: []Mutation{{Key: "a", Value: 1}, {Key: "n", Value: 1}},
		Outcome: OutcomeAcknowledged, Commit: 30}
	slow := acknowledged
	slow.EndTime = 9
	purge := Write{StartTime: 1, EndTime: 3, RangeDeletes: []Span{{"a", "n"}}, Cutoff: 5, Outcome: OutcomeAcknowledged, Commit: 30}
	read := Read{StartTime: 2, EndTime: 3, Span: NewKeySpan("a"), IsLatest: true, Timestamp: 30, Rows: []Row{{"a", 1, 30}}}
	for name, testCase := range map[string]struct {
		earlier       Write
		reads         []Read
		shardStarts   []string
		expectedCount int
	}{
		"acknowledged":      {acknowledged, nil, []string{"", "m"}, 1},
		"read":              {slow, []Read{read}, []string{"", "m"}, 1},
		"concurrent":        {slow, nil, []string{"", "m"}, 0},
		"no common shard":   {acknowledged, nil, []string{"", "m", "o"}, 0},
		"unknown shards":    {acknowledged, nil, nil, 0},
		"span in the shard": {purge, nil, []string{"", "m"}, 1},
		"span ends before":  {purge, nil, []string{"", "n"}, 0},
	} {
		later := Write{StartTime: 4, EndTime: 5, Mutations: []Mutation{{Key: "o", Value: 1}}, Outcome: OutcomeAcknowledged, Commit: 10}
		report := Check(History{Writes: []Write{testCase.earlier, later}, Reads: testCase.reads, ShardStarts: testCase.shardStarts})
		require.Equal(t, testCase.expectedCount, report.ViolationCount, "%s: %v", name, report.Violations)
	}
}
