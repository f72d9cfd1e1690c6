package stagetrace

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// SamplePeriod is the number of requests for each one in the histograms. It is prime, so that no short cycle of operations aliases with it.
const SamplePeriod = 31

// Clock is a part of env.Loop.
type Clock interface {
	GetMonotonicTime() time.Duration
	GetCycleTime() time.Duration
}

// Recorder follows the requests of one node.
type Recorder struct {
	// Histograms has the stages of the sampled requests.
	Histograms [StageCount]Histogram
	// SlowLog may be nil. It is set before the loop runs.
	SlowLog *SlowLog
	clock   Clock

	// Workers read the fields above, and the loop writes those below for each request.
	_         [64]byte
	skipCount int
	// servedTrace and servedRequest are set during ServeRequest.
	servedTrace   *Trace
	servedRequest *pb.Request
}

// NewRecorder returns a Recorder without a SlowLog.
func NewRecorder(clock Clock) *Recorder { return &Recorder{clock: clock} }

// ServeRequest begins the stage Coordinate, and calls serve. A replica that gets request before serve returns continues the trace,
// so the layers between them need not pass it. Only the loop may call it.
func (recorder *Recorder) ServeRequest(trace *Trace, request *pb.Request, serve func()) {
	if recorder.skipCount--; recorder.skipCount < 0 {
		recorder.skipCount, trace.isSampled = SamplePeriod-1, true
	}
	recorder.BeginStage(trace, Coordinate)
	recorder.servedTrace, recorder.servedRequest = trace, request
	serve()
	recorder.servedTrace, recorder.servedRequest = nil, nil
}

// ContinueWrite begins the stage WriteBatch and returns the trace if ServeRequest is serving write. Otherwise it returns nil.
func (recorder *Recorder) ContinueWrite(write *pb.WriteRequest, shardID identity.ShardID) *Trace {
	if recorder.servedRequest == nil || recorder.servedRequest.Write != write {
		return nil
	}
	return recorder.takeTrace(WriteBatch, shardID)
}

// ContinueRead is ContinueWrite for the stage ReadConfirm.
func (recorder *Recorder) ContinueRead(request *pb.Request, shardID identity.ShardID) *Trace {
	if recorder.servedRequest != request {
		return nil
	}
	return recorder.takeTrace(ReadConfirm, shardID)
}

func (recorder *Recorder) takeTrace(stage Stage, shardID identity.ShardID) *Trace {
	trace := recorder.servedTrace
	trace.shardID, recorder.servedRequest = shardID, nil
	recorder.BeginStage(trace, stage)
	return trace
}

// BeginStage is Trace.BeginStageAt for the loop. Outside the sample it reads no clock, and uses the start of the cycle.
func (recorder *Recorder) BeginStage(trace *Trace, stage Stage) {
	switch {
	case trace == nil:
	case trace.isSampled:
		trace.BeginStageAt(stage, recorder.clock.GetMonotonicTime())
	default:
		trace.BeginStageAt(stage, recorder.clock.GetCycleTime())
	}
}

// FinishTrace ends the current stage, and returns the request's duration. failure may be nil. Any goroutine may call it.
func (recorder *Recorder) FinishTrace(trace *Trace, operation string, failure *pb.Error) time.Duration {
	endTime := recorder.clock.GetMonotonicTime()
	if trace.isSampled {
		for stage, duration := range trace.listStages(endTime) {
			recorder.Histograms[stage].RecordDuration(duration)
		}
	}
	if log := recorder.SlowLog; log != nil && endTime-trace.ArrivalTime >= log.threshold {
		log.logRequest(trace, endTime, operation, failure.GetCode())
	}
	return endTime - trace.ArrivalTime
}
