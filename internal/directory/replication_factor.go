package directory

import (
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
