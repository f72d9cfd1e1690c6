package simulation

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// logPosition names an entry. A log whose last position is at or above that of a committed entry holds that entry.
type logPosition struct{ term, index uint64 }

func (position logPosition) isAtOrAbove(other logPosition) bool {
	return cmp.Or(cmp.Compare(position.term, other.term), cmp.Compare(position.index, other.index)) >= 0
}

// replicationModel is what all replicas have shown of themselves, after each cycle and each log sync.
type replicationModel struct {
	shards []*shardModel
	// copies are on the disks now, or were on a disk that has been damaged.
	copies []*durableCopy
	// resetCount is the number of models before this one. Each successor has its own.
	resetCount int
}

// shardModel is the history of one shard.
type shardModel struct {
	id identity.ShardID
	// initialIndex is the applied index with which the shard was created.
	initialIndex uint64
	// committedTerms has the term of each committed index, or zero if no inspected log held it.
	committedTerms []uint64
	leaders        map[uint64]*replica.Replica // By term.
	spans          []*spanHistory
	// removedPositions has what removed replicas had synced. Their acknowledgements may still be in flight.
	removedPositions map[identity.ReplicaID]logPosition
	// votingPeriods are in order of time.
	votingPeriods map[identity.ReplicaID][]votingPeriod
	sentVotes     map[identity.ReplicaID]replica.Vote
	// frozenRows are those of the shard's last freeze, or nil.
	frozenRows *frozenRows
}

// durableCopy is the checkpoint and the log of one replica, from its opening or last split on.
type durableCopy struct {
	shard   *shardModel
	node    identity.NodeID
	replica *replica.Replica
	// state is the latest inspection.
	state replica.Inspection
	// synced is the highest position that was durable, and heldIndex the highest such index known to be committed.
	synced    logPosition
	heldIndex uint64
	// unsynced covers the entries that the log rewrites before their first sync ends.
	unsynced []unsyncedAppend
	// isRetired is set if the copy no longer exists, and counts only because its disk was damaged.
	isRetired bool
}

// unsyncedAppend is the end of a replica's log as of one batch of its node's log.
type unsyncedAppend struct {
	sequence uint64
	last     logPosition
}

func (model *replicationModel) findShard(id identity.ShardID) *shardModel {
	for _, shard := range model.shards {
		if shard.id == id {
			return shard
		}
	}
	return nil
}

// observeReplication checks the replicas of a process that has just started, at each of its steps.
func (cluster *cluster) observeReplication(observed *machine) {
	if cluster.givesUpEntries || !observed.isInCluster() {
		return
	}
	store, id := observed.node.Store, observed.id
	copies := slices.DeleteFunc(slices.Clone(cluster.replication.copies),
		func(local *durableCopy) bool { return local.node != id || local.isRetired })
	var replicas []*replica.Replica
	var inspectedProgress raftlog.Progress
	observeStep := func(isCycleEnd bool) {
		progress := store.GetLogProgress()
		replicas = store.AppendReplicas(replicas[:0])
		if !isCycleEnd && progress == inspectedProgress {
			cluster.recordVerifiedReplicas(replicas)
			return
		}
		inspectedProgress = progress
		hasLostCopy := false
		for _, running := range replicas {
			index := slices.IndexFunc(copies, func(local *durableCopy) bool { return local.shard.id == running.GetShardID() })
			if index < 0 {
				index, copies = len(copies), append(copies, cluster.addCopy(running))
			} else if local := copies[index]; local.replica != running || local.hasSplit() {
				copies[index], hasLostCopy = cluster.replaceCopy(local, running), true
			}
			copies[index].recordSync(progress.SyncedSequence)
			cluster.inspectCopy(observed, copies[index])
		}
		if len(copies) > len(replicas) {
			copies = slices.DeleteFunc(copies, func(local *durableCopy) bool {
				if !store.HasShardFiles(local.shard.id) {
					cluster.retireCopy(local)
					hasLostCopy = true
				}
				return local.isRetired
			})
		}
		if hasLostCopy {
			cluster.checkCopyCounts()
		}
	}
	resetCount := cluster.replication.resetCount
	installedCount := uint64(0)
	observed.process.SetObserver(func(isCycleEnd bool) {
		if cluster.replication.resetCount == resetCount {
			observeStep(isCycleEnd)
		}
		cluster.checkSnapshotWatermarks(store)
		if id, count := store.GetLastInstalledSnapshot(); count > installedCount {
			installedCount = count
			cluster.checkInstalledTables(observed, id)
		}
	})
	observeStep(true)
}

