package raftlog

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// A reservation is a group in term 0. It holds the verified flag of a replica that the manifest is about to create, so
// that a crash cannot separate the two. The replica has neither voted nor acknowledged, because OpenGroup first raises
// the term. A reservation that is never opened is therefore no evidence of a loss or a removal.

// ReserveGroup adds a verified group for key, durably with the next Sync. It does nothing, and returns false, if the log
// has that group or has had it.
func (log *Log) ReserveGroup(key GroupKey, rejoinTimestamp hlc.Timestamp) (isReserved bool) {
	if log.groupsByKey[key] != nil || log.WasRemoved(key) {
		return false
	}
	group := log.getOrCreateGroup(key)
	group.isOpened = true
	group.Append(nil, HardState{IsVerified: true, RejoinTimestamp: rejoinTimestamp}, 0)
	return true
}

// CancelReservation removes the group of key, unless OpenGroup has opened it.
func (log *Log) CancelReservation(key GroupKey) {
	if group := log.groupsByKey[key]; group.isReservation() {
		group.Remove()
	}
}

// WasRemoved is Group.WasRemoved for a key that may have no group.
func (log *Log) WasRemoved(key GroupKey) bool { return slices.Contains(log.replayedRemovals, key) }

// isReservation accepts a nil group.
func (group *Group) isReservation() bool {
	return group != nil && group.state.Term == 0 && group.GetLastIndex() == 0
}
