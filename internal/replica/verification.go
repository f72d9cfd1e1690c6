package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// probeInterval is the period at which an unverified replica asks its peers for their status.
const probeInterval = 150 * time.Millisecond

// Verification is what a replica knows about its own past. A replica that starts from disk may be
// an old copy that has forgotten votes and acknowledgements, so it neither votes nor answers
// until one of these makes it verified:
//
//   - Rejoin: the leader commits a marker entry without it, and it applies that entry.
//   - Recovery election: all voters elect a leader, and it applies that leader's Rejoin.
//   - Witness: it is intact, and so is a majority, but too few are verified for a rejoin.
//
// The zero value knows nothing.
type Verification struct {
	isVerified bool
	// isIntact is true if the replica has forgotten nothing, unless its peers know a later rejoin.
	// A verified replica is intact.
	isIntact bool
	// rejoinTimestamp is the result of getRejoinTimestamp when the replica was last verified.
	rejoinTimestamp hlc.Timestamp
	// witnessGeneration is the highest generation that existed when the witness verified the replica.
	// Another copy of the disk may have served the shards that were split off up to it.
	witnessGeneration uint64

	// nonce identifies this attempt to rejoin. Replies to earlier attempts prove nothing.
	nonce     uint64
	admission admission
	recovery  recoveryState

	// unlistedLeader is a leader that joined the shard after this replica's descriptor, or zero.
	unlistedLeader identity.ReplicaID
	replies        []probeReply
	nextProbeTime  time.Duration
	// startTime is when the replica stopped being verified.
	startTime time.Duration
}

// admission permits an unverified replica to accept entries, in terms from minTerm.
type admission struct {
	minTerm     uint64
	markerIndex uint64
	// staleTerm is a term whose leader believes that this replica holds entries that it has lost.
	staleTerm uint64
}

// marker is a leader's record of a follower's attempt to rejoin.
type marker struct {
	nonce uint64
	// timestamp is above every entry that existed when the nonce arrived.
	timestamp hlc.Timestamp
	index     uint64
	isSent    bool
}

// GetStartupVerification returns what the log proves about a replica that was just opened.
func (replica *Replica) GetStartupVerification() Verification {
	return Verification{isIntact: replica.hardState.IsVerified, rejoinTimestamp: replica.hardState.RejoinTimestamp}
}

// GetVerification returns the state for the replica that replaces this one after a snapshot.
func (replica *Replica) GetVerification() Verification { return replica.verification }

// GetChildVerification returns the state for the shards that this replica has just split off.
// A rejoin verifies a replica only after it has applied every entry that an earlier life could have.
func (replica *Replica) GetChildVerification() Verification {
	verification := &replica.verification
	return Verification{
		isVerified: verification.isVerified && replica.state.Descriptor.Generation > verification.witnessGeneration,
		isIntact:   verification.isIntact, rejoinTimestamp: replica.getRejoinTimestamp(),
	}
}

// IsIntact reports whether the replica is known to have forgotten nothing.
func (verification Verification) IsIntact() bool { return verification.isIntact }

func (replica *Replica) startVerification(verification Verification) {
	replica.verification = verification
	if replica.hardState.IsVerified != verification.isIntact || replica.hardState.RejoinTimestamp != replica.getRejoinTimestamp() {
		replica.persistVerification()
	}
	if verification.isVerified {
		return
	}
	if verification.nonce == 0 {
		replica.restartRejoin()
	}
	replica.tickVerification(replica.host.Loop.GetMonotonicTime())
}

func (replica *Replica) persistVerification() {
	replica.appendToLog(nil, hlc.MaxTimestamp)
	replica.host.Log.Sync(func() {})
}

// restartRejoin makes the replica unverified, and voids the replies to its earlier probes.
func (replica *Replica) restartRejoin() {
	now := replica.host.Loop.GetMonotonicTime()
	startTime := replica.verification.startTime
	if replica.verification.isVerified || replica.verification.nonce == 0 {
		startTime = now
	}
	replica.verification = Verification{
		isIntact: replica.verification.isIntact, rejoinTimestamp: replica.getRejoinTimestamp(), nonce: replica.host.Random.Uint64() | 1, startTime: startTime,
	}
	replica.cancelCampaign()
	replica.requestTick()
}

