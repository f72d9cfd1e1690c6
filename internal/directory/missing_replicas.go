package directory

import (
	"bytes"
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/store"
)

// ListMissingReplicas returns the recorded shards of which this node is a voter without a running replica.
func (directory *Directory) ListMissingReplicas() (missing []*pb.ShardDescriptor) {
	for descriptor := range directory.catalog.ListOwnShards() {
		own := descriptor.FindReplica(directory.options.NodeID)
		if own.IsVoter() && directory.options.Store.LacksReplica(descriptor.GetShardID(), own.GetReplicaID()) {
			missing = append(missing, descriptor)
		}
	}
	return missing
}

// checkMissingReplicas fails if this node lacks a replica, or may lack the child of a split that its catalog does not have yet.
func (directory *Directory) checkMissingReplicas() error {
	if missing := directory.ListMissingReplicas(); len(missing) > 0 {
		return fmt.Errorf("the node waits for copies of %d shards from its peers, such as shard %d", len(missing), missing[0].Id)
	}
	if directory.IsSynced() {
		return nil
	}
	replicas := directory.options.Store.ListReplicas()
	for _, parent := range replicas {
		recorded, end := directory.catalog.GetShard(parent.Descriptor.GetShardID()), parent.Descriptor.End
		hasSplit := recorded != nil && recorded.Generation < parent.Descriptor.Generation && !bytes.Equal(recorded.End, end)
		if hasSplit && !slices.ContainsFunc(replicas, func(child store.ReplicaInfo) bool { return bytes.Equal(child.Descriptor.Start, end) }) {
			return fmt.Errorf("shard %d has split, and the node waits for the directory to name the new shard's voters", recorded.Id)
		}
	}
	return nil
}

// listVerifiedReplicas returns the replicas on which the drain of another node may rely.
func (directory *Directory) listVerifiedReplicas(replicas []store.ReplicaInfo) (verified []*directorypb.VerifiedReplica) {
	if directory.options.Store.Disk.GetDiskFault() != "" {
		return nil
	}
	for _, replica := range replicas {
		if replica.IsVerified {
			own := replica.Descriptor.FindReplica(directory.options.NodeID)
			verified = append(verified, &directorypb.VerifiedReplica{ShardId: replica.Descriptor.Id, ReplicaId: own.GetId()})
		}
	}
	return verified
}
