package server

import (
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// maxUnsentResponseCount stops a stream from receiving while its client does not read.
	maxUnsentResponseCount = 1 << 16
	// responseBatchBytes bounds a batch of more than one response, well below the 4 MiB that
	// gRPC clients accept by default.
	responseBatchBytes = 256 << 10
	// A stream whose sender has needed over maxSendTime for one list of responses queues at most
	// maxSlowStreamBytes of rows. Its writes' responses wait behind them, and the budget is shared.
	maxSendTime        = 250 * time.Millisecond
	maxSlowStreamBytes = 1 << 20
)

// completion is a response that waits to be sent.
type completion struct {
	response  *pb.Response
	tag       uint64
	startTime time.Duration
	// rowBytes is the size of a read's result, which is charged to the response budget.
	rowBytes  int64
	operation operation
	// isExclusive is set if nothing else references the response, as for a direct request.
	isExclusive bool
}

// clientStream serves one Stream call. One goroutine receives, and posts each batch to the loop
// as one callback. Another sends all the responses that have accumulated as one batch.
type clientStream struct {
	server     *Server
	grpcStream grpc.ServerStream
	caller     Caller

	mutex sync.Mutex
	// canSend wakes the sender, and canReceive the receiver.
	canSend, canReceive sync.Cond
	completions         []completion
	// queuedRowBytes is the sum of the completions' rowBytes.
	queuedRowBytes int64
	// sendStartTime is when the sender took the responses that it is sending, or zero.
	sendStartTime time.Duration
	// unansweredCount is the number of received requests that have no completion yet.
	unansweredCount int
	// receiveError is io.EOF once the client has sent its last request.
	receiveError error
	isClosed     bool

	// batch and responses are reused by the sender.
	batch     pb.ResponseBatch
	responses []pb.Response
}

// Stream implements pb.KeyValueServer.
func (service *keyValueService) Stream(grpcStream grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	stream := &clientStream{server: service.server, grpcStream: grpcStream, caller: getCaller(grpcStream.Context())}
	stream.canSend.L, stream.canReceive.L = &stream.mutex, &stream.mutex
	go func() {
		// The receiver ends with the stream, which returning from this method cancels.
		err := stream.receiveRequests()
		stream.mutex.Lock()
		stream.receiveError = err
		stream.mutex.Unlock()
		stream.canSend.Signal()
	}()
	defer stream.close()
	return stream.sendResponses()
}

func (stream *clientStream) receiveRequests() error {
	type admittedRequest struct {
		request *pb.Request
		respond func(*pb.Response)
	}
	server := stream.server
	for {
		var batch pb.RequestBatch
		if err := stream.grpcStream.RecvMsg(&batch); err != nil {
			return err
		}
		stream.mutex.Lock()
		for len(stream.completions) >= maxUnsentResponseCount && !stream.isClosed {
			stream.canReceive.Wait()
		}
		stream.unansweredCount += len(batch.Requests)
		stream.mutex.Unlock()

		startTime := server.getUptime()
		admitted := make([]admittedRequest, 0, len(batch.Requests))
		for _, request := range batch.Requests {
			tag, operation, isDirect := request.Tag, getOperation(request), request.Direct
			chargedBytes, failure := server.admitRequest(stream.caller, request)
			if failure != nil {
				stream.complete(completion{response: &pb.Response{Error: failure}, tag: tag, startTime: startTime, operation: operation})
				continue
			}
			admitted = append(admitted, admittedRequest{request, func(response *pb.Response) {
				server.requestBudget.release(chargedBytes)
				stream.complete(completion{response: response, tag: tag, startTime: startTime, operation: operation, isExclusive: isDirect})
			}})
		}
		server.loop.PostRequests(len(admitted), func() {
			for _, entry := range admitted {
				server.serve(entry.request, entry.respond)
			}
		})
	}
}

