package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestRestartingNodeIsReplacedWhileTheDirectorysLeaderChanges(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{RepairDelay: shortRepairDelay, DisableBalancing: true})
	target := cluster.nodes[4]
	for index := range 6 {
		cluster.moveLeadership(identity.DirectoryShardID, cluster.nodes[index%2])
		for range 4 {
			cluster.restartNodes(target)
			cluster.world.RunFor(3 * time.Second)
		}
	}
	require.False(t, cluster.hasReplicas(target))
}

func TestEndedOutageDoesNotShortenTheNextRepairDelay(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{RepairDelay: shortRepairDelay, DisableBalancing: true})
	target := cluster.nodes[4]
	cluster.moveLeadership(identity.DirectoryShardID, cluster.nodes[0])
	cluster.killNodes(target)
	cluster.world.RunFor(shortRepairDelay / 2)
	require.NotZero(t, cluster.nodes[0].Directory.GetNode(target.id).UnreachableTimestamp)
	cluster.restartNodes(target)
	cluster.world.RunFor(2 * shortRepairDelay)
	cluster.killNodes(target)
	cluster.moveLeadership(identity.DirectoryShardID, cluster.nodes[1])
	cluster.world.RunFor(shortRepairDelay * 3 / 4)
	require.Zero(t, cluster.sumStats(getMoveCount))
}
