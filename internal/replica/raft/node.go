// Package raft is the consensus protocol of one replica: elections with PreVote, replication and repair of the
// log, commits, learners, joint configurations and leadership transfers.
//
// A Node is a deterministic state machine without I/O, clocks or randomness, and allocates nothing in a steady
// state. Its host decides when to campaign, to send a heartbeat, and to send each follower its entries, so a lazy
// or throttled follower costs nothing until its turn. The host also transfers snapshots: their receiver creates
// a new Node. journal/raft-core.md has the reasons.
package raft

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/prefetch"
)

// Role is a node's part in its term.
type Role uint8

// The roles.
const (
	Follower Role = iota
	PreCandidate
	Candidate
	Leader
)

func (role Role) String() string {
	return [...]string{"Follower", "PreCandidate", "Candidate", "Leader"}[role]
}

// HardState is stored with the log. The stored CommitIndex is that of the last Append.
type HardState struct {
	Term        uint64
	Vote        identity.ReplicaID
	CommitIndex uint64
}

// Host stores a node's log and sends its messages. Its methods may only read the node's state.
type Host interface {
	// GetTerm returns the term of the entry at index, which may be the last truncated one, or else zero.
	GetTerm(index uint64) uint64
	// GetEntries returns the entries in [low, high) that fit in maxBytes, and at least one. The slice is valid
	// until the log changes.
	GetEntries(low, high uint64, maxBytes int) ([]Entry, error)
	// GetEntryBytes returns the size of the untruncated entries in [low, high).
	GetEntryBytes(low, high uint64) int
	// Append atomically sets state and adds entries, replacing any at or above the first one's index. They are
	// readable at once, and durable after the next sync. It can fail only if there are entries, and then changes nothing.
	Append(entries []Entry, state HardState) error
	// HasUnappliedConfiguration reports whether an unapplied entry at or below index changes the configuration.
	HasUnappliedConfiguration(index uint64) bool
	// Send transmits message, which may be lost, repeated or reordered. It must not retain the slice of entries.
	Send(message Message)
}

// Node is one replica's state.
type Node struct {
	host    Host
	id      identity.ReplicaID
	state   HardState
	role    Role
	ownSets VoterSets
	leader  identity.ReplicaID
	// isStateChanged is set until a new term or vote is passed to Append, and needsSync from then until StartSync.
	isStateChanged, needsSync bool
	// Always syncedIndex <= lastIndex and state.CommitIndex <= lastIndex.
	lastIndex, lastTerm, syncedIndex uint64
	// members includes this node, unless it has been removed.
	members []Progress
	// unsynced holds, in order, the messages that wait for a sync, and a syncMarker for each sync in progress.
	unsynced []Message

	// These are zero unless the node leads. termStartIndex is the first entry of its term.
	termStartIndex, announcedIndex uint64
	transferTarget                 identity.ReplicaID
	// commitLimit is the argument of SetCommitLimit.
	commitLimit uint64
	// proposal saves Propose an allocation.
	proposal [1]Entry
}

// NewNode returns a follower whose log ends at lastIndex. members is the applied configuration. An earlier Node
// may have left the log unsynced, so the first sync precedes every acknowledgement and apply.
func NewNode(host Host, id identity.ReplicaID, state HardState, lastIndex uint64, members []Member) Node {
	node := Node{host: host, id: id, state: state, lastIndex: lastIndex, lastTerm: host.GetTerm(lastIndex), needsSync: true}
	node.SetConfiguration(members)
	return node
}

// GetHardState returns the latest state, durable or not.
func (node *Node) GetHardState() HardState { return node.state }

// GetTerm returns the highest term that the node has entered.
func (node *Node) GetTerm() uint64 { return node.state.Term }

// GetRole returns the node's role.
func (node *Node) GetRole() Role { return node.role }

// GetLeader returns the leader of the node's term, or zero if it knows of none.
func (node *Node) GetLeader() identity.ReplicaID { return node.leader }

// GetCommitIndex returns the highest index that the node knows to be committed.
func (node *Node) GetCommitIndex() uint64 { return node.state.CommitIndex }

// GetApplicableIndex returns the highest index that is both committed and durable on this node.
func (node *Node) GetApplicableIndex() uint64 { return min(node.state.CommitIndex, node.syncedIndex) }

// GetLastIndex returns the index of the last entry.
func (node *Node) GetLastIndex() uint64 { return node.lastIndex }

// GetLastTerm returns the term of the last entry.
func (node *Node) GetLastTerm() uint64 { return node.lastTerm }

// PrefetchState starts to load the arrays that each step uses. It has no observable effect.
func (node *Node) PrefetchState() {
	if node.role == Leader {
		prefetch.LoadSlice(node.members)
	}
	prefetch.LoadSlice(node.unsynced[:min(cap(node.unsynced), 2)])
}

// Step handles a peer's message. It fails only if Host.Append does, which drops the message's entries.
func (node *Node) Step(message *Message) (err error) {
	var sender *Progress
	if message.Type.isResponse() {
		if sender = node.FindProgress(message.From); sender == nil {
			return nil
		}
	}
	if message.Term != node.state.Term && !node.reconcileTerm(message) {
		return nil
	}
	switch message.Type {
	case Append:
		err = node.handleAppend(message)
	case Heartbeat:
		node.handleHeartbeat(message)
	case AppendResponse, HeartbeatResponse:
		node.handleFollowerResponse(sender, message)
	case PreVote, Vote:
		node.handleVoteRequest(message)
	case PreVoteResponse, VoteResponse:
		node.handleVoteResponse(sender, message)
	case TimeoutNow:
		if node.role == Follower {
			node.ForceElection(node.state.Term + 1)
		}
	}
	node.storeState()
	return err
}

// reconcileTerm handles a message of another term, and reports whether the message still applies.
func (node *Node) reconcileTerm(message *Message) bool {
	isFromLeader := message.Type == Append || message.Type == Heartbeat
	switch {
	case message.Term < node.state.Term:
		// The response's term ends the sender's leadership or campaign.
		if isFromLeader {
			node.sendAfterSync(Message{Type: AppendResponse, To: message.From, Term: node.state.Term, IsRejected: true})
		} else if message.Type == PreVote {
			node.send(Message{Type: PreVoteResponse, To: message.From, Term: node.state.Term, IsRejected: true})
		}
		return false
	case (message.Type == PreVote || message.Type == Vote) && node.leader != 0 && !message.IsForced:
		return false
	case message.Type == PreVote, message.Type == PreVoteResponse && !message.IsRejected:
		return true // No one has entered that term yet.
	}
	node.becomeFollower(message.Term, 0)
	return true
}

func (node *Node) becomeFollower(term uint64, leader identity.ReplicaID) {
	node.changeRole(Follower, term)
	node.leader = leader
}

// changeRole discards everything that belongs to the previous role.
func (node *Node) changeRole(role Role, term uint64) {
	if term != node.state.Term {
		node.state.Term, node.state.Vote, node.isStateChanged = term, 0, true
	}
	node.role, node.leader = role, 0
	node.termStartIndex, node.announcedIndex, node.transferTarget, node.commitLimit = 0, 0, 0, 0
	for index := range node.members {
		node.members[index] = Progress{Member: node.members[index].Member, NextIndex: node.lastIndex + 1}
	}
}

func (node *Node) send(message Message) {
	message.From, message.CommitIndex = node.id, node.state.CommitIndex
	node.host.Send(message)
}
