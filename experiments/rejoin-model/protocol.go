package main

import "math/bits"

// rules selects a protocol. The zero value is the protocol of release 0.1.0.
type rules struct {
	// A vote counts only for the campaign that requested it.
	bindsRecoveryVotes, bindsOrdinaryVotes bool
	// Only an incarnation that existed when a recovery campaign began may vote in it.
	addressesRecoveryRequests bool
	// The winner of a recovery election sends an ordinary admission, which also holds in later terms.
	hasOneAdmissionKind bool

	// Each of these removes one rule, to show that the rule is necessary.
	admitsBeforeCommit, admitsAfterAnyCommit, ignoresSupersession bool
	staysCurrentAfterRecoveryVote, recoversWithoutOneVoter        bool
}

// bounds limits the search. Counts exclude the initial leadership.
type bounds struct {
	replicaCount                                                            int
	maxTerm, campaigns, writes, rejoins                                     uint8
	restarts, powerLosses, rollbacks, backups, moves                        uint8
	hasOrdinaryElections, hasRecoveryElections, hasSnapshots, hasLateProbes bool
	// hasPartialAppends lets an append end at any entry, and a leader sync its own log late.
	hasPartialAppends bool
	// restoresAnyDisk lets a rollback produce any term with any log that ever existed, which includes
	// every earlier state of the disk. Otherwise it restores the initial disk or the backup.
	restoresAnyDisk bool
	// countsRepairs stops counting a disk as damaged once its replica has applied its Rejoin.
	countsRepairs bool
	// restoresWitness rolls the witness back with the disk.
	restoresWitness bool
}

type model struct {
	rules
	bounds
	// reportsOnlyLoss checks only that each leader holds the entries that earlier terms committed.
	reportsOnlyLoss bool
}

type actionKind uint8

const (
	startOrdinary actionKind = iota
	startRecovery
	grantVote
	winElection
	proposeWrite
	proposeRejoin
	proposeLateRejoin
	acceptAppend
	commitEntry
	applyRejoin
	installSnapshot
	sendProbeReply
	verifyByWitness
	restartProcess
	rebootMachine
	cutPower
	copyDisk
	restoreBackup
	restoreDisk
	moveDirectory
	returnDirectory
	actionKindCount
)

// action is one atomic step. operand is a term, an entry, a replica or a mask of replicas.
type action struct {
	kind                       actionKind
	replica, campaign, operand uint8
	entry                      entryID
}

var initialDisk = disk{term: 1, isIntact: true}

// makeInitialState returns Current replicas that hold entry 0. Replica 0 leads in term 1.
func (model *model) makeInitialState() (initial state) {
	for index := range model.replicaCount {
		initial.replicas[index] = replica{disk: initialDisk, isCurrent: true}
	}
	initial.replicas[0].owned, initial.replicas[0].running = 1, 1
	initial.campaigns[0], initial.campaignCount = campaign{term: 1, entryCount: 1, commitCount: 1}, 1
	return initial
}

func (model *model) getQuorum() int { return model.replicaCount/2 + 1 }

func (model *model) countDamaged(state *state) (count int) {
	for index := range model.replicaCount {
		if state.replicas[index].isDamaged {
			count++
		}
	}
	return count
}

// listSameTerm returns the mask of the campaigns with the candidate and the term of campaignIndex.
func (model *model) listSameTerm(state *state, campaignIndex int) (mask uint8) {
	for index := range model.replicaCount {
		if owned := state.replicas[index].owned; owned>>campaignIndex&1 != 0 {
			for other := range state.campaignCount {
				if state.campaigns[other].term == state.campaigns[campaignIndex].term {
					mask |= owned & (1 << other)
				}
			}
		}
	}
	return mask
}

