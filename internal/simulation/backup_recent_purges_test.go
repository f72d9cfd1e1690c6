package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/node"
)

// After an outage the ledger needs many segments for the receipts, and the first of them finishes a sync.
func TestLiveUndoOfAPolicyWaitsForItsLastPurgeInTheLedger(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	policyID := source.setRetention(1, 3, time.Second)
	source.runFor(20 * time.Second)
	restored := source.putKeys(2) - 1
	source.runFor(20 * time.Second)
	require.Zero(t, source.readRow(0))
	source.failFiles("segments/")
	for range 500 {
		source.commitWrite(source.makePurge("", 5))
	}
	source.putKeys(1)
	source.runFor(20 * time.Second)
	require.Zero(t, source.readRow(0))
	source.store.InjectError = nil

	listPurgeIDs := func() []string {
		return requireCall(source.scenario, func(gateway *node.Node, done func(*pb.RestoreSpanResponse, *pb.Error)) {
			selected := &pb.RestoreSource{Url: repositoryURL, Timestamp: restored, Span: makeKeySpan(1, 3), UndonePurges: []string{policyID}}
			gateway.Backups.RestoreSpan("", nil, &pb.RestoreSpanRequest{Source: selected, IsDryRun: true}, done)
		}).Restore.Source.UndonePurges
	}
	actual := listPurgeIDs()
	source.runFor(time.Minute)
	require.Greater(t, len(listPurgeIDs()), 1)
	require.Equal(t, listPurgeIDs(), actual)
}
