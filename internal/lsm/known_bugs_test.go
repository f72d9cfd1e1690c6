package lsm

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// tombstoneMeter is a ChangeVisitor that sums the sizes of the tombstones' bounds.
type tombstoneMeter struct{ byteCount int }

func (*tombstoneMeter) VisitVersion(*table.Entry) {}

func (meter *tombstoneMeter) VisitTombstone(part tombstone.Tombstone) {
	meter.byteCount += len(part.Span.Start) + len(part.Span.End)
}

// A feed sends a page as one response, which a client's limit on messages must admit.
func TestPageOfChangesEndsWithinOnePurgeOfManySpans(t *testing.T) {
	const maxBytes = 4 << 10
	shard, meter := newFixture(t), new(tombstoneMeter)
	shard.hideRowsInGroups(5000, 1)
	unread := ChangeWindow{After: 1, Through: 2}
	_, err := shard.peekView().ReadChanges(unread, math.MaxInt, meter)
	require.NoError(t, err)
	require.Greater(t, meter.byteCount, 10*maxBytes)
	for remainingBytes := meter.byteCount; ; {
		meter.byteCount = 0
		page, err := shard.peekView().ReadChanges(unread, maxBytes, meter)
		require.NoError(t, err)
		require.Less(t, meter.byteCount, 2*maxBytes)
		require.Equal(t, unread.Through, page.Through)
		if remainingBytes, unread.Span.Start = remainingBytes-meter.byteCount, page.Span.End; page.Span.IsUnbounded() {
			require.Zero(t, remainingBytes)
			return
		}
	}
}
