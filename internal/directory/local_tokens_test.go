package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

func TestTokensThatARecoveryGaveUpRefuseNoDrain(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{DisableBalancing: true})
	cluster.world.RunFor(2 * time.Second)
	target := cluster.nodes[5]
	changeDrain := func(isCancellation bool) (token uint64, failure *pb.Error) {
		fence, failure := await(cluster, target, target.Directory.IssueFence)
		require.Nil(t, failure)
		return fence.Token, cluster.run(target, func(via *directory.Directory, done func(*pb.Error)) {
			via.DrainNode(&pb.DrainNodeRequest{NodeId: uint32(target.id), Cancel: isCancellation, Fence: fence}, done)
		})
	}
	setClockOffsets := func(offset time.Duration) {
		for _, node := range cluster.nodes {
			node.process.SetClockOffset(offset)
		}
		cluster.world.RunFor(10 * time.Second)
	}
	var givenUpToken uint64
	cluster.giveUpChanges(func() {
		setClockOffsets(time.Hour)
		var failure *pb.Error
		givenUpToken, failure = changeDrain(true)
		require.Nil(t, failure)
		setClockOffsets(0)
	})
	cluster.world.RunFor(10 * time.Second)
	token, failure := changeDrain(false)
	require.Less(t, token, givenUpToken)
	require.Nil(t, failure)
}
