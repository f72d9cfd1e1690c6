package simenv

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// Conditions describes one direction of a network link. Probabilities apply to each message.
type Conditions struct {
	Latency                               Latency
	LossProbability, DuplicateProbability float64
	// A reordered message, like a duplicate, is delayed by up to ReorderDelay, and later
	// messages overtake it. All others arrive in order.
	ReorderProbability float64
	ReorderDelay       time.Duration
	// RetransmitProbability models loss under TCP: a retransmission delays the message and all later ones.
	RetransmitProbability float64
}

// retransmitLatency is short if later packets reveal the loss, and otherwise a timeout.
var retransmitLatency = Latency{Min: time.Millisecond, Max: 10 * time.Millisecond, TailProbability: 0.03, TailMax: 200 * time.Millisecond}

// DefaultConditions is a healthy data center network.
var DefaultConditions = Conditions{Latency: Latency{Min: 100 * time.Microsecond, Max: 600 * time.Microsecond}}

// Filter sees each message as it leaves, and drops it by returning false.
type Filter func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool

// Interceptor sees each message as it leaves. It drops it, or delays it so that later messages overtake it.
type Interceptor func(from, to identity.NodeID, channel transport.Channel, payload []byte) (delay time.Duration, isDropped bool)

type linkKey struct{ from, to identity.NodeID }

type link struct {
	isBlocked       bool
	conditions      *Conditions // Nil selects the world's conditions.
	lastArrivalTime time.Duration
	segmentCounts   transport.SegmentCounts
}

// SetConditions sets the conditions of every link that has none of its own.
func (world *World) SetConditions(conditions Conditions) { world.conditions = conditions }

// SetLinkConditions overrides the conditions in one direction, until Heal.
func (world *World) SetLinkConditions(from, to identity.NodeID, conditions Conditions) {
	world.getLink(from, to).conditions = &conditions
}

// SetBlocked silently drops, or stops dropping, the messages in one direction.
func (world *World) SetBlocked(from, to identity.NodeID, isBlocked bool) {
	world.getLink(from, to).isBlocked = isBlocked
}

// Partition blocks both directions between every node in left and every other node in right.
func (world *World) Partition(left, right []identity.NodeID) {
	for _, from := range left {
		for _, to := range right {
			world.SetBlocked(from, to, true)
			world.SetBlocked(to, from, true)
		}
	}
}

// Heal removes every block and every link's own conditions.
func (world *World) Heal() {
	for _, state := range world.links {
		state.isBlocked, state.conditions = false, nil
	}
}

// SetFilter installs filter, or removes the current one if it is nil.
func (world *World) SetFilter(filter Filter) { world.filter = filter }

// AddInterceptor installs interceptor beside the others, until remove is called.
func (world *World) AddInterceptor(interceptor Interceptor) (remove func()) {
	world.interceptors = append(world.interceptors, &interceptor)
	return func() {
		world.interceptors = slices.DeleteFunc(world.interceptors, func(other *Interceptor) bool { return other == &interceptor })
	}
}

// interceptMessage applies the filter and the interceptors.
func (world *World) interceptMessage(from identity.NodeID, outgoing *message) (delay time.Duration, isDropped bool) {
	isDropped = world.filter != nil && !world.filter(from, outgoing.to, outgoing.channel, outgoing.payload)
	for _, interceptor := range world.interceptors {
		addedDelay, drops := (*interceptor)(from, outgoing.to, outgoing.channel, outgoing.payload)
		delay, isDropped = max(delay, addedDelay), isDropped || drops
	}
	return delay, isDropped
}

// SetDuplicationFilter limits duplication to the messages for which filter returns true.
func (world *World) SetDuplicationFilter(filter Filter) { world.duplicationFilter = filter }

// ResetConnection reports a disconnect to both nodes, although both keep running.
func (world *World) ResetConnection(left, right identity.NodeID) {
	world.transports[left].postDisconnect(right)
	world.transports[right].postDisconnect(left)
}

func (world *World) getLink(from, to identity.NodeID) *link {
	key := linkKey{from, to}
	if world.links[key] == nil {
		world.links[key] = &link{}
	}
	return world.links[key]
}

// transmit runs arrive once for each copy of a packet that the link delivers.
func (world *World) transmit(from, to identity.NodeID, mayDuplicate bool, arrive func()) {
	state, conditions := world.getLink(from, to), world.conditions
	if state.conditions != nil {
		conditions = *state.conditions
	}
	if state.isBlocked || drawOutcome(world.random, conditions.LossProbability) {
		return
	}
	arrivalTime := max(state.lastArrivalTime, world.now+conditions.Latency.drawDelay(world.random))
	state.segmentCounts.Sent++
	if conditions.RetransmitProbability > 0 && drawOutcome(world.random, conditions.RetransmitProbability) {
		state.segmentCounts.Retransmitted++
		arrivalTime = max(arrivalTime, world.now+retransmitLatency.drawDelay(world.random))
	}
	extraDelay := Latency{Max: conditions.ReorderDelay}
	if drawOutcome(world.random, conditions.DuplicateProbability) && mayDuplicate {
		world.events.Push(arrivalTime+extraDelay.drawDelay(world.random), arrive)
	}
	if drawOutcome(world.random, conditions.ReorderProbability) {
		arrivalTime += extraDelay.drawDelay(world.random)
	} else {
		state.lastArrivalTime = arrivalTime
	}
	world.events.Push(arrivalTime, arrive)
}

