package server

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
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

// streamCall is what a response needs to know about its request.
type streamCall struct {
	tag       uint64
	startTime time.Duration
	operation operation
	// isDirect implies that nothing else references the response.
	isDirect bool
}

// clientStream serves one stream of batches. One goroutine receives, and posts each batch to the loop
// as one callback. Whatever produces a response also encodes it, while it is in that core's cache.
// Another goroutine sends the batches that have accumulated.
type clientStream struct {
	server    *Server
	transport streamTransport
	caller    Caller
	// admitted is an empty list that the receiver reuses.
	admitted []admittedRequest

	mutex sync.Mutex
	// canSend wakes the sender, and canReceive the receiver.
	canSend, canReceive sync.Cond
	// batches hold the queuedCount responses that wait to be sent.
	batches     []responseBatch
	queuedCount int
	// queuedRowBytes is the size of their rows, which is charged to the response budget.
	queuedRowBytes int64
	// sendStartTime is when the sender took the responses that it is sending, or zero.
	sendStartTime time.Duration
	// unansweredCount is the number of received requests that have no response yet. It is exact once the receiver has ended.
	unansweredCount int
	// receiveError is io.EOF once the client has sent its last request.
	receiveError error
	isClosed     bool
	// isUnflushed is set while the stream is in the server's unflushedStreams.
	isUnflushed bool
}

func (server *Server) serveStream(transport streamTransport, caller Caller) error {
	stream := &clientStream{server: server, transport: transport, caller: caller}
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

// admittedRequest waits for the loop.
type admittedRequest struct {
	request *pb.Request
	respond func(*pb.Response)
}

func (stream *clientStream) receiveRequests() error {
	for stream.waitForSender() {
		batch, finishMessage, err := stream.transport.receiveBatch()
		if err != nil {
			return err
		}
		deadline := stream.server.getUptime() + maxBudgetWait
		for err == nil && len(batch) > 0 {
			if batch, err = stream.admitRequests(batch, deadline); len(batch) > 0 && stream.isSenderBehind() {
				finishMessage() // A client that does not read may hold no slot.
				if finishMessage = func() {}; !stream.waitForSender() {
					return nil
				}
			}
		}
		if finishMessage(); err != nil {
			return err
		}
	}
	return nil
}

func (stream *clientStream) isSenderBehind() bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return stream.queuedCount >= maxUnsentResponseCount || stream.isClosed
}

// waitForSender waits while too many responses are unsent, and reports whether the stream is open.
func (stream *clientStream) waitForSender() bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for stream.queuedCount >= maxUnsentResponseCount && !stream.isClosed {
		stream.canReceive.Wait()
	}
	return !stream.isClosed
}

// admitRequests posts or refuses the first requests of an encoded batch, and returns the rest. Each is
// charged before the next is decoded. Only the first may wait for memory, until the uptime deadline.
func (stream *clientStream) admitRequests(batch []byte, deadline time.Duration) (rest []byte, err error) {
	server, startTime := stream.server, stream.server.getUptime()
	admitted, count := stream.admitted, 0
	for ; len(batch) > 0 && count < maxDecodedRequestCount; count++ {
		var message []byte
		if message, rest, err = cutRequest(batch); message == nil {
			batch = nil
			break
		}
		if count > 0 && len(message) > maxUncountedBytes && isLargeRequest(message) {
			break
		}
		if admitted, err = stream.admitMessage(admitted, message, startTime, deadline); err != nil {
			break
		}
		batch = rest
	}
	stream.mutex.Lock()
	stream.unansweredCount += count
	stream.mutex.Unlock()
	posted := slices.Clone(admitted)
	clear(admitted)
	stream.admitted = admitted[:0]
	server.loop.Post(func() {
		queueTime := server.getUptime() - startTime
		for _, entry := range posted {
			server.loop.CountRequest()
			entry.request.ShortenCutoffTimeout(queueTime)
			server.serve(entry.request, entry.respond)
		}
	})
	return batch, err
}

// isLargeRequest reports whether reserveMemory may wait for an encoded Request.
func isLargeRequest(message []byte) bool {
	byteCount, _ := estimateDecodedBytes((*pb.Request)(nil), message)
	return byteCount > maxSmallRequestBytes
}

