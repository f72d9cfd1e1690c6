package replica

import (
	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/shard"
)

// With hundreds of replicas on a node, none of their state is cached, and each pointer waits for the previous one.
// A cycle therefore handles its replicas in groups, and loads one level of pointers for the whole group before
// the next, so that the cache misses of a level overlap. Nothing here has an observable effect.
// See journal/replication-per-peer.md.

// prefetchGroupSize is the number of replicas whose state fits in the processor's first cache.
const prefetchGroupSize = 12

// PrefetchReplicas loads what a Raft message, a proposal or a tick of each replica uses.
func PrefetchReplicas(replicas []*Replica) {
	for _, replica := range replicas {
		prefetch.LoadFields(replica, &replica.logger)
	}
	for _, replica := range replicas {
		prefetch.LoadValue(replica.group)
		prefetch.LoadValue(&replica.state.AppliedIndex)
		prefetch.LoadValue(replica.leadership)
		replica.raft.PrefetchState()
	}
	for _, replica := range replicas {
		replica.group.PrefetchTail()
		replica.leadership.prefetchFollowers()
	}
}

func (leadership *leadership) prefetchFollowers() {
	if leadership != nil {
		prefetch.LoadSlice(leadership.followers)
		prefetch.LoadSlice(leadership.followerStorage)
	}
}

// prefetchBatches is PrefetchReplicas for leaders that will propose their batches.
func prefetchBatches(replicas []*Replica) {
	PrefetchReplicas(replicas)
	for _, replica := range replicas {
		if replica.leadership != nil {
			proposer := &replica.leadership.proposer
			proposer.batch.PrefetchCommands()
			prefetch.LoadSlice(proposer.proposed[len(proposer.proposed):min(len(proposer.proposed)+1, cap(proposer.proposed))])
		}
	}
}

// prefetchWrite loads what a leader reads to admit a write of clientID.
func (replica *Replica) prefetchWrite(clientID uint64) {
	prefetch.LoadValue(replica.leadership)
	prefetch.LoadValue(replica.state)
	if !replica.apply.isRunning {
		replica.machine.PrefetchClient(clientID)
	}
	replica.leadership.prefetchFollowers()
}

// prefetchCommittedEntries loads what takeApplyJob reads.
func prefetchCommittedEntries(replicas []*Replica) {
	const maxEntryCount = 16
	for _, replica := range replicas {
		prefetch.LoadValue(replica.machine)
		prefetch.LoadSlice(replica.apply.entries[:min(cap(replica.apply.entries), 4)])
		prefetch.LoadSlice(replica.group.GetCachedEntries(replica.state.AppliedIndex+1, maxEntryCount))
		replica.group.PrefetchSlots(replica.state.AppliedIndex+1, maxEntryCount)
	}
	for _, replica := range replicas {
		for _, entry := range replica.group.GetCachedEntries(replica.state.AppliedIndex+1, maxEntryCount) {
			prefetch.LoadSlice(entry.Data[:min(len(entry.Data), 1)])
		}
	}
}

// prefetchJobs loads what running each job uses. It may run off the loop.
func prefetchJobs(jobs []applyJob) {
	for level := range shard.PrefetchLevelCount {
		for index := range jobs {
			jobs[index].replica.machine.PrefetchApply(level, jobs[index].entries)
		}
	}
}

// prefetchProposals loads the first proposal that each job answers.
func prefetchProposals(jobs []applyJob) {
	for index := range jobs {
		if leadership := jobs[index].replica.leadership; leadership != nil && len(leadership.proposer.proposed) > 0 {
			prefetch.LoadSlice(leadership.proposer.proposed[0].proposals[:1])
		}
	}
}
