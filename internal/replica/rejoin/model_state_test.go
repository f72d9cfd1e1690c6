//go:build !race

package rejoin

import (
	"hash/maphash"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// The model runs one real Machine for each replica, over an abstract Raft, disk and network. It is
// single-threaded, so the race detector would only slow it.

const (
	maxReplicaCount    = 6
	maxLeadershipCount = 3
	// initialGeneration follows the split that created the modelled shard.
	initialGeneration = 2
)

// replicaSet has one bit for each replica's index.
type replicaSet uint8

func (set replicaSet) hasID(id identity.ReplicaID) bool { return set>>getIndex(id)&1 != 0 }

// entryKey identifies an entry, and through parent the whole log that ends with it.
type entryKey struct {
	parent        *entry
	term          uint64
	leader        Incarnation
	supersedes    replicaSet
	rejoiner      Incarnation
	changesVoters bool
}

// entry is immutable, and unique for its key. It implements Rejoins.
type entry struct {
	entryKey
	index      uint64
	descriptor *pb.ShardDescriptor
}

func (last *entry) getPosition() Position { return Position{last.term, last.index} }

func (last *entry) getOwnTimestamp() hlc.Timestamp {
	return hlc.MinValidTimestamp + hlc.Timestamp(last.term<<8+last.index)
}

func (last *entry) GetTimestamp(id identity.ReplicaID) hlc.Timestamp {
	for ; last != nil; last = last.parent {
		if last.supersedes.hasID(id) {
			return last.getOwnTimestamp()
		}
	}
	return 0
}

func (last *entry) GetIncarnation(id identity.ReplicaID) uint64 {
	for ; last != nil; last = last.parent {
		if last.supersedes.hasID(id) {
			return uint64(last.rejoiner)
		}
	}
	return 0
}

func (last *entry) hasEntry(other *entry) bool {
	for last != nil && last.index > other.index {
		last = last.parent
	}
	return last == other
}

type disk struct {
	term uint64
	vote identity.ReplicaID
	// last is nil until the replica's parent has applied the split. The record is then the parent's.
	last, applied *entry
	record        Record
	hasLoss       bool
	// hasSkippedSplit is set between the snapshots of the parent and the shard. The record is then the stored, frozen one.
	hasSkippedSplit bool
}

// modelReplica is the host of one Machine.
type modelReplica struct {
	disk
	// formerDisk is what a move left on another machine, with its witness. Its term is zero if there is none.
	formerDisk disk
	// pausedDisk belongs to the paused machine of modelState. Its term is zero if there is none.
	pausedDisk       disk
	incarnationCount uint8
	// votes is empty unless Raft is a candidate.
	votes    replicaSet
	isLeader bool
	// isDamaged is true from a rollback until the replica has applied a Rejoin.
	isDamaged bool
	// hasEarlyVoters is set if the process has left its applied joint configuration without the entry that ends it.
	hasEarlyVoters bool
}

// leadership outlives its process, because its appends stay in the network.
type leadership struct {
	base, last *entry
	// committed is nil until an entry of this leadership is committed.
	committed    *entry
	matchIndexes [maxReplicaCount]uint8
	// confirmations has the replicas that could confirm this leadership after a later term had committed.
	confirmations replicaSet
	isRunning     bool
}

// message is in the network from when it is sent, and can arrive at any later time, repeatedly or never.
type message struct {
	to int
	// event is nil for a nomination.
	event        Event
	term         uint64
	participants [maxReplicaCount]Participant
	// match is the entry that an Admission's sender counts as acknowledged, or nil.
	match *entry
	// rejoin is the receiver's latest in the log of a VoteRequest's sender.
	rejoin Rejoin
}

type modelState struct {
	replicas [maxReplicaCount]modelReplica
	machines [maxReplicaCount]Machine
	// pausedMachine is a process that was paused while a copy of its disk started.
	pausedMachine Machine
	// leaderships is indexed by term, less one.
	leaderships [maxLeadershipCount]leadership
	// committed is the last committed entry, which a quorum of committers acknowledged.
	committed  *entry
	committers *pb.ShardDescriptor
	// network has sorted indexes of model.messages. It is copied on write.
	network []int32

	// The fingerprint omits the fields below.
	remaining budget
	// symmetricReplicas are interchangeable, because none of them has taken a step.
	symmetricReplicas replicaSet
	violation         string
}

// machineFieldCount is the number of Machine's fields that computeFingerprint knows.
const machineFieldCount = 11

var hashSeed = maphash.MakeSeed()

func mixValues[T comparable](hash uint64, values ...T) uint64 {
	for _, value := range values {
		hash = (hash^hash>>29)*0x9e3779b97f4a7c15 + maphash.Comparable(hashSeed, value)
	}
	return hash*31 + 1
}

func (state *modelState) computeFingerprint(replicaCount int) uint64 {
	type scalars struct {
		incarnation                      Incarnation
		record                           Record
		admission                        admission
		witnessGeneration, campaignTerm  uint64
		isCurrent, isWon, hasLeaderReply bool
		leaderRejoin                     hlc.Timestamp
	}
	hash := mixValues(mixValues(0, state.replicas[:replicaCount]...), state.leaderships[:]...)
	hash = mixValues(mixValues(mixValues(hash, state.committed), state.committers), state.network...)
	for index := range replicaCount + 1 {
		machine := &state.pausedMachine
		if index < replicaCount {
			machine = &state.machines[index]
		}
		hash = mixValues(hash, scalars{machine.incarnation, machine.record, machine.admission,
			machine.witnessGeneration, machine.campaign.term, machine.isCurrent, machine.campaign.isWon, machine.hasLeaderReply, machine.leaderRejoin})
		hash = mixValues(hash, machine.campaign.participants...)
		hash = mixSet(mixSet(mixSet(hash, machine.statuses), machine.campaign.votes), machine.applicants)
	}
	return hash
}

// mixSet ignores the order of values.
func mixSet[T comparable](hash uint64, values []T) uint64 {
	for _, value := range values {
		hash += maphash.Comparable(hashSeed, value)
	}
	return (hash ^ hash>>29) * 0x9e3779b97f4a7c15
}

type model struct {
	bounds
	removedRules rule
	replicaCount int
	root         *entry

	// finalDescriptor follows the joint configuration.
	finalDescriptor *pb.ShardDescriptor

	entries        map[entryKey]*entry
	messages       []message
	messageIndexes map[message]int32
}

// newModel returns a model whose replicas are Current and hold one entry. Replica 0 leads in term 1.
func newModel(limits bounds, removedRules rule) (*model, modelState) {
	created := &model{bounds: limits, removedRules: removedRules, entries: map[entryKey]*entry{}, messageIndexes: map[message]int32{}}
	descriptor := &pb.ShardDescriptor{Generation: initialGeneration}
	for index := range limits.voterCount {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(makeID(index))})
	}
	if limits.hasLearner {
		learner := &pb.ReplicaDescriptor{Id: uint64(makeID(limits.voterCount)), Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER}
		descriptor.Replicas = append(descriptor.Replicas, learner)
	}
	root := &entry{entryKey: entryKey{term: 1}, index: 1, descriptor: descriptor}
	created.replicaCount, created.root = len(descriptor.Replicas), root
	if limits.hasLearner {
		created.finalDescriptor = created.makeNextDescriptor(created.makeNextDescriptor(descriptor))
	}

	state := modelState{committed: root, committers: descriptor, remaining: limits.budget, symmetricReplicas: 1<<limits.voterCount - 2}
	if limits.hasExcludedVoter {
		state.symmetricReplicas = 0
	}
	if limits.hasFixedRoles {
		state.symmetricReplicas &^= 1<<1 | 1<<2
	}
	if limits.hasLearner || limits.hasUnappliedSplit {
		state.symmetricReplicas &^= 1 << (limits.voterCount - 1)
	}
	for index := range created.replicaCount {
		state.replicas[index].disk = created.makeInitialDisk()
		state.machines[index] = Open(makeID(index), state.getIncarnation(index, 0), Record{}, false)
		state.machines[index].becomeCurrent(0)
	}
	if lagging := &state.replicas[limits.voterCount-1]; limits.hasUnappliedSplit {
		lagging.last, lagging.applied = nil, nil
	}
	state.replicas[0].isLeader = true
	state.leaderships[0] = leadership{base: root, last: root, committed: root, isRunning: true}
	return created, state
}

