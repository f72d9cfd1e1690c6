package lsm

import (
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// countingSource counts the entries that pages read.
type countingSource struct {
	changeSource
	readCount int
}

func (source *countingSource) nextEntry() *table.Entry {
	source.readCount++
	return source.changeSource.nextEntry()
}

func (source *countingSource) listOldestFirst(key []byte) iter.Seq[*table.Entry] {
	return func(yield func(*table.Entry) bool) {
		source.changeSource.listOldestFirst(key)(func(entry *table.Entry) bool {
			source.readCount++
			return yield(entry)
		})
	}
}

// countPagedEntries reads the middle versions of one key, each of which has a tie, in small pages.
func countPagedEntries(t *testing.T, versionCount, checkpointInterval hlc.Timestamp) int {
	unread := ChangeWindow{Span: keyspan.FromKey([]byte("b")), After: versionCount / 10, Through: 9 * versionCount / 10}
	shard, expected, actual := newFixture(t), newChangeLog(), newChangeLog()
	for timestamp := hlc.Timestamp(1); timestamp <= versionCount; timestamp++ {
		shard.putKeys(timestamp, "a", "b", "c")
		if timestamp%checkpointInterval == 0 {
			shard.publishCheckpoint(0)
		}
		winner := table.Entry{Key: []byte("b"), Value: []byte("winner"), Timestamp: timestamp}
		shard.Put(winner.Key, winner.Value, timestamp, tombstone.RequestID{Sequence: 1})
		if unread.After < timestamp && timestamp <= unread.Through {
			expected.VisitVersion(&winner)
		}
	}
	view, source := shard.peekView(), new(countingSource)
	for unread.After < unread.Through {
		changes := view.openChanges(unread)
		source.changeSource = changes
		unread.After = view.visitChanges(unread, 256, source, new(keyVersions), actual).Through
		require.NoError(t, changes.close())
	}
	require.Equal(t, expected, actual)
	return source.readCount
}

func TestPagesOfOneKeyTakeLinearWork(t *testing.T) {
	for _, percent := range []hlc.Timestamp{25, 60, 200} {
		t.Run(fmt.Sprintf("a checkpoint for each %d%% of the versions", percent), func(t *testing.T) {
			require.Less(t, countPagedEntries(t, 4000, 40*percent), 20*countPagedEntries(t, 400, 4*percent))
		})
	}
}
