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
	receiveTaskCount    int
	// shouldDelegate is Server.shouldDelegateReceiving, except in tests.
	shouldDelegate func([]*framedConnection) bool
	// encodeResponsesFunc is bound once, to avoid an allocation in each cycle.
	encodeResponsesFunc func()
}

type answeredWrite struct {
	call     *streamCall
	response *pb.Response
}

// receiveRequests reads the readable connections and starts their requests, or leaves that to tasks.
func (server *Server) receiveRequests() {
	connections := server.stages.readableConnections
	if server.stages.shouldDelegate(connections) {
		server.delegateReceiving(connections)
	} else {
		visitConnections(connections, (*framedConnection).resumeReceiving)
	}
	server.stages.readableConnections = clearSlice(connections)
}

func (server *Server) shouldDelegateReceiving(connections []*framedConnection) bool {
	if server.unflushed.executor == nil || !server.Loop.ShouldDelegate() {
		return false
	}
	weight := 0
	for _, connection := range connections {
		if connection.isInTask {
			continue
		}
		if weight += connection.weight; weight >= minDelegatedWeight {
			return true
		}
	}
	return false
}

func visitConnections(connections []*framedConnection, visit func(*framedConnection)) {
	for group := range slices.Chunk(connections, stageGroupSize) {
		for _, connection := range group {
			prefetch.LoadValue(connection)
		}
		for _, connection := range group {
			prefetch.LoadValue(connection.socket)
		}
		for _, connection := range group {
			visit(connection)
		}
	}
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
