//go:build !race

package rejoin

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// rule is a set of the protocol's rules. The model removes one by falsifying the machine's input, so that
// the machine needs no switch.
type rule uint32

const (
	ordinaryVotesNameCandidate rule = 1 << iota
	recoveryVotesNameCandidate
	nominationsNameCandidate
	requestsNameVoters
	admissionsNameReceiver
	admissionsFollowCommit
	recoveryNeedsEveryVoter
	recoveryChecksLosses
	rejoinsSupersedeDisks
	lossesCoverChildren
	witnessExcludesEarlierSplits
	rejoinsSupersedeProcesses
	skippedSplitsFreezeRecord
	witnessCoversSkippedSplits
	skippedKeysAreUsedOnce
	onlyLoggedSplitsProveChildren
	jointEndNeedsCommit
	admissionsAreSent
)

func (model *model) lacksRule(removed rule) bool { return model.removedRules&removed != 0 }

// host performs the steps of one replica.
type host struct {
	*modelReplica
	model   *model
	state   *modelState
	machine *Machine
	index   int
	// preferredID wins ties between candidates.
	preferredID identity.ReplicaID
}

func (model *model) getHost(state *modelState, index int) host {
	return host{modelReplica: &state.replicas[index], model: model, state: state, machine: &state.machines[index], index: index}
}

func (host host) getLeadership() *leadership { return &host.state.leaderships[host.term-1] }

// isRunning is false before the split, and after the replica has applied its removal.
func (host host) isRunning() bool {
	return host.last != nil && host.applied.descriptor.FindReplica(host.machine.id.GetNode()) != nil
}

// getVoters returns the configuration that decides this replica's elections and commits.
func (host host) getVoters() *pb.ShardDescriptor {
	if host.hasEarlyVoters {
		return host.model.finalDescriptor
	}
	return host.applied.descriptor
}

func (host host) makeView() View {
	preferredID := host.preferredID
	view := View{
		Voters: host.getVoters(), Generation: host.applied.descriptor.Generation, LoggedDescriptor: host.last.descriptor,
		Term: host.term, LastEntry: host.last.getPosition(), CommitIndex: host.applied.index, AppliedIndex: host.applied.index,
		HighestTimestamp: host.last.getOwnTimestamp(), LoggedRejoins: host.last,
		AppliedRejoinTimestamp: host.applied.GetTimestamp(host.machine.id),
		HasLostData:            host.hasLoss && !host.model.lacksRule(recoveryChecksLosses),
		Excluded:               host.listExcludedVoters(),
		IsPreferred:            func(left, _ identity.ReplicaID) bool { return left == preferredID },
	}
	if host.isLeader {
		view.Leader = host.machine.id
	}
	if host.model.lacksRule(admissionsFollowCommit) {
		view.CommitIndex = host.last.index
	}
	if host.model.lacksRule(rejoinsSupersedeDisks) {
		view.LoggedRejoins = host.model.root
	}
	return view
}

// stepMachine performs the actions for event. It returns a probe, reply or nomination instead of sending it.
func (host host) stepMachine(event Event) (unsent Send) {
	view, incarnation := host.makeView(), host.machine.incarnation
	actions := host.machine.Step(&view, event)
	host.state.symmetricReplicas &^= 1 << host.index
	if host.machine.incarnation != incarnation {
		host.incarnationCount++
	}
	for _, action := range actions {
		switch action := action.(type) {
		case Send:
			if _, isAdmission := action.Message.(Admission); isAdmission {
				host.sendAdmission(action)
			} else if _, isNomination := unsent.Message.(Nomination); !isNomination {
				unsent = action
			}
		case ProposeRejoin:
			var key entryKey
			if action.Supersedes {
				key.supersedes, key.rejoiner = 1<<getIndex(action.Peer), action.Incarnation
			}
			host.appendEntry(key)
			host.stepMachine(LogAdvanced{})
		case ProposeRejoinOfAll:
			host.appendEntry(entryKey{supersedes: 1<<maxReplicaCount - 1})
			host.machine.admission.timestamp = host.last.getOwnTimestamp()
		case StartCampaign:
			host.startCampaign(action.Term)
		case AnswerVoteRequest:
			host.answerVoteRequest(event.(VoteRequest), action.Vote)
		case CountVotes:
			host.countVotes(action)
		case RecordLoss:
			host.hasLoss = true
		case ClearLoss:
			host.hasLoss, host.isDamaged = false, false
		}
	}
	host.record = host.machine.GetRecord(host.applied.GetTimestamp(host.machine.id))
	return unsent
}

