package replica

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// rejoinDriver is the rejoin protocol's machine, and the timers and addresses that drive it.
type rejoinDriver struct {
	replica *Replica
	rejoin.Machine
	probes probePacer
	// nextRecoveryTime leaves a recovery election time to finish before this replica starts another. It still applies once
	// the replica is Current, because its peers may nominate it from probe replies that precede the victory.
	// Each tick extends it to the current timeout from recoveryStartTime: the first slow sync may be the election's own.
	recoveryStartTime, nextRecoveryTime time.Duration
	// unlistedLeader is a leader that joined the shard after this replica's descriptor, or zero.
	unlistedLeader identity.ReplicaID
	// answer belongs to the vote request that the machine has handled last.
	answer rejoin.Vote
	// pendingVerificationCount is the number of becomeCurrent calls whose record is not yet synced.
	pendingVerificationCount int
}

func (host *Host) drawIncarnation() rejoin.Incarnation {
	return rejoin.Incarnation(host.Random.Uint64() | 1)
}

// OpenRejoin returns a new incarnation with what the log proves about a replica that was just opened.
func (replica *Replica) OpenRejoin(isCoveredByLoss bool) rejoin.Machine {
	return rejoin.Open(replica.id, replica.host.drawIncarnation(), replica.rejoin.getStoredRejoinRecord(), isCoveredByLoss)
}

// OpenChildRejoin returns the incarnation of a split's child. This replica's state includes the split, and parent is from GetRejoin.
func (replica *Replica) OpenChildRejoin(parent rejoin.Machine, isCoveredByLoss bool) rejoin.Machine {
	return parent.OpenChild(&rejoin.View{Generation: replica.state.Descriptor.Generation}, replica.host.drawIncarnation(), isCoveredByLoss)
}

// SkipSplit freezes the incarnation of a stopped replica, for the children that its snapshot has split off.
func (replica *Replica) SkipSplit() rejoin.SkippedSplit {
	return replica.rejoin.SkipSplit(&rejoin.View{
		Generation: replica.machine.GetState().Descriptor.Generation, AppliedRejoinTimestamp: replica.appliedRejoinTimestamp,
	})
}

// OpenSkippedChildRejoin returns the incarnation of a replica that a snapshot has created from keys of parent.
func (replica *Replica) OpenSkippedChildRejoin(parent rejoin.SkippedSplit, isCoveredByLoss bool) rejoin.Machine {
	return parent.OpenChild(replica.host.drawIncarnation(), isCoveredByLoss)
}

// GetRejoin returns the incarnation, for the replica that continues this one's log after a snapshot.
func (replica *Replica) GetRejoin() rejoin.Machine {
	return replica.rejoin.Detach(replica.appliedRejoinTimestamp)
}

// IsIntact reports whether the replica is known to have lost nothing on this machine. It is valid before Start.
func (replica *Replica) IsIntact() bool { return replica.rejoin.getStoredRejoinRecord().IsIntact }

// isDurablyVerified reports whether the replica is Current, and a process restart would find it intact.
func (driver *rejoinDriver) isDurablyVerified() bool {
	return driver.IsCurrent() && driver.pendingVerificationCount <= 0
}

func (driver *rejoinDriver) getStoredRejoinRecord() rejoin.Record {
	stored := driver.replica.group.GetHardState()
	return rejoin.Record{IsIntact: stored.IsVerified, RejoinTimestamp: stored.RejoinTimestamp}
}

func (driver *rejoinDriver) getRejoinRecord() rejoin.Record {
	return driver.GetRecord(driver.replica.appliedRejoinTimestamp)
}

// storeHardState logs and syncs the term, the vote, the commit index and the rejoin record.
func (driver *rejoinDriver) storeHardState() {
	replica := driver.replica
	_ = raftHost{replica}.Append(nil, replica.raft.GetHardState()) // Only entries can fail.
	replica.host.Log.Sync(func() {})
}

func (driver *rejoinDriver) storeChangedRecord() {
	if driver.getStoredRejoinRecord() != driver.getRejoinRecord() {
		driver.storeHardState()
	}
}

func (driver *rejoinDriver) startRejoin(machine rejoin.Machine) {
	now := driver.replica.host.Loop.GetMonotonicTime()
	*driver = rejoinDriver{replica: driver.replica, Machine: machine, probes: probePacer{startTime: now - probeInterval}}
	// A snapshot can hold a Rejoin that the incarnation has not seen.
	driver.checkRejoin(rejoin.FindRejoin(driver.replica.state.Rejoins, driver.replica.id), 0)
	driver.storeChangedRecord()
	driver.tickRejoin(now)
	driver.probes.extraTimeout = 0 // The first round has only begun.
}

