package stagetrace

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

type manualClock struct {
	now       time.Duration
	readCount int
}

func (clock *manualClock) GetCycleTime() time.Duration { return clock.now }

func (clock *manualClock) GetMonotonicTime() time.Duration {
	clock.readCount++
	return clock.now
}

func newLoggingRecorder(threshold time.Duration) (*Recorder, *manualClock, *strings.Builder) {
	clock, output := &manualClock{}, &strings.Builder{}
	recorder := NewRecorder(clock)
	recorder.SlowLog = NewSlowLog(slog.New(slog.NewTextHandler(output, nil)), threshold)
	return recorder, clock, output
}

// traceRead takes a read through all its stages.
func traceRead(recorder *Recorder, trace *Trace, request *pb.Request) {
	*trace = Trace{}
	recorder.ServeRequest(trace, request, func() { recorder.ContinueRead(request, 7) })
	for stage := ReadWait; stage <= ReadExecute; stage++ {
		recorder.BeginStage(trace, stage)
	}
	recorder.FinishTrace(trace, "get", nil)
}

func TestOnlySampledRequestsReadTheClockAtEachStage(t *testing.T) {
	recorder, clock, output := newLoggingRecorder(time.Second)
	trace, request := &Trace{}, &pb.Request{}
	for range 10 * SamplePeriod {
		traceRead(recorder, trace, request)
	}
	count, _, cumulativeCounts := recorder.Histograms[ReadConfirm].GetCounts()
	require.EqualValues(t, 10, count)
	require.EqualValues(t, 10, cumulativeCounts[firstBound.Seconds()])
	require.Equal(t, 10*SamplePeriod+10*5, clock.readCount)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		for range SamplePeriod {
			traceRead(recorder, trace, request)
		}
	}))
	require.Empty(t, output.String())
}

func TestStagesPartitionTheDuration(t *testing.T) {
	// The microseconds wrap around during the second request.
	for _, arrivalTime := range []time.Duration{0, (1<<32 - 1500) * time.Microsecond, 1000 * time.Hour} {
		recorder, clock, output := newLoggingRecorder(time.Second)
		trace, request := &Trace{ArrivalTime: arrivalTime}, &pb.Request{Write: &pb.WriteRequest{}}
		clock.now = arrivalTime + time.Millisecond
		recorder.ServeRequest(trace, request, func() {
			require.Nil(t, recorder.ContinueWrite(&pb.WriteRequest{}, 8))
			require.Nil(t, recorder.ContinueRead(&pb.Request{}, 8))
			require.Same(t, trace, recorder.ContinueWrite(request.Write, 7))
		})
		require.Nil(t, recorder.ContinueWrite(request.Write, 8))
		trace.BeginStageAt(WriteCommit, arrivalTime) // This precedes the start of WriteBatch.
		trace.BeginStageAt(WriteApply, arrivalTime+59*time.Second)
		clock.now = arrivalTime + time.Minute
		require.Equal(t, time.Minute, recorder.FinishTrace(trace, "write", pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "a secret key")))
		require.Contains(t, output.String(), `msg="slow request" operation=write duration=1m0s queue=1ms coordinate=0s write_batch=0s `+
			"write_commit=58.999s write_apply=1s shard_id=7 code=ERROR_CODE_ABORTED\n")

		_, sum, cumulativeCounts := recorder.Histograms[Queue].GetCounts()
		require.InDelta(t, 0.001, sum, 1e-12)
		require.Equal(t, []uint64{0, 1, 1}, []uint64{cumulativeCounts[0.0005], cumulativeCounts[0.001], cumulativeCounts[2.048]})
		count, sum, cumulativeCounts := recorder.Histograms[WriteCommit].GetCounts()
		require.InDelta(t, 58.999, sum, 1e-9)
		require.Equal(t, []uint64{0, 1}, []uint64{cumulativeCounts[2.048], count})
	}
}

func TestSlowLogBoundsItsRateAndCountsTheOmittedRequests(t *testing.T) {
	recorder, clock, output := newLoggingRecorder(time.Second)
	clock.now = time.Second
	for range 1000 {
		recorder.FinishTrace(&Trace{}, "get", nil)
	}
	require.Equal(t, maxBurstLineCount, strings.Count(output.String(), "\n"))
	clock.now += time.Second
	recorder.FinishTrace(&Trace{}, "get", nil)
	require.Contains(t, output.String(), "duration=2s queue=2s omitted_count=990\n")
}

func TestThresholdOfZeroLogsNothing(t *testing.T) {
	recorder, clock, output := newLoggingRecorder(0)
	clock.now = time.Hour
	recorder.FinishTrace(&Trace{}, "get", nil)
	require.Empty(t, output.String())
}

func BenchmarkTraceRead(b *testing.B) {
	recorder, _, _ := newLoggingRecorder(time.Second)
	trace, request := &Trace{}, &pb.Request{}
	b.ReportAllocs()
	for b.Loop() {
		traceRead(recorder, trace, request)
	}
}
