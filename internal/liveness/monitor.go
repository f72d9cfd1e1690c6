// Package liveness detects failed and degraded nodes, with one exchange of heartbeats per pair of nodes
// however many shards they share. It also estimates the peers' median clock.
//
// Its results only affect availability: no answer to a client depends on them being right.
package liveness

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	// HeartbeatInterval is the time between heartbeats to a watched peer.
	HeartbeatInterval = 100 * time.Millisecond
	// Timeout is the silence after which a peer is down, unless most nodes are slow. It exceeds the gap that
	// one TCP retransmission timeout of 200 ms leaves between two heartbeats.
	Timeout = 350 * time.Millisecond

	// distantPast is an active time that is older than every timeout.
	distantPast = -time.Hour
)

// Event is a change in the state of a watched peer.
type Event uint8

// The events.
const (
	EventUp          Event = iota // IsLive became true.
	EventDown                     // IsLive became false.
	EventRestarted                // The peer has a new boot ID, whether or not it was seen down.
	EventEligibility              // The restrictions of a live peer or of the own node changed, or IsSlow of a peer.
	EventDelayed                  // IsDelayed became true.
)

// Options configures a Monitor.
type Options struct {
	NodeID    identity.NodeID
	Loop      env.Loop
	Transport transport.Transport
	Clock     *hlc.Clock
	// GetSyncDelay returns the current delay of the node's disks. It may be nil.
	GetSyncDelay func() time.Duration
	// GetCPUTime returns the CPU time that the process has used. It may be nil.
	GetCPUTime func() time.Duration
	// GetBusyTime returns the time for which the loop has run callbacks. It may be nil.
	GetBusyTime func() time.Duration
	// GetStolenShare returns the recent share of the machine's time that its host has taken. It may be nil.
	GetStolenShare func() float64
	// GetReadUtilization returns the share of the read workers that compute or wait for the disk. It may be nil.
	GetReadUtilization func() float64
	// HasReplicas tells a node that is alone in its shards from one that has no shard yet. It may be nil.
	HasReplicas func() bool
	// GetMachine returns a name that only the nodes of one machine share, or "". They count as one clock. It may be nil.
	GetMachine func(identity.NodeID) string
	// Logger may be nil.
	Logger *slog.Logger
	// ReplicationFactor bounds the clocks that a reference needs to a quorum of one shard. Zero means five.
	ReplicationFactor int
}

// Stats describes the monitor's current state and its history.
type Stats struct {
	WatchedCount, LiveCount int
	// DownEventCount is the number of times that a peer was declared down.
	DownEventCount uint64
	// DemotionCount is the number of times that this node became slower than its peers.
	DemotionCount uint64
	// PausedTime is the total time by which the loop ran the monitor's timer late.
	PausedTime time.Duration
	// Timeout is the result of GetTimeout.
	Timeout time.Duration
	// RoundTrip is the result of GetRoundTrip.
	RoundTrip time.Duration
	// ClockOffset is the local wall time minus the median.
	ClockOffset  time.Duration
	Restrictions Restriction
	// ShouldLead is the result of ShouldLead.
	ShouldLead bool
	// IsPrimary is set while the node claims its cell's leaderships. Utilization and Slowness are those of its LeaderReport.
	IsPrimary             bool
	Utilization, Slowness float64
}

// peer is the state of one watched node. Its times are active times unless noted.
type peer struct {
	node         identity.NodeID
	watchCount   int
	isLive       bool
	bootID       identity.BootID
	restrictions Restriction
	// heardAt is when a heartbeat last arrived, and confirmedAt when the peer last heard this node.
	heardAt, confirmedAt time.Duration
	// echoTime is the last heartbeat's sendTime, and arrivalTime its monotonic time of arrival.
	// Both are valid if hasEcho.
	echoTime, arrivalTime time.Duration
	hasEcho               bool
	// report is that of the last heartbeat.
	report healthReport
	// roundTrip includes the wait for both loops. roundTripSample is the longest one since the last tick.
	roundTrip       estimator
	roundTripSample time.Duration
	// minRoundTrip is the shortest recent one, or zero.
	minRoundTrip time.Duration
	// delayedTime is this node's uptime at the last EventDelayed, and slowTime when it last acted on RestrictionSlowNetwork.
	delayedTime, slowTime time.Duration
	failures              failureHistory
	// isStarting is set until a new boot is live, and isStartPlanned too if it is the first or follows a drain.
	isStarting, isStartPlanned bool
	// lossDelay follows the sum of loss and inboundLossDelay, which the peer measures.
	loss             lossMeter
	inboundLossDelay time.Duration
	lossDelay        estimator
	// changeTime is when isLive last changed.
	changeTime time.Duration
	// unreachedNodes is that of the last heartbeat.
	unreachedNodes []identity.NodeID
	// wallOrigin is the peer's wall time at local monotonic time zero, or zero if unknown.
	wallOrigin hlc.Timestamp
}

