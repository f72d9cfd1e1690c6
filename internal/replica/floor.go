package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/raftlog"
)

// A node's floor is at or above every default cutoff that it has heard of, and its leaders stamp
// above it. A cutoff is returned only after a quorum of each of its shards has made it a durable
// floor. Every replica message carries its sender's floor, so a leader knows such a cutoff once a
// quorum has answered a later message. journal/cutoff-fence.md has the argument.

const (
	// FloorLifetime is how long after sending a message that a quorum answered a leader may accept
	// writes without asking again. It is measured by the monotonic clock.
	FloorLifetime = 32 * time.Millisecond
	// reservationLead is how far the durable bound of the floor leads the clock, so that frequent
	// cutoffs need not wait for a sync. A node that restarts takes that bound as its floor.
	reservationLead = 400 * time.Millisecond
	// minReservationLead serves a floor ahead of the clock, which then rises by 1 ns for each command.
	minReservationLead = time.Millisecond
)

// floorGroupKey names the log group, of no shard, whose hard state holds the reservation as its term.
var floorGroupKey = raftlog.GroupKey{}

type floorState struct {
	group *raftlog.Group
	// Always timestamp <= reserved and durable <= reserved.
	timestamp, reserved, durable hlc.Timestamp
}

func recoverFloor(log *raftlog.Log) floorState {
	group := log.OpenGroup(floorGroupKey, 0, 0)
	reserved := hlc.Timestamp(group.GetHardState().Term)
	return floorState{group: group, timestamp: reserved, reserved: reserved, durable: reserved}
}

// GetFloor returns the timestamp above which the node stamps.
func (host *Host) GetFloor() hlc.Timestamp { return host.floor.timestamp }

// RaiseFloor makes the node stamp above timestamp. That is durable after the next sync of the log.
func (host *Host) RaiseFloor(timestamp hlc.Timestamp) {
	floor := &host.floor
	if timestamp <= floor.timestamp {
		return
	}
	floor.timestamp = timestamp
	var now hlc.Timestamp
	if host.Clock.HasReference() {
		now = min(host.Clock.GetReferenceTime(), timestamp)
	}
	if floor.reserved >= max(timestamp, now.Add(reservationLead/2)) {
		return
	}
	reserved := max(timestamp.Add(minReservationLead), now.Add(reservationLead))
	floor.reserved = reserved
	floor.group.Append(nil, raftlog.HardState{Term: uint64(reserved)}, 0)
	host.Log.Sync(func() { floor.durable = max(floor.durable, reserved) })
}

// SyncFloor raises the floor to timestamp, and calls done once that survives a restart.
func (host *Host) SyncFloor(timestamp hlc.Timestamp, done func()) {
	if host.RaiseFloor(timestamp); timestamp <= host.floor.durable {
		done()
	} else {
		host.Log.Sync(done)
	}
}

// hasFreshFloor reports whether the leader knows every cutoff that was returned before arrivalTime.
func (leadership *leadership) hasFreshFloor(arrivalTime time.Duration) bool {
	return arrivalTime < leadership.floorExpirationTime
}

// renewFloor records that a quorum has answered, in this term, a message sent at or after sendTime.
func (leadership *leadership) renewFloor(sendTime time.Duration) {
	leadership.floorExpirationTime = max(leadership.floorExpirationTime, sendTime+FloorLifetime)
}

// recordArrival returns the arrival time of a write, and asks a quorum for its floors if the write
// needs that. Commits renew the floor, so only the first write after a pause does.
func (replica *Replica) recordArrival() time.Duration {
	now := replica.host.Loop.GetMonotonicTime()
	if leadership := replica.leadership; leadership != nil && !leadership.hasFreshFloor(now) {
		leadership.confirmation.isFloorRequested = true
		replica.markChanged()
	}
	return now
}

// VoterStatus is what a replica contributes to a cutoff.
type VoterStatus struct {
	// MinGeneration is that of the oldest descriptor in whose quorum the replica may count. The quorums
	// of two consecutive generations intersect, so its log may be one change ahead of that descriptor.
	MinGeneration uint64
	// CoversChildren is set if no shard that the replica has yet to split off has run on its node.
	CoversChildren bool
	Term           uint64
	// IsReadyLeader is set if the replica leads in Term, and no entry of an earlier term can still commit.
	IsReadyLeader bool
}

// GetVoterStatus returns false if the replica may have forgotten entries that it acknowledged.
func (replica *Replica) GetVoterStatus() (VoterStatus, bool) {
	if !replica.rejoin.IsCurrent() {
		return VoterStatus{}, false
	}
	generation := replica.state.Descriptor.Generation
	status := VoterStatus{
		MinGeneration:  generation + uint64(len(replica.descriptorChangeIndexes)),
		CoversChildren: replica.rejoin.IsCurrentAfterSplit(generation + 1),
		Term:           replica.raft.BasicStatus().GetTerm(),
	}
	status.IsReadyLeader = replica.leadership != nil && replica.leadership.isReady && replica.leadership.term == status.Term
	if status.CoversChildren {
		status.MinGeneration = max(status.MinGeneration-1, generation)
	}
	return status, true
}
