package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const (
	// verifyRetryPeriod is how long a route may be stale, as it is during a split or a move.
	verifyRetryPeriod = 5 * time.Second
	// verifyStartupPeriod is how long a call retries other failures, such as those of a node that has
	// just restarted. It starts with the call, so that a dead node does not delay each of its shards.
	verifyStartupPeriod = 2 * time.Second
)

// verification is one Verify call.
type verification struct {
	server    *Server
	startTime time.Time
	// readTimestamp is replaced when it leaves the history, unless the caller has chosen it.
	readTimestamp     atomic.Uint64
	hasFixedTimestamp bool
	isSystem          bool
	// mutex serializes stream.Send.
	mutex  sync.Mutex
	stream grpc.ServerStreamingServer[pb.ShardVerification]
}

func (service *adminService) Verify(request *pb.VerifyRequest, stream grpc.ServerStreamingServer[pb.ShardVerification]) error {
	server, span := service.server, request.Span
	if span == nil {
		span = pb.NewSpan(keyspan.Span{})
	}
	if failure := (&pb.ScanRequest{Span: span, ReadTimestamp: request.ReadTimestamp}).Validate(); failure != nil {
		return failure
	}
	group, ctx := errgroup.WithContext(stream.Context())
	job := &verification{server: server, startTime: time.Now(), hasFixedTimestamp: request.ReadTimestamp != 0, stream: stream}
	if job.hasFixedTimestamp {
		job.readTimestamp.Store(request.ReadTimestamp)
	} else if err := job.renewTimestamp(ctx, span.GetKeySpan()); err != nil {
		return err
	}
	// One shard for every five nodes keeps about one digest running on each node.
	memberCount, err := guard.CallOnLoop(ctx, server.Loop, func(done func(int, *pb.Error)) { done(len(server.listMembers()), nil) })
	if err != nil {
		return err
	}
	group.SetLimit(1 + memberCount/pb.DefaultReplicationFactor)
	err = job.forEachShard(ctx, span.GetKeySpan(), func(route *pb.Route, part keyspan.Span) error {
		group.Go(func() error { return job.verifyWithinHistory(ctx, route, part) })
		return nil
	})
	if groupError := group.Wait(); groupError != nil {
		return groupError
	}
	if err != nil || !request.IncludeDirectory {
		return err
	}
	return (&verification{server: server, startTime: time.Now(), isSystem: true, stream: stream}).verifySystemShards(stream.Context())
}

// renewTimestamp sets readTimestamp to one that covers every write in span.
func (job *verification) renewTimestamp(ctx context.Context, span keyspan.Span) error {
	highest, err := guard.CallOnLoop(ctx, job.server.Loop, func(done func(hlc.Timestamp, *pb.Error)) {
		if coordinator := job.server.Node.Coordinator; job.isSystem {
			coordinator.FindHighestSystemTimestamp(done)
		} else {
			coordinator.FindHighestTimestamp(span, done)
		}
	})
	if err == nil {
		job.readTimestamp.Store(uint64(highest))
	}
	return err
}

// verifyWithinHistory repeats verifyShard at a new timestamp, if the job's has left the history.
func (job *verification) verifyWithinHistory(ctx context.Context, route *pb.Route, span keyspan.Span) error {
	const maxAttemptCount = 4 // One shard alone may outlast the history.
	for attemptCount := 1; ; attemptCount++ {
		err := job.verifyShard(ctx, route, span, time.Time{})
		if job.hasFixedTimestamp || attemptCount == maxAttemptCount || pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD {
			return err
		}
		err = job.renewTimestamp(ctx, span)
		if err != nil {
			return err
		}
	}
}

// verifySystemShards reports the failure to find a timestamp as that of each voter.
func (job *verification) verifySystemShards(ctx context.Context) error {
	err := job.renewTimestamp(ctx, keyspan.Span{})
	return job.forEachShard(ctx, keyspan.Span{}, func(route *pb.Route, span keyspan.Span) error {
		if err == nil {
			return job.verifyWithinHistory(ctx, route, span)
		}
		result := &pb.ShardVerification{ShardId: route.Shard.Id, Span: pb.NewSpan(span)}
		for _, voter := range placement.GetVoters(route.Shard) {
			result.Replicas = append(result.Replicas,
				&pb.ReplicaDigest{NodeId: uint32(voter), Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)})
		}
		return job.stream.Send(result)
	})
}

// getRoutes returns the routes of the system shards, or those of the data shards.
func (server *Server) getRoutes(isSystem bool) *routing.Cache {
	if isSystem {
		return server.Node.SystemRoutes
	}
	return server.Node.Routes
}

// forEachShard visits consecutive parts that together make up span.
func (job *verification) forEachShard(ctx context.Context, span keyspan.Span, visit func(*pb.Route, keyspan.Span) error) error {
	for {
		segment, err := guard.CallOnLoop(ctx, job.server.Loop, func(done func(routing.Segment, *pb.Error)) {
			done(job.server.getRoutes(job.isSystem).FindEdge(span, false), nil)
		})
		if err != nil {
			return err
		}
		if segment.Route == nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "this node knows no shard for the span %s", segment.Span)
		}
		if err := visit(segment.Route, segment.Span); err != nil || segment.Span.ContainsSpan(span) {
			return err
		}
		span.Start = segment.Span.End
	}
}

// verifyShard sends the digests of span. It retries with new routes until retryDeadline, which
// is zero for the first attempt.
func (job *verification) verifyShard(ctx context.Context, route *pb.Route, span keyspan.Span, retryDeadline time.Time) error {
	result := &pb.ShardVerification{ShardId: route.Shard.Id, Span: pb.NewSpan(span), ReadTimestamp: job.readTimestamp.Load()}
	digests, err := guard.CallOnLoop(ctx, job.server.Loop, func(done func([]*pb.ReplicaDigest, *pb.Error)) {
		voters := placement.GetVoters(route.Shard)
		job.server.Node.Store.Verifier.CollectDigests(ctx, voters, result, func(digests []*pb.ReplicaDigest) { done(digests, nil) })
	})
	if err != nil {
		return err
	}
	if retryDeadline.IsZero() {
		retryDeadline = time.Now().Add(verifyRetryPeriod)
	}
	for _, digest := range digests {
		switch code := digest.Error.GetCode(); {
		case code == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD || code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:
			return digest.Error
		case code == pb.ErrorCode_ERROR_CODE_WRONG_SHARD && time.Now().Before(retryDeadline),
			digest.Error != nil && time.Since(job.startTime) < verifyStartupPeriod:
			time.Sleep(verifyRetryPeriod / 20)
			return job.forEachShard(ctx, span, func(route *pb.Route, part keyspan.Span) error {
				return job.verifyShard(ctx, route, part, retryDeadline)
			})
		}
	}
	job.mutex.Lock()
	defer job.mutex.Unlock()
	return job.stream.Send(&pb.ShardVerification{ShardId: result.ShardId, Span: result.Span, ReadTimestamp: result.ReadTimestamp, Replicas: digests})
}
