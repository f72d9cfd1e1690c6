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

// notifySilentNodes periodically tells the nodes that do not report where the service is.
func (service *service) notifySilentNodes() {
	if !service.isServing() {
		return
	}
	service.options.Loop.Schedule(service.getReportTimeout(), service.notifySilentNodes)
	seed := service.directory.GetSeed()
	for _, node := range service.catalog.GetNodeIDs() {
		if record := service.catalog.GetNode(node); service.getSummary(node) == nil && !record.IsErased {
			seedMethod.Notify(service.options.Endpoint, node, seed)
		}
	}
}

func (directory *Directory) handleSeed(_ identity.NodeID, seed *Seed, _ func(*Seed)) {
	directory.ObserveSeed(seed)
}
