// Package transport carries messages between the nodes of a cluster.
//
// Delivery is best effort: a message may be lost, delayed or reordered, but is never altered or
// duplicated: a message leaves its queue before it is written, and no connection resends it. A
// refusal of a forwarded write means "not applied" only because of that.
// On a healthy connection, the messages of one channel arrive in order.
package transport

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// MaxMessageBytes is the size of the largest message. It holds a batch of the maximum size with
// its encoding overhead.
const MaxMessageBytes = 64 << 20

// MaxCopiedBytes is the size of the largest part of a message that Send copies. The queues to all peers
// share a larger part, so its sender must never modify it.
const MaxCopiedBytes = 1 << 20

// MaxGroupBytes bounds the messages that a Prefetcher sees at once. A retained one keeps the others in memory.
const MaxGroupBytes = 16 << 10

// MaxLazyDelay is the longest time for which SendLazy holds a message.
const MaxLazyDelay = 40 * time.Millisecond

// Channel is an independent message queue to each peer, so that one kind of traffic cannot
// starve another.
type Channel uint8

// The channels, in descending order of priority.
const (
	ChannelLiveness Channel = iota // Heartbeats.
	ChannelReplica                 // Raft and other messages between replicas.
	ChannelRPC                     // Requests and responses.
	ChannelSnapshot                // Bulk data.
	ChannelCount
)

// Handler receives one message, on the loop. It may retain payload, and must not modify it.
type Handler = func(from identity.NodeID, payload []byte)

// Prefetcher sees messages that have arrived together before the Handler gets each, so that it can overlap their
// cache misses. It must have no observable effect, and must not retain the slice.
type Prefetcher = func(payloads [][]byte)

// Transport is one node's connection to its peers. Only the node's loop may use it.
type Transport interface {
	// Register sets the handler of channel. Messages on a channel without one are dropped.
	Register(channel Channel, handler Handler)
	// RegisterPrefetcher sets the prefetcher of channel. Its messages then share allocations of up to MaxGroupBytes.
	RegisterPrefetcher(channel Channel, prefetcher Prefetcher)
	// Send joins parts into one message, which leaves in env.PhaseSend. It retains those above
	// MaxCopiedBytes. It returns false if it dropped the message: the address is unknown, the queue
	// is full or the message is too large.
	// A message to the node itself is delivered in a later callback.
	Send(to identity.NodeID, channel Channel, parts ...[]byte) bool
	// SendLazy is Send for a message that is not worth a packet of its own. It keeps its order, and
	// leaves with the next Send to the same node, or within MaxLazyDelay.
	SendLazy(to identity.NodeID, channel Channel, parts ...[]byte) bool
	// SetAddress records where node listens. A node that connects also announces its address.
	SetAddress(node identity.NodeID, address string)
	// GetBootID returns the latest known boot of node, or zero. In a handler, it is the boot that
	// sent the message: once a boot has been seen, messages from earlier boots are dropped.
	GetBootID(node identity.NodeID) identity.BootID
	// GetSegmentCounts returns the counts of the current connection to node, or zeros.
	GetSegmentCounts(node identity.NodeID) SegmentCounts
	// SubscribeDisconnect adds a callback for a connection that breaks or cannot be established.
	// Messages sent earlier may have been lost. The callback never runs inside Send.
	SubscribeDisconnect(callback func(node identity.NodeID))
}