func (model *model) canVote(state *state, voter *replica, campaignIndex int) bool {
	request := &state.campaigns[campaignIndex]
	switch {
	case campaignIndex == 0 || voter.owned>>campaignIndex&1 != 0 || request.term < voter.disk.term:
		return false
	case !state.isUpToDate(request.base, voter.disk.last):
		return false
	case request.isRecovery:
		return request.term > voter.disk.term && (!model.addressesRecoveryRequests || voter.addressed>>campaignIndex&1 != 0)
	case !voter.isCurrent || int(voter.disk.vote) == campaignIndex:
		return false
	}
	return request.term > voter.disk.term || voter.disk.vote == 0 || model.listSameTerm(state, campaignIndex)>>voter.disk.vote&1 != 0
}

func (model *model) canWin(state *state, campaignIndex int) bool {
	requiredCount, isBound := model.getQuorum(), model.bindsOrdinaryVotes
	if state.campaigns[campaignIndex].isRecovery {
		requiredCount, isBound = model.replicaCount, model.bindsRecoveryVotes
		if model.recoversWithoutOneVoter {
			requiredCount--
		}
	}
	accepted := uint8(1) << campaignIndex
	if !isBound {
		accepted = model.listSameTerm(state, campaignIndex)
	}
	for index := range model.replicaCount {
		if state.replicas[index].voted&accepted != 0 {
			requiredCount--
		}
	}
	return requiredCount <= 0
}

// listAdmissions returns the mask of the Rejoins whose leaders have admitted the follower's incarnation.
func (model *model) listAdmissions(state *state, follower *replica) (admissions uint32) {
	for mask := follower.incarnationRejoins; mask != 0; mask &= mask - 1 {
		rejoin := entryID(bits.TrailingZeros32(mask))
		leader, offset := &state.campaigns[rejoin.getCampaign()], uint8(rejoin%entriesPerCampaign)
		if offset < leader.commitCount || leader.isRecovery && offset == 0 ||
			model.admitsBeforeCommit || model.admitsAfterAnyCommit && state.hasEntry(state.committed, rejoin) {
			admissions |= 1 << rejoin
		}
	}
	return admissions
}

func (model *model) canAcceptAppend(state *state, follower *replica, campaignIndex int) bool {
	term := state.campaigns[campaignIndex].term
	if term < follower.disk.term {
		return false
	}
	for mask := model.listAdmissions(state, follower); mask != 0; mask &= mask - 1 {
		rejoin := entryID(bits.TrailingZeros32(mask))
		isOrdinary := model.hasOneAdmissionKind || rejoin%entriesPerCampaign != 0
		if rejoin.getCampaign() == campaignIndex || isOrdinary && term >= state.getTerm(rejoin) {
			return true
		}
	}
	return follower.isCurrent
}

// hasAppliedAdmission reports whether the follower holds committed entries up to the index of an admission.
func (model *model) hasAppliedAdmission(state *state, follower *replica) bool {
	for mask := model.listAdmissions(state, follower); mask != 0; mask &= mask - 1 {
		admissionIndex := bits.OnesCount32(state.getLog(entryID(bits.TrailingZeros32(mask))))
		if bits.OnesCount32(state.getLog(follower.disk.last)&state.getLog(state.committed)) >= admissionIndex {
			return true
		}
	}
	return false
}

// isSuperseded reports whether the log that ends at last holds a superseding Rejoin of subject after joined.
func (state *state) isSuperseded(subject *replica, joined, last entryID) bool {
	return state.hasEntry(last, joined) && subject.supersedingRejoins&state.getLog(last)&^state.getLog(joined) != 0
}

// canVerifyByWitness reports whether each of members is Intact or Current, and none supersedes an Intact one.
func (model *model) canVerifyByWitness(state *state, subject *replica, members uint8) bool {
	getReply := func(mask uint8) (*replica, disk, bool) {
		member := &state.replicas[bits.TrailingZeros8(mask)]
		if subject.isPolling && member.reply.term != 0 {
			return member, member.reply, member.isReplyCurrent
		}
		return member, member.disk, member.isCurrent
	}
	for mask := members; mask != 0; mask &= mask - 1 {
		member, reply, isCurrent := getReply(mask)
		if !reply.isIntact {
			return false
		}
		for others := members; others != 0 && !isCurrent && !model.ignoresSupersession; others &= others - 1 {
			if _, other, _ := getReply(others); state.isSuperseded(member, reply.joined, other.last) {
				return false
			}
		}
	}
	return true
}

