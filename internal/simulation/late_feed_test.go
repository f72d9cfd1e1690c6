package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestStalledCatchUpsDelayNoLateFeedOfSmallRows(t *testing.T) {
	t.Parallel()
	backlog := startFeedBacklog(t, 40, 8<<10)
	gateway := backlog.machines[0]
	backlog.startConsumers(60, time.Second)
	from := backlog.servePut(gateway, 0)
	backlog.putRowsUnderKey(2, 1, 500)
	backlog.runFor(3 * time.Second)
	recorded := backlog.recordFeed(gateway, "", &pb.WatchRequest{Span: makeKeySpan(2, 3), FromTimestamp: from})
	backlog.runFor(5 * time.Second)
	assert.Len(knownbug.ExpectFailure(t, "late-feed-waits-for-stalled-catch-ups"), recorded.changes, 1)
}