// admitMessage appends an encoded request to admitted, or answers it with its refusal. It fails if message is malformed.
func (stream *clientStream) admitMessage(admitted []admittedRequest, message []byte, startTime, deadline time.Duration) ([]admittedRequest, error) {
	reservedBytes, failure := stream.server.reserveMemory((*pb.Request)(nil), message, deadline)
	if failure != nil {
		tag, kind, err := decodeEnvelope(message)
		if err == nil {
			stream.queueResponse(streamCall{tag: tag, startTime: startTime, operation: kind}, &pb.Response{Error: failure})
		}
		return admitted, err
	}
	request, err := decodeRequest(message)
	if err != nil {
		stream.server.releaseRequest(reservedBytes)
		return admitted, err
	}
	call := streamCall{tag: request.Tag, startTime: startTime, operation: getOperation(request), isDirect: request.Direct}
	chargedBytes, failure := stream.server.admitRequest(stream.caller, request, reservedBytes)
	if failure != nil {
		stream.queueResponse(call, &pb.Response{Error: failure})
		return admitted, nil
	}
	return append(admitted, admittedRequest{request, func(response *pb.Response) {
		stream.server.releaseRequest(chargedBytes)
		stream.queueResponse(call, response)
	}}), nil
}

// queueResponse may run on any goroutine, and never blocks.
func (stream *clientStream) queueResponse(call streamCall, response *pb.Response) {
	server := stream.server
	rowBytes := int64(len(response.Scan.GetEncodedRows()) + len(response.Get.GetRow().GetValue()))
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.unansweredCount--
	if stream.isClosed {
		return
	}
	if failure := stream.chargeRows(rowBytes); failure != nil {
		rowBytes, response = 0, &pb.Response{Error: failure}
	}
	latency := server.getUptime() - call.startTime
	server.metrics.recordRequest(call.operation, response.Error, latency)
	// Under load, responses wait for the end of a read task or for the next cycle, to share a packet.
	isTaskResult := call.isDirect && (response.Scan != nil || response.Get != nil)
	mayWait := (isTaskResult || response.Write != nil) && server.loop.GetPacedInterval() != 0

	if count := len(stream.batches); count == 0 || stream.batches[count-1].byteCount+int(rowBytes) > responseBatchBytes {
		stream.batches = append(stream.batches, newResponseBatch())
	}
	stream.batches[len(stream.batches)-1].addResponse(call.tag, response, call.isDirect)
	stream.queuedCount++
	stream.queuedRowBytes += rowBytes
	if !mayWait {
		stream.canSend.Signal()
		return
	}
	if stream.queuedCount == 1 {
		server.loop.Post(stream.wakeSender)
	}
	if isTaskResult && !stream.isUnflushed {
		stream.isUnflushed = true
		server.unflushedStreams.addStream(stream)
	}
}

// chargeRows charges a read's result to the response budget, or refuses it. The caller holds mutex.
func (stream *clientStream) chargeRows(rowBytes int64) *pb.Error {
	switch budget := &stream.server.responseBudget; {
	case rowBytes == 0:
	case stream.queuedCount == 0: // Clients that do not read can exhaust the budget, so any stream may queue one response beyond it.
		budget.usedBytes.Add(rowBytes)
	case stream.isBacklogged():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the connection carries rows more slowly than they are requested: %d bytes are unsent", stream.queuedRowBytes)
	case !budget.tryAcquire(rowBytes):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the unsent responses of this node reach its limit of %d bytes", budget.limitBytes)
	}
	return nil
}

func (stream *clientStream) wakeSender() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.isUnflushed = false
	if stream.queuedCount > 0 {
		stream.canSend.Signal()
	}
}

// isBacklogged reports whether the stream takes no more rows. The caller holds mutex.
func (stream *clientStream) isBacklogged() bool {
	return stream.queuedRowBytes > maxSlowStreamBytes && stream.sendStartTime != 0 && stream.server.getUptime()-stream.sendStartTime > maxSendTime
}

func (stream *clientStream) sendResponses() error {
	var batches []responseBatch
	for {
		stream.mutex.Lock()
		stream.sendStartTime = 0
		for stream.queuedCount == 0 {
			if err := stream.receiveError; err != nil && !errors.Is(err, io.EOF) {
				stream.mutex.Unlock()
				return err
			} else if err != nil && stream.unansweredCount == 0 {
				stream.mutex.Unlock()
				return nil
			}
			stream.canSend.Wait()
		}
		rowBytes := stream.queuedRowBytes
		batches, stream.batches = stream.batches, batches[:0]
		stream.queuedCount, stream.queuedRowBytes, stream.sendStartTime = 0, 0, stream.server.getUptime()
		stream.canReceive.Signal()
		stream.mutex.Unlock()

		var err error
		for index := 0; index < len(batches) && err == nil; index++ {
			err = stream.transport.sendBatch(batches[index].finishMessage(uint64(0)))
		}
		clear(batches)
		stream.server.responseBudget.release(rowBytes)
		if err != nil {
			return err
		}
	}
}

func (stream *clientStream) close() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.isClosed, stream.batches = true, nil
	stream.server.responseBudget.release(stream.queuedRowBytes)
	stream.canReceive.Signal()
}