// Transport is a simulated transport.Transport.
type Transport struct {
	process     *Process
	node        identity.NodeID
	address     string
	clusterID   identity.ClusterID
	clock       *hlc.Clock
	handlers    [transport.ChannelCount]transport.Handler
	prefetchers [transport.ChannelCount]transport.Prefetcher
	subscribers []func(identity.NodeID)
	addresses   map[identity.NodeID]string
	boots       map[identity.NodeID]*Process // The latest boot seen of each peer.
	peers       map[identity.NodeID]struct{} // The nodes that it has a connection with.
	outbox      []message
	// lazyMessages wait for a Send to their node, or for a timer.
	lazyMessages []message
	receipts     map[identity.NodeID]*receipt
}

// receipt has the highest sendEvent and echoEvent among the messages received from one peer.
type receipt struct{ sendEvent, echoEvent uint64 }

type message struct {
	to      identity.NodeID
	channel transport.Channel
	payload []byte
	// retainedParts are the sender's own buffers, by their offset in payload. TCP would still read them.
	retainedParts map[int][]byte
	// sendEvent is the event in which the message left. echoEvent is the highest sendEvent that its
	// sender had then received from its destination.
	sendEvent, echoEvent uint64
}

// NewTransport connects the process to the network as node, in place of that node's earlier
// process. Peers must learn address from SetAddress or from a message, unless it is empty.
// clock may be nil.
func (process *Process) NewTransport(node identity.NodeID, address string, clock *hlc.Clock) *Transport {
	process.transport = &Transport{
		process: process, node: node, address: address, clock: clock,
		addresses: map[identity.NodeID]string{node: address},
		boots:     map[identity.NodeID]*Process{node: process},
		peers:     map[identity.NodeID]struct{}{},
		receipts:  map[identity.NodeID]*receipt{},
	}
	process.world.transports[node] = process.transport
	return process.transport
}

// SetClusterID makes the transport refuse those with another ID, as the handshake does. The default is zero.
func (network *Transport) SetClusterID(id identity.ClusterID) { network.clusterID = id }

// Reattach makes the process receive its node's messages again, in place of a later process of that node.
// Its peers adopt it as the latest boot, as they do over TCP.
func (network *Transport) Reattach() {
	transports := network.process.world.transports
	replaced := transports[network.node].process
	transports[network.node], network.process.index = network, replaced.index+1
}

// Register implements transport.Transport.
func (network *Transport) Register(channel transport.Channel, handler transport.Handler) {
	network.handlers[channel] = handler
}

// RegisterPrefetcher implements transport.Transport.
func (network *Transport) RegisterPrefetcher(channel transport.Channel, prefetcher transport.Prefetcher) {
	network.prefetchers[channel] = prefetcher
}

// SetAddress implements transport.Transport.
func (network *Transport) SetAddress(node identity.NodeID, address string) {
	network.addresses[node] = address
}

// GetBootID implements transport.Transport.
func (network *Transport) GetBootID(node identity.NodeID) identity.BootID {
	if process := network.boots[node]; process != nil {
		return process.bootID
	}
	return 0
}

// GetSegmentCounts implements transport.Transport. Each message is one segment.
func (network *Transport) GetSegmentCounts(node identity.NodeID) transport.SegmentCounts {
	return network.process.world.getLink(network.node, node).segmentCounts
}

// HasRoundTripSince reports whether peer has received a message that this process sent in or after the
// given event, and this process has received a later one from peer.
func (network *Transport) HasRoundTripSince(peer identity.NodeID, event uint64) bool {
	return network.getReceipt(peer).echoEvent >= event
}

func (network *Transport) getReceipt(peer identity.NodeID) *receipt {
	found := network.receipts[peer]
	if found == nil {
		found = &receipt{}
		network.receipts[peer] = found
	}
	return found
}

// SubscribeDisconnect implements transport.Transport.
func (network *Transport) SubscribeDisconnect(callback func(identity.NodeID)) {
	network.subscribers = append(network.subscribers, callback)
}

// Send implements transport.Transport.
func (network *Transport) Send(to identity.NodeID, channel transport.Channel, parts ...[]byte) bool {
	outgoing, isValid := network.newMessage(to, channel, parts)
	if isValid {
		network.lazyMessages = slices.DeleteFunc(network.lazyMessages, func(lazy message) bool {
			if lazy.to == to {
				network.queueMessage(lazy)
			}
			return lazy.to == to
		})
		network.queueMessage(outgoing)
	}
	return isValid
}