// Monitor tracks the watched peers of one node. Only the node's loop may use it.
type Monitor struct {
	options      Options
	peers        map[identity.NodeID]*peer
	sortedPeers  []*peer // Replaced, never modified, so that subscribers may call Watch and Unwatch.
	subscribers  []func(identity.NodeID, Event)
	restrictions Restriction
	nextTickTime time.Duration
	hasTicked    bool
	startTime    time.Duration
	health       health
	stats        Stats
	buffer       []byte
	wallTimes    []hlc.Timestamp
	durations    []time.Duration
	links        links
	getOwnLoad   func() Load
	onSample     func(Sample)
}

// New starts a monitor and registers it on transport.ChannelLiveness.
func New(options Options) *Monitor {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	monitor := &Monitor{options: options, peers: map[identity.NodeID]*peer{}, stats: Stats{Timeout: Timeout}}
	monitor.getOwnLoad, monitor.onSample = func() Load { return Load{} }, func(Sample) {}
	monitor.startTime = options.Loop.GetMonotonicTime()
	options.Transport.Register(transport.ChannelLiveness, monitor.receiveHeartbeat)
	options.Transport.SubscribeDisconnect(monitor.handleDisconnect)
	monitor.scheduleTick()
	return monitor
}

// Watch starts to track node, which is live until it times out. Calls are counted.
func (monitor *Monitor) Watch(node identity.NodeID) {
	if node == monitor.options.NodeID {
		return
	}
	if monitor.peers[node] == nil {
		now := monitor.getActiveTime()
		monitor.peers[node] = &peer{node: node, isLive: true, isStartPlanned: true, heardAt: now, confirmedAt: now, changeTime: distantPast}
		monitor.sortPeers()
	}
	state := monitor.peers[node]
	state.watchCount++
	// A boot that ends before its first heartbeat still counts as a restart, if the caller has heard from it.
	state.bootID = cmp.Or(state.bootID, monitor.options.Transport.GetBootID(node))
}

// Unwatch reverses one call to Watch.
func (monitor *Monitor) Unwatch(node identity.NodeID) {
	if state := monitor.peers[node]; state != nil {
		state.watchCount--
		if state.watchCount == 0 {
			delete(monitor.peers, node)
			monitor.sortPeers()
		}
	}
}

// IsLive reports whether messages pass in both directions between this node and node.
// The own node and unwatched nodes count as live.
func (monitor *Monitor) IsLive(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state == nil || state.isLive
}

// IsOneWay reports whether node is heard, but is down because it does not hear this node.
func (monitor *Monitor) IsOneWay(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state != nil && !state.isLive && monitor.getActiveTime()-state.heardAt < Timeout
}

// IsHeard reports whether node has sent a heartbeat on an open connection within the longest tolerated stall. A starved node
// is heard although it is often down.
func (monitor *Monitor) IsHeard(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state != nil && state.hasEcho && monitor.getActiveTime()-state.heardAt < maxStall
}

// IsWatched reports whether a failure of node would be detected. It holds for the own node.
func (monitor *Monitor) IsWatched(node identity.NodeID) bool {
	return node == monitor.options.NodeID || monitor.peers[node] != nil
}

// CanLead reports whether node, which may be the own node, is live and has no restriction.
func (monitor *Monitor) CanLead(node identity.NodeID) bool {
	return monitor.IsLive(node) && monitor.GetRestrictions(node) == 0
}

// GetRestrictions returns the last known restrictions of a watched node or the own node.
func (monitor *Monitor) GetRestrictions(node identity.NodeID) Restriction {
	if node == monitor.options.NodeID {
		return monitor.restrictions
	}
	if state := monitor.peers[node]; state != nil {
		return state.restrictions
	}
	return 0
}

// SetDraining sets or clears RestrictionDraining on the own node.
func (monitor *Monitor) SetDraining(isDraining bool) {
	monitor.switchRestriction(RestrictionDraining, isDraining)
}

// SetNoRepository sets or clears RestrictionNoRepository on the own node.
func (monitor *Monitor) SetNoRepository(isSet bool) {
	monitor.switchRestriction(RestrictionNoRepository, isSet)
}

