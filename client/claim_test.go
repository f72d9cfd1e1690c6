package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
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

func makeNamedPurge() *Batch {
	var batch Batch
	batch.DeleteRange(NewPrefixSpan([]byte("acme/")))
	batch.SetPurgeName("job")
	batch.SetCutoff(Timestamp(testTimestamp))
	return &batch
}

// startAnsweringCluster answers the first write with firstCode and the others with laterCode. UNSPECIFIED stands for a stored claim.
func startAnsweringCluster(t *testing.T, firstCode, laterCode pb.ErrorCode) *scriptedCluster {
	var writeCount atomic.Int32
	return startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
		code := laterCode
		if writeCount.Add(1) == 1 {
			code = firstCode
		}
		if code == pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
			return &pb.Response{Write: &pb.WriteResponse{Cutoff: testTimestamp}}
		}
		return &pb.Response{Error: pb.NewError(code, "injected")}
	})
}

func TestNamedPurgeIsDeniedOnlyBeforeItsClaim(t *testing.T) {
	for firstCode, expected := range map[pb.ErrorCode]error{
		pb.ErrorCode_ERROR_CODE_OVERLOADED: ErrPermissionDenied, pb.ErrorCode_ERROR_CODE_UNSPECIFIED: ErrUnavailable,
	} {
		client := startAnsweringCluster(t, firstCode, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED).dial(t, Options{})
		_, err := client.Write(t.Context(), makeNamedPurge())
		require.ErrorIs(t, err, expected)
	}
}

func TestNamedPurgeThatMayHoldItsNameDoesNotFailAsOverloaded(t *testing.T) {
	for _, firstCode := range []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_UNAVAILABLE} {
		cluster := startAnsweringCluster(t, firstCode, pb.ErrorCode_ERROR_CODE_OVERLOADED)
		ctx, cancel := context.WithCancel(t.Context())
		outcome := make(chan error, 1)
		cluster.dial(t, Options{}).WriteAsync(ctx, makeNamedPurge(), func(_ WriteResult, err error) { outcome <- err })
		cluster.waitForWrites(t, 6)
		cancel()
		if err := <-outcome; !errors.Is(err, ErrOutcomeUnknown) { // That is the result of a cancellation during an attempt.
			require.ErrorIs(t, err, ErrUnavailable)
		}
	}
}

func TestNamedPurgeWhoseAttemptsWereAllRefusedFailsAsOverloaded(t *testing.T) {
	client := startAnsweringCluster(t, 0, 0).dial(t, Options{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	batch := makeNamedPurge()
	call, err := client.newCall(ctx, &pb.Request{Write: &pb.WriteRequest{RangeDeletes: batch.rangeDeletes, Purge: batch.purge}}, keyspan.Span{})
	require.NoError(t, err)
	call.done = func(_ *pb.Response, failure error) { err = failure }
	call.handleFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "injected"))
	require.ErrorIs(t, err, ErrOverloaded)
}

func TestPendingLimitDoesNotRefuseTheWriteAfterAClaim(t *testing.T) {
	var client atomic.Pointer[Client]
	var takeSlot sync.Once
	cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
		if request.Write.Purge.ClaimsOnly {
			takeSlot.Do(func() { client.Load().pendingCalls.Add(1) }) // As another call does once the claim has finished.
			return &pb.Response{Write: &pb.WriteResponse{Cutoff: testTimestamp}}
		}
		return &pb.Response{Write: &pb.WriteResponse{Cutoff: testTimestamp, CommitTimestamp: testTimestamp}}
	})
	client.Store(cluster.dial(t, Options{MaxPendingCalls: 1}))
	_, err := client.Load().Write(t.Context(), makeNamedPurge())
	client.Load().pendingCalls.Add(-1)
	require.NoError(t, err)
}

func TestFailedRerunOfANamedPurgeReportsTheCutoffOfItsClaim(t *testing.T) {
	const claimedCutoff = testTimestamp - 1
	cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
		if request.Write.GetPurge().GetClaimsOnly() {
			return &pb.Response{Write: &pb.WriteResponse{Cutoff: claimedCutoff}}
		}
		return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, "injected")}
	})
	result, err := cluster.dial(t, Options{}).Write(t.Context(), makeNamedPurge())
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.Equal(t, Timestamp(claimedCutoff), result.Cutoff)
}

