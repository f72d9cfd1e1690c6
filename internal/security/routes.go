package security

import (
	"sort"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// ClipRoutes hides the shard boundaries outside user's spans, which are keys of others. It drops the
// routes without a key on which user has a permission, and narrows the rest. It modifies no route.
func (policy *Policy) ClipRoutes(user string, routes []*pb.Route) (clipped []*pb.Route) {
	granted := policy.users[user]
	if granted.level >= LevelMonitor {
		return routes
	}
	for _, route := range routes {
		span, visible := route.GetShard().GetKeySpan(), granted.visible
		first := sort.Search(len(visible), func(index int) bool { return visible[index].EndsAfter(span.Start) })
		end := sort.Search(len(visible), func(index int) bool { return !span.EndsAfter(visible[index].Start) })
		if route.GetShard() == nil || first >= end {
			continue
		}
		span = span.Intersect(keyspan.Span{Start: visible[first].Start, End: visible[end-1].End})
		route = proto.CloneOf(route)
		route.Shard.Start, route.Shard.End = span.Start, span.End
		clipped = append(clipped, route)
	}
	return clipped
}