func (host host) sendAdmission(action Send) {
	if host.model.lacksRule(admissionsAreSent) {
		return
	}
	// The model's timestamps leap at each term, so the one after the highest is that of the next entry.
	admission, first := action.Message.(Admission), host.last
	for first.parent != nil && first.parent.getOwnTimestamp() >= admission.Timestamp {
		first = first.parent
	}
	admission.Timestamp = first.getOwnTimestamp()
	sent := message{to: getIndex(action.To), event: admission, match: host.last}
	for sent.match != nil && sent.match.index > uint64(host.getLeadership().matchIndexes[sent.to]) {
		sent.match = sent.match.parent
	}
	host.model.sendMessage(host.state, sent)
}

func (host host) receiveMessage(received *message) {
	model, present, next := host.model, host.machine.incarnation, host.state.getIncarnation(host.index, 1)
	switch event := received.event.(type) {
	case nil:
		participants := received.listParticipants()
		if model.lacksRule(nominationsNameCandidate) {
			findParticipant(participants, host.machine.id).Incarnation = present
		}
		if host.state.remaining.campaigns > 0 {
			host.stepMachine(Nomination{HighestTerm: received.term, Participants: participants, NextIncarnation: next})
		}
	case VoteRequest:
		if event.Term >= host.term && comparePositions(event.LastEntry, host.last.getPosition()) >= 0 && host.checkRejoin(received.rejoin) {
			return
		}
		if event.NextIncarnation = next; event.Voter != 0 && model.lacksRule(requestsNameVoters) {
			event.Voter = present
		}
		host.stepMachine(event)
	case Vote:
		if event.Voter == 0 && model.lacksRule(ordinaryVotesNameCandidate) ||
			event.Voter != 0 && model.lacksRule(recoveryVotesNameCandidate) {
			event.Candidate = present
		}
		host.stepMachine(event)
	case Admission:
		if model.lacksRule(admissionsNameReceiver) {
			event.Receiver = present
		}
		event.HasLostEntries = received.match != nil && !host.last.hasEntry(received.match)
		host.stepMachine(event)
	case Probe:
		// It arrives once, because the probes of two incarnations could alternate without end.
		index := model.messageIndexes[*received]
		host.state.network = slices.DeleteFunc(slices.Clone(host.state.network), func(other int32) bool { return other == index })
		host.stepMachine(event)
	default:
		host.stepMachine(event)
	}
}

func (received *message) listParticipants() []Participant {
	return slices.DeleteFunc(slices.Clone(received.participants[:]), func(participant Participant) bool { return participant.ID == 0 })
}

func (host host) isSupersededBy(seen Rejoin) bool {
	return !host.model.lacksRule(rejoinsSupersedeProcesses|rejoinsSupersedeDisks) &&
		host.machine.IsSupersededBy(seen, host.applied.GetTimestamp(host.machine.id))
}

// checkRejoin reports whether seen has ended the incarnation.
func (host host) checkRejoin(seen Rejoin) bool {
	if !host.isSupersededBy(seen) {
		return false
	}
	host.becomeFollower()
	host.incarnationCount++
	host.machine.Restart(host.state.getIncarnation(host.index, 0), host.applied.GetTimestamp(host.machine.id))
	host.record = host.machine.record
	return true
}

func (host host) becomeFollower() {
	if host.isLeader {
		ended := host.getLeadership()
		*ended = leadership{base: ended.base, last: ended.last, committed: ended.committed}
	}
	host.isLeader, host.votes = false, 0
	host.machine.Step(&View{}, LeadershipEnded{})
}

func (host host) raiseTerm(term uint64) {
	if term > host.term {
		host.becomeFollower()
		host.term, host.vote = term, 0
	}
}

func (host host) startCampaign(term uint64) {
	host.state.remaining.campaigns--
	host.raiseTerm(term)
	host.vote, host.votes = host.machine.id, 1<<host.index
	for _, member := range host.getVoters().Replicas {
		request, isValid := host.machine.MakeVoteRequest(member.GetReplicaID(), term, host.last.getPosition())
		if isValid && member.IsVoter() && member.GetReplicaID() != host.machine.id {
			host.model.sendMessage(host.state, message{to: getIndex(member.GetReplicaID()), event: request,
				rejoin: FindRejoin(host.last, member.GetReplicaID())})
		}
	}
}

