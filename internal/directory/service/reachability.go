package service

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/identity"
)

// A node reports over a connection that it may have opened itself, so its reports do not prove that
// peers can reach it. The service therefore connects to each advertised address until that succeeds once.

// addressCheck is the service's latest result for one node.
type addressCheck struct {
	address string
	// failure is empty if address is reachable.
	failure   string
	isRunning bool
}

func (service *Service) checkAddress(node identity.NodeID, address string) {
	check, checker := &service.nodes[node].addressCheck, service.options.CheckAddress
	if checker == nil || check.isRunning || check.address == address && check.failure == "" {
		return
	}
	check.isRunning = true
	checker(node, address, func(err error) {
		if *check = (addressCheck{address: address}); err != nil {
			check.failure = fmt.Sprintf("node %d cannot reach node %d at its --advertise address %s: %v", service.options.NodeID, node, address, err)
		}
	})
}

// notifySilentNodes periodically tells the nodes that do not report where the service is.
func (service *Service) notifySilentNodes() {
	if !service.isServing() {
		return
	}
	service.options.Loop.Schedule(service.getReportTimeout(), service.notifySilentNodes)
	seed := service.options.GetSeed()
	for _, node := range service.catalog.GetNodeIDs() {
		if record := service.catalog.GetNode(node); service.getSummary(node) == nil && !record.IsErased {
			service.options.SendSeed(node, seed)
		}
	}
}
