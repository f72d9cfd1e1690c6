package recovery

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The model is a cluster of Raft groups whose messages are atomic steps. It produces the disks that MakePlan has to plan from.

const modelNodeCount, modelKeyCount = 7, 6

// modelWrite is identified by its timestamp.
type modelWrite struct {
	key       byte
	timestamp uint64
}

// modelEntry is a log entry with the state after it. It is immutable, and previous is nil at shard.InitialIndex.
type modelEntry struct {
	previous               *modelEntry
	term, index, timestamp uint64
	command                *shardpb.Command
	descriptor             *pb.ShardDescriptor
	writes                 []modelWrite
	// children are the first entries of the shards that it splits off.
	children []*modelEntry
}

func (entry *modelEntry) getAncestor(index uint64) *modelEntry {
	for entry != nil && entry.index > index {
		entry = entry.previous
	}
	return entry
}

func (entry *modelEntry) hasAncestor(other *modelEntry) bool {
	return entry.getAncestor(other.index) == other
}

func (entry *modelEntry) getPosition() *recoverypb.Position {
	return &recoverypb.Position{Term: entry.term, Index: entry.index}
}

func (entry *modelEntry) appendCommand(term, timestamp uint64, command *shardpb.Command) *modelEntry {
	parts := shard.ProjectChange(entry.descriptor, command)
	next := &modelEntry{entry, term, entry.index + 1, timestamp, command, parts[0], entry.writes, nil}
	for _, part := range parts[1:] {
		next.children = append(next.children,
			&modelEntry{term: shard.InitialTerm, index: shard.InitialIndex, timestamp: timestamp, descriptor: part, writes: entry.writes})
	}
	return next
}

type modelReplica struct {
	id, term uint64
	// The log has the entries after base up to last. commit is applied.
	base, commit, last  *modelEntry
	isLeader, isCorrupt bool
}

// modelDisk has a node's replicas by shard ID.
type modelDisk map[uint64]modelReplica

type modelCluster struct {
	random *rand.Rand
	// disks lacks the nodes that a recovery has excluded.
	disks map[identity.NodeID]modelDisk
	// committed has the last committed entry of each shard.
	committed          map[uint64]*modelEntry
	clock, nextShardID uint64
	mergeCount         int
}

func newModelCluster(seed uint64) *modelCluster {
	cluster := &modelCluster{rand.New(rand.NewPCG(seed, 0)), map[identity.NodeID]modelDisk{}, map[uint64]*modelEntry{}, 0, 3, 0}
	for node := range identity.NodeID(modelNodeCount) {
		cluster.disks[node+1] = modelDisk{}
	}
	for id := uint64(1); id < cluster.nextShardID; id++ {
		descriptor := &pb.ShardDescriptor{Id: id, Generation: 1, NextReplicaSequence: 6}
		for node := range identity.NodeID(5) {
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(uint32(node+1), node+1))})
		}
		cluster.installEverywhere(&modelEntry{term: shard.InitialTerm, index: shard.InitialIndex, descriptor: descriptor})
	}
	return cluster
}

func (cluster *modelCluster) installEverywhere(entry *modelEntry) {
	cluster.committed[entry.descriptor.Id] = entry
	for _, member := range entry.descriptor.Replicas {
		if disk := cluster.disks[member.GetNode()]; disk != nil {
			term := max(entry.term, disk[entry.descriptor.Id].term)
			disk[entry.descriptor.Id] = modelReplica{id: member.Id, term: term, base: entry, commit: entry, last: entry}
		}
	}
}

func (cluster *modelCluster) drawNode() identity.NodeID {
	return identity.NodeID(1 + cluster.random.IntN(modelNodeCount))
}

func (cluster *modelCluster) runRandomStep() {
	node := cluster.drawNode()
	shardIDs := slices.Sorted(maps.Keys(cluster.disks[node]))
	if len(shardIDs) == 0 {
		return
	}
	id := shardIDs[max(cluster.random.IntN(len(shardIDs)), cluster.random.IntN(len(shardIDs)))]
	own, latest := cluster.disks[node][id], cluster.committed[id]
	switch {
	case latest == nil || latest.descriptor.FindReplica(node).GetId() != own.id:
		if cluster.random.IntN(8) == 0 {
			delete(cluster.disks[node], id)
		}
	case !own.isLeader:
		if cluster.random.IntN(12) == 0 {
			cluster.runElection(node, id)
		}
	default:
		cluster.proposeEntry(node, id)
		for range cluster.random.IntN(14) {
			cluster.replicateLog(node, cluster.drawNode(), id)
		}
	}
}

