package replica

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// ListSnapshotSenders returns the nodes of a leader's voters that are verified and up to date. The neighbors come last,
// because commits and reads wait for them.
func (replica *Replica) ListSnapshotSenders() []identity.NodeID {
	if replica.leadership == nil {
		return nil
	}
	var others, neighbors []identity.NodeID
	for _, candidate := range replica.leadership.followers {
		switch node := candidate.ID.GetNode(); {
		case !replica.leadership.hasCurrentCopy(candidate) || !replica.state.Descriptor.FindReplica(node).IsVoter():
		case candidate.isNeighbor:
			neighbors = append(neighbors, node)
		default:
			others = append(others, node)
		}
	}
	return slices.Concat(others, neighbors)
}
