package directory

import (
	"slices"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
)

// A node whose cache file is lost or old may know no node that still runs. It then finds the directory
// through its --join addresses, or the service finds the node.

var seedMethod = rpc.NewMethod[directorypb.Seed, directorypb.Seed](40)

// ObservePeer adds a node, which the transport can reach, to those that are asked for the directory.
func (directory *Directory) ObservePeer(node identity.NodeID) {
	if !slices.Contains(directory.observedPeers, node) {
		directory.observedPeers = append(directory.observedPeers, node)
	}
}

// listKnownNodes returns the nodes that may know where the directory is, some of them repeatedly.
func (directory *Directory) listKnownNodes() []identity.NodeID {
	return slices.Concat(directory.catalog.GetNodeIDs(), directory.observedPeers)
}

func (directory *Directory) handleSeed(_ identity.NodeID, seed *Seed, _ func(*Seed)) {
	directory.ObserveSeed(seed)
}
