package guard

import (
	"bytes"
	"context"

	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
)

// nodeCallFactor is the ratio of a method's running calls on a node to those of one user, within one permitScope.
// It is also the ratio of one user's calls that build pages, over all available scopes, to those within one.
const nodeCallFactor = 4

// permitScope identifies the shards that a call may wait for. Only calls with equal scopes share permits, so those
// that wait for an unavailable shard delay no call for another. The zero value is for calls that address no data shard.
type permitScope struct {
	firstShardID, lastShardID uint64
	needsDirectory            bool
	// isAvailable is set if each data shard of the scope has a live quorum.
	isAvailable bool
}

// findPermitScope returns the scope of request, which need not be valid.
func (server *Server) findPermitScope(ctx context.Context, guard Method, request any) (permitScope, error) {
	if guard.GetScope == nil {
		return permitScope{}, nil
	}
	scope := guard.GetScope(request)
	spans := scope.Spans
	if len(spans) == 0 {
		return permitScope{}, nil
	}
	hull := spans[0].GetKeySpan()
	for _, span := range spans[1:] {
		if bytes.Compare(span.GetStart(), hull.Start) < 0 {
			hull.Start = span.GetStart()
		}
		if !hull.IsUnbounded() && span.GetKeySpan().EndsAfter(hull.End) {
			hull.End = span.GetEnd()
		}
	}
	if hull.IsEmpty() {
		return permitScope{}, nil
	}
	routes, err := CallOnLoop(ctx, server.options.Loop, func(done func(*routing.Cache, *pb.Error)) { done(server.options.CloneRoutes(), nil) })
	if err != nil {
		return permitScope{}, err
	}
	isAvailable, err := server.hasEveryQuorum(ctx, routes, hull)
	return permitScope{
		firstShardID: routes.FindEdge(hull, false).Route.GetShard().GetId(), lastShardID: routes.FindEdge(hull, true).Route.GetShard().GetId(),
		needsDirectory: scope.NeedsDirectory, isAvailable: isAvailable,
	}, err
}

// hasEveryQuorum reports whether each shard of span has a quorum of live nodes. The loop visits only the nodes.
func (server *Server) hasEveryQuorum(ctx context.Context, routes *routing.Cache, span keyspan.Span) (bool, error) {
	isLive := map[identity.NodeID]bool{}
	for segment := range routes.IterateSegments(span) {
		for _, replica := range segment.Route.GetShard().GetReplicas() {
			isLive[replica.GetNode()] = false
		}
	}
	_, err := CallOnLoop(ctx, server.options.Loop, func(done func(struct{}, *pb.Error)) {
		for node := range isLive {
			isLive[node] = server.options.IsNodeLive(node)
		}
		done(struct{}{}, nil)
	})
	return err == nil && !routes.ContainsSegment(span, func(segment routing.Segment) bool {
		return segment.Route == nil || len(segment.Route.Shard.Replicas) == 0 ||
			!segment.Route.Shard.HasQuorum(func(id identity.ReplicaID) bool { return isLive[id.GetNode()] })
	}), err
}

type permitKey struct {
	callQueueKey
	scope permitScope
	// isShared is set, and user is empty, for the pool of all users.
	isShared bool
	// isForAllScopes is set, and scope is zero, for the pool that a user's available scopes share.
	isForAllScopes bool
}

// permitPool exists while a call holds or awaits one of its permits.
type permitPool struct {
	limiter.Limiter
	referenceCount int
}

// callPermit is one call's permission to run. It is not safe for concurrent use.
type callPermit struct {
	limiter          *callLimiter
	key              callQueueKey
	scope            permitScope
	maxUserCallCount int
	releaseFunctions []func()
}

// acquire waits until the call may run, or until ctx ends. The caller calls release in either case.
func (permit *callPermit) acquire(ctx context.Context) error {
	err := permit.acquireFromPool(ctx, permitKey{callQueueKey: permit.key, scope: permit.scope}, permit.maxUserCallCount)
	if err != nil || security.IsReserved(permit.key.user) { // Administration waits for no tenant.
		return err
	}
	capacity := nodeCallFactor * permit.maxUserCallCount
	err = permit.acquireFromPool(ctx, permitKey{callQueueKey: callQueueKey{method: permit.key.method}, scope: permit.scope, isShared: true}, capacity)
	// A call that may wait for a quorum must hold no permit that other scopes need.
	if err != nil || permit.maxUserCallCount != PageCallCount || !permit.scope.isAvailable || permit.scope.needsDirectory {
		return err
	}
	return permit.acquireFromPool(ctx, permitKey{callQueueKey: permit.key, isForAllScopes: true}, capacity)
}

func (permit *callPermit) acquireFromPool(ctx context.Context, key permitKey, capacity int) error {
	calls := permit.limiter
	calls.mutex.Lock()
	pool := calls.permits[key]
	if pool == nil {
		pool = &permitPool{Limiter: limiter.Limiter{Limit: int64(capacity)}}
		calls.permits[key] = pool
	}
	pool.referenceCount++
	calls.mutex.Unlock()
	dropReference := func() {
		calls.mutex.Lock()
		defer calls.mutex.Unlock()
		pool.referenceCount--
		if pool.referenceCount == 0 {
			delete(calls.permits, key)
		}
	}
	if err := pool.Acquire(ctx, permit.key.user, 1); err != nil {
		dropReference()
		return status.FromContextError(err).Err()
	}
	permit.releaseFunctions = append(permit.releaseFunctions, func() { pool.Release(1) }, dropReference)
	return nil
}

// release may be called repeatedly.
func (permit *callPermit) release() {
	for _, release := range permit.releaseFunctions {
		release()
	}
	permit.releaseFunctions = nil
}

// WaitWithoutPermit lends the call's permit to others while wait, which holds no page, waits for shards outside
// the call's scope. It runs on the handler's goroutine. After an error, the call has no permit and must end.
func WaitWithoutPermit(ctx context.Context, wait func() error) error {
	charge, isCharged := ctx.Value(callChargeKey{}).(*callCharge)
	if !isCharged {
		return wait()
	}
	charge.permit.release()
	if err := wait(); err != nil {
		return err
	}
	return charge.permit.acquire(ctx)
}
