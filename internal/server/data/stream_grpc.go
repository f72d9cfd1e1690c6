package data

import (
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// grpcStream is a clientStream on gRPC, which needs one goroutine that receives and one that sends.
type grpcStream struct {
	clientStream
	messages   grpc.ServerStream
	connection *guard.MeteredConnection
	// canSend wakes the sender, and canReceive the receiver. Both use the stream's mutex.
	canSend, canReceive sync.Cond
	// receiveError is io.EOF once the client has sent its last request.
	receiveError error
}

// Stream implements pb.KeyValueServer.
func (service *keyValueService) Stream(messages grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	stream := &grpcStream{messages: messages, connection: guard.GetConnection(messages.Context())}
	stream.initialize(service.server, guard.GetCaller(messages.Context()), stream)
	stream.canSend.L, stream.canReceive.L = &stream.mutex, &stream.mutex
	go func() {
		// The receiver ends with the stream, which returning from this method cancels.
		err := stream.receiveRequests()
		stream.mutex.Lock()
		stream.receiveError = err
		stream.mutex.Unlock()
		stream.canSend.Signal()
	}()
	defer stream.resumeReceiving()
	defer stream.discardResponses()
	return stream.sendResponses()
}

func (stream *grpcStream) requestSend(bool) {
	stream.canSend.Signal()
	stream.server.Loop.RequestYield()
}

func (stream *grpcStream) resumeReceiving() {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.canReceive.Signal()
}

func (stream *grpcStream) receiveRequests() error {
	for stream.waitForCredit() {
		var batch guard.EncodedMessage
		if err := stream.messages.RecvMsg(&batch); err != nil {
			return err
		}
		rest, err := stream.postRequests(batch)
		stream.connection.RecordMessage(len(batch)) // A client that does not read may hold no slot.
		for err == nil && len(rest) > 0 && stream.waitForCredit() {
			rest, err = stream.postRequests(rest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForCredit reports whether the stream is open.
func (stream *grpcStream) waitForCredit() bool {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for !stream.isClosed.Load() && !stream.hasCredit() {
		stream.canReceive.Wait()
	}
	return !stream.isClosed.Load()
}

// waitForBatches exchanges the queued batches for spare. It returns none once the stream has ended.
func (stream *grpcStream) waitForBatches(spare []*responseBatch) ([]*responseBatch, error) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for len(stream.batches) == 0 {
		if err := stream.receiveError; err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		} else if err != nil && stream.unansweredCount.Load() == 0 {
			return nil, nil
		}
		stream.canSend.Wait()
	}
	spare, stream.batches = stream.batches, spare[:0]
	return spare, nil
}

func (stream *grpcStream) sendResponses() (err error) {
	var batches []*responseBatch
	for err == nil {
		if batches, err = stream.waitForBatches(batches); len(batches) == 0 {
			break
		}
		for _, batch := range batches {
			byteCount := batch.byteCount
			if err == nil {
				err = stream.sendBatch(batch)
			}
			stream.releaseBytes(byteCount)
		}
		clear(batches)
	}
	return err
}

// sendBatch returns once gRPC has queued batch, which it then recycles.
func (stream *grpcStream) sendBatch(batch *responseBatch) error {
	parts := batch.appendMessage(make([][]byte, 0, 2*len(batch.references)+1))
	parts[0] = parts[0][framed.HeaderBytes:]
	message := make(mem.BufferSlice, len(parts), len(parts)+1)
	for index, part := range parts {
		message[index] = mem.SliceBuffer(part)
	}
	return stream.connection.SendMessage(stream.messages, message, batch.recycle)
}