// checkVerification makes the replica verified if it has applied the entry that it waits for.
func (replica *Replica) checkVerification() {
	verification := &replica.verification
	if verification.isVerified || replica.isClosed {
		return
	}
	if index := verification.admission.markerIndex; index != 0 && replica.state.AppliedIndex >= index {
		// A verified learner becomes a voter, which a power loss must not leave counted as having lost data.
		if listener := replica.host.Listener; !replica.state.Descriptor.FindReplica(replica.host.Node).IsVoter() && listener.HasLostData(replica) {
			listener.OnVerified(replica)
			return
		}
		replica.host.stats.Rejoins++
		replica.becomeVerified()
	} else if recovery := verification.recovery; recovery.hasWinner && replica.state.AppliedTerm >= recovery.term &&
		replica.state.Rejoins.GetTimestamp(replica.id) >= recovery.rejoinTimestamp {
		replica.becomeVerified()
	}
}

func (replica *Replica) becomeVerified() {
	replica.processReady()
	replica.verification = Verification{isVerified: true, isIntact: true, rejoinTimestamp: replica.verification.rejoinTimestamp}
	if replica.isClosed {
		return
	}
	replica.host.Listener.OnVerified(replica)
	replica.persistVerification()
	if replica.leadership != nil {
		return
	}
	if replica.leaderID != 0 && replica.isLive(replica.leaderID) {
		// The leader's heartbeat gets a response that tells it the news.
		replica.sendMessage(replica.leaderID, &Message{Kind: KindLeaderQuery, Term: replica.hardState.Term})
	} else {
		replica.forgetLeader()
	}
}

// admitRaftMessage reports whether Raft may step the message.
func (replica *Replica) admitRaftMessage(message *Message) bool {
	verification, raftMessage := &replica.verification, message.Raft
	messageType, term := raftMessage.GetType(), raftMessage.GetTerm()
	if !verification.isVerified && message.hasFlag(flagLeader) && message.From.GetSequence() >= replica.state.Descriptor.NextReplicaSequence {
		verification.unlistedLeader = message.From
	}
	switch {
	case messageType == raftpb.MsgVote && message.hasFlag(flagRecovery):
		replica.handleRecoveryVoteRequest(message)
		return false
	case verification.isVerified:
		return true
	case messageType == raftpb.MsgVoteResp && replica.isRecoveryTerm(term):
		replica.handleRecoveryVote(message)
		return false
	case messageType == raftpb.MsgAppResp || messageType == raftpb.MsgHeartbeatResp:
		return verification.recovery.hasWinner && verification.recovery.candidate == replica.id
	case messageType != raftpb.MsgApp && messageType != raftpb.MsgHeartbeat:
		return false
	case replica.isRecoveryWinner(message.From, term):
		// While the winner is heard from, its first commit may just be slow.
		verification.recovery.startTime = replica.host.Loop.GetMonotonicTime()
		return true
	case verification.admission.minTerm == 0 || term < verification.admission.minTerm:
		return false
	}
	// A heartbeat commits without checking terms. Below the marker, its commit index may rest on
	// an acknowledgement that this replica has forgotten.
	if messageType == raftpb.MsgHeartbeat && raftMessage.GetCommit() < verification.admission.markerIndex {
		raftMessage.Commit = nil
	}
	return true
}

func (replica *Replica) tickVerification(now time.Duration) {
	verification := &replica.verification
	if replica.checkVerification(); verification.isVerified || replica.isClosed {
		return
	}
	replica.requestTick()
	replica.tickRecoveryElection(now)
	if now < verification.nextProbeTime {
		return
	}
	if verification.nextProbeTime != 0 {
		replica.evaluateProbe()
	}
	if verification.isVerified || replica.isClosed {
		return
	}
	verification.replies, verification.nextProbeTime = verification.replies[:0], now+probeInterval
	probe := Message{Kind: KindProbe, Nonce: verification.nonce, Timestamp: verification.rejoinTimestamp}
	if verification.admission.minTerm == 0 {
		probe.flags = flagNeedsMarker
	}
	sendToAll := func(message Message) {
		replica.broadcastMessage(message)
		if leader := verification.unlistedLeader; leader.GetSequence() >= replica.state.Descriptor.NextReplicaSequence {
			replica.sendMessage(leader, &message)
		}
	}
	sendToAll(probe)
	if term := verification.admission.staleTerm; term != 0 && replica.hardState.Term <= term {
		sendToAll(Message{Kind: KindTermRequest, Term: term})
	}
}

