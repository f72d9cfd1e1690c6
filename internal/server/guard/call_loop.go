package guard

import (
	"context"

	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osenv"
)

// CallOnLoop runs start on the node's loop, and waits until it calls done, once, on any goroutine.
// If ctx ends first, the operation continues and its result is discarded. A call with a callCharge keeps
// that charge until then, and starts no operation once its caller has gone.
func CallOnLoop[T any](ctx context.Context, loop *osenv.Loop, start func(done func(T, *pb.Error))) (T, error) {
	type outcome struct {
		value   T
		failure *pb.Error
	}
	outcomes := make(chan outcome, 1)
	charge, isCharged := ctx.Value(callChargeKey{}).(*callCharge)
	dropReference := func() {}
	if isCharged {
		dropReference = charge.addReference()
	}
	loop.Post(func() {
		if isCharged && ctx.Err() != nil {
			dropReference()
			return
		}
		start(func(value T, failure *pb.Error) {
			dropReference()
			outcomes <- outcome{value, failure}
			loop.RequestYield()
		})
	})
	var zero T
	select {
	case result := <-outcomes:
		if result.failure != nil {
			return zero, result.failure
		}
		return result.value, nil
	case <-ctx.Done():
		return zero, status.FromContextError(ctx.Err()).Err()
	}
}
