package snapshot

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// A leader lets a verified follower send the snapshot of a large shard to a learner, because one node may lead all shards of a
// cell. It keeps its log meanwhile, and sends the snapshot itself after any failure. See journal/file-snapshots.md.
const (
	delegationPollInterval = 100 * time.Millisecond
	// delegationTimeout bounds the wait for a poll, for its reply, and for the start of the follower's transfer.
	delegationTimeout = 5 * time.Second
)

var delegationMethod = rpc.NewMethod[storepb.SnapshotDelegation, storepb.DelegationReply](130)

// delegation is a follower's state of a transfer that it sends for its leader.
type delegation struct {
	request  *storepb.SnapshotDelegation
	pollTime time.Duration
	// result is set once the transfer has ended.
	result *storepb.DelegationReply
}

type delegationKey struct {
	shardID identity.ShardID
	learner identity.ReplicaID
}

// RegisterHandler makes the sender serve the delegations that arrive at endpoint.
func (sender *Sender) RegisterHandler(endpoint *rpc.Endpoint) {
	delegationMethod.Handle(endpoint, func(_ identity.NodeID, request *storepb.SnapshotDelegation, respond func(*storepb.DelegationReply)) {
		respond(sender.handleDelegation(request))
	})
}

// chooseDelegate returns the follower with the fewest of this node's delegations, or zero if the leader should send the snapshot.
func (sender *Sender) chooseDelegate(transfer *outgoingSnapshot) identity.NodeID {
	source, tableBytes := transfer.source, sender.Engine.GetSnapshotTableBytes()
	if transfer.wasDelegated || tableBytes == 0 || source.GetState().Descriptor.FindReplica(transfer.follower.GetNode()).IsVoter() ||
		estimateSnapshotBytes(source) < tableBytes {
		return 0
	}
	candidates := slices.DeleteFunc(source.ListSnapshotSenders(), sender.Liveness.IsSlow)
	if len(candidates) == 0 {
		return 0
	}
	counts := map[identity.NodeID]int{}
	for _, other := range sender.transfers {
		counts[other.delegate]++
	}
	return slices.MinFunc(candidates, func(left, right identity.NodeID) int { return cmp.Compare(counts[left], counts[right]) })
}

// startDelegation makes delegate send the snapshot of transfer.
func (sender *Sender) startDelegation(transfer *outgoingSnapshot, delegate identity.NodeID) {
	source, startTime := transfer.source, sender.Loop.GetMonotonicTime()
	transfer.isStarted, transfer.wasDelegated, transfer.delegate, transfer.appliedIndex = true, true, delegate, source.GetLogGroup().GetBaseIndex()
	request := &storepb.SnapshotDelegation{
		ShardId: uint64(source.GetShardID()), LearnerId: uint64(transfer.follower), MinIndex: transfer.appliedIndex,
		Generation: source.GetState().Descriptor.Generation,
	}
	var pollDelegate func()
	pollDelegate = func() {
		delegationMethod.Call(sender.Endpoint, delegate, request, delegationTimeout, func(reply *storepb.DelegationReply, err error) {
			switch {
			case err != nil:
			case reply.IsComplete:
				transfer.delegate = 0
				sender.keepLogForCatchUp(source.GetShardID())
				sender.retireSnapshot(transfer, true)
				return
			case reply.Refusal != "":
				err = errors.New(reply.Refusal)
			case !source.IsLeader() || !sender.isSnapshotNeeded(transfer) || sender.Liveness.IsDegraded(delegate):
				err = errors.New("the leader, the learner or the follower's health has changed")
			case reply.AppliedIndex == 0 && sender.Loop.GetMonotonicTime() > startTime+delegationTimeout:
				err = errors.New("the follower has not started the transfer")
			default:
				transfer.appliedIndex = max(transfer.appliedIndex, reply.AppliedIndex)
				sender.Loop.Schedule(delegationPollInterval, pollDelegate)
				return
			}
			sender.Logger.Debug("delegated snapshot failed", "shard", request.ShardId, "sender", delegate, "error", err)
			transfer.isStarted, transfer.delegate = false, 0
			sender.StartTransfers()
		})
	}
	pollDelegate()
}

// handleDelegation starts the transfer that request names, or reports its state. A new leader joins a running transfer.
func (sender *Sender) handleDelegation(request *storepb.SnapshotDelegation) *storepb.DelegationReply {
	key, now := delegationKey{identity.ShardID(request.ShardId), identity.ReplicaID(request.LearnerId)}, sender.Loop.GetMonotonicTime()
	if ended := sender.delegations[key]; ended != nil && ended.result != nil {
		delete(sender.delegations, key)
		return ended.result
	}
	source := sender.FindReplica(key.shardID)
	if source == nil || !source.GetStatus().IsVerified {
		return &storepb.DelegationReply{Refusal: "the node has no verified replica of the shard"}
	}
	if state := source.GetState(); state.Descriptor.Generation < request.Generation || state.AppliedIndex < request.MinIndex {
		return &storepb.DelegationReply{}
	}
	sender.QueueTransfer(source, key.learner)
	transfer := sender.findTransfer(source, key.learner)
	if transfer.isStarted && (transfer.reader == nil || transfer.isFinished || transfer.appliedIndex < request.MinIndex) {
		return &storepb.DelegationReply{Refusal: "an earlier transfer to the learner has not ended"}
	}
	transfer.delegation = &delegation{request: request, pollTime: now}
	sender.delegations[key] = transfer.delegation
	if !transfer.isStarted {
		return &storepb.DelegationReply{}
	}
	return &storepb.DelegationReply{AppliedIndex: transfer.appliedIndex}
}

// isPolled reports whether a leader still waits for the transfer. It accepts nil.
func (delegated *delegation) isPolled(now time.Duration) bool {
	return delegated != nil && now < delegated.pollTime+delegationTimeout
}

// recordDelegationResult keeps the result of transfer for the next poll, if the transfer is delegated.
func (sender *Sender) recordDelegationResult(transfer *outgoingSnapshot, isInstalled bool) {
	delegated, key := transfer.delegation, delegationKey{transfer.source.GetShardID(), transfer.follower}
	if delegated == nil {
		return
	}
	if delegated.result = (&storepb.DelegationReply{IsComplete: isInstalled}); !isInstalled {
		delegated.result.Refusal = "the follower's transfer has failed"
	}
	sender.Loop.Schedule(delegationTimeout, func() {
		if sender.delegations[key] == delegated {
			delete(sender.delegations, key)
		}
	})
}

// hasCheckpointFor reports whether the snapshot of source would let the learner continue with the leader's log. It accepts nil.
func (delegated *delegation) hasCheckpointFor(source *replica.Replica) bool {
	return delegated == nil || source.GetCheckpointState().AppliedIndex >= delegated.request.MinIndex
}
