package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica/flow"
)

const (
	// tickInterval is the period of the timer that serves replicas with unfinished work.
	tickInterval = 50 * time.Millisecond
	// Work that no request waits for runs every deferralPhaseCount ticks: appends for lazy followers, and followers'
	// applies. Its cost is mostly cache misses per replica, not per entry. Each peer and each shard has one of the phases.
	deferralPhaseCount = 4
)

// hostQueues is the work that waits for a phase of the cycle or for a timer.
type hostQueues struct {
	batchingLeaders replicaQueue
	prepareRate     flow.StepRate
	// throttledLeaders wait for the backlog's limit.
	throttledLeaders  replicaQueue
	deferringReplicas [deferralPhaseCount]replicaQueue
	// holdingLeaders have entries for the peers of a phase, which then need one packet for all shards.
	holdingLeaders [deferralPhaseCount]replicaQueue

	changedReplicas, applyingReplicas, tickingReplicas replicaQueue
	// activeReplicas have had input or a timer since DrainActiveReplicas.
	activeReplicas replicaQueue
	syncs          syncQueue
	inlineJobs     []applyJob
	readyReads     []*read

	// Method values, bound once to avoid an allocation in each cycle.
	closeBatchesFunc, processChangedFunc, submitAppliesFunc, submitReadsFunc func()
}

func (host *Host) initializeQueues() {
	host.changedReplicas.membershipBit, host.applyingReplicas.membershipBit, host.tickingReplicas.membershipBit = 1, 2, 4
	host.throttledLeaders.membershipBit, host.batchingLeaders.membershipBit = 8, 128
	host.activeReplicas.membershipBit = 1 << 15
	host.closeBatchesFunc = func() { host.batchingLeaders.drainReplicas((*Replica).closeBatch) }
	for phase := range host.deferringReplicas {
		host.deferringReplicas[phase] = replicaQueue{membershipBit: 256, prefetchGroup: PrefetchReplicas}
		host.holdingLeaders[phase] = replicaQueue{membershipBit: 1024 << phase, prefetchGroup: PrefetchReplicas}
	}
	host.tickingReplicas.prefetchGroup, host.batchingLeaders.prefetchGroup = PrefetchReplicas, prefetchBatches
	host.applyingReplicas.prefetchGroup = prefetchCommittedEntries
	host.processChangedFunc = func() {
		host.changedReplicas.drainReplicas((*Replica).processChanges)
		host.syncs.startSync()
	}
	host.syncs.initialize(host)
	host.submitAppliesFunc, host.submitReadsFunc = host.submitApplies, host.submitReads
}

// replicaQueue is an ordered set of replicas.
type replicaQueue struct {
	membershipBit   uint16
	replicas, spare []*Replica
	// prefetchGroup precedes the visits of each group. It is nil if the cycle has already used the replicas.
	prefetchGroup func([]*Replica)
}

// addReplica reports whether replica is the first in the queue.
func (queue *replicaQueue) addReplica(replica *Replica) (isFirst bool) {
	if replica.queueMembership&queue.membershipBit != 0 {
		return false
	}
	replica.queueMembership |= queue.membershipBit
	queue.replicas = append(queue.replicas, replica)
	return len(queue.replicas) == 1
}

// drainReplicas empties the queue and visits the open replicas. visit may add replicas again.
func (queue *replicaQueue) drainReplicas(visit func(*Replica)) {
	replicas := queue.replicas
	queue.replicas = queue.spare
	for index, replica := range replicas {
		if queue.prefetchGroup != nil && index%prefetchGroupSize == 0 {
			queue.prefetchGroup(replicas[index:min(index+prefetchGroupSize, len(replicas))])
		}
		replica.queueMembership &^= queue.membershipBit
		if !replica.isClosed {
			visit(replica)
		}
	}
	clear(replicas)
	queue.spare = replicas[:0]
}

// DrainActiveReplicas visits the open replicas that have had a proposal, a message, an apply or a tick since the previous call.
func (host *Host) DrainActiveReplicas(visit func(*Replica)) { host.activeReplicas.drainReplicas(visit) }

// markChanged makes the replica process its proposals, reads and Raft output in this cycle.
func (replica *Replica) markChanged() {
	replica.host.activeReplicas.addReplica(replica)
	if host := replica.host; host.changedReplicas.addReplica(replica) {
		host.Loop.Defer(env.PhasePropose, host.processChangedFunc)
	}
}

// requestTick makes the replica receive the next tick.
func (replica *Replica) requestTick() {
	replica.host.activeReplicas.addReplica(replica)
	if host := replica.host; host.tickingReplicas.addReplica(replica) {
		host.Loop.Schedule(tickInterval, func() { host.tickingReplicas.drainReplicas((*Replica).handleTick) })
	}
}

// requestDeferredWork makes the replica do its deferred work at its shard's next phase.
func (replica *Replica) requestDeferredWork() {
	host, phase := replica.host, int(replica.shardID%deferralPhaseCount)
	if queue := &host.deferringReplicas[phase]; queue.addReplica(replica) {
		host.scheduleInPhase(phase, func() { queue.drainReplicas((*Replica).runDeferredWork) })
	}
}

// requestRelease makes a leader send follower its held entries at the next phase of the follower's node.
func (replica *Replica) requestRelease(follower *follower) {
	host, phase := replica.host, follower.getDeferralPhase()
	if queue := &host.holdingLeaders[phase]; queue.addReplica(replica) {
		host.scheduleInPhase(phase, func() {
			queue.drainReplicas(func(replica *Replica) { replica.leadership.releaseHeldAppends(phase) })
		})
	}
}

func (follower *follower) getDeferralPhase() int {
	return int(follower.ID.GetNode() % deferralPhaseCount)
}

func (host *Host) scheduleInPhase(phase int, callback func()) {
	const period = deferralPhaseCount * tickInterval
	host.Loop.Schedule(period-(host.Loop.GetMonotonicTime()+time.Duration(phase)*tickInterval)%period, callback)
}
