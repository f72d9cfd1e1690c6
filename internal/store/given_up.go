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

// reportGivenUp reports the entries of discarded from firstTimestamp on, which is above all of them if it is unknown.
func (store *Store) reportGivenUp(discarded *replica.Replica, firstTimestamp hlc.Timestamp) {
	formatTime := func(timestamp hlc.Timestamp) string { return timestamp.ToTime().UTC().Format(time.RFC3339Nano) }
	lastTimestamp := discarded.GetHighestLogTimestamp()
	period := "until " + formatTime(lastTimestamp)
	if firstTimestamp <= lastTimestamp {
		period = "from " + formatTime(firstTimestamp) + " " + period
	}
	report := fmt.Sprintf("recovery gave up entries that shard %d logged %s; they may include acknowledged writes and purges",
		discarded.GetShardID(), period)
	store.options.Logger.Error(report)
	if store.stats.GivenUpReplicas++; len(store.stats.givenUpReports) < maxGivenUpReportCount {
		store.stats.givenUpReports = append(store.stats.givenUpReports, report)
	}
}

func (store listener) OnSuffixGivenUp(joined *replica.Replica, recoveryTimestamp hlc.Timestamp) {
	store.reportGivenUp(joined, recoveryTimestamp)
}

func (store listener) OnGivenUp(discarded *replica.Replica, peer identity.ReplicaID, recoveryTimestamp hlc.Timestamp) {
	store.reportGivenUp(discarded, recoveryTimestamp)
	for _, child := range store.dataShards {
		if child.replica != nil && child.replica != discarded && discarded.GetShardID() != identity.DirectoryShardID &&
			slices.ContainsFunc(discarded.GetGivenUpRecoveries(), child.replica.GetState().Descriptor.HasRecovery) {
			store.reportGivenUp(child.replica, hlc.MaxTimestamp)
			store.removeShard(child)
		}
	}
	store.stopUntilSnapshot(discarded, errGivenUp)
	if local := store.shardsByID[discarded.GetShardID()]; discarded.GetState().Descriptor.FindReplica(peer.GetNode()).GetReplicaID() != peer {
		local.peers = append(slices.Clip(local.peers), &pb.ReplicaDescriptor{Id: uint64(peer)})
	}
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
		if local.replica != nil && descriptor.HasGivenUp(local.replica.GetState().Descriptor) {
			store.reportGivenUp(local.replica, hlc.MaxTimestamp)
			store.removeShard(local)
		}
	}
}

// getDescriptor returns the descriptor that the replica has applied, or nil if it does not run.
func (local *localShard) getDescriptor() *pb.ShardDescriptor {
	if local.replica == nil {
		return nil
	}
	return local.replica.GetState().Descriptor
}

func (local *localShard) getEpoch() identity.Epoch { return local.getDescriptor().GetEpoch() }
