// Package replica runs one shard's state machine under Raft: proposals, applies, reads, elections,
// membership changes and the rejoin of a restarted replica.
//
// Everything here belongs to the node's event loop unless its comment says otherwise.
// Elections follow the node's failure detector, and an idle replica does no work.
package replica

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/replica/flow"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/stagetrace"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	// tickInterval is the period of the timer that serves replicas with unfinished work.
	tickInterval = 50 * time.Millisecond
	// Work that no request waits for runs every deferralPhaseCount ticks: appends for lazy followers, and followers'
	// applies. Its cost is mostly cache misses per replica, not per entry. Each shard has one of the phases.
	deferralPhaseCount = 4
)

// Responder receives the one response to a request.
type Responder = func(*pb.Response)

// Listener receives the events of all replicas on a node.
type Listener interface {
	CrossShardListener
	// OnRouteChanged reports a new leader or descriptor.
	OnRouteChanged(replica *Replica)
	// OnLeaderState reports that a leader became ready, or applied a change to its unfinished work.
	OnLeaderState(replica *Replica)
	// OnLeadershipLost follows OnLeaderState when the replica stops leading.
	OnLeadershipLost(replica *Replica)
	// OnPendingWrite hands over the response to a logged write that crosses shards.
	OnPendingWrite(replica *Replica, request *pb.WriteRequest, respond Responder)
	// OnUnverifiedRetry hands over the response to a retry whose values may differ from those that result committed.
	OnUnverifiedRetry(request *pb.WriteRequest, result *pb.WriteResponse, respond Responder)
	// IsRemoved reports whether the node's replica id is known to have left the shard.
	IsRemoved(shardID identity.ShardID, id identity.ReplicaID) bool
	// OnDescriptorApplied reports a split or a membership change. The children are durable.
	OnDescriptorApplied(replica *Replica, children []*shard.Machine)
	// OnSnapshotNeeded reports that the log cannot bring follower up to date.
	OnSnapshotNeeded(replica *Replica, follower identity.ReplicaID)
	// OnPeerCutOff reports that peer, which has applied up to highestTimestamp, has no link to the replica's leader.
	OnPeerCutOff(replica *Replica, peer identity.ReplicaID, highestTimestamp hlc.Timestamp)
	// OnApplyTaskFinished reports that the write buffers may have grown by more than a cycle's writes.
	OnApplyTaskFinished()
	// OnCheckpointFinished reports a published checkpoint.
	OnCheckpointFinished(replica *Replica)
	// OnRemoved reports that the shard no longer has this replica.
	OnRemoved(replica *Replica)
	// OnStorageError reports a failed read or write of the replica's data.
	OnStorageError(replica *Replica, err error)
	// OnDataLoss reports that the replica has found acknowledged entries to be missing.
	OnDataLoss(replica *Replica)
	// OnVerified reports that the replica holds everything that it ever acknowledged.
	OnVerified(replica *Replica)
	// HasLostData reports whether the node has seen a loss since the replica was last verified.
	HasLostData(replica *Replica) bool
}

// HostOptions are the node's services.
type HostOptions struct {
	Node      identity.NodeID
	Loop      env.Loop
	Executor  env.Executor
	Clock     *hlc.Clock
	Log       *raftlog.Log
	Transport transport.Transport
	Liveness  *liveness.Monitor
	Random    *rand.Rand
	Logger    *slog.Logger
	Listener  Listener
	// MaxProposalBytes bounds the proposals that are not yet applied, over all replicas.
	MaxProposalBytes int
	// MaxReadResultBytes is the limit of readMemory.
	MaxReadResultBytes int64
	// MaxLogBytes is the size of the log from which lagging followers refuse entries.
	MaxLogBytes int64
	// Plan has founded the cluster, unless it is nil.
	Plan *recovery.Plan
}

// Stats counts events since the process started.
type Stats struct {
	// BacklogPauses counts the waits of the reads for lagging followers.
	BacklogPauses uint64
	// Hedges counts the times that a leader turned to its lazy followers.
	Hedges uint64

	ProposedEntries, ProposedCommands, AppliedEntries, Reads, RefusedRequests uint64
	Campaigns, ElectionsWon, RecoveryElections, LeaderTransfers               uint64
	Rejoins, WitnessVerifications, TermRequests, Checkpoints                  uint64
	MembershipChanges, Splits, PeerCommits, EarlyConfigurations               uint64
	// OutdatedCopies counts the probes that showed a replica with a matching witness to be an old copy.
	OutdatedCopies uint64
}

// Host batches the work of a node's replicas, so that they share cycles, tasks and one timer.
type Host struct {
	HostOptions
	// Stages measures the requests of all replicas.
	Stages          *stagetrace.Recorder
	stats           Stats
	floor           floorState
	encoder         encoder
	decoder         decoder
	peers           flow.Peers
	confirmer       *confirmer
	peersByNode     map[identity.NodeID]*peer
	batchingLeaders replicaQueue
	lazyLeaders     replicaQueue
	backlog         flow.BacklogLimiter
	// throttledLeaders wait for the backlog's limit.
	throttledLeaders  replicaQueue
	deferringReplicas [deferralPhaseCount]replicaQueue

	changedReplicas, applyingReplicas, tickingReplicas replicaQueue
	// activeReplicas have had input or a timer since DrainActiveReplicas.
	activeReplicas replicaQueue
	syncs          syncQueue
	inlineJobs     []applyJob
	readyReads     []*read

	proposalBytes    int
	readCount        int // Reads that wait.
	runningReadCount atomic.Int64
	readMemory       readMemory
	isApplyPaused    bool
	// diskFlags, isDiskExhausted and remainingAppendBytes hold the DiskState.
	diskFlags            messageFlags
	isDiskExhausted      bool
	remainingAppendBytes int64
	// renewClockOffsetLease may be nil.
	renewClockOffsetLease func(*ClockOffsetLease) *shardpb.ClockOffset

	// Method values, bound once to avoid an allocation in each cycle.
	closeBatchesFunc, processChangedFunc, submitAppliesFunc, submitReadsFunc func()
}

