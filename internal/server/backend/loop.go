package backend

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// healthTimeout is how long the loop may take to answer a health check.
const healthTimeout = 5 * time.Second

// ReadOnLoop returns the result of read, which runs on the loop, within healthTimeout.
func ReadOnLoop[T any](ctx context.Context, loop *osenv.Loop, read func() T) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	value, err := guard.CallOnLoop(ctx, loop, func(done func(T, *pb.Error)) { done(read(), nil) })
	if err != nil {
		err = fmt.Errorf("the event loop does not respond: %w", err)
	}
	return value, err
}

// CallDirectory is CallOnLoop for a call that needs the directory shard. It fails shortly before the caller's
// deadline, at which gRPC would reset the stream without a reason.
func CallDirectory[T any](ctx context.Context, loop *osenv.Loop, start func(done func(T, *pb.Error))) (T, error) {
	const maxMargin = time.Second
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/5, maxMargin)))
		defer cancel()
	}
	result, err := guard.CallOnLoop(ctx, loop, start)
	if status.Code(err) == codes.DeadlineExceeded {
		// A status, not a *pb.Error, which would assert that the call had no effect.
		err = status.Error(codes.Unavailable, "the directory shard, which stores receipts and holds, does not answer; see 'tidemark status'")
	}
	return result, err
}