func TestNamedPurgeReleasesItsClaimOnlyAfterACertainRefusal(t *testing.T) {
	const success, unknown = pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	const diskFull, denied = pb.ErrorCode_ERROR_CODE_DISK_FULL, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	for expected, codes := range map[error][]pb.ErrorCode{
		ErrDiskFull: {success, diskFull, success}, ErrUnavailable: {success, diskFull, denied}, ErrOutcomeUnknown: {success, unknown, diskFull},
	} {
		var writeCount atomic.Int32
		cluster := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
			if code := codes[min(int(writeCount.Add(1)), len(codes))-1]; code != success {
				return &pb.Response{Error: pb.NewError(code, "injected")}
			}
			return &pb.Response{Write: &pb.WriteResponse{Cutoff: testTimestamp}}
		})
		_, err := cluster.dial(t, Options{}).Write(t.Context(), makeNamedPurge())
		require.ErrorIs(t, err, expected)
		writes := cluster.waitForWrites(t, len(codes))
		require.True(t, writes[1].Purge.KeepsClaim)
		require.Equal(t, codes[1] == diskFull, writes[len(writes)-1].Purge.ReleasesClaim)
	}
}

func TestRequestsOfANamedPurgeShareARunIDThatItsRerunLacks(t *testing.T) {
	cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
		if request.Write.GetPurge().GetClaimsOnly() {
			return &pb.Response{Write: &pb.WriteResponse{Cutoff: testTimestamp}}
		}
		return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "injected")}
	})
	client, batch := cluster.dial(t, Options{}), makeNamedPurge()
	for range 2 {
		_, err := client.Write(t.Context(), batch)
		require.ErrorIs(t, err, ErrDiskFull)
	}
	sequencesByRun := map[uint64]map[uint64]bool{} // An attempt may be sent twice.
	for _, write := range cluster.waitForWrites(t, 6) {
		if sequencesByRun[write.Purge.RunId] == nil {
			sequencesByRun[write.Purge.RunId] = map[uint64]bool{}
		}
		sequencesByRun[write.Purge.RunId][write.Id.Sequence] = true
	}
	require.Len(t, sequencesByRun, 2)
	for _, sequences := range sequencesByRun {
		require.Len(t, sequences, 3, "a claim, a write and a release")
	}
}

func TestSealedPurgeThatMayHoldItsNameIsNotReportedAsDenied(t *testing.T) {
	for firstCode, expected := range map[pb.ErrorCode]error{
		pb.ErrorCode_ERROR_CODE_OVERLOADED:  ErrPermissionDenied,
		pb.ErrorCode_ERROR_CODE_UNAVAILABLE: ErrUnavailable,
		pb.ErrorCode_ERROR_CODE_ABORTED:     ErrUnavailable,
	} {
		code := firstCode
		cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
			if request.GetTimestamp != nil {
				return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
			}
			defer func() { code = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED }()
			return newRefusal(code)
		})
		var batch Batch
		batch.DeleteRange(NewPrefixSpan([]byte("acme/")))
		batch.SetPurgeName("job")
		batch.SealSpans()
		_, err := cluster.dial(t, Options{}).Write(t.Context(), &batch)
		require.ErrorIs(t, err, expected, firstCode)
	}
}

// A concurrent run cancels the ID of a claim whose response was lost, and the claim's next ID is refused.
func TestClaimThatIsRefusedAfterAnAbortIsReleased(t *testing.T) {
	codes := []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, pb.ErrorCode_ERROR_CODE_ABORTED, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT}
	claimCount := 0
	cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
		if request.Write.Purge.ReleasesClaim {
			return &pb.Response{Write: &pb.WriteResponse{}}
		}
		claimCount++
		return newRefusal(codes[min(claimCount, len(codes))-1])
	})
	_, err := cluster.dial(t, Options{}).Write(t.Context(), makeNamedPurge())
	require.ErrorIs(t, err, ErrInvalidArgument)
	writes := cluster.waitForWrites(t, len(codes))
	require.True(t, writes[len(writes)-1].Purge.ReleasesClaim)
}

func TestDialRefusesANodeThatWouldIgnoreAClaim(t *testing.T) {
	cluster := startScriptedCluster(t, acknowledgeWrite)
	cluster.mutex.Lock()
	cluster.apiVersion = 0
	cluster.mutex.Unlock()
	_, err := Dial(t.Context(), Options{Endpoints: []string{cluster.addresses[0].Address}})
	require.ErrorIs(t, err, ErrInvalidArgument)
	require.ErrorContains(t, err, "has API version 0")
}