func (cluster *modelCluster) runElection(node identity.NodeID, id uint64) {
	candidate := cluster.disks[node][id]
	cluster.clock++
	term, hasVoted := shard.InitialTerm+cluster.clock, map[identity.ReplicaID]bool{}
	for _, member := range candidate.commit.descriptor.Replicas {
		voter := cluster.disks[member.GetNode()][id]
		if voter.id == member.Id && cluster.random.IntN(4) > 0 && voter.last.getPosition().Compare(candidate.last.getPosition()) <= 0 {
			voter.term, voter.isLeader, hasVoted[member.GetReplicaID()] = term, false, true
			cluster.disks[member.GetNode()][id] = voter
		}
	}
	if voters := candidate.commit.descriptor; voters.FindReplica(node).IsVoter() && voters.HasQuorum(func(id identity.ReplicaID) bool { return hasVoted[id] }) {
		candidate.term, candidate.isLeader, candidate.last = term, true, candidate.last.appendCommand(term, cluster.clock, nil)
		cluster.disks[node][id] = candidate
	}
}

// hasPendingSplit is true until each child of entry's log has committed an entry.
func (cluster *modelCluster) hasPendingSplit(entry *modelEntry) bool {
	for ; entry != nil; entry = entry.previous {
		if slices.ContainsFunc(entry.children, func(child *modelEntry) bool { return cluster.committed[child.descriptor.Id] == child }) {
			return true
		}
	}
	return false
}

func (cluster *modelCluster) proposeEntry(node identity.NodeID, id uint64) {
	leader, key := cluster.disks[node][id], byte(cluster.random.IntN(modelKeyCount))
	descriptor := leader.last.descriptor
	var command *shardpb.Command
	switch choice := cluster.random.IntN(10); {
	case leader.last != leader.commit || cluster.hasPendingSplit(leader.last):
	case choice < 2:
		command = &shardpb.Command{Kind: &shardpb.Command_Split{
			Split: &shardpb.Split{Generation: descriptor.Generation, Keys: [][]byte{{key}}, ShardIds: []uint64{cluster.nextShardID}},
		}}
		cluster.nextShardID++
	case choice < 6:
		command = cluster.makeMoveStep(node, descriptor)
	case choice == 6 && cluster.committed[id] == leader.last:
		cluster.mergeRightNeighbor(leader.last)
		return
	}
	cluster.clock++
	leader.last = leader.last.appendCommand(leader.term, cluster.clock, command)
	if command == nil && descriptor.GetKeySpan().ContainsKey([]byte{key}) {
		leader.last.writes = append(slices.Clip(leader.last.writes), modelWrite{key, cluster.clock})
	}
	cluster.disks[node][id] = leader
}

func (cluster *modelCluster) makeMoveStep(leader identity.NodeID, descriptor *pb.ShardDescriptor) *shardpb.Command {
	next, node := proto.CloneOf(descriptor), cluster.drawNode()
	switch added := next.Replicas[len(next.Replicas)-1]; {
	case added.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER && next.FindReplica(node) == nil:
		next.Replicas = append(next.Replicas,
			&pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(next.NextReplicaSequence, node)), Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER})
	case added.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER && next.FindReplica(node).IsVoter():
		added.Role, next.FindReplica(node).Role = pb.ReplicaRole_REPLICA_ROLE_INCOMING, pb.ReplicaRole_REPLICA_ROLE_OUTGOING
	case added.Role == pb.ReplicaRole_REPLICA_ROLE_INCOMING && next.FindReplica(leader).GetRole() != pb.ReplicaRole_REPLICA_ROLE_OUTGOING:
		added.Role = pb.ReplicaRole_REPLICA_ROLE_VOTER
		next.Replicas = slices.DeleteFunc(next.Replicas, func(member *pb.ReplicaDescriptor) bool { return member.Role != added.Role })
	default:
		return nil
	}
	return &shardpb.Command{Kind: &shardpb.Command_ChangeReplicas{ChangeReplicas: &shardpb.ChangeReplicas{
		Generation: next.Generation, Replicas: next.Replicas, NextReplicaSequence: next.NextReplicaSequence + 1,
	}}}
}

// mergeRightNeighbor models a merge as one step of two shards that the same voters have fully applied. The result has a generation above both.
// TestPlanGivesTheSourcesKeysToTheNewerShard covers the steps of the real protocol.
func (cluster *modelCluster) mergeRightNeighbor(left *modelEntry) {
	for _, id := range slices.Sorted(maps.Keys(cluster.committed)) {
		right := cluster.committed[id]
		hasSameVoters := slices.EqualFunc(left.descriptor.Replicas, right.descriptor.Replicas, func(first, second *pb.ReplicaDescriptor) bool {
			return first.GetNode() == second.GetNode() && first.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER && second.Role == first.Role
		})
		if len(left.descriptor.End) == 0 || !bytes.Equal(left.descriptor.End, right.descriptor.Start) || !hasSameVoters || cluster.hasPendingSplit(right) {
			continue
		}
		for _, member := range left.descriptor.Replicas {
			if disk := cluster.disks[member.GetNode()]; disk != nil && (disk[id].commit != right || disk[left.descriptor.Id].commit != left) {
				return
			}
		}
		cluster.clock++
		merged := left.appendCommand(shard.InitialTerm+cluster.clock, cluster.clock, nil)
		merged.descriptor = proto.CloneOf(left.descriptor)
		merged.descriptor.End, merged.descriptor.Generation = right.descriptor.End, max(left.descriptor.Generation, right.descriptor.Generation)+1
		merged.writes = slices.Concat(listOwnWrites(left), listOwnWrites(right))
		for _, member := range left.descriptor.Replicas {
			delete(cluster.disks[member.GetNode()], id)
		}
		delete(cluster.committed, id)
		cluster.mergeCount++
		cluster.installEverywhere(merged)
		return
	}
}

