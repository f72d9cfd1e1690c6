package raft

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/identity"
)

func (node *Node) becomeLeader() {
	node.changeRole(Leader, node.state.Term)
	node.leader, node.termStartIndex = node.id, node.lastIndex+1
	node.Propose(nil)
}

// Propose appends an entry with data, which Host.Append must accept, to the log of a leader that is not
// transferring its leadership. It sends nothing: see SendAppend.
func (node *Node) Propose(data []byte) {
	if node.role != Leader || node.transferTarget != 0 {
		panic(fmt.Sprintf("replica %d proposes as %s with transfer target %d", node.id, node.role, node.transferTarget))
	}
	node.proposal[0] = Entry{Term: node.state.Term, Index: node.lastIndex + 1, Data: data}
	if err := node.appendEntries(node.proposal[:], node.state.CommitIndex); err != nil {
		panic(fmt.Sprintf("replica %d proposes an invalid entry: %v", node.id, err))
	}
	node.proposal[0].Data = nil
}

// advanceCommit commits the last entry of this term that a quorum has stored. A quorum does not protect an
// entry of an earlier term from being replaced.
//
// The leader must have stored the entry too. It could not apply it earlier, so no write is later. But a latest read waits
// until the commit index is applied, and would otherwise wait for the leader's disk.
func (node *Node) advanceCommit() {
	for position := range node.members {
		index := min(node.members[position].MatchIndex, node.syncedIndex)
		if node.commitLimit != 0 {
			index = min(index, node.commitLimit)
		}
		if index > node.state.CommitIndex && index >= node.termStartIndex &&
			node.hasQuorum(func(member *Progress) bool { return member.MatchIndex >= index }) {
			node.state.CommitIndex = index
		}
	}
}

// SetCommitLimit makes a leader commit no entry above index in its term. Zero removes the limit.
func (node *Node) SetCommitLimit(index uint64) {
	if node.role == Leader {
		node.commitLimit = index
		node.advanceCommit()
	}
}

// AnnounceCommit makes SendAppend tell the followers as soon as the present entries are committed. They learn of
// other commits only with the next entry or heartbeat, which halves the messages.
func (node *Node) AnnounceCommit() { node.announcedIndex = node.lastIndex }

// GetAnnouncedIndex returns the last index at the latest AnnounceCommit of this term.
func (node *Node) GetAnnouncedIndex() uint64 { return node.announcedIndex }

// SendHeartbeat sends a leader's heartbeat. The response makes SendAppend find out whether an append was lost.
func (node *Node) SendHeartbeat(follower *Progress) {
	if node.role == Leader {
		index := min(follower.MatchIndex, node.state.CommitIndex)
		node.send(Message{Type: Heartbeat, To: follower.ID, Term: node.state.Term, Index: index, LogTerm: node.getEntryTerm(index)})
	}
}

// StepDown ends the leadership or campaign, and keeps the term.
func (node *Node) StepDown() { node.becomeFollower(node.state.Term, 0) }

// CheckQuorum makes a leader step down unless a quorum has responded since the previous call, or its election.
func (node *Node) CheckQuorum() {
	if node.role != Leader {
		return
	}
	if !node.hasQuorum(func(member *Progress) bool { return member.isActive || member.ID == node.id }) {
		node.StepDown()
	}
	for index := range node.members {
		node.members[index].isActive = false
	}
}

// TransferLeadership makes a leader ask target, another voter, to start an election once it has every entry.
// Another call, and each response of target, repeats the request. A zero target ends the transfer.
func (node *Node) TransferLeadership(target identity.ReplicaID) {
	if target == 0 {
		node.transferTarget = 0
	} else if member := node.FindProgress(target); node.role == Leader && target != node.id && member != nil && member.Sets != Learner {
		node.transferTarget = target
		node.continueTransfer(member)
	}
}

// GetTransferTarget returns the target of the leader's transfer, or zero.
func (node *Node) GetTransferTarget() identity.ReplicaID { return node.transferTarget }

func (node *Node) continueTransfer(follower *Progress) {
	if follower.ID == node.transferTarget && follower.MatchIndex == node.lastIndex {
		node.send(Message{Type: TimeoutNow, To: follower.ID, Term: node.state.Term})
	}
}