func (local *durableCopy) recordSync(syncedSequence uint64) {
	for ; len(local.unsynced) > 0 && local.unsynced[0].sequence <= syncedSequence; local.unsynced = local.unsynced[1:] {
		local.raiseSynced(local.unsynced[0].last)
	}
}

func (local *durableCopy) raiseSynced(position logPosition) {
	if position.isAtOrAbove(local.synced) {
		local.synced = position
	}
}

func (cluster *cluster) inspectCopy(observed *machine, local *durableCopy) {
	state := local.replica.Inspect()
	if state == local.state {
		return
	}
	previous := local.state
	local.state = state
	local.raiseSynced(logPosition{local.replica.GetLogTerm(state.SyncedIndex), state.SyncedIndex})
	if last := (logPosition{state.LastTerm, state.LastIndex}); last != (logPosition{previous.LastTerm, previous.LastIndex}) {
		local.unsynced = append(local.unsynced, unsyncedAppend{local.replica.GetLogGroup().GetLastSequence(), last})
	}
	local.heldIndex = max(local.heldIndex, min(state.CommitIndex, state.SyncedIndex))
	if state.VoterConfiguration != previous.VoterConfiguration {
		cluster.checkVoterSets(local)
	}
	if state.CommitIndex > previous.CommitIndex {
		cluster.checkCommitQuorum(local, previous.VoterConfiguration)
		cluster.checkCommittedTerms(local, previous.CommitIndex+1)
	}
	if state.Applied != previous.Applied {
		local.shard.recordApplied(state.Applied)
		cluster.checkMergedRows(local, previous.Applied)
		if applied := (logPosition{state.Applied.AppliedTerm, state.Applied.AppliedIndex}); !local.synced.isAtOrAbove(applied) {
			cluster.reportFailure("early apply: node %d applied entry %+v of shard %d, but has synced only %+v",
				local.node, applied, local.shard.id, local.synced)
		}
	}
	if state.Term != previous.Term || state.IsVerified != previous.IsVerified {
		cluster.recordVotingPeriod(local)
		if previous.Term != 0 {
			cluster.injectFaultSoon(observed, cluster.electionFaultProbability)
		}
	}
	if state.HasUnappliedChange && !previous.HasUnappliedChange && !state.IsLeader && previous.Term != 0 &&
		cluster.random.Float64() < cluster.loggedChangeFaultProbability {
		cluster.world.Schedule(0, func() { cluster.injectFault(observed) })
	}
	if state.IsLeader && (!previous.IsLeader || state.Term != previous.Term) {
		cluster.checkLeader(local)
		cluster.injectFaultSoon(observed, 0.1)
	}
}

// checkLeader checks that a term has one leader, whose log holds what earlier terms have committed.
func (cluster *cluster) checkLeader(local *durableCopy) {
	shard, state := local.shard, &local.state
	if first := shard.leaders[state.Term]; first != nil && first != local.replica {
		cluster.reportFailure("two leaders: term %d of shard %d is led by node %d, and then by node %d",
			state.Term, shard.id, first.GetID().GetNode(), local.node)
	}
	shard.leaders[state.Term] = local.replica
	index := uint64(len(shard.committedTerms) - 1)
	expected, actual := shard.committedTerms[index], local.replica.GetLogTerm(index)
	if expected != 0 && expected < state.Term && index > state.Applied.AppliedIndex && actual != expected {
		cluster.reportFailure("incomplete leader: node %d leads shard %d in term %d without the committed entry %d of term %d",
			local.node, shard.id, state.Term, index, expected)
	}
}

