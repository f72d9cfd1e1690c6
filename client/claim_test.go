package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestNamedPurgeHasAnUnknownOutcomeOnlyAfterItsCutoffIsStored(t *testing.T) {
	for unansweredIndex, expected := range []error{ErrUnavailable, ErrOutcomeUnknown} {
		cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
			if unansweredIndex == 0 || !request.Write.GetPurge().GetClaimsOnly() {
				return nil
			}
			return &pb.Response{Write: &pb.WriteResponse{Cutoff: testTimestamp}}
		})
		var batch Batch
		batch.DeleteRange(NewPrefixSpan([]byte("acme/")))
		batch.SetPurgeName("job")
		batch.SetCutoff(Timestamp(testTimestamp))
		ctx, cancel := context.WithCancel(t.Context())
		outcome := make(chan error, 1)
		cluster.dial(t, Options{}).WriteAsync(ctx, &batch, func(_ WriteResult, err error) { outcome <- err })
		writes := cluster.waitForWrites(t, unansweredIndex+1)
		cancel()
		require.ErrorIs(t, <-outcome, expected)
		for index, write := range writes {
			require.Equal(t, unansweredIndex == 0 || index == 0, write.Purge.ClaimsOnly)
			require.Equal(t, testTimestamp, write.Cutoff)
		}
	}
}
