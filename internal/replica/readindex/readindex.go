// Package readindex proves, for the latest reads of all shards that a node leads, that no later term had
// begun when they arrived. In a steady state that takes one request and one reply per peer.
//
// The leader's node starts a round after the reads arrive. A follower confirms the round in one of two ways:
//
//   - It answers a shard request, which it does only while it is Current and in no later term. The answer is
//     also a grant: its node ends the present epoch before that stops being true.
//   - Its node answers a node request in the epoch of that grant.
//
// The host counts quorums, for each shard. The package has no I/O, clocks or randomness, and messages may be
// lost, repeated or reordered. journal/per-node-confirmation.md has the reasons for each rule.
package readindex

import "github.com/wilvane/tidemark/internal/identity"

// Round identifies an instant on a leader's node. Every message that names it was sent later.
type Round struct {
	Boot   identity.BootID
	Number uint64
}

// Epoch identifies an interval in which a follower's node has revoked no grant.
type Epoch struct {
	Boot   identity.BootID
	Number uint64
}

// Reply says that its sender was in Epoch at some time after Round.
type Reply struct {
	Round Round
	Epoch Epoch
}

// Node is the state that all replicas of a process share.
type Node struct {
	round Round
	epoch Epoch
}

// NewNode returns the state of a process. boot is not zero, and no other process of the node has had it.
func NewNode(boot identity.BootID) Node {
	return Node{round: Round{Boot: boot}, epoch: Epoch{Boot: boot, Number: 1}}
}