func (host host) answerVoteRequest(request VoteRequest, vote Vote) {
	host.raiseTerm(request.Term)
	isUpToDate := request.LastEntry.Term > host.last.term ||
		request.LastEntry.Term == host.last.term && request.LastEntry.Index >= host.last.index
	if request.Term == host.term && (host.vote == 0 || host.vote == request.From) && isUpToDate {
		host.vote = request.From
		host.model.sendMessage(host.state, message{to: getIndex(request.From), event: vote})
	}
}

func (host host) countVotes(votes CountVotes) {
	if host.votes == 0 || votes.Term != host.term {
		return
	}
	for _, voter := range votes.Voters {
		host.votes |= 1 << getIndex(voter)
	}
	if !host.getVoters().HasQuorum(host.votes.hasID) {
		return
	}
	if host.votes = 0; host.getLeadership().base != nil {
		if !host.model.reportsOnlyLostWrites() {
			host.state.violation = "one term has two leaderships"
		}
		return
	}
	base := host.last
	host.isLeader, *host.getLeadership() = true, leadership{base: base, isRunning: true}
	// A Rejoin of all replicas takes the role of Raft's empty entry.
	if host.stepMachine(LeadershipStarted{}); host.last == base {
		host.appendEntry(entryKey{})
	}
}

func (host host) appendEntry(key entryKey) {
	key.parent, key.term, key.leader = host.last, host.term, host.machine.incarnation
	host.last = host.model.getEntry(key)
	host.getLeadership().last, host.getLeadership().matchIndexes[host.index] = host.last, uint8(host.last.index)
}

// acceptAppend counts the acknowledgement at once. That includes every delay, because a commit is a separate step.
func (host host) acceptAppend(last *entry) {
	if host.checkRejoin(FindRejoin(last, host.machine.id)) {
		return
	}
	host.raiseTerm(last.term)
	host.last, host.votes = last, 0
	if leader := host.getLeadership(); leader.isRunning {
		leader.matchIndexes[host.index] = max(leader.matchIndexes[host.index], uint8(last.index))
	}
	// A membership change arrives with a commit index that includes the previous one.
	for last.descriptor.Generation > host.applied.descriptor.Generation+1 {
		host.applyEntries(host.findNextApply())
	}
}

// findNextApply returns the first committed, unapplied entry that can change the machine or the voters, or nil.
func (host host) findNextApply() (next *entry) {
	for last := host.last; last.index > host.applied.index; last = last.parent {
		isRelevant := last.changesVoters || last.index == host.machine.admission.index ||
			host.machine.IsCurrent() && last.supersedes.hasID(host.machine.id)
		if isRelevant && host.state.committed.hasEntry(last) {
			next = last
		}
	}
	return next
}

func (host host) applyEntries(last *entry) {
	if last != nil {
		host.hasEarlyVoters = host.hasEarlyVoters && last.descriptor == host.applied.descriptor
		host.applied = last
	}
	host.stepMachine(LogAdvanced{})
}

func (host host) commitEntry(last *entry) {
	if host.getLeadership().committed = last; last.index > host.state.committed.index {
		host.state.committed, host.state.committers = last, host.getVoters()
	}
	host.applyEntries(last)
}

// makeProbe returns the probe of the present round.
func (host host) makeProbe() Event {
	machine, view := *host.machine, host.makeView()
	machine.statuses = nil
	for _, action := range machine.Step(&view, ProbeTimer{}) {
		if send, isSend := action.(Send); isSend {
			return send.Message
		}
	}
	panic("a replica that is not Current sent no probe")
}

// finishProbeRound gets replies from peers, and ends the round.
func (host host) finishProbeRound(peers replicaSet) {
	model, probe := host.model, host.makeProbe()
	for index := range model.replicaCount {
		if peers>>index&1 != 0 {
			// The copy leaves a leader's part to the step that delivers a probe to it.
			peer := model.getHost(host.state, index)
			machine, view := *peer.machine, peer.makeView()
			host.stepMachine(machine.Step(&view, probe)[0].(Send).Message)
		}
	}
	send := host.stepMachine(ProbeTimer{})
	nomination, isNomination := send.Message.(Nomination)
	if remaining := &host.state.remaining; isNomination && nomination.HighestTerm < model.maxTerm &&
		remaining.nominations > 0 && remaining.campaigns > 0 {
		remaining.nominations--
		host.state.symmetricReplicas &^= 1 << getIndex(send.To)
		sent := message{to: getIndex(send.To), term: nomination.HighestTerm}
		copy(sent.participants[:], nomination.Participants)
		model.sendMessage(host.state, sent)
		if candidate := model.getHost(host.state, sent.to); !model.hasSlowProbes {
			candidate.receiveMessage(&sent)
		}
	}
}

