package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestWriteCarriesAReceivedTimestampThatIsAheadOfTheClocks(t *testing.T) {
	for _, offset := range []time.Duration{15 * time.Minute, 24 * time.Hour} {
		ahead := uint64(NewTimestamp(time.Now().Add(offset)))
		cluster := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
			return &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: ahead}}
		})
		client := cluster.dial(t, Options{})
		for _, key := range []string{"first", "second"} {
			_, err := client.Put(t.Context(), []byte(key), nil)
			require.NoError(t, err)
		}
		writes := cluster.waitForWrites(t, 2)
		require.Equal(t, ahead, writes[len(writes)-1].AfterTimestamp, offset)
	}
}

func TestWriteCarriesTheTimestampOfAFailedPrecondition(t *testing.T) {
	cluster := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, Timestamp: testTimestamp}}
	})
	client := cluster.dial(t, Options{})
	for range 2 {
		_, err := client.Put(t.Context(), []byte("key"), nil)
		require.ErrorIs(t, err, ErrPreconditionFailed)
	}
	writes := cluster.waitForWrites(t, 2)
	require.Equal(t, testTimestamp, writes[len(writes)-1].AfterTimestamp)
}

func TestReceiptsAndVersionsOrderLaterWrites(t *testing.T) {
	givenUp := &pb.Purge{CommitTimestamp: 9, State: pb.PurgeState_PURGE_STATE_GIVEN_UP}
	for _, response := range []any{
		&pb.Purge{CommitTimestamp: 5},
		&pb.ListPurgesResponse{Purges: []*pb.Purge{givenUp, {CommitTimestamp: 5}, {CommitTimestamp: 4}}},
		&pb.ScanVersionsResponse{Versions: []*pb.Version{{Timestamp: 3, DeletedTimestamp: 5}, {Timestamp: 4}}},
	} {
		var received receivedTimestamps
		received.observeResponse(response)
		require.EqualValues(t, 5, received.getAfterTimestamp(), "%T", response)
	}
}
