package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
)

// probeInterval is how long an endpoint may leave a probe unanswered before the next is probed too.
const probeInterval = time.Second

// directoryProbeTimeout lets the probes pass two endpoints that are cut off.
const directoryProbeTimeout = 4 * probeInterval

// failoverConnection sends each call to an endpoint that has just answered a probe. It repeats a
// read-only call if that endpoint fails. Any other call is sent once. A change carries a fence, so that
// a paused node cannot apply it after later commands. It is safe for concurrent use.
type failoverConnection struct {
	addresses []string
	endpoints []*grpc.ClientConn
	// clusterID is shared by the command's connections, and zero until an endpoint has answered.
	clusterID *atomic.Uint64
	observed  *observedClusters
	// mayHaveChanged is shared likewise, and set once a change of roles, nodes or shards was sent and not refused.
	mayHaveChanged *atomic.Bool
	// preferredIndex is the endpoint that answered last.
	preferredIndex atomic.Int64
}

// attachCluster returns a context whose calls only the command's cluster accepts.
func (connection *failoverConnection) attachCluster(ctx context.Context) (context.Context, error) {
	if connection.clusterID.Load() == 0 {
		ancestries := recipient.FetchAncestries(ctx, len(connection.endpoints), func(ctx context.Context, index int) (recipient.Ancestry, error) {
			return connection.observed.fetchAncestry(ctx, connection.endpoints[index])
		})
		latest, failure := recipient.SelectCluster(connection.addresses, ancestries)
		if failure != nil {
			return nil, failure
		}
		connection.clusterID.CompareAndSwap(0, uint64(latest.GetClusterID()))
	}
	return recipient.Identity{ClusterID: identity.ClusterID(connection.clusterID.Load())}.Attach(ctx), connection.checkNotReplaced()
}

func (connection *failoverConnection) checkNotReplaced() error {
	return connection.observed.checkNotReplaced(connection.clusterID.Load())
}

// endpointProbe makes a call that tells whether endpoint can serve others.
type endpointProbe func(ctx context.Context, endpoint *grpc.ClientConn) error

// probeNode fails if the node is unreachable, still starting or in another cluster.
func probeNode(ctx context.Context, endpoint *grpc.ClientConn) error {
	_, err := recipient.FetchAncestry(ctx, endpoint)
	return err
}

// probeDirectory also fails if the node cannot reach the directory's leader.
func probeDirectory(ctx context.Context, endpoint *grpc.ClientConn) error {
	_, err := pb.NewPurgesClient(endpoint).GetFence(ctx, &pb.GetFenceRequest{})
	return err
}

// selectEndpoint returns the first endpoint that answers probe, or the first error if all fail. A refusal counts as an answer.
func (connection *failoverConnection) selectEndpoint(ctx context.Context, probe endpointProbe) (*grpc.ClientConn, error) {
	count := len(connection.endpoints)
	if count == 1 {
		return connection.endpoints[0], nil
	}
	type probeResult struct {
		index int
		err   error
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, firstIndex := make(chan probeResult, count), int(connection.preferredIndex.Load())
	var firstError error
	for startedCount, failedCount := 0, 0; failedCount < count; {
		if startedCount < count {
			index := (firstIndex + startedCount) % count
			probes.Go(func() { results <- probeResult{index, probe(ctx, connection.endpoints[index])} })
			startedCount++
		}
		select {
		case result := <-results:
			if code := status.Code(result.err); code == codes.OK || code == codes.PermissionDenied || code == codes.Unauthenticated {
				connection.preferredIndex.Store(int64(result.index))
				return connection.endpoints[result.index], nil
			}
			firstError = cmp.Or(firstError, result.err)
			failedCount++
		case <-time.After(probeInterval):
		}
	}
	return nil, firstError
}

// isReplaced reports whether another endpoint answers a probe before the given one does.
func (connection *failoverConnection) isReplaced(ctx context.Context, endpoint *grpc.ClientConn, probe endpointProbe) bool {
	selected, err := connection.selectEndpoint(ctx, probe)
	return err == nil && selected != endpoint
}

var errEndpointReplaced = errors.New("another endpoint answered first")

// watchEndpoint cancels ctx once endpoint is replaced, and returns when ctx ends.
func (connection *failoverConnection) watchEndpoint(ctx context.Context, cancel context.CancelCauseFunc, endpoint *grpc.ClientConn) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(probeInterval):
			// A node that is cut off from its peers still answers probeNode. If the directory is down, none answers probeDirectory.
			limited, cancelProbes := context.WithTimeout(ctx, directoryProbeTimeout)
			if connection.isReplaced(ctx, endpoint, probeNode) || connection.isReplaced(limited, endpoint, probeDirectory) {
				cancel(errEndpointReplaced)
			}
			cancelProbes()
		}
	}
}

