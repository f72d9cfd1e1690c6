package data

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/prefetch"
)

// stageGroupSize is the number of connections or calls whose state fits in the processor's first cache.
const stageGroupSize = 12

// loopStages visits a cycle's connections in groups. With hundreds of them, none is in the processor's cache, and the
// cache misses of a group overlap. It belongs to the loop. See journal/staged-requests.md.
type loopStages struct {
	readableConnections []*framedConnection
	answeredWrites      []answeredWrite
	// encodeResponsesFunc is bound once, to avoid an allocation in each cycle.
	encodeResponsesFunc func()
}

type answeredWrite struct {
	call     *streamCall
	response *pb.Response
}

// receiveRequests reads the readable connections, and starts their requests.
func (stages *loopStages) receiveRequests() {
	for group := range slices.Chunk(stages.readableConnections, stageGroupSize) {
		for _, connection := range group {
			prefetch.LoadValue(connection)
		}
		for _, connection := range group {
			prefetch.LoadValue(connection.socket)
		}
		for _, connection := range group {
			connection.resumeReceiving()
		}
	}
	stages.readableConnections = clearSlice(stages.readableConnections)
}

// newWriteResponder returns the responder of a write that is answered on the loop.
func (server *Server) newWriteResponder(call *streamCall) func(*pb.Response) {
	return func(response *pb.Response) {
		stages := &server.stages
		stages.answeredWrites = append(stages.answeredWrites, answeredWrite{call, response})
		if len(stages.answeredWrites) == 1 {
			server.Loop.Defer(env.PhaseSend, stages.encodeResponsesFunc)
		}
	}
}

// encodeResponses queues the responses to the cycle's writes on their streams.
func (stages *loopStages) encodeResponses() {
	for group := range slices.Chunk(stages.answeredWrites, stageGroupSize) {
		for _, answered := range group {
			prefetch.LoadValue(answered.call.stream)
		}
		for _, answered := range group {
			answered.call.queueResponse(answered.response)
		}
	}
	stages.answeredWrites = clearSlice(stages.answeredWrites)
}

func clearSlice[Element any](elements []Element) []Element {
	clear(elements)
	return elements[:0]
}
