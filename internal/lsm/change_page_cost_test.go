package lsm

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/table"
)

func TestPagesOfOneKeyReadEachVersionAFewTimes(t *testing.T) {
	countReadVersions := func(versionCount hlc.Timestamp) (readCount int) {
		shard := newFixture(t)
		for timestamp := range versionCount {
			shard.putKeys(timestamp+2, "a")
		}
		view := shard.peekView()
		for unread := (ChangeWindow{Span: keyspan.FromKey([]byte("a")), After: 1, Through: versionCount + 1}); unread.After < unread.Through; {
			merger := openMerger(&mergeInput{buffers: view.buffers, span: unread.Span, mode: table.ModeBulk, since: unread.After})
			countEntry := func() *table.Entry {
				readCount++
				return merger.nextEntry()
			}
			unread.After = view.visitChanges(unread, 256, countEntry, new(keyVersions), new(tombstoneMeter)).Through
			require.NoError(t, merger.close())
		}
		return readCount
	}
	assert.Less(knownbug.ExpectFailure(t, "feed-catch-up-quadratic"), countReadVersions(2000), 20*countReadVersions(200))
}
