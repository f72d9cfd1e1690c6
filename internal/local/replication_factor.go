package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// chooseReplicationFactor returns the factor of a new cluster: requestedFactor, or if that is zero, the highest that nodeCount permits.
func chooseReplicationFactor(requestedFactor, nodeCount int) (int, error) {
	if requestedFactor == 0 {
		return min(nodeCount-1+nodeCount%2, pb.DefaultReplicationFactor), nil
	}
	if err := pb.ValidateReplicationFactor("--replicas", requestedFactor); err != nil {
		return 0, err
	}
	if nodeCount < requestedFactor {
		return 0, newInvalidError("--replicas is %d, above the node count %d", requestedFactor, nodeCount)
	}
	return requestedFactor, nil
}

func newInvalidError(format string, arguments ...any) error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

// setReplicationFactor chooses the factor of a cluster that is not created yet, and checks that the factor admits nodeCount nodes.
func (cluster *Cluster) setReplicationFactor(nodeCount int) (err error) {
	state, requestedFactor := &cluster.state, cluster.options.ReplicationFactor
	switch {
	case state.ClusterID == 0:
		state.ReplicationFactor, err = chooseReplicationFactor(requestedFactor, nodeCount)
	case requestedFactor != 0 && requestedFactor != state.ReplicationFactor:
		return newInvalidError("--replicas is %d, but the cluster in %s exists, and keeps its replication factor",
			requestedFactor, cluster.options.Directory)
	case len(cluster.Nodes) == 1:
		state.ReplicationFactor = 1
	}
	if state.ReplicationFactor == 1 && nodeCount > 1 {
		return newInvalidError("the node count is %d, but replication factor 1 admits no second node; "+
			"create a cluster of at least 3 nodes with --replicas 3 or 5", nodeCount)
	}
	return err
}

// confirmReplicas writes the confirmation file into each data directory that exists.
func (cluster *Cluster) confirmReplicas() error {
	for _, node := range cluster.Nodes {
		err := os.WriteFile(filepath.Join(node.DataDirectory, identity.ConfirmationFileName), nil, 0o600)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("confirm the replicas of the node at %s: %w", node.Address, err)
		}
	}
	return nil
}