func (model *model) makeInitialDisk() disk {
	return disk{term: 1, last: model.root, applied: model.root, record: Record{IsIntact: true}}
}

// getIncarnation returns a replica's present incarnation if offset is 0, and its next if offset is 1.
func (state *modelState) getIncarnation(index int, offset uint8) Incarnation {
	return Incarnation(100*(index+1) + int(state.replicas[index].incarnationCount+offset))
}

func (model *model) getEntry(key entryKey) *entry {
	if model.entries[key] == nil {
		added := &entry{entryKey: key, index: key.parent.index + 1, descriptor: key.parent.descriptor}
		if key.changesVoters {
			added.descriptor = model.makeNextDescriptor(added.descriptor)
		}
		model.entries[key] = added
	}
	return model.entries[key]
}

// makeNextDescriptor enters or leaves the joint configuration in which the learner replaces the last voter.
func (model *model) makeNextDescriptor(previous *pb.ShardDescriptor) *pb.ShardDescriptor {
	next := &pb.ShardDescriptor{Generation: previous.Generation + 1}
	for _, member := range previous.Replicas {
		next.Replicas = append(next.Replicas, &pb.ReplicaDescriptor{Id: member.Id})
	}
	if outgoing := model.voterCount - 1; previous.Generation == initialGeneration {
		next.Replicas[outgoing].Role = pb.ReplicaRole_REPLICA_ROLE_OUTGOING
		next.Replicas[outgoing+1].Role = pb.ReplicaRole_REPLICA_ROLE_INCOMING
	} else {
		next.Replicas = slices.Delete(next.Replicas, outgoing, outgoing+1)
	}
	return next
}

