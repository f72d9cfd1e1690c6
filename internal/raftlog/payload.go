package raftlog

// A payload is state of the node that must be ordered with the replicas' records, and checked by the witness as they are.
// It is the hard state of a group in term 0, which is therefore no evidence of a loss, and is not copied from a damaged log.

// OpenPayload returns the last payload of key, or "", and whether the witness proves that it is the last.
// FinishRecovery removes a payload that was not opened.
func (log *Log) OpenPayload(key GroupKey) (payload string, isVerified bool) {
	group := log.groupsByKey[key]
	if group == nil {
		return "", false
	}
	group.isOpened = true
	return group.state.Payload, group.state.IsVerified
}

// SetPayload replaces the payload of key, durably with the next Sync. An empty one removes the group.
func (log *Log) SetPayload(key GroupKey, payload string) {
	if payload == "" {
		log.CancelReservation(key)
		return
	}
	group := log.getOrCreateGroup(key)
	group.isOpened = true
	group.Append(nil, HardState{IsVerified: true, Payload: payload}, 0)
}
