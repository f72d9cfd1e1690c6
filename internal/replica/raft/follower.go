package raft

import (
	"github.com/wilvane/tidemark/internal/identity"
)

// followLeader accepts the sender of an append or heartbeat of the node's term, unless this node leads. A term
// has two leaders only after a forced recovery that accepted the loss of votes.
func (node *Node) followLeader(leader identity.ReplicaID) bool {
	switch node.role {
	case Leader:
		return false
	case Follower:
		node.leader = leader
	default:
		node.becomeFollower(node.state.Term, leader)
	}
	return true
}

func (node *Node) handleAppend(message *Message) error {
	if !node.followLeader(message.From) {
		return nil
	}
	response := Message{Type: AppendResponse, To: message.From, Term: node.state.Term}
	switch {
	case message.Index < node.state.CommitIndex:
		response.Index = node.state.CommitIndex
	case !node.hasEntry(message.Index, message.LogTerm):
		response.Index, response.IsRejected = message.Index, true
		response.HintIndex, response.LogTerm = node.findPossibleMatch(message.Index, message.LogTerm)
	default:
		// Entries beyond the message's may be of another leader, so they are neither acknowledged nor committed.
		response.Index = message.Index + uint64(len(message.Entries))
		commitIndex := max(node.state.CommitIndex, min(message.CommitIndex, response.Index))
		entries := message.Entries
		for len(entries) > 0 && node.hasEntry(entries[0].Index, entries[0].Term) {
			entries = entries[1:]
		}
		if len(entries) == 0 {
			node.state.CommitIndex = commitIndex
		} else if err := node.appendEntries(entries, commitIndex); err != nil {
			return err
		}
	}
	node.sendAfterSync(response)
	return nil
}

func (node *Node) handleHeartbeat(message *Message) {
	if node.followLeader(message.From) {
		node.CommitEntry(message.Index, message.LogTerm)
		node.send(Message{Type: HeartbeatResponse, To: message.From, Term: node.state.Term})
	}
}

// CommitEntry records that the entry at index with term is committed, whoever has said so. It reports whether
// the log holds that entry, and the commit index has risen to it.
func (node *Node) CommitEntry(index, term uint64) bool {
	if index <= node.state.CommitIndex || !node.hasEntry(index, term) {
		return false
	}
	node.state.CommitIndex = index
	return true
}

func (node *Node) hasEntry(index, term uint64) bool {
	return term != 0 && node.getEntryTerm(index) == term
}

// getEntryTerm returns zero if the entry at index is beyond the log. Truncated entries may yield zero as well.
func (node *Node) getEntryTerm(index uint64) uint64 {
	switch {
	case index > node.lastIndex:
		return 0
	case index == node.lastIndex:
		return node.lastTerm
	}
	return node.host.GetTerm(index)
}

// findPossibleMatch returns the last entry that can match a log whose entry at otherIndex has otherTerm. Terms never
// decrease along a log, so one round trip skips all entries of a term. term is zero if that entry is truncated.
func (node *Node) findPossibleMatch(otherIndex, otherTerm uint64) (index, term uint64) {
	for index = min(otherIndex, node.lastIndex); index > 0; index-- {
		if term = node.getEntryTerm(index); term <= otherTerm {
			return index, term
		}
	}
	return 0, 0
}
