package raftlog

// DiscardAfter drops the entries above index, durably with the next sync. index is at least the commit index and the base index.
func (group *Group) DiscardAfter(index uint64) {
	if index < group.GetLastIndex() {
		group.writeRecord(&Record{Key: group.key, State: group.state, PreviousIndex: index, PreviousTerm: group.getTerm(index)}, nil, 0)
	}
}
