package directory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// maxChangeCount bounds the loop's time for lookups of changed shards. Listing a route in key order costs far less.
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

// ListRouteChanges returns the routes of the data shards whose descriptor or leader the feed has changed after position,
// and the position of a caller that merges them. After more than maxChangeCount changes it returns all routes.
func (directory *Directory) ListRouteChanges(position FeedPosition) ([]*pb.Route, FeedPosition) {
	next := directory.GetFeedPosition()
	next.RecordSequence = max(next.RecordSequence, position.RecordSequence)
	if next.Hints.IsBefore(position.Hints) {
		next.Hints = position.Hints
	}
	shardIDs := directory.listChangedShards(position)
	if len(shardIDs) > maxChangeCount {
		return directory.options.Routes.List(keyspan.Span{}), next
	}
	var routes []*pb.Route
	isListed := map[*pb.Route]bool{}
	for _, shardID := range shardIDs {
		descriptor := directory.catalog.GetShard(shardID)
		if descriptor == nil || shardID.IsSystem() {
			continue
		}
		for _, route := range directory.options.Routes.List(descriptor.GetKeySpan()) { // The cache may be ahead of the catalog.
			if !isListed[route] {
				isListed[route], routes = true, append(routes, route)
			}
		}
	}
	return routes, next
}

// listChangedShards returns the shard of each change after position. It stops once it has more than maxChangeCount.
func (directory *Directory) listChangedShards(position FeedPosition) (shardIDs []identity.ShardID) {
	for record := range directory.catalog.ListRecordsAfter(position.RecordSequence) {
		if len(shardIDs) > maxChangeCount {
			break
		}
		if record.Shard != nil {
			shardIDs = append(shardIDs, record.Shard.GetShardID())
		}
	}
	for hint := range directory.leaderLog.ListAfter(position.Hints) {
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