// Invoke implements grpc.ClientConnInterface.
func (connection *failoverConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if message, isMessage := request.(proto.Message); isMessage {
		if failure := pb.ValidateStrings(message); failure != nil {
			return failure
		}
	}
	ctx, err := connection.attachCluster(ctx)
	if err != nil {
		return err
	}
	err = connection.sendWithFence(ctx, method, request, response, options...)
	return cmp.Or(connection.checkNotReplaced(), err)
}

// sendWithFence first gives request a fence, if it is a change that needs one.
func (connection *failoverConnection) sendWithFence(ctx context.Context, method string, request, response any,
	options ...grpc.CallOption) error {
	field, sealSpans := pb.FindFenceField(request)
	if field == nil && isClusterChange(method) {
		return connection.sendChange(ctx, method, request, response, options...)
	} else if field == nil {
		return connection.sendCall(ctx, method, request, response, options...)
	}
	for {
		*field = &pb.Fence{}
		if err := connection.sendCall(ctx, pb.Purges_GetFence_FullMethodName, &pb.GetFenceRequest{SealSpans: sealSpans}, *field); err != nil {
			return err
		}
		if err := connection.sendChange(ctx, method, request, response, options...); pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_STALE_FENCE {
			return err
		}
	}
}

// isClusterChange reports whether method changes roles, rate limits, nodes, shards or the cluster's version.
func isClusterChange(method string) bool {
	return strings.HasPrefix(method, "/"+pb.Fleet_ServiceDesc.ServiceName+"/") && !pb.IsReadOnlyMethod(method) ||
		method == pb.RateLimits_SetRateLimit_FullMethodName || method == pb.RateLimits_RemoveRateLimit_FullMethodName ||
		method == pb.Roles_ChangeRole_FullMethodName || method == pb.Admin_FinalizeVersion_FullMethodName
}

// sendChange fails with OUTCOME_UNKNOWN if a change of holds or purge settings was sent and not refused. The commands
// on roles, nodes and shards repeat their calls and wait for the effect, so mayHaveChanged decides their exit code.
func (connection *failoverConnection) sendChange(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	var receiver peer.Peer
	err := connection.sendCall(ctx, method, request, response, append(options, grpc.Peer(&receiver))...)
	isUnknown := slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, status.Code(err)) &&
		receiver.Addr != nil && !recipient.IsMismatch(err)
	if isClusterChange(method) && (err == nil || isUnknown) {
		connection.mayHaveChanged.Store(true)
	} else if isUnknown && strings.HasPrefix(method, "/"+pb.Purges_ServiceDesc.ServiceName+"/") {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the change may have been applied: %s", status.Convert(err).Message())
	}
	return err
}

func (connection *failoverConnection) sendCall(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	for {
		endpoint, err := connection.selectEndpoint(ctx, probeNode)
		if err != nil {
			return err
		}
		if !pb.IsReadOnlyMethod(method) {
			return endpoint.Invoke(ctx, method, request, response, options...)
		}
		attempt, cancel := context.WithCancelCause(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() { connection.watchEndpoint(attempt, cancel, endpoint) })
		err = endpoint.Invoke(attempt, method, request, response, options...)
		cancel(nil)
		watcher.Wait()
		hasFailedOver := errors.Is(context.Cause(attempt), errEndpointReplaced) ||
			status.Code(err) == codes.Unavailable && connection.isReplaced(ctx, endpoint, probeNode)
		if err == nil || !hasFailedOver {
			return err
		}
	}
}

// NewStream implements grpc.ClientConnInterface. A stream stays on its endpoint.
func (connection *failoverConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string,
	options ...grpc.CallOption) (grpc.ClientStream, error) {
	ctx, err := connection.attachCluster(ctx)
	if err != nil {
		return nil, err
	}
	endpoint, err := connection.selectEndpoint(ctx, probeNode)
	if err != nil {
		return nil, err
	}
	return endpoint.NewStream(ctx, description, method, options...)
}