// SendLazy implements transport.Transport.
func (network *Transport) SendLazy(to identity.NodeID, channel transport.Channel, parts ...[]byte) bool {
	outgoing, isValid := network.newMessage(to, channel, parts)
	if isValid {
		if len(network.lazyMessages) == 0 {
			network.process.Schedule(transport.MaxLazyDelay, func() {
				for _, lazy := range network.lazyMessages {
					network.queueMessage(lazy)
				}
				network.lazyMessages = nil
			})
		}
		network.lazyMessages = append(network.lazyMessages, outgoing)
	}
	return isValid
}

func (network *Transport) newMessage(to identity.NodeID, channel transport.Channel, parts [][]byte) (outgoing message, isValid bool) {
	outgoing = message{to: to, channel: channel, payload: bytes.Join(parts, nil)}
	offset := 0
	for _, part := range parts {
		if len(part) > transport.MaxCopiedBytes {
			if outgoing.retainedParts == nil {
				outgoing.retainedParts = map[int][]byte{}
			}
			outgoing.retainedParts[offset] = part
		}
		offset += len(part)
	}
	target := network.process.world.transports[to]
	hasAddress := target == nil || target.address == "" || target.address == network.addresses[to]
	return outgoing, hasAddress && len(outgoing.payload) <= transport.MaxMessageBytes
}

func (network *Transport) queueMessage(outgoing message) {
	if len(network.outbox) == 0 {
		network.process.Defer(env.PhaseSend, network.flushOutbox)
	}
	network.outbox = append(network.outbox, outgoing)
}

func (network *Transport) flushOutbox() {
	world, outbox := network.process.world, network.outbox
	network.outbox = nil
	var timestamp hlc.Timestamp
	if network.clock != nil {
		timestamp = network.clock.GetTimestamp()
	}
	for index := range outbox {
		outgoing := &outbox[index]
		world.Trace(uint64(crc32.ChecksumIEEE(outgoing.payload))<<32 | uint64(outgoing.to))
		if outgoing.to == network.node {
			network.process.Post(func() { network.deliverMessage(network, outgoing, timestamp) })
		} else if delay, isDropped := world.interceptMessage(network.node, outgoing); !isDropped {
			outgoing.sendEvent, outgoing.echoEvent = world.eventCount, network.getReceipt(outgoing.to).sendEvent
			network.peers[outgoing.to] = struct{}{}
			mayDuplicate := world.duplicationFilter == nil || world.duplicationFilter(network.node, outgoing.to, outgoing.channel, outgoing.payload)
			world.transmit(network.node, outgoing.to, mayDuplicate, func() {
				if delay == 0 {
					network.handleArrival(outgoing, timestamp)
				} else {
					world.Schedule(delay, func() { network.handleArrival(outgoing, timestamp) })
				}
			})
		}
	}
}

// handleArrival runs when a message from network reaches its destination's machine.
func (network *Transport) handleArrival(outgoing *message, timestamp hlc.Timestamp) {
	for offset, part := range outgoing.retainedParts {
		if !bytes.HasPrefix(outgoing.payload[offset:], part) {
			panic(fmt.Sprintf("node %d modified a message part above transport.MaxCopiedBytes after it sent it", network.node))
		}
	}
	world := network.process.world
	switch target := world.transports[outgoing.to]; {
	case target != nil && target.process.isPoweredOff:
	case target == nil || target.process.isDead || target.clusterID != network.clusterID:
		world.transmit(outgoing.to, network.node, true, func() { network.postDisconnect(outgoing.to) })
	default:
		target.peers[network.node] = struct{}{}
		target.process.Post(func() { target.deliverMessage(network, outgoing, timestamp) })
	}
}

func (network *Transport) deliverMessage(sender *Transport, incoming *message, timestamp hlc.Timestamp) {
	if latest := network.boots[sender.node]; latest != nil && latest.index > sender.process.index {
		return
	}
	network.boots[sender.node], network.addresses[sender.node] = sender.process, sender.address
	received := network.getReceipt(sender.node)
	*received = receipt{max(received.sendEvent, incoming.sendEvent), max(received.echoEvent, incoming.echoEvent)}
	if network.clock != nil {
		network.clock.Observe(timestamp)
	}
	if prefetcher := network.prefetchers[incoming.channel]; prefetcher != nil {
		prefetcher([][]byte{incoming.payload})
	}
	if handler := network.handlers[incoming.channel]; handler != nil {
		handler(sender.node, incoming.payload)
	}
}

func (network *Transport) closeConnections() {
	world := network.process.world
	for _, peer := range slices.Sorted(maps.Keys(network.peers)) {
		target := world.transports[peer]
		world.transmit(network.node, peer, true, func() { target.postDisconnect(network.node) })
	}
}

// postDisconnect does nothing on a nil receiver.
func (network *Transport) postDisconnect(peer identity.NodeID) {
	if network == nil {
		return
	}
	network.process.Post(func() {
		for _, callback := range network.subscribers {
			callback(peer)
		}
	})
}
