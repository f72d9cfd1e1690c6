package directory

import (
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

// FindClusterVersion returns the finalized cluster version, which is at least version.BaselineClusterVersion. A node without the cluster's
// record, as after a join or a recovery, takes the highest that one of its shards has logged. Without a shard either, it fails with UNAVAILABLE.
func (directory *Directory) FindClusterVersion() (uint32, *pb.Error) {
	storedVersion, failure := directory.findStoredVersion()
	return max(storedVersion, directory.options.Tuning.GetMinVersion()), failure
}

// findStoredVersion is FindClusterVersion without its minimum.
func (directory *Directory) findStoredVersion() (storedVersion uint32, _ *pb.Error) {
	if record := directory.catalog.GetCluster(); record != nil {
		return record.Version, nil
	}
	replicas := directory.options.Store.AppendReplicas(nil)
	if len(replicas) == 0 {
		return 0, directory.newUnknownVersionError()
	}
	for _, local := range replicas {
		storedVersion = max(storedVersion, local.GetState().ClusterVersion)
	}
	return storedVersion, nil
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

// CheckEarlierRelease fails unless peer, which runs an earlier release, may run beside this node. Every such release speaks
// one protocol, so only the stored versions show that it has each behavior up to version.BaselineClusterVersion.
func (directory *Directory) CheckEarlierRelease(peer identity.NodeID) error {
	if err := directory.CheckFinalized(peer); err != nil {
		return err
	}
	// A recovery records FirstClusterVersion for a member that has yet to report. The releases with that version speak other protocols.
	if supported := directory.GetNode(peer).GetMaxVersion(); supported > version.FirstClusterVersion && supported < version.BaselineClusterVersion {
		return fmt.Errorf("node %d runs an earlier release, and last supported cluster version %d, below %d: start it with this release",
			peer, supported, version.BaselineClusterVersion)
	}
	return nil
}

// CheckFinalized is the part of CheckEarlierRelease that concerns this node's files.
func (directory *Directory) CheckFinalized(peer identity.NodeID) error {
	if stored := max(directory.catalog.GetCluster().GetVersion(), directory.versionFile.pinnedVersion); stored < version.BaselineClusterVersion {
		return fmt.Errorf("node %d runs an earlier release, and the files of node %d have cluster version %d, below %d: "+
			"run release %s on every node and 'tidemark upgrade finalize' first, or stop all nodes and start them with this release",
			peer, directory.options.NodeID, max(stored, version.FirstClusterVersion), version.BaselineClusterVersion, version.BaselineRelease)
	}
	return nil
}
