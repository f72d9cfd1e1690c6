package replica

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// probeInterval is the period at which a replica that is not Current asks its peers for their status.
const probeInterval = 150 * time.Millisecond

// rejoinState is the rejoin protocol's machine, and the timers and addresses that drive it.
type rejoinState struct {
	rejoin.Machine
	nextProbeTime time.Duration
	// waitStartTime is when the replica started, or stopped being Current.
	waitStartTime time.Duration
	// nextRecoveryTime leaves a recovery election time to finish before this replica starts another.
	nextRecoveryTime time.Duration
	// unlistedLeader is a leader that joined the shard after this replica's descriptor, or zero.
	unlistedLeader identity.ReplicaID
	// answer belongs to the vote request that the machine has handled last.
	answer rejoin.Vote
}

func (host *Host) drawIncarnation() rejoin.Incarnation {
	return rejoin.Incarnation(host.Random.Uint64() | 1)
}

// OpenRejoin returns a new incarnation with what the log proves about a replica that was just opened.
func (replica *Replica) OpenRejoin(isCoveredByLoss bool) rejoin.Machine {
	return rejoin.Open(replica.id, replica.host.drawIncarnation(), replica.getStoredRejoinRecord(), isCoveredByLoss)
}

// OpenChildRejoin returns the incarnation of a shard that this replica has just split off.
func (replica *Replica) OpenChildRejoin(isCoveredByLoss bool) rejoin.Machine {
	view := &rejoin.View{
		Generation: replica.state.Descriptor.Generation, AppliedRejoinTimestamp: replica.appliedRejoinTimestamp,
	}
	return replica.rejoin.OpenChild(view, replica.host.drawIncarnation(), isCoveredByLoss)
}

// GetRejoin returns the incarnation, for the replica that continues this one's log after a snapshot.
func (replica *Replica) GetRejoin() rejoin.Machine { return replica.rejoin.Machine }

// IsIntact reports whether the replica is known to have lost nothing on this machine. It is valid before Start.
func (replica *Replica) IsIntact() bool { return replica.getStoredRejoinRecord().IsIntact }

func (replica *Replica) getStoredRejoinRecord() rejoin.Record {
	stored := replica.group.GetHardState()
	return rejoin.Record{IsIntact: stored.IsVerified, RejoinTimestamp: stored.RejoinTimestamp}
}

func (replica *Replica) getRejoinRecord() rejoin.Record {
	return replica.rejoin.GetRecord(replica.appliedRejoinTimestamp)
}

func (replica *Replica) storeRejoinRecord() {
	_ = raftHost{replica}.Append(nil, replica.raft.GetHardState()) // Only entries can fail.
	replica.host.Log.Sync(func() {})
}

func (replica *Replica) startRejoin(machine rejoin.Machine) {
	now := replica.host.Loop.GetMonotonicTime()
	replica.rejoin = rejoinState{Machine: machine, waitStartTime: now}
	if replica.getStoredRejoinRecord() != replica.getRejoinRecord() {
		replica.storeRejoinRecord()
	}
	replica.tickRejoin(now)
}

func (replica *Replica) tickRejoin(now time.Duration) {
	if replica.advanceRejoin(); replica.rejoin.IsCurrent() || replica.isClosed {
		return
	}
	replica.requestTick()
	if state, timeout := &replica.rejoin, replica.host.RecoveryTimeout; now >= state.nextProbeTime {
		state.nextProbeTime = now + probeInterval
		replica.stepRejoin(rejoin.ProbeTimer{ExcludesMissingVoters: timeout > 0 && now-state.waitStartTime >= timeout})
	}
}

// advanceRejoin reports new entries, commits and applies to the machine if it waits for any.
func (replica *Replica) advanceRejoin() {
	if replica.rejoin.GetState() == rejoin.Admitted || replica.rejoin.HasWaitingApplicants() {
		replica.stepRejoin(rejoin.LogAdvanced{})
	}
}

// stepRejoin gives event to the machine, and performs its actions.
func (replica *Replica) stepRejoin(event rejoin.Event) {
	if isStarted := replica.rejoin.GetIncarnation() != 0; !isStarted || replica.isClosed {
		return
	}
	view, err := replica.makeRejoinView()
	if err != nil {
		replica.host.Listener.OnStorageError(replica, err)
		return
	}
	incarnation, wasCurrent := replica.rejoin.GetIncarnation(), replica.rejoin.IsCurrent()
	actions := replica.rejoin.Step(view, event)
	replica.checkGrant()
	if replica.rejoin.GetIncarnation() != incarnation {
		replica.startRecoveryTimers(wasCurrent)
	}
	for _, action := range actions {
		if !replica.isClosed {
			replica.performRejoinAction(action)
		}
	}
}

func (replica *Replica) makeRejoinView() (*rejoin.View, error) {
	logged, err := replica.readLoggedDescriptor()
	lastIndex, lastTerm := replica.raft.GetLastIndex(), replica.raft.GetLastTerm()
	return &rejoin.View{
		Voters: replica.getVoterConfiguration(), Generation: replica.state.Descriptor.Generation, LoggedDescriptor: logged,
		Term: replica.raft.GetTerm(), LastEntry: rejoin.Position{Term: lastTerm, Index: lastIndex},
		CommitIndex: replica.raft.GetCommitIndex(), AppliedIndex: replica.state.AppliedIndex, HighestTimestamp: replica.highestLogTimestamp,
		LoggedRejoins: replica.loggedRejoins, AppliedRejoinTimestamp: replica.appliedRejoinTimestamp,
		Leader: replica.leaderID, HasLostData: replica.hasLostData(), IsPreferred: replica.isPreferred,
	}, err
}

