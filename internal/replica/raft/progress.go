package raft

// These sizes also bound the work of one cycle while a follower catches up, on both nodes. See journal/catch-up-bursts.md.
const (
	// MaxAppendBytes bounds an append with more than one entry, and every probe.
	MaxAppendBytes = 256 << 10
	// MaxInflightBytes is the size of a follower's unacknowledged entries from which it gets no more.
	MaxInflightBytes = 2 << 20
)

// FlowState says how a leader sends entries to a follower.
type FlowState uint8

const (
	// Probing searches for the end of the matching prefix, with one append at a time.
	Probing FlowState = iota
	// Replicating sends each entry once, without waiting for acknowledgements.
	Replicating
	// AwaitingSnapshot sends no entries, because the follower needs truncated ones.
	AwaitingSnapshot
)

func (state FlowState) String() string {
	return [...]string{"Probing", "Replicating", "AwaitingSnapshot"}[state]
}

// Progress is what a leader knows about one member.
type Progress struct {
	Member
	// The member's log durably matches through MatchIndex, which never falls within a term. A follower's next
	// append starts at NextIndex, which is higher.
	MatchIndex, NextIndex uint64
	// sentCommitIndex is the commit index that the last append implies.
	sentCommitIndex uint64
	// inflightBytes is at least the size of the entries in (MatchIndex, NextIndex) while Replicating.
	inflightBytes int
	State         FlowState
	// isProbeSent is set while a probe awaits its response.
	isProbeSent bool
	// needsCheck asks for an append even without entries. Its response shows whether earlier ones were lost.
	needsCheck bool
	// isActive is set by a response, and cleared by CheckQuorum.
	isActive bool
	ballot   ballot
}

func (follower *Progress) changeState(state FlowState, nextIndex uint64) {
	follower.State, follower.NextIndex = state, nextIndex
	follower.sentCommitIndex = min(follower.sentCommitIndex, nextIndex-1)
	follower.inflightBytes, follower.isProbeSent, follower.needsCheck = 0, false, false
}

// HasAppend reports whether SendAppend has anything to do for follower.
func (node *Node) HasAppend(follower *Progress) bool {
	switch {
	case node.role != Leader || follower.State == AwaitingSnapshot:
		return false
	case follower.State == Probing:
		return !follower.isProbeSent
	}
	return follower.needsCheck || follower.NextIndex <= node.lastIndex && follower.inflightBytes < MaxInflightBytes ||
		follower.sentCommitIndex < min(node.announcedIndex, node.state.CommitIndex, follower.NextIndex-1)
}

// SendAppend sends follower one append with at most maxEntryCount entries. HasAppend must hold. The host may call it
// arbitrarily late, and thereby merges appends. If the entries are truncated, it reports that the host must
// transfer a snapshot and then call ReportSnapshot. It fails only if Host.GetEntries does.
func (node *Node) SendAppend(follower *Progress, maxEntryCount int) (needsSnapshot bool, err error) {
	message := Message{Type: Append, To: follower.ID, Term: node.state.Term, Index: follower.NextIndex - 1}
	if message.LogTerm = node.host.GetTerm(message.Index); message.LogTerm == 0 {
		if follower.isActive {
			follower.changeState(AwaitingSnapshot, follower.NextIndex)
		} else {
			node.probeAfterHeartbeat(follower)
		}
		return follower.isActive, nil
	}
	if follower.NextIndex <= node.lastIndex && follower.inflightBytes < MaxInflightBytes {
		count := min(node.lastIndex-message.Index, uint64(maxEntryCount))
		if message.Entries, err = node.host.GetEntries(follower.NextIndex, follower.NextIndex+count, MaxAppendBytes); err != nil {
			return false, err
		}
	}
	byteCount := 0
	for index := range message.Entries {
		byteCount += len(message.Entries[index].Data) + EntryOverheadBytes
	}
	if follower.State == Replicating {
		follower.NextIndex += uint64(len(message.Entries))
		follower.inflightBytes += byteCount
	} else if follower.isProbeSent = true; byteCount > MaxAppendBytes {
		message.Entries = nil // A probe is repeated after each heartbeat, and an empty one matches as well.
	}
	follower.needsCheck = false
	follower.sentCommitIndex = min(node.state.CommitIndex, message.Index+uint64(len(message.Entries)))
	node.send(message)
	return false, nil
}

// probeAfterHeartbeat searches follower's log again from the end, once it has answered a heartbeat.
func (node *Node) probeAfterHeartbeat(follower *Progress) {
	follower.changeState(Probing, node.lastIndex+1)
	follower.isProbeSent = true
}

func (node *Node) handleFollowerResponse(follower *Progress, response *Message) {
	if node.role != Leader {
		return
	}
	follower.isActive = true
	switch {
	case response.Type == HeartbeatResponse:
		follower.isProbeSent, follower.needsCheck = false, follower.MatchIndex+1 < follower.NextIndex
	case response.IsRejected:
		node.handleRejection(follower, response)
	case response.Index <= node.lastIndex:
		node.handleAcknowledgement(follower, response.Index)
	}
	node.continueTransfer(follower)
}

func (node *Node) handleRejection(follower *Progress, response *Message) {
	isCurrent := follower.State == Replicating || follower.State == Probing && response.Index == follower.NextIndex-1
	if isCurrent && response.Index > follower.MatchIndex {
		index, _ := node.findPossibleMatch(response.HintIndex, response.LogTerm)
		follower.changeState(Probing, max(min(index+1, response.Index), follower.MatchIndex+1))
	}
}

func (node *Node) handleAcknowledgement(follower *Progress, index uint64) {
	previousIndex := follower.MatchIndex
	switch {
	case index < previousIndex:
		return
	case follower.State == Probing, follower.State == AwaitingSnapshot && node.host.GetTerm(index) != 0:
		follower.changeState(Replicating, index+1)
	case index+1 >= follower.NextIndex:
		follower.NextIndex, follower.inflightBytes, follower.needsCheck = index+1, 0, false
	case follower.State == Replicating:
		follower.inflightBytes -= node.host.GetEntryBytes(previousIndex+1, index+1)
	}
	if follower.MatchIndex = index; index > node.state.CommitIndex {
		node.advanceCommit()
	}
}

// ReportUnreachable tells a leader that its appends to follower may have been lost.
func (node *Node) ReportUnreachable(follower *Progress) {
	if follower.State == Replicating {
		follower.changeState(Probing, follower.MatchIndex+1)
	}
}

// ReportSnapshot tells a leader that the transfer of a snapshot to follower has ended. After a failure, the next
// attempt waits for the response to a heartbeat.
func (node *Node) ReportSnapshot(follower *Progress, isInstalled bool) {
	if follower.State == AwaitingSnapshot {
		node.probeAfterHeartbeat(follower)
		follower.isProbeSent = !isInstalled
	}
}
