package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
)

func TestExportOfAPredecessorPrecedesItsSuccessor(t *testing.T) {
	routes := &pb.GetRoutesResponse{ClusterId: 3, PredecessorClusterIds: []uint64{1, 2}, PredecessorEndTimestamps: []uint64{100, 200}}
	times := timeline{Importer: &Importer{Routes: routes}}
	for clusterID, expected := range []uint64{0, 0, 150, 150, 0} {
		actual, err := times.getExportTimestamp(&rowfile.Header{ClusterID: uint64(clusterID), ReadTimestamp: 150})
		require.Equal(t, clusterID == 1, err != nil, "cluster %d: %v", clusterID, err)
		require.EqualValues(t, expected, actual)
	}
}