// replicaQueue is an ordered set of replicas.
type replicaQueue struct {
	membershipBit   uint16
	replicas, spare []*Replica
	// prefetchGroup precedes the visits of each group. It is nil if the cycle has already used the replicas.
	prefetchGroup func([]*Replica)
}

// addReplica reports whether replica is the first in the queue.
func (queue *replicaQueue) addReplica(replica *Replica) (isFirst bool) {
	if replica.queueMembership&queue.membershipBit != 0 {
		return false
	}
	replica.queueMembership |= queue.membershipBit
	queue.replicas = append(queue.replicas, replica)
	return len(queue.replicas) == 1
}

// drainReplicas empties the queue and visits the open replicas. visit may add replicas again.
func (queue *replicaQueue) drainReplicas(visit func(*Replica)) {
	replicas := queue.replicas
	queue.replicas = queue.spare
	for index, replica := range replicas {
		if queue.prefetchGroup != nil && index%prefetchGroupSize == 0 {
			queue.prefetchGroup(replicas[index:min(index+prefetchGroupSize, len(replicas))])
		}
		replica.queueMembership &^= queue.membershipBit
		if !replica.isClosed {
			visit(replica)
		}
	}
	clear(replicas)
	queue.spare = replicas[:0]
}

// NewHost returns a host with no replicas.
func NewHost(options HostOptions) *Host {
	host := &Host{HostOptions: options, peers: flow.NewPeers(options.Node), peersByNode: map[identity.NodeID]*peer{}}
	host.Stages = stagetrace.NewRecorder(options.Loop)
	host.floor, host.confirmer = recoverFloor(options.Log), newConfirmer(host)
	host.changedReplicas.membershipBit, host.applyingReplicas.membershipBit, host.tickingReplicas.membershipBit = 1, 2, 4
	host.throttledLeaders.membershipBit, host.lazyLeaders.membershipBit, host.batchingLeaders.membershipBit = 8, 16, 128
	host.activeReplicas.membershipBit = 1 << 15
	host.closeBatchesFunc = func() { host.batchingLeaders.drainReplicas((*Replica).closeBatch) }
	for phase := range host.deferringReplicas {
		host.deferringReplicas[phase] = replicaQueue{membershipBit: 256, prefetchGroup: PrefetchReplicas}
	}
	host.tickingReplicas.prefetchGroup, host.batchingLeaders.prefetchGroup = PrefetchReplicas, prefetchBatches
	host.applyingReplicas.prefetchGroup = prefetchCommittedEntries
	host.processChangedFunc = func() {
		host.changedReplicas.drainReplicas((*Replica).processChanges)
		host.syncs.startSync(host.Log)
	}
	host.syncs.finishSyncFunc = host.syncs.finishSync
	host.submitAppliesFunc, host.submitReadsFunc = host.submitApplies, host.submitReads
	return host
}

// GetStats returns the counters of all replicas.
func (host *Host) GetStats() Stats { return host.stats }

// DrainActiveReplicas visits the open replicas that have had a proposal, a message, an apply or a tick since the previous call.
func (host *Host) DrainActiveReplicas(visit func(*Replica)) { host.activeReplicas.drainReplicas(visit) }

// SetApplyPaused stops or resumes applying entries, which bounds the write buffers.
func (host *Host) SetApplyPaused(isPaused bool) {
	if host.isApplyPaused && !isPaused {
		host.Loop.Defer(env.PhaseSubmit, host.submitAppliesFunc)
	}
	host.isApplyPaused = isPaused
}

// SendMessage sends message to the node of message.To.
func (host *Host) SendMessage(message *Message) {
	message.Floor = host.floor.timestamp
	node, parts := message.To.GetNode(), host.encoder.encodeMessage(message)
	if message.hasFlag(flagLazy) {
		host.Transport.SendLazy(node, transport.ChannelReplica, parts...)
	} else {
		host.Transport.Send(node, transport.ChannelReplica, parts...)
	}
}

// markChanged makes the replica process its proposals, reads and Raft output in this cycle.
func (replica *Replica) markChanged() {
	replica.host.activeReplicas.addReplica(replica)
	if host := replica.host; host.changedReplicas.addReplica(replica) {
		host.Loop.Defer(env.PhasePropose, host.processChangedFunc)
	}
}

// requestTick makes the replica receive the next tick.
func (replica *Replica) requestTick() {
	replica.host.activeReplicas.addReplica(replica)
	if host := replica.host; host.tickingReplicas.addReplica(replica) {
		host.Loop.Schedule(tickInterval, func() { host.tickingReplicas.drainReplicas((*Replica).handleTick) })
	}
}

// requestDeferredWork makes the replica do its deferred work at its shard's next phase.
func (replica *Replica) requestDeferredWork() {
	const period = deferralPhaseCount * tickInterval
	host, phase := replica.host, replica.shardID%deferralPhaseCount
	if queue := &host.deferringReplicas[phase]; queue.addReplica(replica) {
		delay := period - (host.Loop.GetMonotonicTime()+time.Duration(phase)*tickInterval)%period
		host.Loop.Schedule(delay, func() { queue.drainReplicas((*Replica).runDeferredWork) })
	}
}
