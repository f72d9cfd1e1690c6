package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// This file is a migration. Up to format version 5, a recovery kept the cluster's ID, and added an epoch to the lineage in
// its shard's descriptor. Disks of such a cluster can hold several histories, so it founds a successor before it serves again.

// projectLineage sets the lineage of parts, which change has made of previous.
func projectLineage(previous *pb.ShardDescriptor, change *recoverypb.Change, parts []*pb.ShardDescriptor) {
	if parts[0] == previous {
		return
	}
	lineage := slices.Clone(previous.Lineage)
	if rejoin := change.Command.GetRejoin(); rejoin != nil {
		for _, replacement := range rejoin.Replacements {
			if index := slices.IndexFunc(lineage, func(own *pb.ShardRecovery) bool { return isSameRecovery(own, replacement) }); index >= 0 {
				lineage[index] = proto.CloneOf(lineage[index])
				lineage[index].ReplacedEpochs = append(lineage[index].ReplacedEpochs, replacement.ReplacedEpochs...)
			}
		}
		added := &pb.ShardRecovery{Epoch: rejoin.Epoch, ShardStart: previous.Start}
		if rejoin.IsFirstEntry {
			added.KeptThrough, added.UnresolvedPurges = max(change.Contents.GetHighestTimestamp(), 1), change.Contents.GetPreparedPurges()
		}
		lineage = append(lineage, added)
	}
	for _, part := range parts {
		part.Lineage = lineage
	}
}

func isSameRecovery(left, right *pb.ShardRecovery) bool {
	return left.Epoch == right.Epoch && bytes.Equal(left.ShardStart, right.ShardStart)
}

// compareLineages orders the histories of two overlapping shards. The result is positive if left replaces right. It is zero for
// one history, and also if isConflict: each continues another recovery of one shard. Epochs came from clocks, and prove no order.
func compareLineages(left, right []*pb.ShardRecovery) (order int, isConflict bool) {
	for len(left) > 0 && len(right) > 0 && isSameRecovery(left[0], right[0]) {
		left, right = left[1:], right[1:]
	}
	if len(left) == 0 || len(right) == 0 {
		return len(left) - len(right), false
	}
	// Of two recovered shards that overlap, the one with the lower start key has given up the split that led to the other.
	if order = bytes.Compare(right[0].ShardStart, left[0].ShardStart); order != 0 {
		return order, false
	}
	if slices.Contains(left[0].ReplacedEpochs, right[0].Epoch) {
		order++
	}
	if slices.Contains(right[0].ReplacedEpochs, left[0].Epoch) {
		order--
	}
	return order, order == 0
}

// removeReplacedLineages returns the logs and the descriptors that no recovery in a usable log has given up.
// Of two conflicting histories, it keeps the one that a quorum of its voters holds.
func removeReplacedLineages(logs []*Log, known []*pb.ShardDescriptor) ([]*Log, []*pb.ShardDescriptor, error) {
	var recovered []*pb.ShardDescriptor
	recoveredByReplica := map[[2]uint64]*pb.ShardDescriptor{}
	for _, log := range logs {
		if !log.IsUsable {
			continue
		}
		if descriptor := getLoggedDescriptor(log); len(descriptor.Lineage) > 0 {
			recovered, recoveredByReplica[[2]uint64{log.ShardId, log.ReplicaId}] = append(recovered, descriptor), descriptor
		}
	}
	hasQuorum := func(descriptor *pb.ShardDescriptor) bool {
		return descriptor.HasQuorum(func(id identity.ReplicaID) bool {
			order, isConflict := compareLineages(recoveredByReplica[[2]uint64{descriptor.Id, uint64(id)}].GetLineage(), descriptor.Lineage)
			return order >= 0 && !isConflict
		})
	}
	isReplaced := func(descriptor *pb.ShardDescriptor) bool {
		return slices.ContainsFunc(recovered, func(other *pb.ShardDescriptor) bool {
			if !isOverlapping(other, descriptor) {
				return false
			}
			order, isConflict := compareLineages(other.Lineage, descriptor.Lineage)
			return order > 0 || isConflict && hasQuorum(other) && !hasQuorum(descriptor)
		})
	}
	remaining := slices.DeleteFunc(slices.Clone(recovered), isReplaced)
	for index, left := range remaining {
		for _, right := range remaining[:index] {
			if _, isConflict := compareLineages(left.Lineage, right.Lineage); isConflict && isOverlapping(left, right) {
				return nil, nil, fmt.Errorf("%s and %s continue two recoveries that did not know each other; stop the nodes of the one to give up",
					describeHistory(left, recoveredByReplica), describeHistory(right, recoveredByReplica))
			}
		}
	}
	logs = slices.DeleteFunc(logs, func(log *Log) bool { return log.IsUsable && isReplaced(getLoggedDescriptor(log)) })
	return logs, slices.DeleteFunc(known, isReplaced), nil
}

func describeHistory(descriptor *pb.ShardDescriptor, recoveredByReplica map[[2]uint64]*pb.ShardDescriptor) string {
	var nodeIDs []identity.NodeID
	for _, member := range descriptor.Replicas {
		order, isConflict := compareLineages(recoveredByReplica[[2]uint64{descriptor.Id, member.Id}].GetLineage(), descriptor.Lineage)
		if order == 0 && !isConflict {
			nodeIDs = append(nodeIDs, member.GetNode())
		}
	}
	return fmt.Sprintf("shard %d on nodes %v", descriptor.Id, nodeIDs)
}

// getLineage returns the lineage of a shard in the plan at planIndex of a history. Only the first plan has valid ones: all of their
// recoveries precede it, and a later merge gives the source's keys the lineage of the target.
func getLineage(planIndex int, planned *recoverypb.ShardPlan) []*pb.ShardRecovery {
	if planIndex > 0 {
		return nil
	}
	return planned.Shard.Lineage
}

// mayLineageLackPurge reports whether a recovery of lineage after the commit of purge is not known to have kept it.
// The purge's recovery IDs say which came after it: a given-up timestamp can be above those of the recovered history.
func mayLineageLackPurge(lineage []*pb.ShardRecovery, purge *pb.Purge, idSuffix string) bool {
	for _, recovery := range slices.Backward(lineage) {
		hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, recovery.Epoch), recovery.ShardStart...))
		if slices.Contains(purge.RecoveryIds, binary.LittleEndian.Uint64(hash[:])|1) {
			return false
		}
		if recovery.KeptThrough != 0 && purge.CommitTimestamp > recovery.KeptThrough || slices.Contains(recovery.UnresolvedPurges, idSuffix) {
			return true
		}
	}
	return false
}