// findJoined returns the last committed superseding Rejoin of subject in its log, or entry 0.
func (state *state) findJoined(subject *replica) entryID {
	return entryID(bits.Len32(subject.supersedingRejoins&state.getLog(subject.disk.last)&state.getLog(state.committed)|1) - 1)
}

// listActions appends the enabled actions. A message that was sent can arrive at any later time, repeatedly or never.
func (model *model) listActions(state *state, actions []action) []action {
	for index := range uint8(model.replicaCount) {
		actions = model.listRaftActions(state, index, actions)
		actions = model.listRejoinActions(state, index, actions)
		actions = model.listFaults(state, index, actions)
	}
	if state.powerLossCount < model.powerLosses {
		actions = append(actions, action{kind: cutPower})
	}
	return actions
}

func (model *model) listRaftActions(state *state, index uint8, actions []action) []action {
	self := &state.replicas[index]
	isLeader := self.running != 0 && state.campaigns[bits.TrailingZeros8(self.running)].entryCount > 0
	for term := self.disk.term + 1; term <= model.maxTerm && state.campaignCount <= model.campaigns && !isLeader; term++ {
		if model.hasOrdinaryElections && self.isCurrent {
			actions = append(actions, action{kind: startOrdinary, replica: index, operand: term})
		}
		if model.hasRecoveryElections {
			actions = append(actions, action{kind: startRecovery, replica: index, operand: term})
		}
	}
	for campaignIndex := range int(state.campaignCount) {
		campaign, isRunning := &state.campaigns[campaignIndex], self.running>>campaignIndex&1 != 0
		addAction := func(kind actionKind, entry entryID) {
			actions = append(actions, action{kind: kind, replica: index, campaign: uint8(campaignIndex), entry: entry})
		}
		if model.canVote(state, self, campaignIndex) {
			addAction(grantVote, 0)
		}
		if campaign.entryCount == 0 {
			if isRunning && model.canWin(state, campaignIndex) {
				addAction(winElection, 0)
			}
			continue
		}
		if last := makeEntryID(campaignIndex, campaign.entryCount); model.canAcceptAppend(state, self, campaignIndex) {
			ends := uint32(1) << last
			if model.hasPartialAppends {
				ends = state.getLog(last)
			}
			for ends &^= state.getLog(self.disk.last); ends != 0; ends &= ends - 1 {
				addAction(acceptAppend, entryID(bits.TrailingZeros32(ends)))
			}
		}
		if !isRunning {
			continue
		}
		if campaign.entryCount < entriesPerCampaign && state.writeCount < model.writes {
			addAction(proposeWrite, 0)
		}
		for count := campaign.commitCount + 1; count <= campaign.entryCount; count++ {
			matchCount := 0
			for peer := range model.replicaCount {
				if state.replicas[peer].match[campaignIndex] >= count {
					matchCount++
				}
			}
			if matchCount >= model.getQuorum() {
				addAction(commitEntry, makeEntryID(campaignIndex, count))
			}
		}
	}
	return actions
}

