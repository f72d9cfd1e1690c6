package rejoin

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// A process can be paused while a copy of its disk runs elsewhere. The copy counted for nothing until a majority
// without it had logged its Rejoin, so the host shows the original each Rejoin of it before the original can act:
// those of an append or a snapshot, and the sender's latest in a vote request, a heartbeat and a request to confirm
// a term. A sender that lacks the Rejoin is refused by that majority. journal/bugs/known-duplicate-directory.md
// has the argument.

// Rejoin identifies a Rejoin command. Incarnation is the one that asked for it, or zero if it is of all replicas.
type Rejoin struct {
	Timestamp   hlc.Timestamp
	Incarnation Incarnation
}

// FindRejoin returns the latest Rejoin of the replica id, or zero.
func FindRejoin(rejoins Rejoins, id identity.ReplicaID) Rejoin {
	return Rejoin{rejoins.GetTimestamp(id), Incarnation(rejoins.GetIncarnation(id))}
}

// IsSupersededBy reports whether this incarnation acknowledges entries although rejoin, a Rejoin of its replica, was
// logged for another one since. The host must then call Restart.
func (machine *Machine) IsSupersededBy(rejoin Rejoin, appliedRejoinTimestamp hlc.Timestamp) bool {
	switch {
	case rejoin.Incarnation == machine.incarnation:
		return false
	case machine.isCurrent:
		return rejoin.Timestamp > machine.GetRecord(appliedRejoinTimestamp).RejoinTimestamp
	}
	return machine.admission.index != 0 && rejoin.Timestamp > machine.admission.timestamp
}

// Restart begins an Unproven incarnation, which ends every request.
func (machine *Machine) Restart(incarnation Incarnation, appliedRejoinTimestamp hlc.Timestamp) {
	record := Record{RejoinTimestamp: machine.GetRecord(appliedRejoinTimestamp).RejoinTimestamp}
	*machine = Machine{id: machine.id, incarnation: incarnation, record: record}
}

// Detach returns a copy that no longer depends on appliedRejoinTimestamp, for a replica that continues from a snapshot.
func (machine *Machine) Detach(appliedRejoinTimestamp hlc.Timestamp) Machine {
	detached := *machine
	detached.record = machine.GetRecord(appliedRejoinTimestamp)
	return detached
}
