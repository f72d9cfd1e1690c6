package cli

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
)

const (
	// cutoffEndpointCount is how many endpoints are asked for a cutoff at once, so that any two may be cut off.
	cutoffEndpointCount = 3
	cutoffRetryDelay    = 10 * time.Millisecond
)

// cutoffAnswer is a cutoff or a final error.
type cutoffAnswer struct {
	cutoff    client.Timestamp
	clusterID identity.ClusterID
	err       error
}

// fixDefaultCutoff returns a cutoff of spans that was fixed within --cutoff-timeout of startTime. If startTime is zero,
// the limit starts with the first answer of an endpoint. The endpoints' clusters are compared only afterwards, because
// that waits for a silent endpoint.
func (app *app) fixDefaultCutoff(ctx context.Context, spans []*pb.Span, startTime time.Time) (client.Timestamp, error) {
	requestTime := time.Now()
	answer := app.requestCutoff(ctx, spans, startTime)
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return 0, err
	}
	if answer.err == nil && uint64(answer.clusterID) != cluster.GetClusterID() { // A remainder of a predecessor answered first.
		answer = app.requestCutoff(ctx, spans, cmp.Or(startTime, requestTime))
	}
	return answer.cutoff, answer.err
}

// requestCutoff asks the endpoints in the order in which they answer, and returns the first result.
func (app *app) requestCutoff(ctx context.Context, spans []*pb.Span, startTime time.Time) cutoffAnswer {
	connection, err := app.connect()
	if err != nil {
		return cutoffAnswer{err: err}
	}
	ctx, cancel := app.newRequestContext(recipient.Identity{ClusterID: identity.ClusterID(app.clusterID.Load())}.Attach(ctx))
	defer cancel()
	getDeadline := sync.OnceValue(func() time.Time {
		deadline := time.Now().Add(app.cutoffTimeout)
		if !startTime.IsZero() {
			deadline = startTime.Add(app.cutoffTimeout)
		}
		time.AfterFunc(time.Until(deadline), cancel)
		return deadline
	})
	if !startTime.IsZero() {
		getDeadline()
	}
	request := &pb.GetTimestampRequest{Spans: spans, CutoffTimeoutNanoseconds: uint64(app.cutoffTimeout)}
	answers, slots := make(chan cutoffAnswer, len(connection.endpoints)), make(chan struct{}, cutoffEndpointCount)
	var calls sync.WaitGroup
	for _, endpoint := range connection.endpoints {
		calls.Go(func() {
			ancestry, err := recipient.FetchAncestry(ctx, endpoint)
			if err != nil {
				return // If no endpoint answers, dialClient says why.
			}
			deadline := getDeadline()
			answer, isFinal := app.askForCutoff(ctx, endpoint, ancestry.GetClusterID(), request, slots)
			if isFinal && !time.Now().After(deadline) {
				answers <- answer
				cancel()
			}
		})
	}
	calls.Wait()
	select {
	case answer := <-answers:
		return answer
	default:
		return cutoffAnswer{err: pb.NewCutoffTimeoutError(app.cutoffTimeout, "no endpoint returned the answers of a majority of each shard's voters")}
	}
}

// askForCutoff repeats request until it has a final answer or ctx ends. Each attempt occupies one of slots.
func (app *app) askForCutoff(ctx context.Context, endpoint *grpc.ClientConn, clusterID identity.ClusterID, request *pb.GetTimestampRequest,
	slots chan struct{},
) (answer cutoffAnswer, isFinal bool) {
	ctx = recipient.Identity{ClusterID: clusterID}.Attach(ctx)
	for ; ctx.Err() == nil; time.Sleep(cutoffRetryDelay) {
		slots <- struct{}{}
		response, err := callFleet(ctx, app, pb.NewKeyValueClient(endpoint).GetTimestamp, request)
		<-slots
		if code := getExitCode(err); err == nil || code == exitInvalidInput || code == exitPermissionDenied {
			return cutoffAnswer{client.Timestamp(response.GetTimestamp()), clusterID, err}, true
		}
	}
	return cutoffAnswer{}, false
}

func isCutoffTimeout(err error) bool { return getExitCode(err) == exitCutoffTimeout }

// addCutoffHint names the flag that a distant or slow caller needs.
func addCutoffHint(err error) error {
	if isCutoffTimeout(err) {
		return fmt.Errorf("%w. The limit includes connecting; --cutoff-timeout raises it", err)
	}
	return err
}