func (model *model) listRejoinActions(state *state, index uint8, actions []action) []action {
	self := &state.replicas[index]
	ownLog, committedLog := state.getLog(self.disk.last), state.getLog(state.committed)
	campaignIndex := bits.TrailingZeros8(self.running)
	if self.running != 0 && state.campaigns[campaignIndex].entryCount%entriesPerCampaign != 0 && state.rejoinCount < model.rejoins {
		for peerIndex := range uint8(model.replicaCount) {
			peer := &state.replicas[peerIndex]
			isLogged := peer.incarnationRejoins>>(campaignIndex*entriesPerCampaign)%(1<<entriesPerCampaign) != 0
			if peer != self && !peer.isCurrent && !isLogged {
				actions = append(actions, action{kind: proposeRejoin, replica: index, campaign: uint8(campaignIndex), operand: peerIndex})
			}
			if peer != self && model.hasLateProbes {
				actions = append(actions, action{kind: proposeLateRejoin, replica: index, campaign: uint8(campaignIndex), operand: peerIndex})
			}
		}
	}
	if model.hasAppliedAdmission(state, self) || self.isCurrent && state.findJoined(self) > self.disk.joined {
		actions = append(actions, action{kind: applyRejoin, replica: index})
	}
	for ends := committedLog &^ ownLog; ends != 0 && model.hasSnapshots; ends &= ends - 1 {
		actions = append(actions, action{kind: installSnapshot, replica: index, entry: entryID(bits.TrailingZeros32(ends))})
	}
	if self.isCurrent || !self.disk.isIntact {
		return actions
	}
	for members := range uint8(1) << model.replicaCount {
		if members>>index&1 != 0 && bits.OnesCount8(members) == model.getQuorum() && model.canVerifyByWitness(state, self, members) {
			actions = append(actions, action{kind: verifyByWitness, replica: index})
			break
		}
	}
	canPoll := model.hasLateProbes
	for peerIndex := range uint8(model.replicaCount) {
		canPoll = canPoll && (peerIndex == index || !state.replicas[peerIndex].isPolling)
	}
	for peerIndex := range uint8(model.replicaCount) {
		if peer := &state.replicas[peerIndex]; canPoll && peer != self && peer.disk.isIntact && peer.reply.term == 0 {
			actions = append(actions, action{kind: sendProbeReply, replica: peerIndex, operand: index})
		}
	}
	return actions
}

func (model *model) listFaults(state *state, index uint8, actions []action) []action {
	self := &state.replicas[index]
	addFault := func(kind actionKind, isEnabled bool) {
		if isEnabled {
			actions = append(actions, action{kind: kind, replica: index})
		}
	}
	addFault(restartProcess, state.restartCount < model.restarts && self.disk.isIntact)
	addFault(rebootMachine, state.restartCount < model.restarts)
	addFault(moveDirectory, state.moveCount < model.moves && self.disk.isIntact)
	if state.rollbackCount == model.rollbacks {
		return actions
	}
	addFault(copyDisk, state.backupCount < model.backups && self.disk != initialDisk && self.disk != self.backup)
	if !self.isDamaged && model.countDamaged(state) == model.replicaCount-model.getQuorum() {
		return actions
	}
	addFault(restoreBackup, self.backup.term != 0)
	addFault(returnDirectory, self.former.term != 0)
	if !model.restoresAnyDisk {
		return append(actions, action{kind: restoreDisk, replica: index, operand: 1})
	}
	var highestTerm uint8
	for _, campaign := range state.campaigns {
		highestTerm = max(highestTerm, campaign.term)
	}
	for campaignIndex, campaign := range state.campaigns {
		for offset := range campaign.entryCount {
			for term := campaign.term; term <= highestTerm; term++ {
				actions = append(actions, action{kind: restoreDisk, replica: index, operand: term, entry: makeEntryID(campaignIndex, offset+1)})
			}
		}
	}
	return actions
}

func (replica *replica) startIncarnation(contents disk, hasWitness bool) {
	replica.disk = contents
	replica.disk.isIntact = contents.isIntact && hasWitness
	replica.isCurrent, replica.isPolling = false, false
	replica.running, replica.addressed, replica.admitted, replica.incarnationRejoins = 0, 0, 0, 0
}

func (replica *replica) raiseTerm(term uint8) {
	if term > replica.disk.term {
		replica.disk.term, replica.disk.vote, replica.running = term, 0, 0
	}
}