func (monitor *Monitor) switchRestriction(restriction Restriction, isSet bool) {
	restrictions := monitor.restrictions &^ restriction
	if isSet {
		restrictions |= restriction
	}
	if restrictions != monitor.restrictions {
		monitor.setRestrictions(restrictions)
		monitor.sendHeartbeats()
	}
}

// Subscribe adds a callback for events. It runs on the loop, after the state has changed.
func (monitor *Monitor) Subscribe(callback func(identity.NodeID, Event)) {
	monitor.subscribers = append(monitor.subscribers, callback)
}

// IsIsolated reports whether the node and its live peers are fewer than the other peers, as on the smaller side of a partition.
func (stats Stats) IsIsolated() bool {
	return stats.WatchedCount-stats.LiveCount > stats.LiveCount+1
}

// GetStats returns the current statistics.
func (monitor *Monitor) GetStats() Stats {
	stats := monitor.stats
	stats.WatchedCount, stats.Restrictions = len(monitor.peers), monitor.restrictions
	load := &monitor.health.report.load
	stats.ShouldLead, stats.IsPrimary = monitor.ShouldLead(monitor.options.NodeID), load.Claim > 0
	stats.Utilization, stats.Slowness = load.Utilization, load.Slowness
	for _, state := range monitor.sortedPeers {
		if state.isLive {
			stats.LiveCount++
		}
	}
	return stats
}

func (monitor *Monitor) sortPeers() {
	monitor.sortedPeers = slices.SortedFunc(maps.Values(monitor.peers), func(left, right *peer) int {
		return cmp.Compare(left.node, right.node)
	})
}

// getActiveTime returns a clock that stops while the next tick is overdue. Silence is measured on
// it, so that a pause of this node does not count against its peers.
func (monitor *Monitor) getActiveTime() time.Duration {
	return min(monitor.options.Loop.GetMonotonicTime(), monitor.nextTickTime) - monitor.stats.PausedTime
}

// scheduleTick aligns ticks with the wall clock, so that the peers' heartbeats arrive together and
// share a few wake-ups. Nothing else depends on the alignment.
func (monitor *Monitor) scheduleTick() {
	delay := env.GetAlignedDelay(monitor.options.Loop.GetWallTime(), HeartbeatInterval)
	monitor.nextTickTime = monitor.options.Loop.GetMonotonicTime() + delay
	monitor.options.Loop.Schedule(delay, monitor.runTick)
}

func (monitor *Monitor) runTick() {
	now := monitor.options.Loop.GetMonotonicTime()
	stall := max(0, now-monitor.nextTickTime)
	monitor.stats.PausedTime += stall
	monitor.scheduleTick()
	// The first tick also waits for the node's recovery.
	if !monitor.hasTicked {
		monitor.hasTicked, stall = true, 0
		monitor.startTime = now
	}
	sample := monitor.takeSample(stall)
	restrictions := monitor.restrictions&(RestrictionDraining|RestrictionNoRepository) | monitor.updateHealth(stall, sample)
	monitor.expirePeers()
	monitor.publishDelays()
	monitor.updateLinks()
	monitor.updateClockReference()
	if clock := monitor.options.Clock; clock.HasReference() && monitor.stats.ClockOffset.Abs() > clock.GetMaxOffset() {
		restrictions |= RestrictionClockOffset
	}
	monitor.setRestrictions(restrictions)
	monitor.onSample(sample)
	monitor.health.report.load = monitor.getOwnLoad()
	monitor.sendHeartbeats()
}

// expirePeers declares the silent peers down. It runs again at the first timeout before the next tick, so
// that all followers of a failed leader notice at the same time.
func (monitor *Monitor) expirePeers() {
	tickDelay := monitor.nextTickTime - monitor.options.Loop.GetMonotonicTime()
	delay, downCount := tickDelay, monitor.stats.DownEventCount
	for _, state := range monitor.sortedPeers {
		if state.watchCount == 0 || !state.isLive {
			continue
		}
		if remaining := monitor.getRemainingTime(state, monitor.getPeerTimeout(state)); remaining > 0 {
			delay = min(delay, remaining)
		} else {
			monitor.setLive(state, false)
			monitor.sendHeartbeat(state, false) // The peer may still hear this node.
		}
	}
	if monitor.stats.DownEventCount != downCount && slices.ContainsFunc(monitor.sortedPeers, (*peer).hasStalled) {
		monitor.updateUnreachedNodes() // Those peers wait for a second opinion.
		monitor.sendHeartbeats()
	}
	if delay < tickDelay {
		monitor.options.Loop.Schedule(delay, monitor.expirePeers)
	}
}

