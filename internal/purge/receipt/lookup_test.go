package receipt

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

func (cluster *testCluster) runPurge(name string) *pb.WriteResponse {
	return cluster.requireWrite(cluster.serveData, &pb.WriteRequest{
		RangeDeletes: []*pb.Span{pb.NewSpan(makePrefixSpan("tenant"))}, Cutoff: uint64(cluster.now), Purge: &pb.PurgeOptions{Name: name},
	})
}

// The cluster's timestamps are years from the wall clock, which must not matter.
func TestPurgeIsAbsentOnlyIfNoShardHoldsItsReceipt(t *testing.T) {
	t.Parallel()
	for _, isByName := range []bool{false, true} {
		cluster := newTestCluster(t)
		cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: ClaimRow.MakeKey("job"), Value: []byte{1}}}})
		purgeID := cluster.runPurge("job").PurgeId
		request := &pb.GetPurgeRequest{Id: purgeID}
		if isByName {
			request = &pb.GetPurgeRequest{Name: "job"}
		}
		errOutage := errors.New("the home shard has no leader")
		cluster.WaitForReceipts = func(context.Context) error { return errOutage }
		_, err := cluster.FindPurge(t.Context(), request)
		require.ErrorIs(t, err, errOutage)
		found, err := cluster.FindPurge(t.Context(), &pb.GetPurgeRequest{Name: "unclaimed"})
		require.NoError(t, err, "a name without a claim needs no data shard")
		require.Nil(t, found)

		cluster.WaitForReceipts = func(context.Context) error { cluster.publishReceipts(); return nil }
		found, err = cluster.FindPurge(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, purgeID, found.GetId())
		found, err = cluster.FindPurge(t.Context(), &pb.GetPurgeRequest{Id: formatTimestamp(cluster.now) + "-00000000"})
		require.NoError(t, err)
		require.Nil(t, found)
	}
}

func TestErasureTimeDoesNotMoveToALaterMark(t *testing.T) {
	cluster := newTestCluster(t)
	result := cluster.runPurge("")
	purge := &pb.Purge{Id: result.PurgeId, CommitTimestamp: result.CommitTimestamp}
	expected, err := cluster.RecordErasureTime(t.Context(), purge, &Progress{})
	require.NoError(t, err)
	require.Greater(t, expected, hlc.Timestamp(result.CommitTimestamp))
	for _, key := range []string{"unrelated", markPrefix + formatTimestamp(cluster.now)} {
		cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(key)}}})
		actual, err := cluster.RecordErasureTime(t.Context(), purge, &Progress{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestLookupThatOverlapsTheExpiryReportsNoErasureTime(t *testing.T) {
	cluster := newTestCluster(t)
	purgeID := cluster.runPurge("").PurgeId
	cluster.publishReceipts()
	purge, err := cluster.FindByID(t.Context(), purgeID)
	require.NoError(t, err)
	hasReceipt, err := cluster.AddErasureTime(t.Context(), purge, &Progress{})
	require.NoError(t, err)
	require.True(t, hasReceipt)

	cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(makePrefixSpan(rowPrefix))}, Cutoff: uint64(cluster.now)})
	hasReceipt, err = cluster.AddErasureTime(t.Context(), purge, &Progress{})
	require.NoError(t, err)
	require.False(t, hasReceipt)
}