func (model *model) recordVote(state *state, voter *replica, campaignIndex uint8) {
	request := &state.campaigns[campaignIndex]
	voter.raiseTerm(request.term)
	voter.disk.vote = campaignIndex
	voter.voted |= 1 << campaignIndex
	if request.isRecovery && !(model.staysCurrentAfterRecoveryVote && voter.isCurrent) {
		voter.startIncarnation(voter.disk, false)
		if request.entryCount == 0 { // The winner admits no voter whose vote arrives later.
			voter.admitted = 1 << campaignIndex
		}
	}
}

// appendEntry returns the mask of the leader's new entry.
func (model *model) appendEntry(state *state, leader *replica, campaignIndex uint8) uint32 {
	campaign := &state.campaigns[campaignIndex]
	campaign.entryCount++
	id := makeEntryID(int(campaignIndex), campaign.entryCount)
	if !model.hasPartialAppends {
		leader.disk.last, leader.match[campaignIndex] = id, campaign.entryCount
	}
	return 1 << id
}

func (model *model) applyAction(state *state, step action) {
	self, replicas := &state.replicas[step.replica], state.replicas[:model.replicaCount]
	switch step.kind {
	case startOrdinary, startRecovery:
		campaignIndex := state.campaignCount
		state.campaignCount++
		state.campaigns[campaignIndex] = campaign{term: step.operand, base: self.disk.last, isRecovery: step.kind == startRecovery}
		if step.kind == startRecovery && model.addressesRecoveryRequests {
			for index := range replicas {
				replicas[index].addressed |= 1 << campaignIndex
			}
		}
		model.recordVote(state, self, campaignIndex)
		self.owned |= 1 << campaignIndex
		self.running = 1 << campaignIndex
	case grantVote:
		model.recordVote(state, self, step.campaign)
	case winElection:
		entry := model.appendEntry(state, self, step.campaign)
		for index := range replicas {
			if state.campaigns[step.campaign].isRecovery {
				replicas[index].supersedingRejoins |= entry
			}
			if replicas[index].admitted>>step.campaign&1 != 0 {
				replicas[index].incarnationRejoins |= entry
			}
		}
	case proposeWrite:
		state.writeCount++
		model.appendEntry(state, self, step.campaign)
	case proposeRejoin:
		state.rejoinCount++
		peer, last := &replicas[step.operand], makeEntryID(int(step.campaign), state.campaigns[step.campaign].entryCount)
		entry := model.appendEntry(state, self, step.campaign)
		peer.incarnationRejoins |= entry
		if !peer.disk.isIntact || state.isSuperseded(peer, peer.disk.joined, last) {
			peer.supersedingRejoins |= entry
		}
	case proposeLateRejoin:
		state.rejoinCount++
		replicas[step.operand].supersedingRejoins |= model.appendEntry(state, self, step.campaign)
	case acceptAppend:
		self.raiseTerm(state.campaigns[step.campaign].term)
		self.disk.last = step.entry
		// Counting the acknowledgement at once includes every delay, because commitEntry is a separate step.
		if step.entry.getCampaign() == int(step.campaign) {
			self.match[step.campaign] = max(self.match[step.campaign], uint8(step.entry%entriesPerCampaign)+1)
		}
	case commitEntry:
		state.campaigns[step.campaign].commitCount = uint8(step.entry%entriesPerCampaign) + 1
		if state.hasEntry(step.entry, state.committed) {
			state.committed = step.entry
		}
	case applyRejoin:
		self.isDamaged = self.isDamaged && (self.isCurrent || !model.countsRepairs)
		self.isCurrent, self.disk.isIntact, self.disk.joined = true, true, state.findJoined(self)
	case installSnapshot:
		self.raiseTerm(state.getTerm(step.entry))
		self.disk.last, self.running = step.entry, 0
	case sendProbeReply:
		self.reply, self.isReplyCurrent, replicas[step.operand].isPolling = self.disk, self.isCurrent, true
		self.reply.term, self.reply.vote = 1, 0
	case verifyByWitness:
		self.isCurrent = true
	case restartProcess, rebootMachine:
		state.restartCount++
		self.startIncarnation(self.disk, step.kind == restartProcess)
	case cutPower:
		state.powerLossCount++
		for index := range replicas {
			replicas[index].startIncarnation(replicas[index].disk, false)
		}
	case copyDisk:
		state.backupCount++
		self.backup = self.disk
	case moveDirectory:
		state.moveCount++
		self.former = self.disk
		self.startIncarnation(self.disk, false)
	case restoreBackup, restoreDisk, returnDirectory:
		state.rollbackCount++
		contents := disk{term: step.operand, last: step.entry, isIntact: true}
		if step.kind == restoreBackup {
			contents = self.backup
		} else if step.kind == returnDirectory {
			contents, self.former = self.former, self.disk
		}
		self.startIncarnation(contents, step.kind == returnDirectory || model.restoresWitness)
		self.isDamaged = true
	}
	model.normalizeState(state)
}

