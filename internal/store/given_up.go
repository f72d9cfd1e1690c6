package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// maxGivenUpReportCount bounds the reports that the store keeps. The node's log has all of them.
const maxGivenUpReportCount = 10

var errGivenUp = errors.New("the shard was recovered without this replica")

// ListGivenUpWrites describes the entries that the node has discarded since it started, because a recovery gave them up.
func (store *Store) ListGivenUpWrites() []string {
	reports := slices.Clone(store.stats.givenUpReports)
	if count := int(store.stats.GivenUpReplicas) - len(reports); count > 0 {
		reports = append(reports, fmt.Sprintf("recovery gave up entries of %d more replicas, which the node's log names", count))
	}
	return reports
}

// reportGivenUp reports the entries of local from firstTimestamp on, which is above all of them if it is unknown.
func (store *Store) reportGivenUp(local *localShard, firstTimestamp hlc.Timestamp) {
	formatTime := func(timestamp hlc.Timestamp) string { return timestamp.ToTime().UTC().Format(time.RFC3339Nano) }
	period := "until its replica became corrupt"
	if local.replica != nil {
		lastTimestamp := local.replica.GetHighestLogTimestamp()
		if period = "until " + formatTime(lastTimestamp); firstTimestamp <= lastTimestamp {
			period = "from " + formatTime(firstTimestamp) + " " + period
		}
	}
	report := fmt.Sprintf("recovery gave up entries that shard %d logged %s; they may include acknowledged writes and purges", local.id, period)
	store.options.Logger.Error(report)
	if store.stats.GivenUpReplicas++; len(store.stats.givenUpReports) < maxGivenUpReportCount {
		store.stats.givenUpReports = append(store.stats.givenUpReports, report)
	}
}

func (store listener) OnSuffixGivenUp(joined *replica.Replica, recoveryTimestamp hlc.Timestamp) {
	store.reportGivenUp(store.shardsByID[joined.GetShardID()], recoveryTimestamp)
}

func (store listener) OnGivenUp(discarded *replica.Replica, peer identity.ReplicaID, recoveryTimestamp hlc.Timestamp) {
	local := store.shardsByID[discarded.GetShardID()]
	store.reportGivenUp(local, recoveryTimestamp)
	// stopUntilSnapshot saves the record before it removes the replica's log, which ends the proof.
	store.loss.replacements = pb.AppendReplacements(store.loss.replacements, discarded.GetReplacements())
	for _, child := range store.dataShards {
		if child != local && local.id != identity.DirectoryShardID && slices.ContainsFunc(discarded.GetGivenUpRecoveries(), child.getDescriptor().HasRecovery) {
			store.removeGivenUpShard(child)
		}
	}
	store.stopUntilSnapshot(discarded, errGivenUp)
	if discarded.GetState().Descriptor.FindReplica(peer.GetNode()).GetReplicaID() != peer {
		local.peers = append(slices.Clip(local.peers), &pb.ReplicaDescriptor{Id: uint64(peer)})
	}
}

// removeGivenUpShard skips a busy shard, which a later descriptor removes.
func (store *Store) removeGivenUpShard(local *localShard) {
	if !local.isBusy && !local.isGivenUp() {
		store.reportGivenUp(local, hlc.MaxTimestamp)
	}
	store.removeShard(local)
}

// removeGivenUpShards removes the replicas of the shards whose split a recovery of descriptor's shard has given up.
func (store *Store) removeGivenUpShards(descriptor *pb.ShardDescriptor) {
	if descriptor.GetEpoch() == 0 {
		return
	}
	span := descriptor.GetKeySpan()
	for _, local := range store.dataShards[max(store.searchShards(span.Start)-1, 0):] {
		if !span.EndsAfter(local.span.Start) {
			break
		}
		if own := local.getDescriptor(); own != nil && descriptor.HasGivenUp(own) {
			store.removeGivenUpShard(local)
		}
	}
}

// ListStoppedDescriptors returns the last descriptors of the replicas that wait for a snapshot.
func (store *Store) ListStoppedDescriptors() (descriptors []*pb.ShardDescriptor) {
	for local := range store.listShards() {
		if local.corruption != nil && local.stoppedDescriptor != nil {
			descriptors = append(descriptors, local.stoppedDescriptor)
		}
	}
	return descriptors
}

// ObserveReplacements makes the shards on this node record the epochs that a recovery in their lineage has replaced.
// Each shard of a history must do so, because routes and catalogs compare only descriptors that overlap.
func (store *Store) ObserveReplacements(replacements []*pb.ShardRecovery) {
	store.maintenance.replacements = pb.AppendReplacements(store.maintenance.replacements, replacements)
}

// requestReplacements repeats every request whose election has failed, or that has found no leader.
func (store *Store) requestReplacements() {
	store.ObserveReplacements(store.loss.replacements)
	for local := range store.listReplicas() {
		store.ObserveReplacements(local.replica.GetReplacements())
		if replacements := store.maintenance.replacements; len(replacements) > 0 {
			local.replica.RequestReplacements(replacements)
		}
	}
}

// getDescriptor returns the last descriptor of a replica that runs or waits for a snapshot, or else nil.
func (local *localShard) getDescriptor() *pb.ShardDescriptor {
	if local.replica == nil {
		return local.stoppedDescriptor
	}
	return local.replica.GetState().Descriptor
}

// isGivenUp reports whether the replica has stopped because a recovery gave up its entries.
func (local *localShard) isGivenUp() bool { return errors.Is(local.corruption, errGivenUp) }

// getHistory returns the descriptor whose lineage another history must not replace, or nil.
func (local *localShard) getHistory() *pb.ShardDescriptor {
	if local.isGivenUp() {
		return nil
	}
	return local.getDescriptor()
}

func (local *localShard) getEpoch() identity.Epoch { return local.getHistory().GetEpoch() }

// hasConflictWith reports whether descriptor continues another recovery than the replica, which may be corrupt.
func (local *localShard) hasConflictWith(descriptor *pb.ShardDescriptor) bool {
	_, isConflict := descriptor.CompareLineage(local.getHistory())
	return isConflict
}