// complete queues a response. It may run on any goroutine, and never blocks.
func (stream *clientStream) complete(result completion) {
	result.rowBytes = int64(len(result.response.GetScan().GetEncodedRows()) + len(result.response.GetGet().GetRow().GetValue()))
	budget := &stream.server.responseBudget
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.unansweredCount--
	if stream.isClosed {
		return
	}
	// Clients that do not read can exhaust the budget, so any stream may queue one response beyond it.
	if len(stream.completions) == 0 {
		budget.usedBytes.Add(result.rowBytes)
	} else if result.rowBytes > 0 && stream.isBacklogged() {
		result.rowBytes, result.response = 0, &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the connection carries rows more slowly than they are requested: %d bytes are unsent", stream.queuedRowBytes)}
	} else if result.rowBytes > 0 && !budget.tryAcquire(result.rowBytes) {
		result.rowBytes, result.response = 0, &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the unsent responses of this node reach its limit of %d bytes", budget.limitBytes)}
	}
	stream.completions = append(stream.completions, result)
	stream.queuedRowBytes += result.rowBytes
	// Under load, a write's response waits for a read's or for the next cycle, to share its packet.
	if loop := stream.server.loop; result.response.Write == nil || loop.GetPacedInterval() == 0 {
		stream.canSend.Signal()
	} else if len(stream.completions) == 1 {
		loop.Post(stream.canSend.Signal)
	}
}

// isBacklogged reports whether the stream takes no more rows. The caller holds mutex.
func (stream *clientStream) isBacklogged() bool {
	return stream.queuedRowBytes > maxSlowStreamBytes && stream.sendStartTime != 0 && stream.server.getUptime()-stream.sendStartTime > maxSendTime
}

func (stream *clientStream) sendResponses() error {
	var completions []completion
	for {
		stream.mutex.Lock()
		stream.sendStartTime = 0
		for len(stream.completions) == 0 {
			if err := stream.receiveError; err != nil && !errors.Is(err, io.EOF) {
				stream.mutex.Unlock()
				return err
			} else if err != nil && stream.unansweredCount == 0 {
				stream.mutex.Unlock()
				return nil
			}
			stream.canSend.Wait()
		}
		completions, stream.completions = stream.completions, completions[:0]
		stream.queuedRowBytes, stream.sendStartTime = 0, stream.server.getUptime()
		stream.canReceive.Signal()
		stream.mutex.Unlock()

		err := stream.sendCompletions(completions)
		stream.releaseCompletions(completions)
		if err != nil {
			return err
		}
	}
}

func (stream *clientStream) sendCompletions(completions []completion) error {
	if len(stream.responses) < len(completions) {
		stream.responses = make([]pb.Response, 2*len(completions))
	}
	defer clear(stream.responses[:len(completions)])
	now := stream.server.getUptime()
	batch, batchBytes := &stream.batch, int64(0)
	batch.Responses = batch.Responses[:0]
	batch.BatchIntervalMicroseconds = uint32(stream.server.loop.GetPacedInterval().Microseconds())
	for index := range completions {
		result := &completions[index]
		stream.server.metrics.recordRequest(result.operation, result.response.Error, now-result.startTime)
		responseBytes := result.rowBytes + 64 + int64(result.response.Error.SizeVT())
		if batchBytes > 0 && batchBytes+responseBytes > responseBatchBytes {
			if err := stream.grpcStream.SendMsg(batch); err != nil {
				return err
			}
			batch.Responses, batchBytes = batch.Responses[:0], 0
		}
		// The response is copied, because the node may pass the same one to several requests.
		source, tagged := result.response, &stream.responses[index]
		tagged.Tag, tagged.Error, tagged.Write = result.tag, source.Error, source.Write
		tagged.Get, tagged.Scan, tagged.GetTimestamp = source.Get, source.Scan, source.GetTimestamp
		batch.Responses, batchBytes = append(batch.Responses, tagged), batchBytes+responseBytes
	}
	return stream.grpcStream.SendMsg(batch)
}

func (stream *clientStream) releaseCompletions(completions []completion) {
	var rowBytes int64
	for index := range completions {
		rowBytes += completions[index].rowBytes
		if completions[index].isExclusive {
			shard.RecycleResponse(completions[index].response)
		}
	}
	stream.server.responseBudget.release(rowBytes)
	clear(completions)
}

func (stream *clientStream) close() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.isClosed = true
	stream.releaseCompletions(stream.completions)
	stream.completions = nil
	stream.canReceive.Signal()
}
