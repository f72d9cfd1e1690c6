package replica

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
)

// maxLazySyncDelay is how long lazy appends wait for a sync that something else needs. It exceeds the interval of the batches.
const maxLazySyncDelay = 20 * time.Millisecond

// syncQueue lets the replicas of one cycle wait for the log together.
type syncQueue struct {
	host *Host
	// replicas has a nil element after those of each sync in progress.
	replicas []*Replica
	// lazyReplicas join the next sync. lazyTimer is set unless there are none.
	lazyReplicas replicaQueue
	lazyTimer    env.Timer
	// busyEndTime is maxLazySyncDelay after the last sync that a commit needed.
	busyEndTime time.Duration
	// These are bound once, to avoid an allocation for each sync.
	finishSyncFunc, syncLazyReplicasFunc func()
}

func (queue *syncQueue) initialize(host *Host) {
	queue.host, queue.lazyReplicas = host, replicaQueue{membershipBit: 512, prefetchGroup: PrefetchReplicas}
	queue.finishSyncFunc = queue.finishSync
	queue.syncLazyReplicasFunc = func() {
		queue.addLazyReplicas()
		queue.startSync()
	}
}

// requestSync makes the next startSync cover replica, or a later one if no commit waits for its entries.
func (queue *syncQueue) requestSync(replica *Replica) {
	if !replica.isLazy {
		queue.busyEndTime = queue.host.Loop.GetCycleTime() + maxLazySyncDelay
		queue.addReplica(replica)
	} else if queue.lazyReplicas.addReplica(replica) {
		queue.lazyTimer = queue.host.Loop.Schedule(maxLazySyncDelay, queue.syncLazyReplicasFunc)
	}
}

// HasDueLeader reports whether a node that uses this one as a prompt follower has sent no request for minSilence.
func (host *Host) HasDueLeader(minSilence time.Duration) bool {
	return host.recentLeaders.HasDueLeader(host.Loop.GetCycleTime(), minSilence)
}

// expectsSync reports whether syncs are so frequent that a lazy append will probably share one.
func (queue *syncQueue) expectsSync() bool { return queue.host.Loop.GetCycleTime() < queue.busyEndTime }

func (queue *syncQueue) addReplica(replica *Replica) {
	if replica.raft.StartSync() {
		queue.replicas = append(queue.replicas, replica)
	}
}

func (queue *syncQueue) addLazyReplicas() {
	if queue.lazyTimer != nil {
		queue.lazyTimer.Cancel()
		queue.lazyTimer = nil
		queue.lazyReplicas.drainReplicas(queue.addReplica)
	}
}

func (queue *syncQueue) startSync() {
	if count := len(queue.replicas); count > 0 && queue.replicas[count-1] != nil {
		queue.addLazyReplicas()
		queue.replicas = append(queue.replicas, nil)
		queue.host.Log.Sync(queue.finishSyncFunc)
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