// listExcludedVoters returns View.Excluded.
func (host host) listExcludedVoters() (ids []identity.ReplicaID) {
	excludesSilentVoters := host.model.excludesSilentVoters || host.model.lacksRule(recoveryNeedsEveryVoter)
	for _, member := range host.applied.descriptor.Replicas {
		if id := member.GetReplicaID(); excludesSilentVoters || host.model.hasExcludedVoter && getIndex(id) == excludedIndex {
			ids = append(ids, id)
		}
	}
	return ids
}

// restartOn starts a new incarnation on contents.
func (host host) restartOn(contents disk, hasWitness bool) {
	host.becomeFollower()
	host.disk, host.hasEarlyVoters = contents, false
	if !hasWitness {
		host.record.IsIntact = false
	}
	host.incarnationCount++
	// A loss that was recorded for the child does not cover its parent.
	*host.machine = Open(host.machine.id, host.state.getIncarnation(host.index, 0), host.record, host.hasLoss && host.last != nil)
}

// prepareParent returns the parent's view before the split. If usesWitness, the parent first hears from just enough
// peers for its witness to count. They have logged the split.
func (host host) prepareParent(usesWitness bool) View {
	root := host.model.root
	view := View{Voters: root.descriptor, Generation: initialGeneration - 1, LoggedRejoins: root}
	if usesWitness && host.machine.IsIntact() {
		for offset := range host.model.voterCount / 2 {
			host.machine.Step(&view, ProbeReply{host.machine.incarnation, Status{
				ID: makeID((host.index + offset + 1) % host.model.voterCount), Record: Record{IsIntact: true}, IsCurrent: true,
				LoggedDescriptor: root.descriptor, LoggedRejoins: root,
			}})
		}
		host.machine.Step(&view, ProbeTimer{})
	}
	return view
}

// skipSplit creates the replica from a snapshot that ends at last, after another snapshot has taken its keys from the parent.
func (host host) skipSplit(usesWitness bool, last *entry) {
	view := host.prepareParent(usesWitness)
	if host.model.lacksRule(skippedSplitsFreezeRecord) {
		view.AppliedRejoinTimestamp = last.GetTimestamp(host.machine.id)
	}
	host.openSkippedChild(host.machine.SkipSplit(&view), last)
}

func (host host) openSkippedChild(skipped SkippedSplit, last *entry) {
	host.incarnationCount++
	*host.machine = skipped.OpenChild(host.state.getIncarnation(host.index, 0), host.hasLoss)
	host.applied, host.hasSkippedSplit = host.model.root, false
	host.installSnapshot(last)
}

// crashAfterParentSnapshot stores the parent's frozen record, and restarts the process before the shard's snapshot.
func (host host) crashAfterParentSnapshot(usesWitness bool) {
	view := host.prepareParent(usesWitness)
	skipped := host.machine.SkipSplit(&view)
	host.record, host.hasSkippedSplit = skipped.GetRecord(), true
	host.restartOn(host.disk, true)
}

// restartWithoutGroup follows a crash of a release without reservations: the manifest has the shard, and the log lacks its group.
func (host host) restartWithoutGroup(parent Record) {
	host.restartOn(disk{term: 1, last: host.model.root, applied: host.model.root, record: parent, hasLoss: host.hasLoss}, true)
}

func (host host) installSnapshot(last *entry) {
	host.checkRejoin(FindRejoin(last, host.machine.id))
	host.raiseTerm(last.term)
	host.last, host.votes = last, 0
	host.applyEntries(last)
}

// applySplit creates the replica from its parent.
func (host host) applySplit(usesWitness bool) {
	root, view := host.model.root, host.prepareParent(usesWitness)
	if view.Generation++; host.model.lacksRule(witnessExcludesEarlierSplits) {
		view.Generation++
	}
	host.incarnationCount++
	isCoveredByLoss := host.hasLoss && !host.model.lacksRule(lossesCoverChildren)
	*host.machine = host.machine.OpenChild(&view, host.state.getIncarnation(host.index, 0), isCoveredByLoss)
	host.last, host.applied, host.record = root, root, host.machine.GetRecord(0)
}
