package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/raftlog"
)

// A node's floor is at or above every default cutoff that it has heard of, and its leaders stamp
// above it. A cutoff is returned only after a quorum of each of its shards has made it a durable
// floor. Every replica message carries its sender's floor, so the votes of a later election tell the
// winner. journal/cutoff-fence.md has the argument.

const (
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
	floor.group.ReplaceState(raftlog.HardState{Term: uint64(reserved)})
	if !host.isDiskExhausted { // Otherwise the record waits for a sync that something needs.
		host.Log.Sync(func() { floor.durable = max(floor.durable, reserved) })
	}
}

// IsFloorDurable reports whether the floor is at or above timestamp after a restart.
func (host *Host) IsFloorDurable(timestamp hlc.Timestamp) bool {
	return timestamp <= host.floor.durable
}

// SyncFloor raises the floor to timestamp, and calls done once that survives a restart.
func (host *Host) SyncFloor(timestamp hlc.Timestamp, done func()) {
	if host.RaiseFloor(timestamp); timestamp <= host.floor.durable {
		done()
		return
	}
	reserved := host.floor.reserved
	host.Log.Sync(func() {
		host.floor.durable = max(host.floor.durable, reserved)
		done()
	})
}
