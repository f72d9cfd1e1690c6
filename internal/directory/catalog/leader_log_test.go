package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

func TestLeaderLogListsChangesAcrossServices(t *testing.T) {
	type hints = []*directorypb.LeaderHint
	var log LeaderLog
	addFeed := func(feed *directorypb.Feed) { log.AddFeed(feed, func(*directorypb.LeaderHint, uint64) {}) }
	addFeed(&directorypb.Feed{ServiceId: 10, HintSequence: 2, Hints: hints{{ShardId: 2, Term: 1}, {ShardId: 3, Term: 1}}})
	addFeed(&directorypb.Feed{ServiceId: 20, HintSequence: 2, Hints: hints{{ShardId: 4, Term: 1}, {ShardId: 2, Term: 1}}})
	addFeed(&directorypb.Feed{ServiceId: 20, HintSequence: 5, Hints: hints{{ShardId: 5, Term: 1}}})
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

func TestLeaderLogRelaysEveryHintOfThePresentService(t *testing.T) {
	type hints = []*directorypb.LeaderHint
	var parent, child LeaderLog
	var visitedIDs []uint64
	parent.AddFeed(&directorypb.Feed{ServiceId: 10, HintSequence: 1, Hints: hints{{ShardId: 2, Term: 1}}}, func(*directorypb.LeaderHint, uint64) {})
	feed := &directorypb.Feed{
		ServiceId: 20, HintSequence: 9, Hints: hints{{ShardId: 3, Term: 1}, {ShardId: 2, Term: 1}, {ShardId: 4, Term: 1}}, HintSequences: []uint64{1, 4, 7},
	}
	parent.AddFeed(feed, func(*directorypb.LeaderHint, uint64) {})
	require.Zero(t, parent.FillPage(&directorypb.Feed{}, &directorypb.PageRequest{ServiceId: 10}, 2))
	visit := func(hint *directorypb.LeaderHint, _ uint64) { visitedIDs = append(visitedIDs, hint.ShardId) }
	page := &directorypb.Feed{}
	parent.FillPage(page, &directorypb.PageRequest{ServiceId: 20}, 2)
	child.AddFeed(page, visit)
	require.Equal(t, HintPosition{20, 6}, child.GetPosition())
	child.AddFeed(feed, visit) // Another source continues from any earlier position.
	require.Equal(t, []uint64{3, 2, 4}, visitedIDs)
	require.Equal(t, parent.GetPosition(), child.GetPosition())
}
