package directory

import (
	"iter"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// maxChangeCount bounds the time for lookups of changed shards. Listing a route in key order costs far less.
const maxChangeCount = 10_000

// FeedPosition tells how much of the service's feed a set of routes includes. It means the same on every node of a cluster.
type FeedPosition struct {
	RecordSequence uint64
	Hints          catalog.HintPosition
}

// GetFeedPosition returns the position of Options.Routes.
func (directory *Directory) GetFeedPosition() FeedPosition {
	return FeedPosition{directory.catalog.GetSequence(), directory.leaderLog.GetPosition()}
}

// RouteChanges is a snapshot of what the feed has changed after a position. Any goroutine may read it.
type RouteChanges struct {
	// NextPosition is that of a caller that merges the changes.
	NextPosition FeedPosition
	records      iter.Seq[*directorypb.Record]
	hints        iter.Seq[*directorypb.LeaderHint]
	shards       catalog.ShardSnapshot
}

// SnapshotRouteChanges takes constant time.
func (directory *Directory) SnapshotRouteChanges(position FeedPosition) *RouteChanges {
	next := directory.GetFeedPosition()
	next.RecordSequence = max(next.RecordSequence, position.RecordSequence)
	if next.Hints.IsBefore(position.Hints) {
		next.Hints = position.Hints
	}
	return &RouteChanges{
		NextPosition: next, shards: directory.catalog.SnapshotShards(),
		records: directory.catalog.SnapshotRecordsAfter(position.RecordSequence), hints: directory.leaderLog.ListAfter(position.Hints),
	}
}

// ListRoutes returns the routes of the data shards whose descriptor or leader has changed, from a cache of the snapshot's time.
// It gives up after more than maxChangeCount changes.
func (changes *RouteChanges) ListRoutes(cache *routing.Cache) (routes []*pb.Route, isComplete bool) {
	shardIDs := changes.listShards()
	if len(shardIDs) > maxChangeCount {
		return nil, false
	}
	isListed := map[*pb.Route]bool{}
	for _, shardID := range shardIDs {
		descriptor := changes.shards.GetShard(shardID)
		if descriptor == nil || shardID.IsSystem() {
			continue
		}
		for _, route := range cache.List(descriptor.GetKeySpan()) { // The cache may be ahead of the catalog.
			if !isListed[route] {
				isListed[route], routes = true, append(routes, route)
			}
		}
	}
	return routes, true
}

// listShards returns the shard of each change. It stops once it has more than maxChangeCount.
func (changes *RouteChanges) listShards() (shardIDs []identity.ShardID) {
	for record := range changes.records {
		if len(shardIDs) > maxChangeCount {
			break
		}
		if record.Shard != nil {
			shardIDs = append(shardIDs, record.Shard.GetShardID())
		}
	}
	for hint := range changes.hints {
		if len(shardIDs) > maxChangeCount {
			break
		}
		shardIDs = append(shardIDs, identity.ShardID(hint.ShardId))
	}
	return shardIDs
}

// ListReplicaNodes returns the registered nodes that any recorded descriptor names, in ID order.
func (directory *Directory) ListReplicaNodes() []identity.NodeID {
	return directory.catalog.ListReplicaNodes()
}
