package admission

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Task describes a client's work on shards that is no Request, such as the chunk of a load.
type Task struct {
	// Class is not ClassSmall.
	Class     Class
	Principal string
	Key       []byte
	// ByteCount is the encoded size of RowCount rows.
	ByteCount, RowCount int
	// Timeout limits the wait, unless it is zero.
	Timeout time.Duration
}

// RunTask calls run once task has its turn, or else done with the refusal. run passes its outcome to its argument, on any goroutine.
func RunTask[Result any](controller *Controller, source *Source, task Task, run func(done func(Result, *pb.Error)), done func(Result, *pb.Error)) {
	byteCount := GetRequestBytes(task.ByteCount, task.RowCount)
	served := &servedRequest{
		controller: controller, request: &pb.Request{Principal: task.Principal, Get: &pb.GetRequest{Key: task.Key}},
		ticket: Ticket{class: task.Class, cost: int32(byteCount/RequestOverheadBytes) + int32(task.RowCount/rowsPerCost)},
	}
	if task.Timeout != 0 {
		served.request.SetTimeout(task.Timeout)
	}
	var result Result
	served.respond = func(response *pb.Response) { done(result, response.Error) }
	served.serve = func(_ *pb.Request, respond func(*pb.Response)) {
		run(func(outcome Result, failure *pb.Error) {
			result = outcome
			respond(&pb.Response{Error: failure})
		})
	}
	if controller.tryChargeTicket(&served.ticket, served.request) {
		served.Resume(nil)
	} else {
		controller.Enqueue(served, source, &served.ticket, served.request, byteCount)
	}
}