func (replica *Replica) hasLostData() bool {
	return !replica.rejoin.IsIntact() && replica.host.Listener.HasLostData(replica)
}

// getVoterConfiguration returns the descriptor whose voters decide an election.
func (replica *Replica) getVoterConfiguration() *pb.ShardDescriptor {
	return cmp.Or(replica.earlyDescriptor, replica.state.Descriptor)
}

// readLoggedDescriptor returns the generation and the replicas as of the log's last entry.
func (replica *Replica) readLoggedDescriptor() (*pb.ShardDescriptor, error) {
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

func (replica *Replica) performRejoinAction(action rejoin.Action) {
	switch action := action.(type) {
	case rejoin.Send:
		replica.sendRejoinMessage(action.To, action.Message)
	case rejoin.ProposeRejoin:
		replica.proposeRejoin(action)
	case rejoin.ProposeRejoinOfAll:
		replica.proposeRejoinOfAll()
	case rejoin.StartCampaign:
		replica.startRecoveryCampaign(action.Term)
	case rejoin.AnswerVoteRequest:
		replica.rejoin.answer = action.Vote
	case rejoin.CountVotes:
		replica.countVotes(action)
	case rejoin.RequestNewTerm:
		replica.sendToPeersAndLeader(Message{Kind: KindTermRequest, Term: action.Term})
	case rejoin.ForgetLeader:
		replica.forgetLeader()
	case rejoin.RecordLoss:
		replica.logger.Warn("this replica has lost acknowledged entries, and catches up before it votes")
		replica.storeRejoinRecord()
		replica.host.Listener.OnDataLoss(replica)
	case rejoin.ClearLoss:
		replica.host.Listener.OnVerified(replica)
	case rejoin.BecomeCurrent:
		replica.becomeCurrent(action.IsByWitness)
	case rejoin.ReportSuperseded:
		replica.host.stats.OutdatedCopies++
	}
}

func (replica *Replica) becomeCurrent(isByWitness bool) {
	if isByWitness {
		replica.host.stats.WitnessVerifications++
	} else {
		replica.host.stats.Rejoins++
	}
	replica.rejoin.nextRecoveryTime = 0
	replica.storeRejoinRecord()
	switch {
	case replica.leadership != nil:
	case replica.leaderID != 0 && replica.isLive(replica.leaderID):
		// The response to the leader's heartbeat carries the new state.
		replica.sendMessage(replica.leaderID, &Message{Kind: KindLeaderQuery, Term: replica.raft.GetTerm()})
	default:
		replica.forgetLeader()
	}
}

// acceptsRaftMessage reports whether the replica's state lets Raft handle message, which is no vote or vote request.
func (replica *Replica) acceptsRaftMessage(message *Message) bool {
	state := &replica.rejoin
	if state.IsCurrent() {
		return true
	}
	if message.hasFlag(flagLeader) && message.From.GetSequence() >= replica.state.Descriptor.NextReplicaSequence {
		state.unlistedLeader = message.From
	}
	switch message.Raft.Type {
	case raft.Append, raft.AppendResponse, raft.HeartbeatResponse:
	case raft.Heartbeat:
		if !state.AcceptsHeartbeatCommit(message.Raft.Index) {
			message.Raft.Index = 0
		}
	default:
		return false
	}
	isAccepted := state.AcceptsAppend(message.Raft.Term)
	if isAccepted && state.nextRecoveryTime != 0 {
		replica.postponeRecovery() // The winner's first commit may just be slow.
	}
	return isAccepted
}

func makeRejoin(id identity.ReplicaID) *shardpb.Command {
	return &shardpb.Command{Kind: &shardpb.Command_Rejoin{Rejoin: &shardpb.Rejoin{ReplicaId: uint64(id)}}}
}

func (replica *Replica) proposeRejoin(action rejoin.ProposeRejoin) {
	replica.requestTimestamp(replica.highestLogTimestamp + 1)
	if action.Supersedes {
		previousSize := replica.leadership.batch.GetSize()
		replica.leadership.batch.AddCommand(makeRejoin(action.Peer))
		replica.leadership.isUrgent = true
		replica.addProposal(proposal{done: func(shard.Result) {}}, previousSize)
	}
	replica.markChanged()
}

// proposeRejoinOfAll takes no timestamp from the clock, which may not have been compared with its peers' yet.
func (replica *Replica) proposeRejoinOfAll() {
	var builder shard.EntryBuilder
	builder.AddCommand(makeRejoin(0))
	replica.highestLogTimestamp = max(replica.highestLogTimestamp+1, hlc.MinValidTimestamp)
	replica.proposeEntry(builder.Finish(replica.highestLogTimestamp))
}

func (replica *Replica) recordRejoins(entry raft.Entry) error {
	header, commands, err := shard.DecodeEntry(entry)
	for offset, command := range commands {
		if logged := command.GetRejoin(); logged != nil {
			replica.loggedRejoins = replica.loggedRejoins.Add(logged, header.FirstTimestamp+hlc.Timestamp(offset))
		}
	}
	return err
}

// handleTermRequest hands the leadership over. If no follower qualifies, the leader stands for the next term itself.
func (replica *Replica) handleTermRequest(message *Message) {
	leadership := replica.leadership
	sender := leadership.findFollower(message.From)
	if sender == nil || leadership.term > message.Term {
		return
	}
	replica.host.stats.TermRequests++
	sender.isVerified = false
	if slices.ContainsFunc(leadership.followers, replica.canSucceed) {
		replica.requestTransfer()
	} else if replica.rejoin.IsCurrent() && replica.hasQuorumOf(replica.canVote) {
		replica.raft.StepDown()
		replica.raft.ForceElection(leadership.term + 1)
		replica.observeRaft()
	}
}