func (driver *rejoinDriver) tickRejoin(now time.Duration) {
	replica := driver.replica
	if driver.advanceRejoin(); driver.IsCurrent() || replica.isClosed {
		return
	}
	replica.requestTick()
	if now < driver.nextRecoveryTime {
		driver.extendRecovery()
	}
	if maxTimeout := driver.getMaxProbeTimeout(); driver.probes.isRoundOver(now, maxTimeout) {
		driver.probes.finishRound(now, maxTimeout)
		driver.stepRejoin(rejoin.ProbeTimer{})
		driver.probes.hasNominated, driver.probes.hasHeardLeader = false, false
	}
}

// advanceRejoin reports new entries, commits and applies to the machine if it waits for any.
func (driver *rejoinDriver) advanceRejoin() {
	if driver.GetState() == rejoin.Admitted || driver.HasWaitingApplicants() {
		driver.stepRejoin(rejoin.LogAdvanced{})
	}
}

// stepRejoin gives event to the machine, and performs its actions.
func (driver *rejoinDriver) stepRejoin(event rejoin.Event) {
	replica := driver.replica
	if isStarted := driver.GetIncarnation() != 0; !isStarted || replica.isClosed {
		return
	}
	view, err := driver.makeRejoinView()
	if err != nil {
		replica.host.Listener.OnStorageError(replica, err)
		return
	}
	incarnation := driver.GetIncarnation()
	actions := driver.Step(view, event)
	replica.checkGrant()
	if driver.GetIncarnation() != incarnation {
		driver.startRecoveryTimers()
	}
	for _, action := range actions {
		if !replica.isClosed {
			driver.performRejoinAction(action)
		}
	}
}

func (driver *rejoinDriver) makeRejoinView() (*rejoin.View, error) {
	replica := driver.replica
	logged, err := driver.readLoggedDescriptor()
	lastIndex, lastTerm := replica.raft.GetLastIndex(), replica.raft.GetLastTerm()
	return &rejoin.View{
		Voters: replica.getVoterConfiguration(), Generation: replica.state.Descriptor.Generation, LoggedDescriptor: logged,
		Term: replica.raft.GetTerm(), LastEntry: rejoin.Position{Term: lastTerm, Index: lastIndex},
		CommitIndex: replica.raft.GetCommitIndex(), HighestTimestamp: replica.highestLogTimestamp,
		AppliedIndex:  replica.state.AppliedIndex,
		LoggedRejoins: replica.loggedRejoins, AppliedRejoinTimestamp: replica.appliedRejoinTimestamp,
		Leader: replica.leaderID, HasLostData: driver.hasLostData(), IsPreferred: replica.isPreferred,
		Excluded: replica.listExcludedVoters(), IsBehindRecovery: replica.compareWithRecovery() < 0,
	}, err
}

func (driver *rejoinDriver) hasLostData() bool {
	replica := driver.replica
	return !driver.IsIntact() && replica.host.Listener.HasLostData(replica)
}

func (replica *Replica) listExcludedVoters() (ids []identity.ReplicaID) {
	for _, member := range replica.getVoterConfiguration().Replicas {
		if replica.host.Plan.IsExcluded(member.GetNode()) {
			ids = append(ids, member.GetReplicaID())
		}
	}
	return ids
}

// compareWithRecovery compares the end of the log with the entry at which a successor continues the shard. It is positive without one.
func (replica *Replica) compareWithRecovery() int {
	first := replica.host.Plan.GetFirstLeaderEntry(replica.state.Descriptor)
	return cmp.Or(cmp.Compare(replica.raft.GetLastTerm(), first.GetTerm()), cmp.Compare(replica.raft.GetLastIndex(), first.GetIndex()))
}

// getVoterConfiguration returns the descriptor whose voters decide an election.
func (replica *Replica) getVoterConfiguration() *pb.ShardDescriptor {
	return cmp.Or(replica.earlyDescriptor, replica.state.Descriptor)
}

// readLoggedDescriptor returns the generation and the replicas as of the log's last entry.
func (driver *rejoinDriver) readLoggedDescriptor() (*pb.ShardDescriptor, error) {
	replica := driver.replica
	logged := &pb.ShardDescriptor{Generation: replica.state.Descriptor.Generation, Replicas: replica.state.Descriptor.Replicas}
	for _, index := range replica.descriptorChangeIndexes {
		change, err := replica.readMembershipChange(index)
		if err != nil {
			return nil, err
		}
		logged.Generation++
		if change != nil {
			logged.Replicas = change.Replicas
		}
	}
	return logged, nil
}

