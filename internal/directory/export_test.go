package directory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// SaveErasureState returns a function that resets the node's erasure epochs to the present ones, as a snapshot of its memory would.
func (directory *Directory) SaveErasureState() (restoreState func()) {
	saved := directory.reporter.erasure
	return func() { directory.reporter.erasure = saved }
}

// GetReportedErasureEpoch returns the epoch of the last report of node that this node's service has accepted.
func (directory *Directory) GetReportedErasureEpoch(node identity.NodeID) uint64 {
	return directory.service.GetReportedErasureRound(node)
}

// ListRouteChanges returns the changed routes after position, or all if they are too many, and the next position.
func (directory *Directory) ListRouteChanges(position FeedPosition) ([]*pb.Route, FeedPosition) {
	changes := directory.SnapshotRouteChanges(position)
	routes, isComplete := changes.ListRoutes(directory.options.Routes)
	if !isComplete {
		routes = directory.options.Routes.List(keyspan.Span{})
	}
	return routes, changes.NextPosition
}

// CountListedShards returns the number of descriptors that the loop has visited in listings of the node's copy.
func (directory *Directory) CountListedShards() uint64 { return directory.catalog.ListedShardCount }
