package directory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

// FindClusterVersion returns the finalized cluster version. A node without the cluster's record, as after a join or a recovery,
// takes the highest that one of its shards has logged. Without a shard either, it fails with UNAVAILABLE.
func (directory *Directory) FindClusterVersion() (uint32, *pb.Error) {
	if record := directory.catalog.GetCluster(); record != nil {
		return max(record.Version, version.FirstClusterVersion), nil
	}
	replicas := directory.options.Store.AppendReplicas(nil)
	if len(replicas) == 0 {
		return version.FirstClusterVersion, directory.newUnknownVersionError()
	}
	loggedVersion := uint32(version.FirstClusterVersion)
	for _, local := range replicas {
		loggedVersion = max(loggedVersion, local.GetState().ClusterVersion)
	}
	return loggedVersion, nil
}

// GetClusterVersion returns a lower bound of the finalized cluster version. Use CheckGate to refuse a call.
func (directory *Directory) GetClusterVersion() uint32 {
	clusterVersion, _ := directory.FindClusterVersion()
	return clusterVersion
}

// CheckGate fails with code unless the cluster has gate, which features need. The failure is UNAVAILABLE until the node has read
// the directory, because the cluster may have a higher version than the node's files.
func (directory *Directory) CheckGate(gate version.Gate, code pb.ErrorCode, features string) *pb.Error {
	switch actual := directory.GetClusterVersion(); {
	case gate.IsEnabled(actual):
		return nil
	case !directory.IsSynced():
		return directory.newUnknownVersionError()
	default:
		return pb.NewError(code, "the cluster version is %d, and %s need cluster version %d: finalize the upgrade", actual, features, gate)
	}
}

func (directory *Directory) newUnknownVersionError() *pb.Error {
	return newUnavailableError("node %d has not read the cluster version from the directory yet", directory.options.NodeID)
}

// CheckPeerRelease fails for a peer that may have discarded fields of the requests that it forwards. A finalization skips the
// removed nodes, so one of them can run an earlier release until it learns the new version.
func (directory *Directory) CheckPeerRelease(peer identity.NodeID) *pb.Error {
	record := directory.GetNode(peer)
	if peer == directory.options.NodeID || !catalog.IsRemoved(record) {
		return nil
	}
	required := max(directory.GetClusterVersion(), directory.versionFile.pinnedVersion)
	if supported := max(record.MaxVersion, version.FirstClusterVersion); supported < required {
		return newUnavailableError("node %d was removed from the cluster, and supports cluster version %d, expected %d", peer, supported, required)
	}
	return nil
}
