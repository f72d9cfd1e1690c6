package data

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/metrics"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// responseBatchBytes bounds a batch of more than one response, well below the 4 MiB that
// gRPC clients accept by default.
const responseBatchBytes = 256 << 10

// streamTransport carries the batches of a clientStream.
type streamTransport interface {
	// requestSend reports a queued response, under the stream's mutex. isFlushCertain is set if the
	// caller is the loop or a read task.
	requestSend(isFlushCertain bool)
	// resumeReceiving runs on the loop when the stream may have credit again.
	resumeReceiving()
}

// clientStream admits the requests of one stream of batches, and queues their responses. Whatever produces
// a response also encodes it, while it is in that core's cache.
type clientStream struct {
	server    *Server
	transport streamTransport
	caller    guard.Caller

	source      admission.Source
	account     guard.ResponseAccount
	needsCredit atomic.Bool
	scans       scanQueue
	// retainedBytes is the stream's part of retainedInputBudget.
	retainedBytes atomic.Int64

	mutex sync.Mutex
	// batches wait to be sent.
	batches []*responseBatch
	// inlineBatches is the first array of batches, which then costs no cache miss.
	inlineBatches [1]*responseBatch
	// unansweredCount decreases, and isClosed changes, only under mutex.
	unansweredCount atomic.Int64
	isClosed        atomic.Bool
}

// streamCall is a request that has no response yet.
type streamCall struct {
	stream *clientStream
	// request is nil once it is served.
	request      *pb.Request
	tag          uint64
	trace        stagetrace.Trace
	chargedBytes int64
	ticket       admission.Ticket
	// scanLease is zero unless the call is a long scan.
	scanLease lease
	operation metrics.Operation
	// isDirect implies that nothing else references the response.
	isDirect bool
}

func (stream *clientStream) initialize(server *Server, caller guard.Caller, transport streamTransport) {
	stream.server, stream.caller, stream.transport = server, caller, transport
	stream.batches, stream.source.ID = stream.inlineBatches[:0], guard.NewConnectionID()
	stream.scans.initialize(server.Loop, stream.getScanLimit)
	stream.scans.pageBytes.Store(initialPageBytes)
}

// postRequests admits the requests of an encoded batch while the stream has credit, and returns the rest.
// It may wait for memory, so the loop must not call it.
func (stream *clientStream) postRequests(batch []byte) (rest []byte, err error) {
	deadline, messageBytes := stream.server.GetUptime()+guard.MaxBudgetWait, len(batch)
	for len(batch) > 0 && err == nil && !stream.isClosed.Load() {
		if !stream.hasCredit() {
			return batch, stream.retainInput(messageBytes)
		}
		batch, err = stream.admitRequests(batch, deadline)
	}
	stream.releaseInput()
	return nil, err
}

// admitRequests posts or refuses the first requests of an encoded batch, and returns the rest. Each is
// charged before the next is decoded. Only the first may wait for memory, until the uptime deadline.
func (stream *clientStream) admitRequests(batch []byte, deadline time.Duration) (rest []byte, err error) {
	server, startTime := stream.server, stream.server.Loop.GetMonotonicTime()
	var calls []*streamCall
	for count := 0; len(batch) > 0 && count < maxDecodedRequestCount && err == nil; count++ {
		var message []byte
		if message, rest, err = cutRequest(batch); message == nil {
			batch = nil
			break
		}
		if count > 0 && len(message) > guard.MaxUncountedBytes && isLargeRequest(message) {
			break
		}
		var call *streamCall
		if call, err = stream.admitMessage(message, startTime, deadline); call != nil {
			calls = append(calls, call)
		}
		batch = rest
	}
	server.Loop.Post(func() { server.startCalls(calls, startTime) })
	return batch, err
}

// isLargeRequest reports whether ReserveMemory may wait for an encoded Request.
func isLargeRequest(message []byte) bool {
	byteCount, _ := guard.EstimateDecodedBytes((*pb.Request)(nil), message)
	return byteCount > guard.MaxSmallRequestBytes
}

// admitMessage returns the call of an encoded request, or queues its refusal and returns nil. It fails if message is malformed.
// startTime is a monotonic time of the loop, and deadline an uptime.
func (stream *clientStream) admitMessage(message []byte, startTime, deadline time.Duration) (*streamCall, error) {
	server, call := stream.server, &streamCall{stream: stream, trace: stagetrace.Trace{ArrivalTime: startTime}}
	reservedBytes, failure := server.Budgets.ReserveMemory(stream.caller.Name, (*pb.Request)(nil), message, deadline)
	var err error
	if failure != nil {
		call.tag, call.operation, err = decodeEnvelope(message)
	} else if call.request, err = decodeRequest(message); err == nil {
		call.tag, call.operation, call.isDirect = call.request.Tag, metrics.GetOperation(call.request), call.request.Direct
		call.chargedBytes, failure = server.admitRequest(stream.caller, call.request, reservedBytes)
		call.trace.RecordCaller(stream.caller.Name, call.request.Write.GetId())
	}
	if err != nil {
		server.Budgets.ReleaseRequest(reservedBytes)
		return nil, err
	}
	if stream.unansweredCount.Add(1); failure != nil {
		call.queueResponse(&pb.Response{Error: failure})
		call = nil
	}
	return call, nil
}

// queueResponse may run on any goroutine, and never blocks.
func (call *streamCall) queueResponse(response *pb.Response) {
	stream, server, rowBytes := call.stream, call.stream.server, getRowBytes(response)
	server.Budgets.ReleaseRequest(call.chargedBytes)
	server.admission.FinishRequest(call.ticket)
	if call.scanLease != 0 {
		defer stream.finishScan(call.scanLease, rowBytes) // The page is charged by then.
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.unansweredCount.Add(-1); stream.isClosed.Load() {
		return
	}
	if failure := server.Budgets.Responses.CheckRows(&stream.account, rowBytes); failure != nil {
		rowBytes, response = 0, &pb.Response{Error: failure}
	}
	server.recordRequest(&call.trace, call.operation, response.Error)

	if count := len(stream.batches); count == 0 || !stream.batches[count-1].hasSpace(rowBytes) {
		stream.batches = append(stream.batches, newResponseBatch())
	}
	isLocalRead := call.isDirect && (response.Scan != nil || response.Get != nil)
	server.Budgets.Responses.ChargeBytes(&stream.account, stream.batches[len(stream.batches)-1].addResponse(call.tag, response, call.isDirect))
	if credit := server.admission.GetCredit(&stream.source); credit > 0 {
		stream.addCredit(credit)
	}
	if isLocalRead && !server.unflushed.hasReads.Load() {
		server.unflushed.hasReads.Store(true)
	}
	stream.transport.requestSend(isLocalRead)
}

// queueMessage queues an encoded message that is no ResponseBatch, on the loop.
func (stream *clientStream) queueMessage(encoded []byte) {
	batch := newResponseBatch()
	batch.fields, batch.byteCount, batch.isSealed = append(batch.fields, encoded...), len(encoded), true
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.batches = append(stream.batches, batch)
	stream.server.Budgets.Responses.ChargeBytes(&stream.account, batch.byteCount)
	stream.transport.requestSend(true)
}

// discardResponses closes the stream. The transport releases the batches that it has taken.
func (stream *clientStream) discardResponses() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.isClosed.Store(true)
	stream.releaseInput()
	for _, batch := range stream.batches {
		stream.releaseBytes(batch.byteCount)
	}
	stream.batches = nil
}
