package raft

import "github.com/wilvane/tidemark/internal/identity"

// VoterSets are the sets of voters that a member belongs to. A quorum is a majority of the old set and a
// majority of the new one. They differ only in a joint configuration.
type VoterSets uint8

// The combinations of the two sets.
const (
	Learner  VoterSets = 0
	OldVoter VoterSets = 1
	NewVoter VoterSets = 2
	Voter              = OldVoter | NewVoter
)

// Member is one replica of a configuration.
type Member struct {
	ID   identity.ReplicaID
	Sets VoterSets
}

// SetConfiguration adopts the members of an applied entry, and invalidates every *Progress. A leader that is
// no voter in them steps down.
//
// The quorums of consecutive configurations must intersect. A leader may propose a change only once it has applied
// an entry of its term and every earlier change. No campaign then uses a configuration that is two changes behind.
func (node *Node) SetConfiguration(members []Member) {
	updated := make([]Progress, len(members))
	node.ownSets = Learner
	for index, member := range members {
		if existing := node.FindProgress(member.ID); existing != nil {
			updated[index] = *existing
		} else {
			updated[index] = Progress{NextIndex: node.lastIndex + 1, isActive: true}
		}
		updated[index].Member = member
		if member.ID == node.id {
			node.ownSets = member.Sets
		}
	}
	node.members = updated
	switch {
	case node.role != Leader:
	case node.isVoter():
		node.advanceCommit()
	default:
		node.becomeFollower(node.state.Term, 0)
	}
}

// ListMembers returns a copy of the configuration.
func (node *Node) ListMembers() []Member {
	members := make([]Member, len(node.members))
	for index := range members {
		members[index] = node.members[index].Member
	}
	return members
}

// FindProgress returns the state of the member id, or nil. Only a leader maintains it. The caller must not change it.
func (node *Node) FindProgress(id identity.ReplicaID) *Progress {
	for index := range node.members {
		if node.members[index].ID == id {
			return &node.members[index]
		}
	}
	return nil
}

func (node *Node) isVoter() bool { return node.ownSets != Learner }

// HasQuorum reports whether the members whose IDs satisfy isCounted are a quorum.
func (node *Node) HasQuorum(isCounted func(identity.ReplicaID) bool) bool {
	return node.hasQuorum(func(member *Progress) bool { return isCounted(member.ID) })
}

// hasQuorum reports whether the members that satisfy isCounted are a quorum.
func (node *Node) hasQuorum(isCounted func(*Progress) bool) bool {
	var tally Tally
	for index := range node.members {
		tally.AddMember(node.members[index].Sets, isCounted(&node.members[index]))
	}
	return tally.HasQuorum()
}

// Tally decides whether some members are a quorum. The zero value has no members.
type Tally struct{ oldMargin, newMargin int }

// AddMember must be called once for every member of the configuration.
func (tally *Tally) AddMember(sets VoterSets, isCounted bool) {
	weight := -1
	if isCounted {
		weight = 1
	}
	if sets&OldVoter != 0 {
		tally.oldMargin += weight
	}
	if sets&NewVoter != 0 {
		tally.newMargin += weight
	}
}

// HasQuorum reports whether the counted members are a majority of both sets.
func (tally *Tally) HasQuorum() bool { return tally.oldMargin > 0 && tally.newMargin > 0 }

// GetOwnSets returns the sets in which this node votes.
func (node *Node) GetOwnSets() VoterSets { return node.ownSets }
