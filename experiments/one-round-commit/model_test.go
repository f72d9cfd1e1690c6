// Package oneround is an exhaustive model of a cross-shard commit in one parallel round, and of the two rounds that
// Tidemark uses. See journal/one-round-commit.md.
package oneround

import (
	"slices"
	"testing"
)

// One write has a key on each shard. The child's key is on the home shard until a split. A command is stamped and
// committed in one step. The home shard has three leaders in turn, and a deposed one still sends calls and answers its client.
// If the write's entry is lost, the client repeats it.
const (
	homeShard, participantShard, childShard = 0, 1, 2
	shardCount, leaderCount                 = 3, 3
	// maxOtherWriteCount bounds the writes of other clients. Each raises the timestamp of one shard, as a fast clock does.
	maxOtherWriteCount = 1
	abortedDecision    = 255
)

// defect removes one rule.
type defect string

const (
	noDefect                defect = ""
	homeReadsDoNotWait      defect = "a home read passes the shard's undecided write"
	homePromisesReads       defect = "the home leader promises a participant to commit above a read"
	successorAbortsOnTime   defect = "a successor aborts after a timeout"
	probeLogsNoRefusal      defect = "a successor aborts for a missing part without a logged refusal"
	probeDoesNotRenew       defect = "a probe does not renew the part"
	usesLastTimestamp       defect = "the commit timestamp follows a repeated Prepare"
	resolvesBeforeDecision  defect = "a participant resolves before the logged decision"
	skipsParticipantFloor   defect = "the answer precedes the participant's floor"
	skipsHomeFloor          defect = "the answer precedes the home shard's floor"
	floorLacksQuorum        defect = "only a shard's leader has the floor"
	pollIgnoresSplit        defect = "the poll ignores a split"
	preparesIgnoreSplit     defect = "a split before the write's entry adds no participant"
	discardIgnoresRenewal   defect = "a delayed discard removes a renewed part"
	promiseIsForgotten      defect = "the Decide ignores the promise"
	successorKeepsOldBounds defect = "a successor decides with the first prepare timestamps"
)

type protocol struct {
	isOneRound bool
	defect     defect
}

type partState uint8

const (
	partAbsent partState = iota
	partPrepared
	partVisible
)

type shardState struct {
	highestTimestamp, leaderFloor, quorumFloor uint8
	part                                       partState
	// firstTimestamp and lastTimestamp are those of the part's Prepare commands.
	firstTimestamp, lastTimestamp uint8
	hasRefusal                    bool
	// omittedThrough is the highest timestamp of a read that has omitted the write.
	omittedThrough uint8
}

func (shard *shardState) assignTimestamp(lowerBound uint8) uint8 {
	shard.highestTimestamp = max(shard.highestTimestamp, shard.leaderFloor, lowerBound) + 1
	return shard.highestTimestamp
}

type leaderState struct {
	// isProposer is set once the leader has accepted the write from the client.
	isProposer, hasLoggedWrite, hasStoppedPreparing bool
	// prepareTimestamps has the answers of the shards, or zero.
	prepareTimestamps [shardCount]uint8
	// commitTimestamp is zero until the leader has chosen it.
	commitTimestamp, promisedTimestamp uint8
	hasFloor                           [shardCount]bool
}

type state struct {
	shards  [shardCount]shardState
	leaders [leaderCount]leaderState
	// decision is zero, abortedDecision or the commit timestamp. shownTimestamp is the commit timestamp that a client has seen.
	currentLeader, decision, shownTimestamp, otherWriteCount uint8
	// discardThrough is Resolve.prepared_through of a discard that the participant has not logged yet.
	discardThrough     uint8
	isPending, isSplit bool
}

func (current *state) getShardCount() int {
	if current.isSplit {
		return shardCount
	}
	return childShard
}

// findViolation checks what a read, a put or a purge that starts in the current state would return.
func (current *state) findViolation() string {
	commitTimestamp := current.shownTimestamp
	if commitTimestamp != 0 && current.decision != 0 && current.decision != commitTimestamp {
		return "the decision differs from the answer"
	}
	if current.decision != 0 && current.decision != abortedDecision {
		commitTimestamp = current.decision
	}
	for _, shard := range current.shards[:current.getShardCount()] {
		switch {
		case commitTimestamp == 0:
		case shard.part == partAbsent:
			return "a committed write lacks a part"
		case shard.omittedThrough >= commitTimestamp:
			return "a read at or above the commit timestamp has omitted the write"
		case max(shard.highestTimestamp, shard.quorumFloor) < current.shownTimestamp:
			return "a later cutoff or put is below the commit timestamp, so the write survives its purge"
		}
	}
	return ""
}

// transition is a successor with the name of its step.
type transition struct {
	name string
	next state
}

