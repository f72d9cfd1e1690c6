package security

import (
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// ClipRoutes hides the shard boundaries outside user's spans, which are keys of others. It drops the
// routes without a key on which user has a permission, and narrows the rest, whose lineages also hold
// such keys. It modifies no route.
func (policy *Policy) ClipRoutes(user string, routes []*pb.Route) (clipped []*pb.Route) {
	granted := policy.users[user]
	if granted.level >= LevelMonitor {
		return routes
	}
	for _, route := range routes {
		span, isVisible := granted.visible.clipSpan(route.GetShard().GetKeySpan())
		if route.GetShard() == nil || !isVisible {
			continue
		}
		route = proto.CloneOf(route)
		route.Shard.Start, route.Shard.End, route.Shard.Lineage = span.Start, span.End, nil
		clipped = append(clipped, route)
	}
	return clipped
}

// RouteScope is a digest of the spans whose routes a user may see. It is the same on every node.
type RouteScope uint64

// The scopes of users that see no route, and every route.
const (
	EmptyScope RouteScope = iota
	UnlimitedScope
)

// GetRouteScope returns a value that changes whenever the result of ClipRoutes for user may.
func (policy *Policy) GetRouteScope(user string) (scope RouteScope) {
	granted := policy.users[user]
	if granted.level >= LevelMonitor {
		return UnlimitedScope
	}
	for _, set := range granted.visible {
		for _, span := range set {
			scope += RouteScope(xxhash.Sum64(span.Start) + 3*xxhash.Sum64(span.End))
		}
	}
	return scope
}
