package shard

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// beginEpoch replays a recovery of format version 5 or earlier. It skips the generations and the replica IDs that the
// given-up entries may have used. previous is the highest timestamp of the entries that it kept.
func (state *State) beginEpoch(rejoin *shardpb.Rejoin, previous hlc.Timestamp) {
	const generationsPerEpoch, skippedSequenceCount = 1 << 24, 1 << 16
	descriptor := state.makeNextDescriptor()
	descriptor.Generation = max(descriptor.Generation, rejoin.Epoch*generationsPerEpoch)
	descriptor.NextReplicaSequence += skippedSequenceCount
	recovery := &pb.ShardRecovery{Epoch: rejoin.Epoch, ShardStart: descriptor.Start}
	if rejoin.IsFirstEntry {
		recovery.KeptThrough = max(uint64(previous), 1)
	}
	descriptor.Lineage = append(slices.Clip(descriptor.Lineage), recovery)
	state.Descriptor = descriptor
}
