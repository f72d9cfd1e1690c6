package directory

import (
	"errors"
	"fmt"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
)

// AddressChecker connects to address, and calls done on the loop, with nil if node answers there.
type AddressChecker func(node identity.NodeID, address string, done func(error))

// SetAddressChecker enables the checks, before the loop runs.
func (directory *Directory) SetAddressChecker(checker AddressChecker) {
	directory.addressChecker = checker
}

// CheckReadiness reports why, according to the directory, clients should not use this node.
func (directory *Directory) CheckReadiness() error {
	switch reporter, node := directory.reporter, directory.options.NodeID; {
	case catalog.IsRemoved(directory.GetNode(node)):
		return fmt.Errorf("node %d is decommissioned; it can join again with an empty data directory", node)
	case reporter.addressFailure != "":
		return errors.New(reporter.addressFailure)
	case reporter.isAddressUnchecked:
		return errors.New("the directory is checking the node's --advertise address")
	}
	return directory.checkMissingReplicas()
}

// IsIsolated reports whether the node reaches only a minority of its peers. A node without replicas has none, and judges by its last report.
func (directory *Directory) IsIsolated() bool {
	stats := directory.options.Liveness.GetStats()
	return stats.IsIsolated() || stats.LiveCount == 0 && directory.reporter.hasFailed
}

// observeAddressCheck takes the service's result. A node with replicas does not wait for one.
func (reporter *reporter) observeAddressCheck(failure string, isRunning bool) {
	if failure != "" && reporter.addressFailure == "" {
		reporter.options.Logger.Error("this node is not ready, and receives no replicas", "error", failure)
	}
	wasUnchecked := reporter.isAddressUnchecked || !reporter.IsSynced()
	reporter.addressFailure = failure
	reporter.isAddressUnchecked = wasUnchecked && isRunning && failure == "" && !reporter.options.Store.HasReplicas()
	reporter.isRequested = reporter.isRequested || reporter.isAddressUnchecked
}