// getRemainingTime returns the time until a peer exceeds timeout. It allows confirmedAt one more interval,
// for which the peer may hold a confirmation.
func (monitor *Monitor) getRemainingTime(state *peer, timeout time.Duration) time.Duration {
	return min(state.heardAt, state.confirmedAt+HeartbeatInterval) + timeout - monitor.getActiveTime()
}

// updateClockReference takes the median of the own and the peers' wall times. A peer that is down
// keeps its last estimate, so that a partition cannot give two wrong clocks the majority.
func (monitor *Monitor) updateClockReference() {
	now, wallTime := monitor.options.Loop.GetMonotonicTime(), hlc.FromTime(monitor.options.Loop.GetWallTime())
	// The node's own time must not count as confirmed when its first replica arrives.
	if hasReplicas := monitor.options.HasReplicas; hasReplicas != nil && !hasReplicas() {
		monitor.options.Clock.ClearReference()
		monitor.stats.ClockOffset = time.Duration(wallTime - monitor.options.Clock.GetReferenceTime())
		return
	}
	peers, maxWrongCount := monitor.listClockPeers()
	wallTimes, clock, nodeCount := append(monitor.wallTimes[:0], wallTime), monitor.options.Clock, 1+len(peers)
	for _, state := range peers {
		if state.wallOrigin != 0 {
			wallTimes = append(wallTimes, state.wallOrigin.Add(now))
		} else if state.isLive && !clock.HasReference() {
			maxWrongCount = nodeCount // While more clocks may arrive, only a majority of all nodes decides.
		}
	}
	monitor.wallTimes = wallTimes
	slices.Sort(wallTimes)
	if median, isFound := findMedianClock(wallTimes, wallTime, nodeCount, maxWrongCount, clock.GetMaxOffset()); isFound {
		clock.SetReference(median)
		monitor.stats.ClockOffset = time.Duration(wallTime - median)
	} else if clock.HasReference() {
		monitor.stats.ClockOffset = time.Duration(wallTime - clock.GetReferenceTime())
	}
}

func (monitor *Monitor) setRestrictions(restrictions Restriction) {
	if restrictions == monitor.restrictions {
		return
	}
	monitor.restrictions = restrictions
	monitor.options.Logger.Info("leadership eligibility changed", "restrictions", restrictions.ListNames(),
		"loop_delay", monitor.health.loop.sustained, "sync_delay", monitor.health.disk.sustained, "round_trip", monitor.stats.RoundTrip,
		"clock_offset", monitor.stats.ClockOffset)
	monitor.publishEvent(monitor.options.NodeID, EventEligibility)
}

func (monitor *Monitor) setLive(state *peer, isLive bool) {
	if state.isLive == isLive {
		return
	}
	state.isLive, state.changeTime = isLive, monitor.getActiveTime()
	if isLive {
		monitor.options.Logger.Info("peer is up", "peer", state.node)
		monitor.publishEvent(state.node, EventUp)
		return
	}
	monitor.stats.DownEventCount++
	state.failures.recordFailure(monitor.getUptime())
	monitor.options.Logger.Warn("peer is down", "peer", state.node)
	monitor.publishEvent(state.node, EventDown)
}

func (monitor *Monitor) publishEvent(node identity.NodeID, event Event) {
	for _, callback := range monitor.subscribers {
		callback(node, event)
	}
}

func (monitor *Monitor) handleDisconnect(node identity.NodeID) {
	if state := monitor.peers[node]; state != nil {
		state.heardAt, state.confirmedAt, state.hasEcho = distantPast, distantPast, false
		monitor.setLive(state, false)
	}
}

func (monitor *Monitor) sendHeartbeats() {
	for _, state := range monitor.sortedPeers {
		monitor.sendHeartbeat(state, true)
	}
}

func (monitor *Monitor) sendHeartbeat(state *peer, isPeriodic bool) {
	message := heartbeat{
		isPeriodic:     isPeriodic,
		restrictions:   monitor.restrictions,
		wallTime:       hlc.FromTime(monitor.options.Loop.GetWallTime()),
		sendTime:       monitor.options.Loop.GetMonotonicTime(),
		holdDelay:      -1,
		silence:        -distantPast,
		report:         monitor.health.report,
		lossDelay:      state.loss.getDelay(),
		unreachedNodes: monitor.links.unreachedNodes,
	}
	if state.hasEcho {
		message.echoTime, message.holdDelay = state.echoTime, message.sendTime-state.arrivalTime
		message.silence = monitor.getActiveTime() - state.heardAt
	}
	monitor.buffer = message.appendEncoded(monitor.buffer[:0])
	monitor.options.Transport.Send(state.node, transport.ChannelLiveness, monitor.buffer)
}

