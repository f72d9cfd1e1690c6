package coordinator

import (
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// The writes of a counter group add to common counters, and are verified in one round. Their reads ignore each other's adds,
// and the leader sums those instead. Three rules make that correct:
//
//   - Only the round of the leader that has proposed the group commits its writes. Any other leader aborts them.
//   - A write aborts if one of its keys has changed since the group's first commit timestamp.
//   - A Decide takes effect only if the preceding write, whose totals it includes, has committed.
//
// See journal/counter-groups.md.

// counterGroup has the writes that may still commit, in the order of the log.
type counterGroup struct {
	id      uint64
	members []*groupMember
	// firstTimestamp is zero until the commit timestamps are chosen.
	firstTimestamp hlc.Timestamp
	// readyCount counts the members that have finished the current step.
	readyCount int
}

type groupMember struct {
	group *counterGroup
	// verification is nil until the write's parts are prepared.
	verification *verification
	isReady      bool
}

// addGroupMember follows the proposal of a write with a counter group, and returns its new responder. A leader proposes
// all writes of a group in one callback.
func (led *ledShard) addGroupMember(request *pb.WriteRequest, respond Responder) Responder {
	if led.lastGroup == nil || led.lastGroup.id != request.Plan.CounterGroup {
		led.lastGroup = &counterGroup{id: request.Plan.CounterGroup}
	}
	id, member := shardpb.ConvertRequestID(request.Id), &groupMember{group: led.lastGroup}
	led.lastGroup.members, led.unappliedMembers[id] = append(led.lastGroup.members, member), member
	return func(response *pb.Response) {
		if led.unappliedMembers[id] == member {
			led.takeGroupMember(id).leaveGroup()
		}
		respond(response)
	}
}

// takeGroupMember returns nil unless this leader has proposed the write id in a group, and has not begun its commit.
func (led *ledShard) takeGroupMember(id tombstone.RequestID) *groupMember {
	member := led.unappliedMembers[id]
	delete(led.unappliedMembers, id)
	return member
}

// getGroupID returns zero if member is nil.
func (member *groupMember) getGroupID() uint64 {
	if member == nil {
		return 0
	}
	return member.group.id
}

// leaveGroup follows the abort of a write, or its loss to another leader. member may be nil.
func (member *groupMember) leaveGroup() {
	if member == nil {
		return
	}
	group := member.group
	if index := slices.Index(group.members, member); index >= 0 {
		if group.members = slices.Delete(group.members, index, index+1); member.isReady {
			group.readyCount--
		}
		group.advanceIfReady()
	}
}

// finishStep follows each of the two steps of the write's verification.
func (member *groupMember) finishStep(verification *verification) {
	member.verification, member.isReady = verification, true
	member.group.readyCount++
	member.group.advanceIfReady()
}

func (group *counterGroup) advanceIfReady() {
	if group.readyCount == 0 || group.readyCount < len(group.members) {
		return
	}
	verifications := make([]*verification, len(group.members))
	for index, member := range group.members {
		verifications[index], member.isReady = member.verification, false
	}
	if group.readyCount = 0; group.firstTimestamp == 0 {
		group.readRows(verifications)
	} else {
		group.members = nil
		decideWrites(verifications)
	}
}

// readRows gives the writes ascending commit timestamps, and reads their keys there.
func (group *counterGroup) readRows(verifications []*verification) {
	var timestamp hlc.Timestamp
	for _, next := range verifications {
		timestamp = max(timestamp, next.timestamp)
	}
	for _, next := range verifications {
		timestamp = shard.ChooseCommitTimestamp(next.commit.request, timestamp)
		next.timestamp = timestamp
	}
	group.firstTimestamp = verifications[0].timestamp
	for _, next := range verifications {
		next.readRows()
	}
}

// decideWrites evaluates each write on the totals of the preceding ones.
func decideWrites(verifications []*verification) {
	totals := map[string]*pb.Row{}
	var precedingID *pb.RequestId
	for _, next := range verifications {
		rows := map[string]*pb.Row{}
		for _, row := range next.rows {
			rows[string(row.Key)] = row
		}
		for _, key := range next.keys {
			if total := totals[string(key)]; total != nil {
				rows[string(key)] = total
			}
		}
		decide := next.makeDecision(slices.Collect(maps.Values(rows)))
		if decide.PrecedingId = precedingID; decide.Commit {
			precedingID = decide.Id
			for _, counter := range decide.Counters {
				totals[string(counter.Key)] = &pb.Row{Key: counter.Key, Value: counter.Value, Timestamp: decide.CommitTimestamp}
			}
		}
		next.commit.proposeDecision(decide)
	}
}
