package data

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/prefetch"
)

// startCalls runs on the loop, for calls that another goroutine has admitted since the monotonic time startTime.
func (server *Server) startCalls(calls []*streamCall, startTime time.Duration) {
	queueTime := server.Loop.GetMonotonicTime() - startTime
	for group := range slices.Chunk(calls, stageGroupSize) {
		prefetchCalls(group)
		for _, call := range group {
			call.request.ShortenCutoffTimeout(queueTime)
			call.start()
		}
	}
}

// prefetchCalls overlaps the cache misses of requests that another core has decoded, or that have waited.
func prefetchCalls(calls []*streamCall) {
	const maxPrefetchedMutations = 2
	for _, call := range calls {
		prefetch.LoadValue(call)
	}
	for _, call := range calls {
		prefetch.LoadValue(call.request)
	}
	for _, call := range calls {
		prefetch.LoadValue(call.request.Write)
		prefetch.LoadValue(call.request.Scan)
	}
	for _, call := range calls {
		mutations := call.request.Write.GetMutations()
		for _, mutation := range mutations[:min(len(mutations), maxPrefetchedMutations)] {
			prefetch.LoadSlice(mutation.Key)
		}
		prefetch.LoadSlice(call.request.Scan.GetSpan().GetStart())
	}
}

// start runs on the loop.
func (call *streamCall) start() {
	call.stream.server.Loop.CountRequest()
	if admission.IsLongScan(call.request) {
		call.stream.queueScan(call)
	} else {
		call.startOrEnqueue()
	}
}

func (call *streamCall) startOrEnqueue() {
	if controller := call.stream.server.admission; controller.TryStart(&call.ticket, call.request, call.chargedBytes) {
		call.serveRequest()
	} else {
		controller.Enqueue(call, &call.stream.source, &call.ticket, call.request, call.chargedBytes)
	}
}

// Resume implements admission.Waiter. A request whose caller has gone does not run.
func (call *streamCall) Resume(refusal *pb.Response) {
	switch stream := call.stream; {
	case refusal != nil:
		call.queueResponse(refusal)
	case stream.isClosed.Load():
		call.queueResponse(newAbandonedResponse())
	default:
		call.serveRequest()
	}
}

func newAbandonedResponse() *pb.Response {
	return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the caller cancelled the request before it started")}
}

func (call *streamCall) serveRequest() {
	server, request := call.stream.server, call.request
	if call.request = nil; request.Write != nil && call.isDirect && !request.Write.IsPurge() {
		server.serveTraced(&call.trace, request, server.newWriteResponder(call))
	} else {
		server.serveTraced(&call.trace, request, call.queueResponse)
	}
}

// addCredit completes the last batch with ResponseBatch.credit, under the stream's mutex. The requests that have started
// do not count against waitingCredit, because some of them may wait for an unavailable shard.
func (stream *clientStream) addCredit(waitingCredit int64) {
	const creditField = 125
	credit := max(stream.unansweredCount.Load()-stream.source.CountWaiters(), 0) + waitingCredit
	batch := stream.batches[len(stream.batches)-1]
	length := len(batch.fields)
	batch.fields = protowire.AppendVarint(protowire.AppendTag(batch.fields, creditField, protowire.VarintType), uint64(credit))
	batch.byteCount += len(batch.fields) - length
	stream.server.Budgets.Responses.ChargeBytes(&stream.account, len(batch.fields)-length)
}
