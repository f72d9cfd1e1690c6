package shard

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// skippedSequenceCount exceeds the number of replicas that the entries given up by one recovery can have added.
const skippedSequenceCount = 1 << 16

// beginEpoch skips the generations and the replica IDs that the entries given up by a recovery may have used.
func (state *State) beginEpoch(rejoin *shardpb.Rejoin, timestamp hlc.Timestamp) {
	descriptor := state.makeNextDescriptor()
	descriptor.Generation = max(descriptor.Generation, identity.Epoch(rejoin.Epoch).GetFirstNumber())
	descriptor.NextReplicaSequence += skippedSequenceCount
	lineage, _ := descriptor.MergeReplacements(rejoin.Replacements)
	descriptor.Lineage = append(lineage, &pb.ShardRecovery{Epoch: rejoin.Epoch, ShardStart: descriptor.Start})
	state.Descriptor = descriptor
	firstIndex := state.AppliedIndex
	if !rejoin.IsFirstEntry {
		firstIndex--
	}
	state.Recoveries = append(slices.Clip(state.Recoveries), &shardpb.Recovery{
		Epoch: rejoin.Epoch, Timestamp: uint64(timestamp), FirstIndex: firstIndex, PreviousTerm: rejoin.PreviousTerm,
	})
}

// FindRecovery returns the recovery that ended epoch, or nil.
func (state *State) FindRecovery(epoch identity.Epoch) *shardpb.Recovery {
	for _, recovery := range state.Recoveries {
		if identity.Epoch(recovery.Epoch) > epoch {
			return recovery
		}
	}
	return nil
}
