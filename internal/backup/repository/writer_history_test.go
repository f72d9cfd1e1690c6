package repository

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestInheritedTimestampFollowsEveryTakeOver(t *testing.T) {
	upperKeys := keyspan.Span{Start: lowerKeys.End}
	restoreAt := func(timestamp uint64, staleSpans ...*pb.StaleSpan) *backuppb.TakeOver {
		return &backuppb.TakeOver{Restored: &backuppb.RestoredState{Timestamp: timestamp, StaleSpans: staleSpans, RowsTimestamp: 1}}
	}
	recoverAt := func(timestamp uint64) *backuppb.TakeOver {
		return &backuppb.TakeOver{Recovered: &backuppb.RecoveredState{CommonSpans: []*pb.StaleSpan{{Span: pb.NewSpan(allKeys), Timestamp: timestamp}}}}
	}
	staleUpperKeys := &pb.StaleSpan{Span: pb.NewSpan(upperKeys), Timestamp: 20}
	for name, test := range map[string]struct {
		// The writer with ID N has the timestamps in (100*(N-1), 100*N].
		takeOvers       []*backuppb.TakeOver
		span            keyspan.Span
		limit, expected uint64
	}{
		"no take-over":                  {nil, allKeys, 50, 50},
		"the writer's own time":         {[]*backuppb.TakeOver{restoreAt(40)}, allKeys, 150, 150},
		"the restored time":             {[]*backuppb.TakeOver{restoreAt(40)}, allKeys, 40, 40},
		"a rolled-back time":            {[]*backuppb.TakeOver{restoreAt(40)}, allKeys, 41, 40},
		"a stale span":                  {[]*backuppb.TakeOver{restoreAt(40, staleUpperKeys)}, allKeys, 30, 20},
		"beside a stale span":           {[]*backuppb.TakeOver{restoreAt(40, staleUpperKeys)}, lowerKeys, 30, 30},
		"an earlier rollback":           {[]*backuppb.TakeOver{restoreAt(40), restoreAt(150)}, allKeys, 50, 40},
		"a rollback that is reverted":   {[]*backuppb.TakeOver{restoreAt(40), restoreAt(60)}, allKeys, 50, 50},
		"a writer that is rolled back":  {[]*backuppb.TakeOver{restoreAt(40), restoreAt(60)}, allKeys, 150, 60},
		"two recoveries":                {[]*backuppb.TakeOver{recoverAt(40), recoverAt(60)}, allKeys, 50, 40},
		"a recovery without its record": {[]*backuppb.TakeOver{{}}, allKeys, 50, 0},
	} {
		catalog := &backuppb.Catalog{TakeOvers: append([]*backuppb.TakeOver{{}}, test.takeOvers...)}
		for index, takeOver := range catalog.TakeOvers {
			takeOver.WriterClusterId, takeOver.PreviousWriterClusterId = uint64(index+1), uint64(index)
			takeOver.PreviousEndTimestamp = uint64(100 * index)
		}
		actual := listTerms(catalog).findInheritedTimestamp(uint64(len(catalog.TakeOvers)), test.span, test.limit)
		require.Equal(t, test.expected, actual, name)
	}
}

func TestCoverageIsPendingUntilChangeFilesReachOrFarExceedATimestamp(t *testing.T) {
	writer := newTestWriter(t)
	writer.writeBase(allKeys, 10)
	writer.writeBase(allKeys, 30)
	require.False(t, IsCoveragePending(writer.loadCatalog(), allKeys, 5))
	require.True(t, IsCoveragePending(writer.loadCatalog(), allKeys, 20))
	writer.writeChanges(lowerKeys, []hlc.Timestamp{10, 25})
	require.False(t, IsCoveragePending(writer.loadCatalog(), lowerKeys, 20))
	require.True(t, IsCoveragePending(writer.loadCatalog(), allKeys, 20))
	writer.writeChanges(allKeys, []hlc.Timestamp{30, minute})
	require.False(t, IsCoveragePending(writer.loadCatalog(), allKeys, 20))
}