// checkCommitQuorum checks, when an index is first committed, that a majority has synced it. The
// step may also have changed the electorate.
func (cluster *cluster) checkCommitQuorum(local *durableCopy, previousVoterConfiguration *pb.ShardDescriptor) {
	shard, index := local.shard, local.state.CommitIndex
	if index < uint64(len(shard.committedTerms)) {
		return
	}
	shard.committedTerms = append(shard.committedTerms, make([]uint64, index+1-uint64(len(shard.committedTerms)))...)
	committed := logPosition{local.replica.GetLogTerm(index), index}
	hasSynced := func(id identity.ReplicaID) bool {
		return slices.ContainsFunc(cluster.replication.copies, func(other *durableCopy) bool {
			return other.shard == shard && other.replica.GetID() == id && other.synced.isAtOrAbove(committed)
		}) || shard.removedPositions[id].isAtOrAbove(committed)
	}
	cluster.counts["checked: commit quorums"]++
	if !local.state.VoterConfiguration.HasQuorum(hasSynced) && !previousVoterConfiguration.HasQuorum(hasSynced) {
		cluster.reportFailure("early commit: node %d committed entry %d of shard %d in term %d, but no majority of %s has synced it",
			local.node, index, shard.id, committed.term, describeMembers(local.state.VoterConfiguration))
	}
}

// checkCommittedTerms checks that the entries from firstIndex to the commit index have one term on all replicas.
func (cluster *cluster) checkCommittedTerms(local *durableCopy, firstIndex uint64) {
	for index := firstIndex; index <= local.state.CommitIndex; index++ {
		expected, actual := &local.shard.committedTerms[index], local.replica.GetLogTerm(index)
		if *expected == 0 {
			*expected = actual
		} else if actual != 0 && actual != *expected {
			cluster.reportFailure("two committed entries: node %d committed entry %d of shard %d with term %d, expected %d",
				local.node, index, local.shard.id, actual, *expected)
		}
	}
}

// checkAppend is a simenv.Interceptor that checks that an append's commit index was reached by its term.
// That of a later term may cover other entries at the indexes of the append.
func (cluster *cluster) checkAppend(from, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
	if channel != transport.ChannelReplica {
		return 0, false
	}
	id, term, index := replica.InspectAppend(payload)
	if shard := cluster.replication.findShard(id); shard != nil &&
		index < uint64(len(shard.committedTerms)) && shard.committedTerms[index] > term {
		cluster.reportFailure("late commit index: node %d sent an append of shard %d in term %d with commit index %d, which is of term %d",
			from, id, term, index, shard.committedTerms[index])
	}
	return 0, false
}

// listVoterSets returns the sorted voters after and before the move in progress. They are equal without one.
func listVoterSets(descriptor *pb.ShardDescriptor) (incoming, outgoing []uint64) {
	for _, member := range descriptor.Replicas {
		if member.IsVoter() && member.Role != pb.ReplicaRole_REPLICA_ROLE_OUTGOING {
			incoming = append(incoming, member.Id)
		}
		if member.IsVoter() && member.Role != pb.ReplicaRole_REPLICA_ROLE_INCOMING {
			outgoing = append(outgoing, member.Id)
		}
	}
	slices.Sort(incoming)
	slices.Sort(outgoing)
	return incoming, outgoing
}

func (cluster *cluster) checkVoterSets(local *durableCopy) {
	expectedIncoming, expectedOutgoing := listVoterSets(local.state.VoterConfiguration)
	if factor := cluster.getReplicationFactor(); len(expectedIncoming) != factor || len(expectedOutgoing) != factor {
		cluster.reportFailure("wrong voter count: node %d has the configuration %s of shard %d, expected %d voters in each half",
			local.node, describeMembers(local.state.VoterConfiguration), local.shard.id, factor)
	}
	incoming, outgoing := local.replica.ListVoterSets()
	if len(outgoing) == 0 {
		outgoing = incoming
	}
	if !slices.Equal(incoming, expectedIncoming) || !slices.Equal(outgoing, expectedOutgoing) {
		cluster.reportFailure("wrong voters: node %d counts %x and %x in shard %d, expected %x and %x",
			local.node, incoming, outgoing, local.shard.id, expectedIncoming, expectedOutgoing)
	}
}
