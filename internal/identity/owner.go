package identity

import "fmt"

// Owner names the node that wrote a file. It is zero in the files of a data directory below format version 3.
type Owner struct {
	ClusterID ClusterID
	NodeID    NodeID
}

// Ownership says whose files a node accepts. Shard IDs, replica IDs and terms repeat in every
// cluster, so the files of another node would pass every other check.
type Ownership struct {
	Owner
	// IsRequired refuses a file that names no owner. It is set once the node has written its own.
	IsRequired bool
	// SuccessorID is the cluster that the node's last recovery founded, or zero. The manifest records it.
	SuccessorID ClusterID
	// IsSuccessorRequired refuses a manifest without SuccessorID. It is set once the node has written one with it.
	IsSuccessorRequired bool
}

// CheckSuccessor returns an error unless the node may use a manifest that names the successor actual.
func (expected Ownership) CheckSuccessor(actual ClusterID) error {
	if actual == expected.SuccessorID || !expected.IsSuccessorRequired {
		return nil
	}
	return fmt.Errorf("it was written before the recovery that founded cluster %d. Put the current file back, or empty the data directory",
		expected.SuccessorID)
}

// CheckOwner returns an error unless the node may use a file that names actual.
func (expected Ownership) CheckOwner(actual Owner) error {
	switch {
	case actual == expected.Owner, actual == Owner{} && !expected.IsRequired:
		return nil
	case actual == Owner{}:
		return fmt.Errorf("it is from an earlier release and names no owner, expected node %d of cluster %d", expected.NodeID, expected.ClusterID)
	}
	return fmt.Errorf("it belongs to node %d of cluster %d, expected node %d of cluster %d",
		actual.NodeID, actual.ClusterID, expected.NodeID, expected.ClusterID)
}

// CheckReplica returns an error if id, which a file without an owner holds, is a replica of another node. It accepts zero.
func (expected Ownership) CheckReplica(id ReplicaID) error {
	if id == 0 || expected.NodeID == 0 || id.GetNode() == expected.NodeID {
		return nil
	}
	return fmt.Errorf("it holds a replica of node %d, expected node %d", id.GetNode(), expected.NodeID)
}
