package simulation

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
)

// spanHistory covers the entries that a shard applied between two changes of its span. A write is applied
// before it is acknowledged or read.
type spanHistory struct {
	span keyspan.Span
	// descriptor is the latest one with span.
	descriptor *pb.ShardDescriptor
	// applied is the last of those entries, and quorumSize the smallest majority at that entry. They are zero if there is none.
	applied    logPosition
	quorumSize int
}

func (model *shardModel) recordApplied(state *shard.State) {
	span := state.Descriptor.GetKeySpan()
	index := slices.IndexFunc(model.spans, func(history *spanHistory) bool { return history.span.Equal(span) })
	if index < 0 {
		index, model.spans = len(model.spans), append(model.spans, &spanHistory{span: span})
	}
	if history := model.spans[index]; state.Descriptor.Generation > history.descriptor.GetGeneration() {
		history.descriptor = state.Descriptor
	}
	if history := model.spans[index]; state.AppliedIndex > max(history.applied.index, model.initialIndex) {
		history.applied = logPosition{state.AppliedTerm, state.AppliedIndex}
		incoming, outgoing := listVoterSets(state.Descriptor)
		history.quorumSize = min(len(incoming), len(outgoing))/2 + 1
	}
}

func (local *durableCopy) hasSplit() bool {
	checkpoint := local.replica.GetCheckpointState()
	return checkpoint != local.state.Checkpoint && !bytes.Equal(checkpoint.Descriptor.End, local.state.Checkpoint.Descriptor.End)
}

func (cluster *cluster) addCopy(opened *replica.Replica) *durableCopy {
	model := &cluster.replication
	added := &durableCopy{shard: model.findShard(opened.GetShardID()), node: opened.GetID().GetNode(), replica: opened}
	if added.shard == nil {
		checkpoint := opened.GetCheckpointState()
		initialIndex := max(checkpoint.AppliedIndex, cluster.successor.plan.GetFirstLeaderEntry(checkpoint.Descriptor).GetIndex())
		added.shard = &shardModel{
			id: opened.GetShardID(), initialIndex: initialIndex, committedTerms: make([]uint64, initialIndex+1),
			leaders: map[uint64]*replica.Replica{}, sentVotes: map[identity.ReplicaID]replica.Vote{},
			removedPositions: map[identity.ReplicaID]logPosition{}, votingPeriods: map[identity.ReplicaID][]votingPeriod{},
		}
		model.shards = append(model.shards, added.shard)
	}
	model.copies = append(model.copies, added)
	return added
}

// replaceCopy follows a restart, a snapshot or a split. It checks that a sound disk still holds the
// committed entries that its replica reported as durable.
func (cluster *cluster) replaceCopy(previous *durableCopy, opened *replica.Replica) *durableCopy {
	cluster.retireCopy(previous)
	added := cluster.addCopy(opened)
	if previous.replica == opened { // A split leaves the log as it is.
		added.synced, added.unsynced = previous.synced, previous.unsynced
	}
	if previous.replica.GetID() != opened.GetID() || cluster.wasDamaged(previous.node) {
		return added
	}
	cluster.checkStoredVote(added)
	added.synced, added.heldIndex = previous.synced, previous.heldIndex
	if terms := added.shard.committedTerms; added.synced.index < uint64(len(terms)) && terms[added.synced.index] == added.synced.term {
		added.heldIndex = max(added.heldIndex, added.synced.index)
	}
	if actual := opened.Inspect().LastIndex; actual < added.heldIndex {
		cluster.reportFailure("lost entries: node %d reopened shard %d with last index %d, but had synced the committed entry %d",
			added.node, added.shard.id, actual, added.heldIndex)
	}
	return added
}

func (cluster *cluster) retireCopy(retired *durableCopy) {
	retired.isRetired, retired.state.IsVerified = true, false
	cluster.recordVotingPeriod(retired)
	if model := &cluster.replication; !cluster.wasDamaged(retired.node) {
		retired.shard.removedPositions[retired.replica.GetID()] = retired.synced
		model.copies = slices.DeleteFunc(model.copies, func(other *durableCopy) bool { return other == retired })
	}
}

// checkCopyCounts checks that a majority of disks, three of five, holds each applied write. A damaged
// disk counts for what it once held. Between the start keys of two shards, all keys have the same holders.
func (cluster *cluster) checkCopyCounts() {
	model := &cluster.replication
	cluster.counts["checked: copy counts"]++
	for _, writer := range model.shards {
		for _, history := range writer.spans {
			for _, owner := range model.shards {
				key := owner.spans[0].span.Start
				// The entries of a merge's target hold the earlier writes of its keys.
				if !writer.sharesKeysWith(owner) || !history.span.ContainsKey(key) || model.hasMergeAfter(writer, key, history.descriptor, false) {
					continue
				}
				if holders := model.listHolders(writer, history, key); len(holders) < history.quorumSize {
					cluster.reportFailure(
						"too few copies: the writes from key %q on, through entry %d of shard %d, are on nodes %v, expected %d nodes",
						key, history.applied.index, writer.id, holders, history.quorumSize)
				}
			}
		}
	}
}

// sharesKeysWith reports whether both shards are in one key space.
func (model *shardModel) sharesKeysWith(other *shardModel) bool {
	return model.id.IsSystem() == other.id.IsSystem()
}

// listHolders returns the nodes that durably hold the writes to key in the log of writer, through
// history.applied: in a copy of writer, or of a shard that was split off from it later.
func (model *replicationModel) listHolders(writer *shardModel, history *spanHistory, key []byte) (holders []identity.NodeID) {
	for _, held := range model.copies {
		span := held.state.Checkpoint.Descriptor.GetKeySpan()
		hasKey := span.ContainsKey(key)
		if held.state.Checkpoint.Descriptor.MergeGeneration < history.descriptor.MergeGeneration { // Only the log of writer can have the merge.
			hasKey = held.shard == writer
		}
		if !writer.sharesKeysWith(held.shard) || !hasKey || slices.Contains(holders, held.node) {
			continue
		}
		if held.shard == writer && held.synced.isAtOrAbove(history.applied) || bytes.Compare(span.Start, writer.spans[0].span.Start) > 0 {
			holders = append(holders, held.node)
		}
	}
	return holders
}
