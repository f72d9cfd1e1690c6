package raft

import "github.com/wilvane/tidemark/internal/identity"

// Entry is one entry of the log. Data is immutable, and empty in the first entry of a term.
type Entry struct {
	Term, Index uint64
	Data        []byte
}

// EntryOverheadBytes is what an entry adds to the length of its data in every size limit.
const EntryOverheadBytes = 32

// MessageType selects the meaning of a Message's fields. The values are part of the peer protocol.
type MessageType uint8

// The message types.
const (
	// Append adds Entries after the entry at Index, which must have LogTerm.
	Append MessageType = iota + 1
	// AppendResponse says that the log durably matches the leader's through Index. A rejection repeats the
	// append's Index, and names by HintIndex and LogTerm the last entry that can match.
	AppendResponse
	// Heartbeat says that the entry at Index with LogTerm is committed.
	Heartbeat
	// HeartbeatResponse waits for no sync.
	HeartbeatResponse
	// PreVote asks whether the receiver would vote in Term for a log that ends at Index with LogTerm.
	PreVote
	// PreVoteResponse has the request's Term, or the sender's if it is a rejection.
	PreVoteResponse
	// Vote asks for that vote.
	Vote
	// VoteResponse repeats the request's Incarnations.
	VoteResponse
	// TimeoutNow asks the target of a leadership transfer to start an election.
	TimeoutNow
	// syncMarker is never sent. It ends the messages that wait for one sync, which covers the log through Index.
	syncMarker
)

// IsValid reports whether a peer may send a message of this type.
func (messageType MessageType) IsValid() bool {
	return messageType >= Append && messageType <= TimeoutNow
}

func (messageType MessageType) String() string {
	if !messageType.IsValid() {
		return "Invalid"
	}
	return [...]string{
		"Append", "AppendResponse", "Heartbeat", "HeartbeatResponse", "PreVote", "PreVoteResponse", "Vote", "VoteResponse", "TimeoutNow",
	}[messageType-Append]
}

func (messageType MessageType) isResponse() bool {
	return messageType == AppendResponse || messageType == HeartbeatResponse || messageType == PreVoteResponse ||
		messageType == VoteResponse
}

// Incarnations name the two parties of a vote. A replica with an old disk can repeat a term, so the term
// does not identify an election. Package rejoin assigns and checks them.
type Incarnations struct{ Candidate, Voter uint64 }

// Message goes from one member to another.
type Message struct {
	Type       MessageType
	IsRejected bool
	// IsForced makes a voter answer a Vote although it has a leader.
	IsForced bool
	From, To identity.ReplicaID
	// CommitIndex is the sender's.
	Term, CommitIndex         uint64
	Index, LogTerm, HintIndex uint64
	Incarnations              Incarnations
	Entries                   []Entry
}
