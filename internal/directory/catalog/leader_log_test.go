package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

func TestLeaderLogListsChangesAcrossServices(t *testing.T) {
	type hints = []*directorypb.LeaderHint
	var log LeaderLog
	log.AddFeed(&directorypb.Feed{ServiceId: 10, HintSequence: 2, Hints: hints{{ShardId: 2, Term: 1}, {ShardId: 3, Term: 1}}})
	log.AddFeed(&directorypb.Feed{ServiceId: 20, HintSequence: 2, Hints: hints{{ShardId: 4, Term: 1}, {ShardId: 2, Term: 1}}})
	log.AddFeed(&directorypb.Feed{ServiceId: 20, HintSequence: 5, Hints: hints{{ShardId: 5, Term: 1}}})
	for position, expected := range map[HintPosition][]uint64{
		{5, 9}: {2, 3, 4, 5}, {10, 1}: {3, 4, 5}, {10, 9}: {4, 5}, {15, 9}: {4, 5}, {20, 1}: {5}, {20, 5}: nil, {30, 0}: nil,
	} {
		var actual []uint64
		for hint := range log.ListAfter(position) {
			actual = append(actual, hint.ShardId)
		}
		require.Equal(t, expected, actual, position)
	}
}
