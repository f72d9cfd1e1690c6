package replica

import (
	"slices"

	"github.com/wilvane/tidemark/internal/raftlog"
)

// syncQueue lets the replicas of one cycle wait for the log together.
type syncQueue struct {
	// replicas has a nil element after those of each sync in progress.
	replicas []*Replica
	// finishSyncFunc is bound once, to avoid an allocation for each sync.
	finishSyncFunc func()
}

// addReplica makes the next startSync finish the sync of replica.
func (queue *syncQueue) addReplica(replica *Replica) {
	queue.replicas = append(queue.replicas, replica)
}

func (queue *syncQueue) startSync(log *raftlog.Log) {
	if count := len(queue.replicas); count > 0 && queue.replicas[count-1] != nil {
		queue.replicas = append(queue.replicas, nil)
		log.Sync(queue.finishSyncFunc)
	}
}

// finishSync ends the oldest sync.
func (queue *syncQueue) finishSync() {
	count := slices.Index(queue.replicas, nil)
	for group := range slices.Chunk(queue.replicas[:count], prefetchGroupSize) {
		PrefetchReplicas(group)
		for _, replica := range group {
			replica.finishSync()
		}
	}
	queue.replicas = slices.Delete(queue.replicas, 0, count+1)
}