// normalizeState records possible read confirmations, and clears the fields that no later step reads.
func (model *model) normalizeState(state *state) {
	var running, won, deposed uint8
	for index := range model.replicaCount {
		running |= state.replicas[index].running
	}
	for index := range state.campaignCount {
		if campaign := &state.campaigns[index]; campaign.entryCount > 0 {
			won |= 1 << index
			if campaign.term < state.getTerm(state.committed) {
				deposed |= 1 << index
			}
		}
	}
	for index := range model.replicaCount {
		self := &state.replicas[index]
		for campaignIndex := range state.campaignCount {
			campaign, bit := &state.campaigns[campaignIndex], uint8(1)<<campaignIndex
			if running&bit == 0 || self.match[campaignIndex] <= campaign.commitCount {
				self.match[campaignIndex] = 0
			}
			if self.running == bit || self.isCurrent && self.disk.term <= campaign.term {
				self.confirmed |= deposed & bit
			}
			if self.disk.term >= campaign.term {
				self.addressed &^= bit
			}
		}
		self.confirmed &= running
		self.admitted &= running | won
		self.owned &^= 1
		if model.bindsOrdinaryVotes && model.bindsRecoveryVotes {
			self.voted &= running &^ won
		}
		if self.isCurrent {
			self.incarnationRejoins, self.admitted, self.isPolling = 0, 0, false
		}
		if !self.disk.isIntact {
			self.disk.joined = 0
		}
		if state.rollbackCount == model.rollbacks {
			self.backup, self.former = disk{}, disk{}
		}
	}
	for index := range model.replicaCount {
		if state.replicas[index].isPolling {
			return
		}
	}
	for index := range model.replicaCount {
		state.replicas[index].reply, state.replicas[index].isReplyCurrent = disk{}, false
	}
}

// findViolation returns the description of a violated invariant, or the empty string.
func (model *model) findViolation(state *state) string {
	for index := range int(state.campaignCount) {
		earlier := &state.campaigns[index]
		if earlier.entryCount == 0 {
			continue
		}
		for other := range int(state.campaignCount) {
			switch later := &state.campaigns[other]; {
			case other == index || later.entryCount == 0 || later.term < earlier.term:
			case later.term == earlier.term:
				if !model.reportsOnlyLoss {
					return "one term has two leaderships"
				}
			case earlier.commitCount > 0 && !state.hasEntry(later.base, makeEntryID(index, earlier.commitCount)):
				return "a leader lacks an entry that an earlier term committed"
			}
		}
		confirmationCount := 0
		for peer := range model.replicaCount {
			confirmationCount += int(state.replicas[peer].confirmed >> index & 1)
		}
		if confirmationCount >= model.getQuorum() && !model.reportsOnlyLoss {
			return "a quorum confirms a leader after a later term has committed"
		}
	}
	copyCount := 0
	for index := range model.replicaCount {
		if self := &state.replicas[index]; self.isDamaged && !self.isCurrent || state.hasEntry(self.disk.last, state.committed) {
			copyCount++
		}
	}
	if copyCount < model.getQuorum() && !model.reportsOnlyLoss {
		return "the copies of a committed entry and the unrepaired disks are fewer than a quorum"
	}
	return ""
}