func (monitor *Monitor) receiveHeartbeat(from identity.NodeID, payload []byte) {
	message, isValid := decodeHeartbeat(payload)
	if !isValid {
		return
	}
	now, arrivalTime := monitor.getActiveTime(), monitor.options.Loop.GetMonotonicTime()
	state := monitor.peers[from]
	if state == nil {
		if message.isPeriodic {
			monitor.sendHeartbeat(&peer{node: from, heardAt: now, hasEcho: true, echoTime: message.sendTime, arrivalTime: arrivalTime}, false)
		}
		return
	}

	bootID := monitor.options.Transport.GetBootID(from)
	hasRestarted := state.bootID != 0 && state.bootID != bootID
	wasSilent := hasRestarted || !state.hasEcho || now-state.heardAt >= Timeout
	hasEligibilityChanged := state.restrictions != message.restrictions || state.report.isSlow != message.report.isSlow
	if hasRestarted {
		state.isStarting, state.isStartPlanned = true, state.isStartPlanned || state.restrictions&RestrictionDraining != 0
	}
	wasLive, hadOutage := state.isLive && !hasRestarted, monitor.HasOutage(from)
	state.bootID, state.restrictions = bootID, message.restrictions
	state.report, state.unreachedNodes, state.inboundLossDelay = message.report, message.unreachedNodes, message.lossDelay
	state.heardAt, state.confirmedAt = now, max(state.confirmedAt, now-message.silence)
	state.hasEcho, state.echoTime, state.arrivalTime = true, message.sendTime, arrivalTime
	monitor.estimateClock(state, message, arrivalTime)
	if wasSilent {
		monitor.sendHeartbeat(state, false)
	}

	if hasRestarted {
		state.roundTrip = estimator{}
		monitor.publishEvent(from, EventRestarted)
	}
	switch timeout := monitor.stats.Timeout; {
	case !state.isLive:
		monitor.setLive(state, message.silence < timeout-faultLimit.margin)
	case message.holdDelay >= 0 && now-state.confirmedAt >= timeout-faultLimit.margin:
		// The peer has just declared this node down.
		monitor.setLive(state, false)
	case hasEligibilityChanged:
		monitor.publishEvent(from, EventEligibility)
	}
	if state.isLive {
		if !wasLive && !state.isStartPlanned {
			state.failures.recordRecovery(monitor.getUptime(), !state.isStarting && !hadOutage)
		}
		state.isStarting, state.isStartPlanned = false, false
	}
	if monitor.stats.Timeout > Timeout && slices.ContainsFunc(message.unreachedNodes, monitor.isOverdue) {
		monitor.expirePeers()
	}
}

// estimateClock takes the peer's wall time from a heartbeat, with an error of at most half of the round trip.
// A long round trip only bounds that time. It moves the last estimate, or at first the own clock, into those bounds.
func (monitor *Monitor) estimateClock(state *peer, message heartbeat, arrivalTime time.Duration) {
	roundTrip, maxRoundTrip := arrivalTime-message.echoTime-message.holdDelay, monitor.options.Clock.GetMaxOffset()/2
	if message.holdDelay < 0 || roundTrip < 0 {
		return
	}
	state.roundTripSample = max(state.roundTripSample, min(roundTrip, maxStall))
	state.recordMinRoundTrip(roundTrip)
	if earliest := message.wallTime.Add(-arrivalTime); roundTrip <= maxRoundTrip {
		state.wallOrigin = earliest.Add(roundTrip / 2)
	} else {
		previous := cmp.Or(state.wallOrigin, hlc.FromTime(monitor.options.Loop.GetWallTime()).Add(-arrivalTime))
		if previous > earliest.Add(roundTrip+monitor.options.Clock.GetMaxOffset()) {
			previous = earliest // previous is refuted, and a timestamp that is too high cannot be taken back.
		}
		state.wallOrigin = min(max(previous, earliest), earliest.Add(roundTrip))
	}
	if !monitor.options.Clock.HasReference() {
		monitor.updateClockReference()
	}
}
