package node

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// RequestHandler answers request once through respond, which may run on any goroutine.
type RequestHandler = func(request *pb.Request, respond func(*pb.Response))

// AdmissionStage decides whether and when the node serves a client's request.
type AdmissionStage interface {
	// AdmitRequest runs on the loop. It either refuses request through respond, or passes it to serve on the loop, now or later.
	// It may wrap respond to observe the outcome.
	AdmitRequest(request *pb.Request, respond func(*pb.Response), serve RequestHandler)
}

// chainAdmission returns a handler that passes each request through stages in order, and then to serve.
func chainAdmission(serve RequestHandler, stages ...AdmissionStage) RequestHandler {
	for _, stage := range slices.Backward(stages) {
		next := serve
		serve = func(request *pb.Request, respond func(*pb.Response)) { stage.AdmitRequest(request, respond, next) }
	}
	return serve
}
