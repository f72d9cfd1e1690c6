package main

import (
	"cmp"
	"math/bits"
	"slices"
)

const crossShardShare = 0.01

type call struct {
	channel                 *channel
	client, generator       int
	startTime, attemptTime  float64
	isWrite, isDone         bool
	askedMask, answeredMask uint8
	hasLeaderPage           bool
	followerPageMask        uint8
	followerPageSequence    int32
	conflicts               [5]int32
	participant, round      *shard

	// These belong to the leader, for one confirmation or one log round.
	sequence, confirmationRound int32
	roundStartTime, hedgeTime   float64
	sentMask, storedMask        uint8
	step                        int
}

func (own *world) startCall(generatorIndex int) {
	callRate := 2 * own.writesPerServer * float64(own.serverCount) / float64(own.generatorCount)
	if nextTime := own.now + own.random.ExpFloat64()/callRate; nextTime < own.endTime {
		own.events.pushEvent(event{time: nextTime, kind: kindNewCall, node: int16(generatorIndex)})
	}
	started := &call{
		channel: own.generators[generatorIndex].drawChannel(own.random), generator: generatorIndex, startTime: own.now,
		client: own.serverCount + generatorIndex*own.clientsPerGenerator + own.random.IntN(own.clientsPerGenerator), isWrite: own.random.IntN(2) == 0,
	}
	if started.isWrite && own.random.Float64() < crossShardShare {
		started.participant = own.generators[own.random.IntN(own.generatorCount)].drawChannel(own.random).shard
	}
	started.attemptTime = own.generatorMachines[generatorIndex].getWakeTime(own.now)
	// Each client of a shard's tenants learns of a transfer from a refusal.
	clientsPerTransfer := float64(own.clientsPerGenerator*tenantsPerServer) / shardsPerServer
	if !own.hasStableLeaders && own.random.Float64() < own.transferRate*clientsPerTransfer/(1000*callRate*float64(own.generatorCount)) {
		own.sendRequest(started, kindMisroutedCall, 1)
	} else {
		own.sendAttempt(started)
	}
}

func (own *world) sendRequest(sent *call, kind messageKind, position int) {
	node := sent.channel.shard.nodes[position]
	arrivalTime := own.drawArrival(sent.client, int(node), max(own.now, sent.attemptTime), 1)
	own.servers[node].inbox = append(own.servers[node].inbox, event{time: arrivalTime, kind: kind, call: sent, position: uint8(position)})
	if own.isMeasuring() {
		own.clientPacketCount++
	}
}

func (own *world) sendAttempt(sent *call) {
	switch {
	case sent.isWrite:
		own.sendRequest(sent, kindWrite, 0)
		return
	case own.readPath == confirmedByLeader:
		own.sendRequest(sent, kindRead, 0)
	default:
		own.sendRequest(sent, kindUnconfirmedRead, 0)
	}
	if own.readPath == confirmedByClient {
		for _, position := range own.rankFollowers(sent)[:own.reportCount] {
			sent.askedMask |= 1 << position
			own.sendRequest(sent, kindReportRequest, position)
		}
	}
	if own.clientHedgeShare != 0 { // After a stall of the client, the replies that have arrived come first.
		hedgeTime := own.generatorMachines[sent.generator].getWakeTime(sent.attemptTime+own.hedgeDelays[sent.client].getTime(own.clientHedgeShare)) + 1e-6
		own.events.pushEvent(event{time: hedgeTime, kind: kindHedge, call: sent})
	}
}

// rankFollowers orders the positions by the client's recent latencies.
func (own *world) rankFollowers(sent *call) []int {
	positions, latencies, nodes := []int{1, 2, 3, 4}, own.replyLatencies[sent.client], &sent.channel.shard.nodes
	slices.SortFunc(positions, func(left, right int) int { return cmp.Compare(latencies[nodes[left]], latencies[nodes[right]]) })
	return positions
}

func (own *world) sendHedge(sent *call) {
	if sent.isDone {
		return
	}
	if own.isMeasuring() {
		own.hedgeCount++
	}
	if own.readPath == confirmedByLeader {
		own.sendRequest(sent, kindUnconfirmedRead, 0)
	}
	needsPage := own.hasFollowerPages && !sent.hasLeaderPage
	for _, position := range own.rankFollowers(sent) {
		switch {
		case needsPage && position <= 2 && sent.followerPageMask == 0:
			sent.followerPageMask = 1 << position
			own.sendRequest(sent, kindFollowerRead, position)
		case own.readPath != unconfirmed && sent.askedMask&(1<<position) == 0:
			own.sendRequest(sent, kindReportRequest, position)
		}
	}
}

func (own *world) handleReply(reply event) {
	answered := reply.call
	if answered.askedMask&(1<<reply.position) != 0 && reply.kind == kindReport {
		mean := &own.replyLatencies[answered.client][reply.node]
		*mean += (own.now - answered.attemptTime - *mean) / 8
	}
	if answered.isDone {
		return
	}
	switch reply.kind {
	case kindRedirect:
		answered.attemptTime = own.now
		own.sendAttempt(answered)
		return
	case kindDirectAcknowledgement:
		answered.answeredMask |= 1 << reply.position
		answered.isDone = answered.answeredMask&1 != 0 && bits.OnesCount8(answered.answeredMask) >= 3
	case kindAnswer:
		answered.isDone = true
	default:
		answered.isDone = own.addReport(answered, reply)
	}
	if answered.isDone && !answered.isWrite && own.clientHedgeShare != 0 {
		own.hedgeDelays[answered.client].addSample(own.now-answered.attemptTime, own.clientHedgeShare)
	}
	if answered.isDone {
		own.recordCall(answered)
	}
}

// addReport applies the proposed rule, and reports whether a page is confirmed.
func (own *world) addReport(read *call, reply event) bool {
	read.answeredMask |= 1 << reply.position
	switch read.conflicts[reply.position] = reply.value; reply.kind {
	case kindLeaderPage:
		read.hasLeaderPage = true
	case kindFollowerPage:
		read.followerPageSequence = reply.value + 1
	}
	confirmationCount := 0
	for position, conflict := range read.conflicts {
		if read.answeredMask&(1<<position) != 0 && (read.hasLeaderPage || conflict < read.followerPageSequence) {
			confirmationCount++
		}
	}
	return confirmationCount >= 3 || own.readPath == unconfirmed
}
