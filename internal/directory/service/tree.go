package service

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// maxAncestorCount limits the sources of a node, besides the root.
	maxAncestorCount = 2
	// The records and hints that answer the periodic reports take at most one part in budgetDivisor of the budget.
	budgetDivisor = 4
)

// feedTree arranges the nodes, so that each sends a burst of changes to at most Options.FanOut others. Its root is the service's node.
// A fault changes only the sources of the faulty node's descendants.
type feedTree struct {
	// members are the other nodes that are not removed, in ID order. It is nil after a node's record has changed.
	members []identity.NodeID
}

// getAffordableCost returns the largest gap that the service closes by itself.
func (service *Service) getAffordableCost() int {
	nodeCount := max(len(service.catalog.GetNodeIDs()), 1)
	return int(GetReportInterval(nodeCount).Seconds()*costPerSecond) / budgetDivisor / nodeCount
}

// listSources returns the nearest healthy ancestors of node, and then the root.
func (service *Service) listSources(node identity.NodeID) (sources []*pb.NodeAddress) {
	tree, root, fanOut := &service.tree, service.options.NodeID, service.options.FanOut
	if tree.members == nil {
		isExcluded := func(id identity.NodeID) bool { return id == root || catalog.IsRemoved(service.catalog.GetNode(id)) }
		tree.members = slices.DeleteFunc(slices.Clone(service.catalog.GetNodeIDs()), isExcluded)
	}
	addSource := func(id identity.NodeID) {
		sources = append(sources, &pb.NodeAddress{NodeId: uint32(id), Address: service.catalog.GetNode(id).GetAddress()})
	}
	index, _ := slices.BinarySearch(tree.members, node)
	for index = index/fanOut - 1; index >= 0 && len(sources) < maxAncestorCount; index = index/fanOut - 1 {
		if summary := service.getSummary(tree.members[index]); summary != nil && !summary.IsDegraded {
			addSource(tree.members[index])
		}
	}
	addSource(root)
	return sources
}
