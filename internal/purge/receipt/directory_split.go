package receipt

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// maxUnsplitDirectoryBytes is the size at which the receipts leave the directory. Until then a cluster needs no second system shard.
	maxUnsplitDirectoryBytes = 4 << 20
	directoryCheckInterval   = time.Second
)

// scheduleDirectorySplit makes the directory's leader move the receipts to a system shard of their own, once. That shard
// then splits and moves as a data shard does.
func (service *Service) scheduleDirectorySplit() {
	options := &service.options
	isOversized := func(replica store.ReplicaInfo) bool {
		return replica.Descriptor.GetShardID() == identity.DirectoryShardID && replica.Bytes > maxUnsplitDirectoryBytes
	}
	options.Loop.Schedule(directoryCheckInterval, func() {
		switch {
		case string(options.Directory.GetRoute(identity.DirectoryShardID).GetShard().GetEnd()) == identity.DirectoryEndKey:
		case options.Directory.IsLeader() && slices.ContainsFunc(options.Store.ListReplicas(), isOversized):
			options.Directory.SplitSystemShard([]byte(identity.DirectoryEndKey), func(*pb.Error) { service.scheduleDirectorySplit() })
		default:
			service.scheduleDirectorySplit()
		}
	})
}
