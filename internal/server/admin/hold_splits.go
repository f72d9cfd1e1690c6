package admin

import (
	"bytes"
	"context"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// A hold splits shards at its bounds, until it ends. A tenant's holds therefore cause no further split once
// maxSmallShardCount shards of its keys have under smallShardBytes.
const maxSmallShardCount, smallShardBytes = 256, 1 << 20

// checkHoldSplits returns a denial if request may split a shard, and its caller has used up its splits.
// A user who may hold every key is no tenant.
func (service *purgeService) checkHoldSplits(ctx context.Context, request *pb.CreateHoldRequest) (denial *pb.Error, err error) {
	server, caller := service.server, guard.GetCaller(ctx)
	if service.authorizeHold(caller, pb.NewSpan(keyspan.Span{})) == nil {
		return nil, nil
	}
	isOwned := func(route *pb.Route) bool {
		return server.Authorizer.AuthorizeHold(caller, route.Shard.GetKeySpan()) == nil
	}
	cache, err := guard.CallOnLoop(ctx, server.Loop, func(done func(*routing.Cache, *pb.Error)) {
		isInsideShard := func(bound []byte) bool {
			return len(bound) > 0 && !bytes.Equal(server.Node.Routes.Find(bound).GetShard().GetStart(), bound)
		}
		isRepeated := slices.ContainsFunc(server.Node.Purges.Holds.ListHolds(), func(hold *pb.Hold) bool {
			return hold.Name == request.Name && hold.ExpirationTimestamp == 0 && hold.Span.GetKeySpan().Equal(request.Span.GetKeySpan())
		})
		if !isRepeated && (isInsideShard(request.Span.Start) || isInsideShard(request.Span.End)) {
			done(server.Node.Routes.Clone(), nil)
		} else {
			done(nil, nil)
		}
	})
	if cache == nil || len(slices.DeleteFunc(cache.List(keyspan.Span{}), func(route *pb.Route) bool { return !isOwned(route) })) < maxSmallShardCount {
		return nil, err
	}
	shards, err := backend.CallDirectory(ctx, server.Loop, func(done func([]*pb.ShardInfo, *pb.Error)) {
		server.Node.Directory.ListShards(func(shards []*pb.ShardInfo) { done(shards, nil) })
	})
	shards = slices.DeleteFunc(shards, func(shard *pb.ShardInfo) bool { return shard.StoredBytes >= smallShardBytes || !isOwned(shard.Route) })
	if len(shards) < maxSmallShardCount {
		return nil, err
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"the hold would split a shard, but %d shards of user %q have under %d bytes, and the limit is %d; "+
			"use the bounds of existing shards, or ask an administrator to create the hold", len(shards), caller.Name, smallShardBytes, maxSmallShardCount), nil
}
