package raftlog

// DiscardAfter drops the entries above index, durably with the next sync. index is at least the commit index and the base index.
func (group *Group) DiscardAfter(index uint64) {
	if index < group.GetLastIndex() {
		group.writeRecord(&Record{Key: group.key, State: group.state, PreviousIndex: index, PreviousTerm: group.getTerm(index)}, nil, 0)
	}
}

// DiscardAll drops every entry, and all of the hard state but the term and vote, durably with the next sync.
func (group *Group) DiscardAll() {
	group.writeRecord(&Record{Key: group.key, State: HardState{Term: group.state.Term, Vote: group.state.Vote}}, nil, 0)
	group.log.retireSegments()
}
