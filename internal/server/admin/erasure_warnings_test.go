package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

func TestRemovedNodeThatIsNotErasedIsNamed(t *testing.T) {
	warnings := listErasureWarnings([]*directorypb.NodeRecord{
		{Id: 1, State: pb.NodeState_NODE_STATE_ACTIVE},
		{Id: 2, State: pb.NodeState_NODE_STATE_DECOMMISSIONED, IsErased: true},
		{Id: 3, State: pb.NodeState_NODE_STATE_DECOMMISSIONED},
		{Id: 4, State: pb.NodeState_NODE_STATE_DESTROYED},
	})
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[0], "node 3 ")
	require.Contains(t, warnings[1], "node 4 ")
}