func (driver *rejoinDriver) performRejoinAction(action rejoin.Action) {
	replica := driver.replica
	switch action := action.(type) {
	case rejoin.Send:
		driver.sendRejoinMessage(action.To, action.Message)
	case rejoin.ProposeRejoin:
		replica.leadership.proposer.proposeRejoin(action)
	case rejoin.ProposeRejoinOfAll:
		replica.leadership.proposer.proposeRejoinOfAll(action)
	case rejoin.StartCampaign:
		driver.startRecoveryCampaign(action.Term)
	case rejoin.AnswerVoteRequest:
		driver.answer = action.Vote
	case rejoin.CountVotes:
		driver.countVotes(action)
	case rejoin.RequestNewTerm:
		driver.sendToPeersAndLeader(Message{Kind: KindTermRequest, Term: action.Term})
	case rejoin.ForgetLeader:
		replica.election.forgetLeader()
	case rejoin.RecordLoss:
		replica.logger.Warn("this replica has lost acknowledged entries, and catches up before it votes")
		driver.storeHardState()
		replica.host.Listener.OnDataLoss(replica)
	case rejoin.ClearLoss:
		replica.host.Listener.OnVerified(replica)
	case rejoin.BecomeCurrent:
		driver.becomeCurrent(action.IsByWitness)
	case rejoin.ReportSuperseded:
		replica.host.stats.OutdatedCopies++
	}
}

func (driver *rejoinDriver) becomeCurrent(isByWitness bool) {
	replica := driver.replica
	if isByWitness {
		replica.host.stats.WitnessVerifications++
	} else {
		replica.host.stats.Rejoins++
	}
	driver.storeHardState()
	driver.pendingVerificationCount++
	replica.host.Log.Sync(func() { driver.pendingVerificationCount-- })
	switch {
	case replica.leadership != nil:
	case replica.leaderID != 0 && replica.isLive(replica.leaderID):
		// The response to the leader's heartbeat carries the new state.
		replica.sendMessage(replica.leaderID, &Message{Kind: KindLeaderQuery, Term: replica.raft.GetTerm()})
	default:
		replica.election.forgetLeader()
	}
}

// acceptsRaftMessage reports whether the replica's state lets Raft handle message, which is no vote or vote request.
func (driver *rejoinDriver) acceptsRaftMessage(message *Message) bool {
	if driver.IsCurrent() {
		return true
	}
	driver.probes.hasHeardLeader = driver.probes.hasHeardLeader || message.hasFlag(flagLeader)
	if message.hasFlag(flagLeader) && message.From.GetSequence() >= driver.replica.state.Descriptor.NextReplicaSequence {
		driver.unlistedLeader = message.From
	}
	switch message.Raft.Type {
	case raft.Append, raft.AppendResponse, raft.HeartbeatResponse:
	case raft.Heartbeat:
		if !driver.AcceptsHeartbeatCommit(message.Raft.Index) {
			message.Raft.Index = 0
		}
	default:
		return false
	}
	isAccepted := driver.AcceptsAppend(message.Raft.Term)
	if isAccepted && driver.nextRecoveryTime != 0 {
		driver.postponeRecovery() // The winner's first commit may just be slow.
	}
	return isAccepted
}

func makeRejoin(command *shardpb.Rejoin) *shardpb.Command {
	return &shardpb.Command{Kind: &shardpb.Command_Rejoin{Rejoin: command}}
}

func (proposer *proposer) proposeRejoin(action rejoin.ProposeRejoin) {
	replica := proposer.replica
	replica.reads.requestTimestamp(replica.highestLogTimestamp + 1)
	if action.Supersedes {
		previousSize := proposer.batch.GetSize()
		proposer.batch.AddCommand(makeRejoin(&shardpb.Rejoin{ReplicaId: uint64(action.Peer), Incarnation: uint64(action.Incarnation)}))
		replica.leadership.isUrgent = true
		proposer.addProposal(proposal{done: func(shard.Result) {}}, previousSize, DueNow)
	}
	replica.markChanged()
}

func (proposer *proposer) proposeRejoinOfAll(action rejoin.ProposeRejoinOfAll) {
	replica := proposer.replica
	var builder shard.EntryBuilder
	builder.AddCommand(makeRejoin(&shardpb.Rejoin{}))
	replica.highestLogTimestamp = action.Timestamp
	proposer.proposeEntry(builder.Finish(replica.highestLogTimestamp))
}

// handleTermRequest hands the leadership over. If no follower qualifies, the leader stands for the next term itself.
func (driver *rejoinDriver) handleTermRequest(message *Message) {
	replica := driver.replica
	leadership := replica.leadership
	sender := leadership.findFollower(message.From)
	if sender == nil || leadership.term > message.Term {
		return
	}
	replica.host.stats.TermRequests++
	sender.isVerified = false
	if slices.ContainsFunc(leadership.followers, replica.leadership.canSucceed) {
		leadership.requestTransfer()
	} else if driver.IsCurrent() && leadership.hasQuorumOf(leadership.canVote) {
		replica.raft.StepDown()
		replica.raft.ForceElection(leadership.term + 1)
		replica.observeRaft()
	}
}
