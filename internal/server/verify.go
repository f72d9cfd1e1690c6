package server

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// digestPageBytes bounds the work that one request causes, and so what continues after a call is cancelled.
	digestPageBytes = 16 << 20
	// verifiedPageBytes bounds what one request reads of each table, deleted versions included.
	verifiedPageBytes = 2 * digestPageBytes
	// digestTimeout covers the wait for a worker and the read of one page.
	digestTimeout = 2 * time.Minute
	// verifyRetryPeriod is how long a route may be stale, as it is during a split or a move.
	verifyRetryPeriod = 5 * time.Second
	// verifyStartupPeriod is how long a call retries other failures, such as those of a node that has
	// just restarted. It starts with the call, so that a dead node does not delay each of its shards.
	verifyStartupPeriod = 2 * time.Second
)

// verification is one Verify call.
type verification struct {
	server        *Server
	startTime     time.Time
	readTimestamp uint64
	isDirectory   bool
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
	job := &verification{server: server, startTime: time.Now(), readTimestamp: request.ReadTimestamp, stream: stream}
	if job.readTimestamp == 0 {
		highest, err := callOnLoop(ctx, server, func(done func(hlc.Timestamp, *pb.Error)) {
			server.node.Coordinator.FindHighestTimestamp(span.GetKeySpan(), done)
		})
		if err != nil {
			return err
		}
		job.readTimestamp = uint64(highest)
	}
	// One shard for every five nodes keeps about one digest running on each node.
	memberCount, err := callOnLoop(ctx, server, func(done func(int, *pb.Error)) { done(len(server.listMembers()), nil) })
	if err != nil {
		return err
	}
	group.SetLimit(1 + memberCount/pb.DefaultReplicationFactor)
	err = job.forEachShard(ctx, span.GetKeySpan(), func(route *pb.Route, part keyspan.Span) error {
		group.Go(func() error { return job.verifyShard(ctx, route, part, time.Time{}) })
		return nil
	})
	if groupError := group.Wait(); groupError != nil {
		return groupError
	}
	if err != nil || !request.IncludeDirectory {
		return err
	}
	return (&verification{server: server, startTime: time.Now(), isDirectory: true, stream: stream}).verifyDirectory(stream.Context())
}

// verifyDirectory reports the failure to find a timestamp as that of each voter.
func (job *verification) verifyDirectory(ctx context.Context) error {
	highest, err := callOnLoop(ctx, job.server, job.server.node.Coordinator.FindHighestDirectoryTimestamp)
	job.readTimestamp = uint64(highest)
	return job.forEachShard(ctx, keyspan.Span{}, func(route *pb.Route, span keyspan.Span) error {
		if err == nil {
			return job.verifyShard(ctx, route, span, time.Time{})
		}
		result := &pb.ShardVerification{ShardId: route.Shard.Id, Span: pb.NewSpan(span)}
		for _, voter := range placement.GetVoters(route.Shard) {
			result.Replicas = append(result.Replicas,
				&pb.ReplicaDigest{NodeId: uint32(voter), Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)})
		}
		return job.stream.Send(result)
	})
}

// getRoutes returns the routes of the directory shard, or those of the data shards.
func (server *Server) getRoutes(isDirectory bool) *routing.Cache {
	if isDirectory {
		return server.node.DirectoryRoutes
	}
	return server.node.Routes
}