type expansion struct {
	protocol
	current     state
	transitions []transition
}

func (expansion *expansion) addStep(name string, change func(next *state)) {
	next := expansion.current
	change(&next)
	if expansion.discardUnusedValues(&next); next != expansion.current {
		expansion.transitions = append(expansion.transitions, transition{name, next})
	}
}

// discardUnusedValues merges the states that differ only in timestamps which no later step or invariant reads.
func (expansion *expansion) discardUnusedValues(next *state) {
	for index := range next.leaders {
		leader := &next.leaders[index]
		if leader.commitTimestamp != 0 || !expansion.isOneRound && (next.decision != 0 || index < int(next.currentLeader)) {
			leader.promisedTimestamp = 0
			for shardIndex, timestamp := range leader.prepareTimestamps {
				leader.prepareTimestamps[shardIndex] = min(timestamp, 1)
			}
		}
	}
	if next.decision != 0 && next.findViolation() == "" {
		for index := range next.shards {
			next.shards[index].omittedThrough = 0
		}
	}
}

func (expansion *expansion) addEnvironmentSteps() {
	current := &expansion.current
	if current.currentLeader+1 < leaderCount && (current.isPending || current.leaders[current.currentLeader].isProposer) {
		expansion.addStep("home election", func(next *state) {
			next.currentLeader++
			next.leaders[next.currentLeader].hasStoppedPreparing = next.decision != 0 // It only executes a logged decision.
		})
	}
	if !current.isSplit {
		expansion.addStep("split", func(next *state) { next.isSplit, next.shards[childShard] = true, next.shards[homeShard] })
	}
	for index := range current.getShardCount() {
		expansion.addStep("election", func(next *state) { next.shards[index].leaderFloor = next.shards[index].quorumFloor })
		if current.otherWriteCount < maxOtherWriteCount {
			expansion.addStep("other write", func(next *state) {
				next.otherWriteCount++
				next.shards[index].assignTimestamp(next.shards[index].highestTimestamp + 1)
			})
		}
		expansion.addReadStep(index)
	}
	// A participant discards its part if the confirmed home leader knows no attempt of the write.
	if participant := current.shards[participantShard]; participant.part == partPrepared && !current.isPending &&
		!current.leaders[current.currentLeader].isProposer {
		expansion.addStep("decision query", func(next *state) { next.discardThrough = participant.lastTimestamp })
	}
	if current.discardThrough != 0 {
		expansion.addStep("discard", func(next *state) {
			participant := &next.shards[participantShard]
			if participant.part == partPrepared && (participant.lastTimestamp <= next.discardThrough || expansion.defect == discardIgnoresRenewal) {
				participant.part, participant.firstTimestamp, participant.lastTimestamp = partAbsent, 0, 0
			}
			next.discardThrough = 0
		})
	}
}

// addReadStep adds a read at the shard's highest timestamp, unless it waits or returns the write.
func (expansion *expansion) addReadStep(index int) {
	current := &expansion.current
	shard, leader := current.shards[index], current.leaders[current.currentLeader]
	omitWrite := func(next *state) { next.shards[index].omittedThrough = shard.highestTimestamp }
	switch {
	case shard.part == partAbsent:
		expansion.addStep("read", omitWrite)
	case shard.part == partVisible || current.decision != 0:
	case index == homeShard:
		if !expansion.isOneRound || expansion.defect == homeReadsDoNotWait {
			expansion.addStep("home read", omitWrite)
		}
	// Only the proposer knows that nobody has been answered.
	case !expansion.isOneRound || expansion.defect == homePromisesReads && leader.isProposer && leader.commitTimestamp == 0:
		expansion.addStep("read with a promise", func(next *state) {
			// A later leader of two rounds prepares again, which yields a timestamp above the read.
			next.leaders[next.currentLeader].promisedTimestamp = max(leader.promisedTimestamp, shard.highestTimestamp)
			omitWrite(next)
		})
	}
}