func (replica *Replica) handleProbe(message *Message) {
	// The failure detector misses a restart if it never heard from the previous process.
	if message.From == replica.leaderID && !message.hasFlag(flagLeader) {
		replica.forgetLeader()
	}
	status, isValid := replica.makeProbeReply()
	if !isValid {
		return
	}
	payload, _ := status.membership.MarshalVT()
	replica.sendMessage(message.From, &Message{Kind: KindProbeReply, Nonce: message.Nonce, Term: status.term,
		Index: status.lastIndex, LogTerm: status.lastTerm, Timestamp: status.rejoinTimestamp, Payload: payload})
	follower := replica.leadership.findFollower(message.From)
	if follower == nil || !message.hasFlag(flagNeedsMarker) {
		return
	}
	replica.admitRecoveryVoters(message.From)
	follower.isVerified, follower.marker.isSent = false, false
	if follower.marker.nonce != message.Nonce {
		follower.marker = marker{nonce: message.Nonce, timestamp: replica.highestLogTimestamp + 1}
		replica.requestTimestamp(follower.marker.timestamp)
		if !message.hasFlag(flagIntact) || message.Timestamp < replica.loggedRejoins.GetTimestamp(message.From) {
			replica.proposeRejoin(message.From)
		}
	}
	replica.markChanged()
}

// processMarkers admits the followers whose markers are committed. The cycle's proposals must be
// in the log.
func (replica *Replica) processMarkers() {
	for _, follower := range replica.leadership.followers {
		marker := &follower.marker
		if marker.nonce == 0 || marker.isSent || replica.highestLogTimestamp < marker.timestamp {
			continue
		}
		if marker.index == 0 {
			marker.index = replica.getLastIndex()
		}
		if replica.hardState.Commit < marker.index {
			continue
		}
		marker.isSent = true
		// A truncated entry has term zero here. Raft then sends a snapshot whatever the follower holds.
		matchTerm, _ := replica.group.Term(follower.matchIndex)
		replica.sendMessage(follower.id, &Message{Kind: KindAdmission, Nonce: marker.nonce, Term: replica.leadership.term,
			Index: marker.index, MatchIndex: follower.matchIndex, LogTerm: matchTerm})
		replica.sendHeartbeat(follower.id)
	}
}

func (replica *Replica) handleAdmission(message *Message) {
	verification := &replica.verification
	if verification.isVerified || message.Nonce != verification.nonce || verification.admission.minTerm != 0 {
		return
	}
	if recovery := &verification.recovery; message.hasFlag(flagRecovery) {
		if recovery.term == message.Term && recovery.candidate == message.From {
			recovery.hasWinner, recovery.rejoinTimestamp = true, message.Timestamp
		}
		return
	}
	verification.admission = admission{minTerm: message.Term, markerIndex: message.Index}
	actualTerm, _ := replica.group.Term(message.MatchIndex)
	if message.LogTerm != 0 && message.MatchIndex > replica.hardState.Commit && actualTerm != message.LogTerm {
		replica.logger.Warn("this replica has lost acknowledged entries, and catches up before it votes", "index", message.MatchIndex)
		verification.admission.minTerm, verification.admission.staleTerm = message.Term+1, message.Term
		verification.isIntact = false
		replica.persistVerification()
		replica.host.Listener.OnDataLoss(replica)
		replica.sendMessage(message.From, &Message{Kind: KindTermRequest, Term: message.Term})
	}
	replica.checkVerification()
}

func (replica *Replica) handleTermRequest(message *Message) {
	if follower := replica.leadership.findFollower(message.From); follower != nil && replica.leadership.term <= message.Term {
		replica.host.stats.TermRequests++
		follower.isVerified = false
		replica.requestTransfer()
	}
}
