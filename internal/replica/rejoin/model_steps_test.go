//go:build !race

package rejoin

import (
	"fmt"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// budget has the number of times that each kind of step may occur in one run.
type budget struct {
	// campaigns counts all elections, and nominations those of them that may be recovery elections.
	campaigns, nominations uint8
	writes, rejoins        uint8
	// lateReplies are the delayed probe replies of hasSlowProbes.
	lateReplies uint8
	// restarts are of one process or one machine. powerLosses reboot all machines.
	restarts, powerLosses uint8
	// rollbacks are unnoticed, and corruptions recorded. splitLosses are corruptions that also lose the split.
	rollbacks, corruptions, splitLosses uint8
	directoryMoves                      uint8
	// copies is at most 1. A process is paused while a copy of its disk starts, and switches is how often the other takes over.
	copies, switches uint8
}

func (counts budget) isWithin(limit budget) bool {
	return counts.campaigns <= limit.campaigns && counts.nominations <= limit.nominations && counts.writes <= limit.writes &&
		counts.rejoins <= limit.rejoins && counts.lateReplies <= limit.lateReplies && counts.restarts <= limit.restarts &&
		counts.powerLosses <= limit.powerLosses && counts.rollbacks <= limit.rollbacks && counts.corruptions <= limit.corruptions &&
		counts.splitLosses <= limit.splitLosses && counts.directoryMoves <= limit.directoryMoves &&
		counts.copies <= limit.copies && counts.switches <= limit.switches
}

// bounds limits a search.
type bounds struct {
	budget
	voterCount int
	maxTerm    uint64
	// hasOnlyRecoveries omits ordinary elections.
	hasOnlyRecoveries bool
	// hasFixedRoles lets only replica 1 campaign, and damages only replicas 1 and 2, once each.
	hasFixedRoles bool
	// hasLearner adds a learner that replaces the last voter.
	hasLearner bool
	// hasUnappliedSplit leaves the last voter before the split that creates the shard.
	hasUnappliedSplit bool
	// canSkipSplit lets that voter receive the parent and the shard by snapshots instead.
	canSkipSplit bool
	// hasSplitCrashes lets that voter crash between those snapshots, or in a split without a reservation. Its old disk
	// can be from before the split, even after it has left the shard.
	hasSplitCrashes bool
	// endsJointEarly lets a replica learn that the end of its joint configuration is committed, without that entry.
	endsJointEarly bool
	// hasSlowProbes delays probes, their replies and nominations. Otherwise a round is one step.
	hasSlowProbes bool
	// hasPartialAppends lets an append end at any entry, and adds snapshots.
	hasPartialAppends bool
	// restoresAnyDisk lets a rollback keep any prefix of the log. Otherwise it restores the initial disk.
	restoresAnyDisk bool
	// dropsStaleMessages assumes what the other bounds check: a message for an ended incarnation has no effect.
	dropsStaleMessages bool
	// damagesMajority lifts the fault model's limit on the unrepaired disks.
	damagesMajority bool
	// excludesSilentVoters lets a recovery election proceed without the voters that have not replied.
	excludesSilentVoters bool
	// hasExcludedVoter leaves the voter at excludedIndex in a predecessor, so that it takes no step.
	hasExcludedVoter bool
}

// stepVisitor explores the state after one replica performs a step. description may format operand.
type stepVisitor func(description string, operand int, perform func(host))

func formatStep(index int, description string, operand int) string {
	if strings.Contains(description, "%") {
		description = fmt.Sprintf(description, operand)
	}
	return fmt.Sprintf("replica %d %s", index, description)
}

// visitSteps visits every step that self can take. A stopped or partitioned replica is one that takes none.
func visitSteps(self host, visit stepVisitor) {
	if self.model.hasExcludedVoter && self.index == excludedIndex {
		return
	}
	if self.model.hasSplitCrashes && self.index == self.model.voterCount-1 {
		visitSplitCrashSteps(self, visit)
	}
	if self.hasSkippedSplit {
		for last := self.state.committed; last != nil; last = last.parent {
			visit("receives the skipped shard at index %d", int(last.index), func(next host) {
				next.openSkippedChild(RestoreSkippedSplit(next.machine.id, next.record), last)
			})
		}
	} else if self.last == nil {
		visit("applies the split", 0, func(next host) { next.applySplit(false) })
		visit("applies the split after its parent's probe", 0, func(next host) { next.applySplit(true) })
		for last := self.state.committed; self.model.canSkipSplit && last != nil; last = last.parent {
			visit("skips the split to index %d", int(last.index), func(next host) { next.skipSplit(false, last) })
			visit("skips the split to index %d after its parent's probe", int(last.index), func(next host) { next.skipSplit(true, last) })
		}
	} else if !self.isRunning() {
		return
	} else {
		visitMessageSteps(self, visit)
		visitLeaderSteps(self, visit)
		visitFollowerSteps(self, visit)
		visitProbeSteps(self, visit)
	}
	visitRestartSteps(self, visit)
	visitDamageSteps(self, visit)
}

func visitSplitCrashSteps(self host, visit stepVisitor) {
	model, intact := self.model, Record{IsIntact: true}
	if self.last == nil && !self.hasSkippedSplit {
		visit("crashes after its parent's snapshot", 0, func(next host) { next.crashAfterParentSnapshot(false) })
		visit("crashes after its parent's probe and snapshot", 0, func(next host) { next.crashAfterParentSnapshot(true) })
		visit("crashes after the split's manifest record", 0, func(next host) { next.restartWithoutGroup(next.record) })
	}
	// Without the rule, keys that outlast their use recreate a replica that has voted.
	if self.last != nil && model.lacksRule(skippedKeysAreUsedOnce) && self.state.remaining.restarts > 0 {
		visit("loses the shard, and still has the skipped keys", 0, func(next host) {
			next.state.remaining.restarts--
			next.restartOn(disk{term: 1, record: intact, hasSkippedSplit: true}, true)
		})
	}
	if self.last == nil || self.state.remaining.rollbacks == 0 || !canDamage(self) {
		return
	}
	addRollback := func(description string, restart func(next host)) {
		visit(description, 0, func(next host) {
			next.state.remaining.rollbacks--
			next.isDamaged = true
			restart(next)
		})
	}
	addRollback("restarts on an old disk from before the split", func(next host) { next.restartOn(disk{term: 1, record: intact}, false) })
	addRollback("restarts on an old disk from between the snapshots", func(next host) {
		next.restartOn(disk{term: 1, record: intact, hasSkippedSplit: true}, model.lacksRule(witnessCoversSkippedSplits))
	})
	// The parent is intact again, but its log lacks the split.
	addRollback("restarts on an old disk, whose parent rejoins, and crashes after the shard's snapshot", func(next host) {
		next.restartWithoutGroup(Record{IsIntact: model.lacksRule(onlyLoggedSplitsProveChildren)})
	})
}

func visitMessageSteps(self host, visit stepVisitor) {
	for _, index := range self.state.network {
		if received := &self.model.messages[index]; received.to == self.index {
			visit(receiveDescription, int(index), func(next host) { next.receiveMessage(received) })
		}
	}
}

const receiveDescription = "receives"

func visitLeaderSteps(self host, visit stepVisitor) {
	if !self.isLeader {
		return
	}
	for last := self.last; last.term == self.term && last.index > self.applied.index; last = last.parent {
		if self.getVoters().HasQuorum(func(id identity.ReplicaID) bool {
			return uint64(self.getLeadership().matchIndexes[getIndex(id)]) >= last.index
		}) {
			visit("commits index %d", int(last.index), func(next host) { next.commitEntry(last) })
		}
	}
	if !self.machine.IsCurrent() {
		return
	}
	if self.state.remaining.writes > 0 {
		visit("logs a write", 0, func(next host) {
			next.state.remaining.writes--
			next.appendEntry(entryKey{})
		})
	}
	descriptor := self.applied.descriptor
	if len(descriptor.Replicas) > self.model.voterCount && descriptor == self.last.descriptor && self.applied.term == self.term &&
		descriptor.Replicas[self.index].Role != pb.ReplicaRole_REPLICA_ROLE_OUTGOING {
		visit("logs a membership change", 0, func(next host) { next.appendEntry(entryKey{changesVoters: true}) })
	}
}

func visitFollowerSteps(self host, visit stepVisitor) {
	if self.isLeader {
		return
	}
	model, state := self.model, self.state
	for term := self.term; term <= model.maxTerm; term++ {
		last := state.leaderships[term-1].last
		for ; self.machine.AcceptsAppend(term) && last != nil && last.term == term && !self.last.hasEntry(last); last = last.parent {
			visit("accepts an append of term %d", int(term), func(next host) { next.acceptAppend(last) })
			if !model.hasPartialAppends {
				break
			}
		}
	}
	if model.endsJointEarly && !self.hasEarlyVoters && self.applied.descriptor.Generation == initialGeneration+1 &&
		(state.committed.descriptor.Generation == model.finalDescriptor.Generation || model.lacksRule(jointEndNeedsCommit)) {
		visit("learns that the outgoing voter has left", 0, func(next host) { next.hasEarlyVoters = true })
	}
	if last := self.findNextApply(); last != nil || self.machine.GetState() == Admitted {
		visit("applies entries", 0, func(next host) { next.applyEntries(last) })
	}
	for last := state.committed; model.hasPartialAppends && !self.last.hasEntry(last); last = last.parent {
		visit("installs a snapshot at index %d", int(last.index), func(next host) { next.installSnapshot(last) })
	}
	if state.remaining.campaigns > 0 && !model.hasOnlyRecoveries && self.machine.IsCurrent() &&
		isVoter(self.getVoters(), self.machine.id) && (!model.hasFixedRoles || self.index == 1) {
		for term := self.term + 1; term <= model.maxTerm; term++ {
			visit("campaigns for term %d", int(term), func(next host) { next.startCampaign(term) })
		}
	}
}

func visitProbeSteps(self host, visit stepVisitor) {
	if self.machine.IsCurrent() {
		return
	}
	model, state := self.model, self.state
	var runningPeers replicaSet
	for index := range model.replicaCount {
		peer := model.getHost(state, index)
		if index == self.index || !peer.isRunning() {
			continue
		}
		if self.applied.descriptor.FindReplica(peer.machine.id.GetNode()) != nil {
			runningPeers |= 1 << index
		}
		if peer.isLeader && state.remaining.rejoins > 0 && self.machine.GetState() != Admitted {
			visit("probes its leader, replica %d", index, func(next host) {
				next.state.remaining.rejoins--
				probe := next.makeProbe().(Probe)
				probe.KnownRejoin = peer.last.GetTimestamp(probe.From) // An earlier round has had the leader's reply.
				if sent := (message{to: index, event: probe}); model.hasSlowProbes {
					model.sendMessage(next.state, sent)
				} else {
					model.getHost(next.state, index).receiveMessage(&sent)
				}
			})
		}
		if !peer.isLeader && model.hasSlowProbes && state.remaining.lateReplies > 0 {
			visit("probes replica %d, whose reply is delayed", index, func(next host) {
				next.state.remaining.lateReplies--
				reply := model.getHost(next.state, index).stepMachine(next.makeProbe())
				model.sendMessage(next.state, message{to: next.index, event: reply.Message})
			})
		}
	}
	canNominate := state.remaining.nominations > 0 && state.remaining.campaigns > 0
	if !canNominate && !self.machine.IsIntact() {
		return
	}
	for peers := range runningPeers + 1 {
		present := peers | 1<<self.index
		hasExcludedPeer := self.model.hasExcludedVoter && peers>>excludedIndex&1 != 0
		if peers&^runningPeers == 0 && !hasExcludedPeer && (len(self.machine.statuses) > 0 || self.getVoters().HasQuorum(present.hasID)) {
			visitProbeRounds(self, peers, visit)
		}
	}
}

const excludedIndex = 1

func visitProbeRounds(self host, peers replicaSet, visit stepVisitor) {
	// The order of the replicas matters only to a round that nominates one.
	for preferred, hasNominated := 0, true; preferred < self.model.replicaCount && hasNominated; preferred++ {
		hasNominated = false
		finishRound := func(next host) {
			next.preferredID = makeID(preferred)
			next.finishProbeRound(peers)
			hasNominated = hasNominated || next.state.remaining.nominations < self.state.remaining.nominations
		}
		visit("ends a round of probes with replies from the set %b", int(peers), finishRound)
	}
}

func visitRestartSteps(self host, visit stepVisitor) {
	remaining := self.state.remaining
	if remaining.restarts > 0 {
		for witnessCount := range 2 {
			visit("restarts with %d witness", witnessCount, func(next host) {
				next.state.remaining.restarts--
				next.restartOn(next.disk, witnessCount > 0)
			})
		}
	}
	if remaining.powerLosses > 0 && self.index == 0 {
		visit("and all others reboot", 0, func(next host) {
			next.state.remaining.powerLosses--
			for index := range next.model.replicaCount {
				next.model.getHost(next.state, index).restartOn(next.state.replicas[index].disk, false)
			}
		})
	}
	if remaining.copies > 0 && !self.isLeader {
		visit("is paused, and a copy of its disk starts", 0, func(next host) {
			next.state.remaining.copies--
			next.pausedDisk, next.state.pausedMachine = next.disk, *next.machine
			next.restartOn(next.disk, false)
		})
	}
	if remaining.switches > 0 && self.pausedDisk.term != 0 {
		visit("is paused, and its other process resumes", 0, func(next host) {
			next.state.remaining.switches--
			next.becomeFollower()
			next.disk, next.pausedDisk, next.isDamaged = next.pausedDisk, next.disk, true
			*next.machine, next.state.pausedMachine = next.state.pausedMachine, *next.machine
		})
	}
	if remaining.directoryMoves > 0 && self.record.IsIntact {
		visit("moves to another machine", 0, func(next host) {
			next.state.remaining.directoryMoves--
			next.formerDisk = next.disk
			next.restartOn(next.disk, false)
		})
	}
}

// canDamage reports whether the fault model allows damage to the disk of self.
func canDamage(self host) bool {
	model, damagedCount := self.model, 1
	for index := range model.replicaCount {
		if index != self.index && self.state.replicas[index].isDamaged {
			damagedCount++
		}
	}
	isExempt := model.hasFixedRoles && (self.index != 1 && self.index != 2 || self.incarnationCount > 0)
	return !isExempt && (damagedCount <= model.voterCount/2 || model.damagesMajority)
}

func visitDamageSteps(self host, visit stepVisitor) {
	model, remaining := self.model, self.state.remaining
	if !canDamage(self) {
		return
	}
	if self.formerDisk.term != 0 {
		visit("returns to the disk and the witness of its former machine", 0, func(next host) {
			next.restartOn(next.formerDisk, true)
			next.isDamaged, next.formerDisk = true, disk{}
		})
	}
	for last := self.last; last != nil && remaining.rollbacks > 0; last = last.parent {
		if last != model.root && !model.restoresAnyDisk {
			continue
		}
		visit("restarts on an old disk that ends at index %d", int(last.index), func(next host) {
			next.state.remaining.rollbacks--
			applied := last
			for applied.parent != nil && (!applied.changesVoters || applied.descriptor == last.descriptor) {
				applied = applied.parent
			}
			next.isDamaged = true
			next.restartOn(disk{term: last.term, last: last, applied: applied}, false)
		})
	}
	if remaining.corruptions > 0 {
		visit("finds its log corrupt", 0, func(next host) {
			next.state.remaining.corruptions--
			next.isDamaged = true
			next.restartOn(disk{term: 1, last: model.root, applied: model.root, hasLoss: true}, false)
		})
	}
	if remaining.splitLosses > 0 {
		visit("finds its table corrupt, and then loses the split", 0, func(next host) {
			next.state.remaining.splitLosses--
			next.isDamaged = true
			next.restartOn(disk{term: 1, record: Record{IsIntact: true}, hasLoss: true}, true)
		})
	}
}
