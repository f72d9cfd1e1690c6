package readindex

// ReplicaState decides whether a replica may confirm a term. A closed replica is not Current.
type ReplicaState struct {
	Term      uint64
	IsCurrent bool
}

// canConfirm reports whether the replica has voted in no term above term, and cannot have forgotten such a vote.
func (state ReplicaState) canConfirm(term uint64) bool { return state.IsCurrent && state.Term <= term }

// Grant is the lowest term that one replica has confirmed in an epoch. The zero value has confirmed none.
type Grant struct{ epochNumber, term uint64 }

// AnswerNodeRequest returns the reply to a node request.
func (node *Node) AnswerNodeRequest(round Round) Reply { return Reply{round, node.epoch} }

// AnswerShardRequest returns the reply of the replica that has grant and state to the leader of term, if it may answer.
func (node *Node) AnswerShardRequest(grant *Grant, state ReplicaState, term uint64, round Round) (_ Reply, isConfirmed bool) {
	if !state.canConfirm(term) {
		return Reply{}, false
	}
	if grant.epochNumber != node.epoch.Number || term < grant.term {
		*grant = Grant{node.epoch.Number, term}
	}
	return node.AnswerNodeRequest(round), true
}

// ObserveReplica ends the epoch if state contradicts grant. The host calls it when the replica raises its term, stops
// being Current or closes, before the replica sends anything in that state and before the node answers another request.
func (node *Node) ObserveReplica(grant Grant, state ReplicaState) {
	if grant.epochNumber == node.epoch.Number && !state.canConfirm(grant.term) {
		node.epoch.Number++
	}
}
