package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// The cross-shard writes that have waited for one counter are logged together, as a counter group, and then share each round.
// The rules here only avoid aborts. Package coordinator has those that decide the totals.

// maxGroupKeyCount bounds the keys of a group. Each of its writes compares its keys with every other part.
const maxGroupKeyCount = 1024

// keyUse is the set of ways in which writes use a key.
type keyUse uint8

const (
	useAdd keyUse = 1 << iota
	useWrite
	useRequire
)

// counterGroup is a group while releaseGroup proposes its writes.
type counterGroup struct {
	id       uint64
	keyUses  map[string]keyUse
	keyCount int
	// residues are those of the commit timestamps. Two writes of one counter cannot have the same.
	residues map[uint32]bool
}

// addWrite adds request and returns true, unless it would abort a write of the group.
func (group *counterGroup) addWrite(request *pb.WriteRequest) bool {
	residue, keyCount := shard.ComputeCommitResidue(request), len(request.Mutations)+len(request.ListPreconditions())
	if request.IsPurge() || request.SealChange != nil || group.residues[residue] || group.keyCount+keyCount > maxGroupKeyCount {
		return false
	}
	uses := make(map[string]keyUse, keyCount)
	for _, precondition := range request.ListPreconditions() {
		uses[string(precondition.Key)] |= useRequire
	}
	for _, mutation := range request.Mutations {
		if mutation.IsAdd() {
			uses[string(mutation.Key)] |= useAdd
		} else {
			uses[string(mutation.Key)] |= useWrite
		}
	}
	for key, use := range uses {
		if other := group.keyUses[key]; other != 0 && (other != use || use&(use-1) != 0) {
			return false
		}
	}
	for key, use := range uses {
		group.keyUses[key] = use
	}
	group.residues[residue], group.keyCount = true, group.keyCount+keyCount
	return true
}

// canJoinGroup reports whether write crosses shards, and could be logged now.
func (proposer *proposer) canJoinGroup(write *queuedWrite) bool {
	if write.isReleased || len(write.attempts) == 0 {
		return false
	}
	replica, request := proposer.replica, write.attempts[0].write
	return !replica.state.ContainsWriteAt(request, replica.highestLogTimestamp) && !proposer.mustDeferWrite(write.id) &&
		!proposer.lacksExposure(request) && proposer.findBlockingPart(write.counters) == nil
}

// releaseGroup submits first, together with the successors that wait only for writes of the group. It returns false, and submits
// nothing, if there is no such successor. Each write of the group counts as running until its predecessors have finished.
func (proposer *proposer) releaseGroup(first *queuedWrite) bool {
	replica, queue := proposer.replica, &proposer.counterQueue
	if len(first.successors) == 0 || !version.CounterGroups.IsEnabled(replica.state.ClusterVersion) || !proposer.canJoinGroup(first) {
		return false
	}
	group := counterGroup{id: replica.host.Random.Uint64() | 1, keyUses: map[string]keyUse{}, residues: map[uint32]bool{}}
	if !group.addWrite(first.attempts[0].write) {
		return false
	}
	members, groupedPredecessorCounts := []*queuedWrite{first}, map[*queuedWrite]int{}
	for index := 0; index < len(members); index++ {
		for _, successor := range members[index].successors {
			groupedPredecessorCounts[successor]++
			if groupedPredecessorCounts[successor] == successor.predecessorCount && proposer.canJoinGroup(successor) &&
				group.addWrite(successor.attempts[0].write) {
				members = append(members, successor)
			}
		}
	}
	if len(members) == 1 {
		return false
	}
	leadership := replica.leadership
	queue.openGroupID, queue.openGroup = group.id, members
	for index := 0; index < len(members) && replica.leadership == leadership; index++ {
		proposer.markRunning(members[index].id, nil)
		proposer.submitAttempts(members[index])
	}
	queue.openGroupID, queue.openGroup = 0, nil
	return true
}

// addCounterGroup returns request, or a copy with its group if releaseGroup is submitting it.
func (queue *counterQueue) addCounterGroup(request *pb.WriteRequest) *pb.WriteRequest {
	if queue.openGroupID == 0 || request.Plan != nil || request.IsPurge() ||
		!slices.Contains(queue.openGroup, queue.writes[shardpb.ConvertRequestID(request.Id)]) {
		return request
	}
	copied := shardpb.CopyAllFields(request)
	copied.Plan = &pb.CommitPlan{CounterGroup: queue.openGroupID}
	return copied
}
