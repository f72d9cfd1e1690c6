package service

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/version/schema"
)

var recordSchema = schema.New(new(directorypb.Record).ProtoReflect().Descriptor(), version.GatedFields)

// finalizeVersion raises the cluster version to target. It fails with CONFLICT if all that is missing is a member in pinnedNodeIDs.
func (transaction *transaction) finalizeVersion(target uint32, pinnedNodeIDs []uint32) *pb.Error {
	current := transaction.getCluster().Version
	if target < current {
		return newInvalidError("cluster version %d cannot be lowered to %d", current, target)
	}
	if target == current {
		return nil
	}
	members := slices.DeleteFunc(transaction.listNodes(), catalog.IsRemoved)
	for _, node := range members {
		if node.MaxVersion < target {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
				"node %d at %s supports cluster versions up to %d, below %d: upgrade or remove it", node.Id, node.Address, node.MaxVersion, target)
		}
	}
	for _, node := range members {
		if !slices.Contains(pinnedNodeIDs, node.Id) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "node %d has not pinned cluster version %d", node.Id, target)
		}
	}
	transaction.editCluster().Version = target
	return nil
}

// checkFields fails if encoded, the encoding of record, has a field that the cluster version lacks.
// A descriptor follows the version of its own shard, whose log has checked it.
func (transaction *transaction) checkFields(record *directorypb.Record, encoded []byte) error {
	if record.Shard != nil {
		return nil
	}
	return recordSchema.CheckFields(encoded, transaction.getCluster().Version)
}