func (expansion *expansion) addLeaderSteps(leaderIndex uint8) {
	current := &expansion.current
	leader, isCurrent := current.leaders[leaderIndex], leaderIndex == current.currentLeader
	addStep := func(name string, change func(*state, *leaderState)) {
		expansion.addStep(name, func(next *state) { change(next, &next.leaders[leaderIndex]) })
	}
	if isCurrent && !current.isPending {
		if !leader.isProposer {
			addStep("accept", func(_ *state, leader *leaderState) { leader.isProposer = true })
			return
		}
		addStep("log write", expansion.logWrite)
	}
	if !leader.isProposer && !current.isPending {
		return
	}
	for index := range current.getShardCount() {
		if leader.prepareTimestamps[index] == 0 && !leader.hasStoppedPreparing && (index != homeShard || !leader.isProposer) {
			addStep("prepare", func(next *state, leader *leaderState) { expansion.preparePart(next, leader, index) })
		}
		if leader.commitTimestamp != 0 && !leader.hasFloor[index] {
			addStep("floor poll", func(next *state, leader *leaderState) { expansion.raiseFloor(next, leader, index) })
		}
	}
	isPrepared := !slices.Contains(leader.prepareTimestamps[:current.getShardCount()], 0) && !leader.hasStoppedPreparing
	if expansion.defect == preparesIgnoreSplit {
		isPrepared = !slices.Contains(leader.prepareTimestamps[:childShard], 0) && !leader.hasStoppedPreparing
	}
	lowerBound := max(slices.Max(leader.prepareTimestamps[:]), leader.promisedTimestamp)
	switch {
	case expansion.defect == promiseIsForgotten:
		lowerBound = slices.Max(leader.prepareTimestamps[:])
	case expansion.isOneRound && leader.promisedTimestamp == lowerBound:
		lowerBound++
	}
	if expansion.isOneRound && isPrepared && leader.commitTimestamp == 0 {
		addStep("choose timestamp", func(_ *state, leader *leaderState) { leader.commitTimestamp = lowerBound })
	}
	if isCurrent && current.isPending {
		expansion.addDecisionSteps(leader, isPrepared, lowerBound, addStep)
	}
	if expansion.isOrdered(leader) {
		addStep("answer", func(next *state, _ *leaderState) { next.shownTimestamp = leader.commitTimestamp })
		expansion.addResolutionSteps(leader)
	}
}

func (expansion *expansion) logWrite(next *state, leader *leaderState) {
	home := &next.shards[homeShard]
	timestamp := home.assignTimestamp(0)
	home.part, home.firstTimestamp, home.lastTimestamp = partPrepared, timestamp, timestamp
	next.isPending, leader.hasLoggedWrite, leader.prepareTimestamps[homeShard] = true, true, timestamp
}

// preparePart logs a Prepare. That of a successor in one round is a probe, which logs a refusal if the part is missing.
func (expansion *expansion) preparePart(next *state, leader *leaderState, index int) {
	shard, isProbe := &next.shards[index], expansion.isOneRound && !leader.isProposer
	switch {
	case shard.part == partVisible || shard.hasRefusal:
		leader.hasStoppedPreparing = true
		return
	case shard.part == partAbsent && isProbe:
		leader.hasStoppedPreparing, shard.hasRefusal = true, expansion.defect != probeLogsNoRefusal
		return
	case shard.part == partAbsent:
		shard.part, shard.firstTimestamp = partPrepared, shard.assignTimestamp(0)
		shard.lastTimestamp = shard.firstTimestamp
	case index != homeShard && (!isProbe || expansion.defect != probeDoesNotRenew):
		shard.lastTimestamp = shard.assignTimestamp(0)
	}
	leader.prepareTimestamps[index] = shard.lastTimestamp
	if expansion.isOneRound && expansion.defect != usesLastTimestamp || expansion.defect == successorKeepsOldBounds {
		leader.prepareTimestamps[index] = shard.firstTimestamp
	}
}

func (expansion *expansion) raiseFloor(next *state, leader *leaderState, index int) {
	shard := &next.shards[index]
	if shard.leaderFloor = max(shard.leaderFloor, leader.commitTimestamp); expansion.defect != floorLacksQuorum {
		shard.quorumFloor = shard.leaderFloor
	}
	if leader.hasFloor[index] = true; index == homeShard && !next.isSplit { // The child will inherit it.
		leader.hasFloor[childShard] = true
	}
}

func (expansion *expansion) addDecisionSteps(leader leaderState, isPrepared bool, lowerBound uint8, addStep func(string, func(*state, *leaderState))) {
	decision := expansion.current.decision
	if decision != 0 {
		if decision != abortedDecision && leader.commitTimestamp == 0 {
			addStep("adopt decision", func(_ *state, leader *leaderState) { leader.commitTimestamp = decision })
		}
		return
	}
	mayTimeOut := !expansion.isOneRound || leader.hasLoggedWrite || expansion.defect == successorAbortsOnTime
	if leader.commitTimestamp == 0 && (leader.hasStoppedPreparing || mayTimeOut) {
		addStep("log abort", func(next *state, leader *leaderState) {
			next.decision, leader.hasStoppedPreparing = abortedDecision, true
		})
	}
	switch {
	case expansion.isOneRound && leader.commitTimestamp != 0:
		addStep("log commit", func(next *state, _ *leaderState) {
			next.shards[homeShard].assignTimestamp(leader.commitTimestamp)
			next.decision = leader.commitTimestamp
		})
	case !expansion.isOneRound && isPrepared:
		addStep("log commit", func(next *state, leader *leaderState) {
			leader.commitTimestamp = next.shards[homeShard].assignTimestamp(lowerBound)
			next.decision, leader.hasFloor[homeShard], leader.hasFloor[childShard] = leader.commitTimestamp, true, !next.isSplit
		})
	}
}