// forEachShard visits consecutive parts that together make up span.
func (job *verification) forEachShard(ctx context.Context, span keyspan.Span, visit func(*pb.Route, keyspan.Span) error) error {
	for {
		segment, err := callOnLoop(ctx, job.server, func(done func(routing.Segment, *pb.Error)) {
			done(job.server.getRoutes(job.isDirectory).FindEdge(span, false), nil)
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
	result := &pb.ShardVerification{ShardId: route.Shard.Id, Span: pb.NewSpan(span), ReadTimestamp: job.readTimestamp}
	digests, err := callOnLoop(ctx, job.server, func(done func([]*pb.ReplicaDigest, *pb.Error)) {
		job.server.collectDigests(ctx, route.Shard, result, func(digests []*pb.ReplicaDigest) { done(digests, nil) })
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

// collectDigests asks every voter. It runs on the loop.
func (server *Server) collectDigests(ctx context.Context, descriptor *pb.ShardDescriptor, request *pb.ShardVerification,
	done func([]*pb.ReplicaDigest)) {
	voters := slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(replica *pb.ReplicaDescriptor) bool { return !replica.IsVoter() })
	digests, remainingCount := make([]*pb.ReplicaDigest, len(voters)), len(voters)
	for index, voter := range voters {
		// Watching the node fails the call as soon as it stops answering heartbeats.
		nodeID := voter.GetNode()
		server.node.Liveness.Watch(nodeID)
		requestPage := func(page *pb.ShardVerification, done func(*pb.ReplicaDigest, error)) {
			digestMethod.Call(server.node.Endpoint, nodeID, page, digestTimeout, done)
		}
		sumDigestPages(ctx, request, shard.Digest{}, requestPage, func(digest *pb.ReplicaDigest, err error) {
			server.node.Liveness.Unwatch(nodeID)
			if err != nil {
				digest = &pb.ReplicaDigest{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)}
			}
			server.getRoutes(descriptor.GetShardID() == identity.DirectoryShardID).UpdateAll(digest.Error.GetRoutes())
			digest.NodeId, digests[index] = uint32(nodeID), digest
			if remainingCount--; remainingCount == 0 {
				done(digests)
			}
		})
	}
}

// sumDigestPages adds one replica's pages to sum. It requests no page after ctx has ended.
func sumDigestPages(ctx context.Context, request *pb.ShardVerification, sum shard.Digest,
	requestPage func(*pb.ShardVerification, func(*pb.ReplicaDigest, error)), done func(*pb.ReplicaDigest, error)) {
	requestPage(request, func(page *pb.ReplicaDigest, err error) {
		if err = errors.Join(err, ctx.Err()); err != nil || page.Error != nil {
			done(page, err)
			return
		}
		sum.Hash += binary.BigEndian.Uint64(page.Hash)
		sum.RowCount += page.RowCount
		sum.ByteCount += page.ByteCount
		if len(page.ResumeKey) == 0 {
			done(encodeDigest(sum, nil), nil)
			return
		}
		remainingSpan := pb.NewSpan(keyspan.Span{Start: page.ResumeKey, End: request.Span.End})
		next := &pb.ShardVerification{ShardId: request.ShardId, Span: remainingSpan, ReadTimestamp: request.ReadTimestamp}
		sumDigestPages(ctx, next, sum, requestPage, done)
	})
}

func encodeDigest(digest shard.Digest, resumeKey []byte) *pb.ReplicaDigest {
	hash := binary.BigEndian.AppendUint64(nil, digest.Hash)
	return &pb.ReplicaDigest{Hash: hash, RowCount: digest.RowCount, ByteCount: digest.ByteCount, ResumeKey: resumeKey}
}

// verifyPage is ComputeDigestPage, which may read only the caches, and a check of the files of view that hold that page.
func verifyPage(machine *shard.Machine, view *lsm.View, span keyspan.Span, readTimestamp hlc.Timestamp,
	hasPeers bool) (digest shard.Digest, resumeKey []byte, err error) {
	if digest, resumeKey, err = machine.ComputeDigestPage(span, readTimestamp, digestPageBytes); err != nil {
		return digest, nil, err
	}
	if resumeKey != nil {
		span.End = resumeKey
	}
	switch span.End, err = view.VerifyBlocks(span, verifiedPageBytes); {
	case err != nil:
	case span.End != nil: // The page has skipped many deleted versions.
		if digest, resumeKey, err = machine.ComputeDigestPage(span, readTimestamp, digestPageBytes); resumeKey == nil {
			resumeKey = span.End
		}
		return digest, resumeKey, err
	case resumeKey == nil:
		err = view.VerifyPaths()
	}
	if err != nil && !hasPeers { // The open files and the caches are the only copy, so the replica must keep running.
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v; export the rows before the node stops", err)
	}
	return digest, resumeKey, err
}

func (server *Server) handleDigest(_ identity.NodeID, request *pb.ShardVerification, respond func(*pb.ReplicaDigest)) {
	span, readTimestamp := request.Span.GetKeySpan(), hlc.Timestamp(request.ReadTimestamp)
	server.node.Store.WaitForTimestamp(identity.ShardID(request.ShardId), span, readTimestamp, func(machine *shard.Machine, failure *pb.Error) {
		if failure != nil {
			respond(&pb.ReplicaDigest{Error: failure})
			return
		}
		view, hasPeers := machine.GetTree().AcquireView(), machine.GetState().Descriptor.HasOtherVoter(server.identity.Load().NodeID)
		server.executor.Submit(env.TaskInspect, func() {
			defer view.Release()
			digest, resumeKey, err := verifyPage(machine, view, span, readTimestamp, hasPeers)
			response := encodeDigest(digest, resumeKey)
			if failure, isRefusal := errors.AsType[*pb.Error](err); isRefusal {
				response = &pb.ReplicaDigest{Error: failure}
			} else if err != nil {
				server.loop.Post(func() { server.node.Store.ReportStorageError(machine, err) })
				response = &pb.ReplicaDigest{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)}
			}
			server.loop.Post(func() { respond(response) })
		})
	})
}
