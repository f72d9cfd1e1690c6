package directory

import "github.com/wilvane/tidemark/internal/identity"

// SaveErasureState returns a function that resets the node's erasure epochs to the present ones, as a snapshot of its memory would.
func (directory *Directory) SaveErasureState() (restoreState func()) {
	saved := directory.reporter.erasure
	return func() { directory.reporter.erasure = saved }
}

// GetReportedErasureEpoch returns the epoch of the last report of node that this node's service has accepted.
func (directory *Directory) GetReportedErasureEpoch(node identity.NodeID) uint64 {
	return directory.service.GetReportedErasureRound(node)
}