// isOrdered reports whether leader may show the commit.
func (expansion *expansion) isOrdered(leader leaderState) bool {
	return leader.commitTimestamp != 0 && (leader.hasFloor[homeShard] || expansion.defect == skipsHomeFloor) &&
		(leader.hasFloor[participantShard] || expansion.defect == skipsParticipantFloor) &&
		(leader.hasFloor[childShard] || expansion.defect == pollIgnoresSplit || expansion.defect == skipsHomeFloor && !expansion.current.isSplit)
}

// addResolutionSteps makes each part visible. A read then shows the commit.
func (expansion *expansion) addResolutionSteps(leader leaderState) {
	current := &expansion.current
	for index := range current.getShardCount() {
		if current.shards[index].part == partPrepared && (current.decision == leader.commitTimestamp || expansion.defect == resolvesBeforeDecision) {
			expansion.addStep("resolve", func(next *state) {
				next.shards[index].assignTimestamp(leader.commitTimestamp)
				next.shards[index].part, next.shownTimestamp = partVisible, leader.commitTimestamp
			})
		}
	}
}

type searchResult struct {
	stateCount int
	// violation is empty if there is none. steps is a shortest path to it.
	violation string
	steps     []string
	// hasEarlyAnswer is set if a client can be answered before the decision is logged, and hasResolvedWrite if all parts can become visible.
	hasEarlyAnswer, hasResolvedWrite bool
}

func searchStates(checked protocol) (result searchResult) {
	type visit struct {
		state       state
		parentIndex int
		stepName    string
	}
	visits, isVisited := []visit{{}}, map[state]bool{{}: true}
	expansion := expansion{protocol: checked}
	for index := 0; index < len(visits); index++ {
		current := visits[index].state
		if result.stateCount, result.violation = len(visits), current.findViolation(); result.violation != "" {
			for ; index != 0; index = visits[index].parentIndex {
				result.steps = slices.Insert(result.steps, 0, visits[index].stepName)
			}
			return result
		}
		result.hasEarlyAnswer = result.hasEarlyAnswer || current.shownTimestamp != 0 && current.decision == 0
		result.hasResolvedWrite = result.hasResolvedWrite ||
			!slices.ContainsFunc(current.shards[:], func(shard shardState) bool { return shard.part != partVisible })
		expansion.current, expansion.transitions = current, expansion.transitions[:0]
		expansion.addEnvironmentSteps()
		for leaderIndex := range current.currentLeader + 1 {
			expansion.addLeaderSteps(leaderIndex)
		}
		for _, transition := range expansion.transitions {
			if !isVisited[transition.next] {
				isVisited[transition.next], visits = true, append(visits, visit{transition.next, index, transition.name})
			}
		}
	}
	return result
}

func TestBothProtocolsAreSafe(t *testing.T) {
	for _, isOneRound := range []bool{true, false} {
		result := searchStates(protocol{isOneRound: isOneRound})
		t.Logf("isOneRound=%t: %d states", isOneRound, result.stateCount)
		if result.violation != "" || !result.hasResolvedWrite || result.hasEarlyAnswer != isOneRound {
			t.Errorf("isOneRound=%t: %+v, expected no violation, a resolved write and hasEarlyAnswer=%[1]t", isOneRound, result)
		}
	}
}

func TestEachDefectViolatesAnInvariant(t *testing.T) {
	defectsByProtocol := map[bool][]defect{
		true: {
			homeReadsDoNotWait, homePromisesReads, successorAbortsOnTime, probeLogsNoRefusal, probeDoesNotRenew, usesLastTimestamp,
			resolvesBeforeDecision, skipsParticipantFloor, skipsHomeFloor, floorLacksQuorum, pollIgnoresSplit, preparesIgnoreSplit,
		},
		false: {skipsParticipantFloor, floorLacksQuorum, discardIgnoresRenewal, promiseIsForgotten, successorKeepsOldBounds},
	}
	for _, isOneRound := range []bool{true, false} {
		for _, removed := range defectsByProtocol[isOneRound] {
			result := searchStates(protocol{isOneRound, removed})
			t.Logf("isOneRound=%t, %s: %s after %q", isOneRound, removed, result.violation, result.steps)
			if result.violation == "" {
				t.Errorf("isOneRound=%t, %s: no violation in %d states", isOneRound, removed, result.stateCount)
			}
		}
	}
}