func (model *model) sendMessage(state *modelState, sent message) {
	index, isKnown := model.messageIndexes[sent]
	if !isKnown {
		index = int32(len(model.messages))
		model.messages, model.messageIndexes[sent] = append(model.messages, sent), index
	}
	if slices.ContainsFunc(sent.participants[:], func(listed Participant) bool { return listed.ID != 0 && listed.Incarnation == 0 }) {
		state.symmetricReplicas = 0
	}
	if position, isFound := slices.BinarySearch(state.network, index); !isFound {
		state.network = slices.Insert(slices.Clip(state.network), position, index)
	}
}

// dropStaleMessages removes the messages that name an incarnation that has ended.
func (model *model) dropStaleMessages(state *modelState) {
	isStale := func(index int32) bool {
		var named Incarnation
		pending := &model.messages[index]
		switch event := pending.event.(type) {
		case VoteRequest:
			named = event.Voter
		case Vote:
			named = event.Candidate
		case Admission:
			named = event.Receiver
		case ProbeReply:
			named = event.Receiver
		case nil:
			named = findParticipant(pending.participants[:], makeID(pending.to)).Incarnation
		}
		return named != 0 && named != state.machines[pending.to].incarnation
	}
	if slices.ContainsFunc(state.network, isStale) {
		state.network = slices.DeleteFunc(slices.Clone(state.network), isStale)
	}
}

// checkInvariants records the confirmations that are possible now, and any violation.
func (model *model) checkInvariants(state *modelState) {
	for offset := range state.leaderships {
		earlier, term := &state.leaderships[offset], uint64(offset+1)
		for _, later := range state.leaderships[offset+1:] {
			if earlier.committed != nil && later.base != nil && !later.base.hasEntry(earlier.committed) {
				state.violation = lostWrite
				return
			}
		}
		if !earlier.isRunning || state.committed.term <= term || model.reportsOnlyLostWrites() {
			continue
		}
		var voters *pb.ShardDescriptor
		for index := range model.replicaCount {
			if replica := &state.replicas[index]; replica.term <= term && state.machines[index].IsCurrent() &&
				(earlier.last == nil || !model.getHost(state, index).isSupersededBy(FindRejoin(earlier.last, makeID(index)))) {
				if earlier.confirmations |= 1 << index; replica.isLeader && replica.term == term {
					voters = model.getHost(state, index).getVoters()
				}
			}
		}
		if voters.HasQuorum(earlier.confirmations.hasID) {
			state.violation = "a quorum confirms a leader after a later term has committed"
		}
	}
	if !model.reportsOnlyLostWrites() && !state.committers.HasQuorum(func(id identity.ReplicaID) bool {
		replica := &state.replicas[getIndex(id)]
		return replica.isDamaged || replica.last.hasEntry(state.committed) || replica.pausedDisk.last.hasEntry(state.committed)
	}) {
		state.violation = "the copies of a committed entry and the unrepaired disks are no quorum"
	}
}

const lostWrite = "a leader lacks an entry that an earlier term committed"

// reportsOnlyLostWrites makes a search without some rule continue until clients would see the fault.
func (model *model) reportsOnlyLostWrites() bool { return model.removedRules != 0 }