func listOwnWrites(entry *modelEntry) []modelWrite {
	return slices.DeleteFunc(slices.Clone(entry.writes), func(write modelWrite) bool {
		return !entry.descriptor.GetKeySpan().ContainsKey([]byte{write.key})
	})
}

// replicateLog sends a prefix of the leader's log, or a snapshot, and commits what a quorum has.
func (cluster *modelCluster) replicateLog(from, to identity.NodeID, id uint64) {
	leader, disk := cluster.disks[from][id], cluster.disks[to]
	member, follower := leader.commit.descriptor.FindReplica(to), disk[id]
	switch {
	case disk == nil || member == nil || from == to || follower.term > leader.term:
	case follower.id == member.Id:
		sent := leader.last.getAncestor(leader.last.index - uint64(cluster.random.IntN(4)/3))
		if !follower.last.hasAncestor(sent) {
			follower.last = sent
		}
		follower.term, follower.isLeader = leader.term, false
		disk[id] = follower
		cluster.applyThrough(to, id, leader.commit.getAncestor(sent.index))
	case cluster.committed[id].descriptor.FindReplica(to).GetId() == member.Id && !disk.hasOverlap(leader.commit.descriptor):
		disk[id] = modelReplica{id: member.Id, term: leader.term, base: leader.commit, commit: leader.commit, last: leader.commit}
	}
	if leader.commit.descriptor.HasQuorum(func(voter identity.ReplicaID) bool {
		replica := cluster.disks[voter.GetNode()][id]
		return replica.last == leader.last && replica.term == leader.term
	}) {
		cluster.applyThrough(from, id, leader.last)
	}
}

func (disk modelDisk) hasOverlap(descriptor *pb.ShardDescriptor) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(disk)), func(own modelReplica) bool { return isOverlapping(own.commit.descriptor, descriptor) })
}

func (cluster *modelCluster) applyThrough(node identity.NodeID, id uint64, commit *modelEntry) {
	replica := cluster.disks[node][id]
	if commit.index <= replica.commit.index {
		return
	}
	for entry := commit; entry != replica.commit; entry = entry.previous {
		for _, child := range entry.children {
			cluster.disks[node][child.descriptor.Id] = modelReplica{id: replica.id, term: child.term, base: child, commit: child, last: child}
			if entry.index > cluster.committed[id].index {
				cluster.committed[child.descriptor.Id] = child
			}
		}
	}
	if commit.index > cluster.committed[id].index {
		cluster.committed[id] = commit
	}
	if cluster.random.IntN(6) == 0 {
		replica.base = replica.commit
	}
	replica.commit = commit
	cluster.disks[node][id] = replica
}

func formatWrite(write modelWrite) string { return fmt.Sprint(write.timestamp) }

func (replica modelReplica) describeContents(entry *modelEntry) *recoverypb.Contents {
	commit := entry.getAncestor(replica.commit.index)
	contents := &recoverypb.Contents{HighestTimestamp: entry.timestamp, CommittedTimestamp: commit.timestamp}
	for _, write := range entry.writes[len(commit.writes):] {
		contents.UncommittedPurges = append(contents.UncommittedPurges, formatWrite(write))
	}
	return contents
}

func (disk modelDisk) makeReport(node identity.NodeID) *Report {
	report := &Report{NodeId: uint32(node), ClusterIds: []uint64{1}}
	for _, id := range slices.Sorted(maps.Keys(disk)) {
		replica := disk[id]
		log := &Log{
			ShardId: id, ReplicaId: replica.id, IsUsable: !replica.isCorrupt, Shard: replica.commit.descriptor,
			CommitIndex: replica.commit.index, LastIndex: replica.last.index, Contents: replica.describeContents(replica.last),
		}
		for entry := replica.last; entry != replica.base; entry = entry.previous {
			if entry.term != entry.previous.term {
				log.TermStarts = append(log.TermStarts, entry.getPosition())
			}
			if entry.command != nil && (replica.isCorrupt || entry.index > log.CommitIndex) {
				log.Changes = append(log.Changes, &recoverypb.Change{Index: entry.index, Command: entry.command, Contents: replica.describeContents(entry.previous)})
			}
		}
		log.TermStarts = append(log.TermStarts, replica.base.getPosition())
		slices.Reverse(log.TermStarts)
		slices.Reverse(log.Changes)
		report.Logs = append(report.Logs, log)
	}
	return report
}
