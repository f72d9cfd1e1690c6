// Package verification compares the rows of a shard's replicas by their digests.
package verification

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// DigestPageBytes bounds the work that one request causes, and so what continues after a call is cancelled.
	DigestPageBytes = 16 << 20
	// verifiedPageBytes bounds what one request reads of each table, deleted versions included.
	verifiedPageBytes = 2 * DigestPageBytes
	// digestTimeout covers the wait for a worker and the read of one page.
	digestTimeout = 2 * time.Minute
)

var digestMethod = rpc.NewMethod[pb.ShardVerification, pb.ReplicaDigest](66)

// Replicas is the part of verifier.Store that a Verifier uses.
type Replicas interface {
	ReadState(identity.ShardID, *keyspan.Span, func(*shard.State, *pb.Error))
	WaitForTimestamp(identity.ShardID, keyspan.Span, hlc.Timestamp, func(*shard.Machine, *pb.Error))
}

// Options configures a Verifier.
type Options struct {
	NodeID               identity.NodeID
	Loop                 env.Loop
	Executor             env.Executor
	Endpoint             *rpc.Endpoint
	Liveness             *liveness.Monitor
	Routes, SystemRoutes *routing.Cache
	Replicas             Replicas
	// OnReadError reports a failed read of a machine's tables.
	OnReadError func(*shard.Machine, error)
}

// Verifier requests and serves digests. It belongs to the node's event loop.
type Verifier struct{ Options }

// RegisterHandlers makes the verifier serve digests and comparisons.
func (verifier *Verifier) RegisterHandlers() {
	digestMethod.Handle(verifier.Endpoint, verifier.handleDigest)
	comparisonMethod.Handle(verifier.Endpoint, (&replicaComparer{verifier: verifier}).handleRequest)
}

// CollectDigests asks each of nodes for the digest of request. done gets them in the same order.
func (verifier *Verifier) CollectDigests(ctx context.Context, nodes []identity.NodeID, request *pb.ShardVerification,
	done func([]*pb.ReplicaDigest)) {
	options, routes := &verifier.Options, verifier.Routes
	if identity.ShardID(request.ShardId).IsSystem() {
		routes = options.SystemRoutes
	}
	digests, remainingCount := make([]*pb.ReplicaDigest, len(nodes)), len(nodes)
	if remainingCount == 0 {
		done(nil)
	}
	for index, nodeID := range nodes {
		// Watching the node fails the call as soon as it stops answering heartbeats.
		options.Liveness.Watch(nodeID)
		requestPage := func(page *pb.ShardVerification, done func(*pb.ReplicaDigest, error)) {
			digestMethod.Call(options.Endpoint, nodeID, page, digestTimeout, done)
		}
		sumDigestPages(ctx, request, shard.Digest{}, requestPage, func(digest *pb.ReplicaDigest, err error) {
			options.Liveness.Unwatch(nodeID)
			if err != nil {
				digest = &pb.ReplicaDigest{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)}
			}
			routes.UpdateAll(digest.Error.GetRoutes())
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
	if digest, resumeKey, err = machine.ComputeDigestPage(span, readTimestamp, DigestPageBytes); err != nil {
		return digest, nil, err
	}
	if resumeKey != nil {
		span.End = resumeKey
	}
	switch span.End, err = view.VerifyBlocks(span, verifiedPageBytes); {
	case err != nil:
	case span.End != nil: // The page has skipped many deleted versions.
		if digest, resumeKey, err = machine.ComputeDigestPage(span, readTimestamp, DigestPageBytes); resumeKey == nil {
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

func (verifier *Verifier) handleDigest(_ identity.NodeID, request *pb.ShardVerification, respond func(*pb.ReplicaDigest)) {
	span, readTimestamp := request.Span.GetKeySpan(), hlc.Timestamp(request.ReadTimestamp)
	verifier.Replicas.WaitForTimestamp(identity.ShardID(request.ShardId), span, readTimestamp,
		func(machine *shard.Machine, failure *pb.Error) {
			if failure != nil {
				respond(&pb.ReplicaDigest{Error: failure})
				return
			}
			view, hasPeers := machine.GetTree().AcquireView(), machine.GetState().Descriptor.HasOtherVoter(verifier.NodeID)
			verifier.Executor.Submit(env.TaskInspect, func() {
				defer view.Release()
				digest, resumeKey, err := verifyPage(machine, view, span, readTimestamp, hasPeers)
				response := encodeDigest(digest, resumeKey)
				if failure, isRefusal := errors.AsType[*pb.Error](err); isRefusal {
					response = &pb.ReplicaDigest{Error: failure}
				} else if err != nil {
					verifier.Loop.Post(func() { verifier.OnReadError(machine, err) })
					response = &pb.ReplicaDigest{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)}
				}
				verifier.Loop.Post(func() { respond(response) })
			})
		})
}
