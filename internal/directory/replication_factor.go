package directory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
)

// ReadVoterCounts returns the number of voters of each shard in the cache file of dataDirectory. An unreadable file has none.
func ReadVoterCounts(fileSystem env.FS, dataDirectory string) map[identity.ShardID]int {
	voterCounts := map[identity.ShardID]int{}
	var cached directorypb.CacheFile
	if locateCacheFile(fileSystem, dataDirectory).ReadMessage(&cached) != nil {
		return voterCounts
	}
	for _, record := range cached.Records {
		if record.Shard != nil {
			voterCounts[record.Shard.GetShardID()] = record.Shard.CountVoters()
		}
	}
	return voterCounts
}

// listDescriptors returns the recorded descriptors and that of the directory shard, which is known before the first report.
func (service *service) listDescriptors() []*pb.ShardDescriptor {
	descriptors := []*pb.ShardDescriptor{service.options.Store.GetRoute(identity.DirectoryShardID).GetShard()}
	for _, shardID := range service.catalog.GetShardIDs() {
		descriptors = append(descriptors, service.catalog.GetShard(shardID))
	}
	return descriptors
}

// getReplicationFactor returns the highest number of voters of a shard. Shards differ only if their cluster was upgraded while it grew.
func (service *service) getReplicationFactor() int {
	replicationFactor := 1
	for _, descriptor := range service.listDescriptors() {
		replicationFactor = max(replicationFactor, descriptor.CountVoters())
	}
	return replicationFactor
}
