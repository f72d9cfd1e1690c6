package cli

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// fakeReceiptService lists its unpublished receipts only to a caller that waits for them.
type fakeReceiptService struct {
	pb.PurgesClient
	published, unpublished []*pb.Purge
	// failureCount is the number of calls that still fail.
	failureCount   int
	expiredThrough hlc.Timestamp
}

func (service *fakeReceiptService) ListPurges(_ context.Context, request *pb.ListPurgesRequest,
	_ ...grpc.CallOption) (*pb.ListPurgesResponse, error) {
	if service.failureCount > 0 {
		service.failureCount--
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no quorum")
	}
	if request.WaitForReceipts {
		service.published, service.unpublished = append(service.published, service.unpublished...), nil
	}
	response := &pb.ListPurgesResponse{ExpiredThrough: uint64(service.expiredThrough)}
	for _, purge := range service.published {
		if purge.CommitTimestamp > request.CommittedAfter {
			response.Purges = append(response.Purges, purge)
		}
	}
	return response, nil
}

// Once such a purge has left the history, only its receipt keeps the import from restoring its rows.
func TestImportFindsAReceiptThatIsPublishedAfterLaterOnes(t *testing.T) {
	exportTimestamp := hlc.FromTime(time.Now())
	makeReceipts := func(key string, delay time.Duration) []*pb.Purge {
		commit := uint64(exportTimestamp.Add(delay))
		return []*pb.Purge{{Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey([]byte(key)))}, Cutoff: commit - 1, CommitTimestamp: commit}}
	}
	service := &fakeReceiptService{published: makeReceipts("a", time.Hour)}
	filter := purgeFilter{app: &app{timeout: time.Minute}, purges: service, span: &keyspan.Span{}, exportTimestamp: exportTimestamp, knownPurgeIDs: map[string]bool{}}
	require.NoError(t, filter.listReceipts(t.Context()))
	service.unpublished = makeReceipts("b", time.Minute)
	require.NoError(t, filter.listReceipts(t.Context()))
	require.Equal(t, purged, filter.classifyRow(client.Row{Key: []byte("b"), Timestamp: exportTimestamp}))
}

func TestImportStopsIfReceiptsExpireWhileItRuns(t *testing.T) {
	exportTimestamp, service := hlc.FromTime(time.Now()), &fakeReceiptService{}
	load := &importer{purges: purgeFilter{app: &app{timeout: time.Minute}, purges: service, span: &keyspan.Span{}, exportTimestamp: exportTimestamp}}
	require.NoError(t, load.refreshReceipts(t.Context()))
	service.expiredThrough = exportTimestamp.Add(time.Minute)
	require.ErrorContains(t, load.refreshReceipts(t.Context()), "receipts have expired")
}

func TestImportWaitsThroughAnOutageToCheckItsRows(t *testing.T) {
	service, command := &fakeReceiptService{failureCount: 1}, &app{timeout: time.Minute, stderr: io.Discard}
	load := &importer{app: command, journal: &importJournal{}, purges: purgeFilter{app: command, purges: service, span: &keyspan.Span{}}}
	require.True(t, load.checkImportedRows(t.Context()))
	require.NoError(t, load.failure)

	service.failureCount = 1
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	require.False(t, load.checkImportedRows(interrupted))
	require.ErrorContains(t, load.failure, "no quorum")
}
