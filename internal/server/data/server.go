// Package data serves the KeyValue API: unary calls, gRPC streams and framed streams.
package data

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/metrics"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// Server admits data requests, and passes them to the node.
type Server struct {
	*backend.Backend
	// serve runs an admitted request, on the loop.
	serve    func(*pb.Request, func(*pb.Response))
	recorder *stagetrace.Recorder
	// waitingScanBudget is the part of the request budget for scans that wait for credit. retainedInputBudget
	// holds the large messages of streams whose credit ended within them.
	waitingScanBudget, retainedInputBudget limiter.Limiter
	admission                              *admission.Controller
	unflushed                              connectionQueue
	stages                                 loopStages
}

// NewServer returns a server that needs RegisterService before the node starts.
func NewServer(shared *backend.Backend) *Server {
	server, budgetBytes := &Server{Backend: shared}, shared.Budgets.Requests.Limit
	server.waitingScanBudget.Limit, server.retainedInputBudget.Limit = budgetBytes/4, budgetBytes
	server.unflushed.getTime = shared.GetUptime
	return server
}

// RegisterService registers KeyValue before the loop runs. serve runs each admitted request, on the loop.
func (server *Server) RegisterService(serve func(*pb.Request, func(*pb.Response)), recorder *stagetrace.Recorder) {
	server.serve, server.recorder = serve, recorder
	server.admission = server.Node.Admission
	server.Loop.SetClientEventsEnd(server.receiveRequests)
	server.stages.shouldDelegate, server.stages.encodeResponsesFunc = server.shouldDelegateReceiving, server.stages.encodeResponses
	server.Loop.SetFlush(func(maxDelay time.Duration) {
		server.unflushed.flushAfterCycle(maxDelay, server.Loop.ShouldDelegate())
	})
	pb.RegisterKeyValueServer(server.GRPCServer.NewRegistrar(keyValueMethods), &keyValueService{server: server})
}

// serveTraced passes a request that has left the queues to the node, on the loop.
func (server *Server) serveTraced(trace *stagetrace.Trace, request *pb.Request, respond func(*pb.Response)) {
	server.recorder.ServeRequest(trace, request, func() { server.serve(request, respond) })
}

// recordRequest ends trace, and counts its request. failure may be nil.
func (server *Server) recordRequest(trace *stagetrace.Trace, operation metrics.Operation, failure *pb.Error) {
	server.Metrics.RecordRequest(operation, failure, server.recorder.FinishTrace(trace, metrics.OperationNames[operation], failure))
}

// WrapExecutor makes read tasks send their responses, and keeps tasks from yielding to a backlog. Loop must be set.
func (server *Server) WrapExecutor(executor env.Executor) env.Executor {
	server.unflushed.executor = flushingExecutor{
		backlogAwareExecutor{executor, &server.Budgets.Requests}, &server.unflushed, server.Loop, env.GetCoreCount(executor),
	}
	return server.unflushed.executor
}
