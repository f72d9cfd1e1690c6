package shard

import (
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// skippedSequenceCount exceeds the number of replicas that the entries given up by one recovery can have added.
const skippedSequenceCount = 1 << 16

// maxUnresolvedPurgeCount bounds what one recovery adds to each route of the shard.
const maxUnresolvedPurgeCount = 64

// beginEpoch skips the generations and the replica IDs that the entries given up by a recovery may have used.
// previous is the highest timestamp of the entries that it keeps.
func (state *State) beginEpoch(rejoin *shardpb.Rejoin, previous, timestamp hlc.Timestamp) {
	descriptor := state.makeNextDescriptor()
	descriptor.Generation = max(descriptor.Generation, identity.Epoch(rejoin.Epoch).GetFirstNumber())
	descriptor.NextReplicaSequence += skippedSequenceCount
	lineage, _ := descriptor.MergeReplacements(rejoin.Replacements)
	recovery := &pb.ShardRecovery{Epoch: rejoin.Epoch, ShardStart: descriptor.Start}
	descriptor.Lineage = append(lineage, recovery)
	state.Descriptor = descriptor
	firstIndex := state.AppliedIndex
	if rejoin.IsFirstEntry {
		state.recordKeptPurges(recovery, previous, rejoin.ListsUnresolvedPurges)
	} else {
		firstIndex--
	}
	state.Recoveries = append(slices.Clip(state.Recoveries), &shardpb.Recovery{
		Epoch: rejoin.Epoch, Timestamp: uint64(timestamp), FirstIndex: firstIndex, PreviousTerm: rejoin.PreviousTerm,
	})
}

// recordKeptPurges describes in recovery a log that ends at previous. The Resolve of a prepared purge may be among
// the given-up entries, and its home shard would then not send it again. One that is not listed lowers KeptThrough.
func (state *State) recordKeptPurges(recovery *pb.ShardRecovery, previous hlc.Timestamp, listsPurges bool) {
	recovery.KeptThrough = max(uint64(previous), 1)
	for _, prepared := range state.Prepared {
		switch {
		case len(prepared.Part.RangeDeletes) == 0:
		case listsPurges && len(recovery.UnresolvedPurges) < maxUnresolvedPurgeCount:
			_, idSuffix, _ := strings.Cut(shardpb.MakePurgeID(prepared.GetRequestID(), 0), "-")
			recovery.UnresolvedPurges = append(recovery.UnresolvedPurges, idSuffix)
		default:
			recovery.KeptThrough = min(recovery.KeptThrough, prepared.Timestamp)
		}
	}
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
