package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

// balanceLeaders lets each node plan in turn until none transfers, and returns the highest load over the mean.
func balanceLeaders(t *testing.T, cluster *modelCluster) float64 {
	cells := cluster.layout.IndexCells()
	for range 200 {
		loads := map[identity.NodeID]LeaderLoad{}
		leaderships := map[identity.NodeID][]Leadership{}
		mean := LeaderLoad{Capacity: 1}
		for _, node := range cluster.nodes {
			loads[node.ID] = LeaderLoad{Capacity: 1}
		}
		for _, shard := range cluster.shards {
			load := loads[shard.Leader]
			load.Add(1, shard.RequestRate)
			loads[shard.Leader] = load
			mean.Add(1/float64(len(cluster.nodes)), shard.RequestRate)
			leaderships[shard.Leader] = append(leaderships[shard.Leader], Leadership{
				ShardID: shard.Descriptor.GetShardID(), RequestRate: shard.RequestRate, Candidates: GetVoters(shard.Descriptor),
				GetPreference: func(candidate identity.NodeID) int {
					return cells.GetPreference(GetVoters(shard.Descriptor), shard.Leader, candidate)
				},
			})
		}
		transferCount, highest := 0, 0.0
		for _, node := range cluster.nodes {
			own := loads[node.ID]
			delete(loads, node.ID)
			for _, transfer := range PlanTransfers(own, mean, loads, leaderships[node.ID]) {
				cluster.shards[transfer.ShardID-1].Leader = transfer.Target
				own.Add(-1, transfer.RequestRate)
				transferCount++
			}
			loads[node.ID], highest = own, max(highest, own.GetWeight())
		}
		if transferCount == 0 {
			return highest / mean.GetWeight()
		}
	}
	require.FailNow(t, "leadership transfers do not converge")
	return 0
}

func TestTransfersBalanceZipfLoad(t *testing.T) {
	require.Less(t, balanceLeaders(t, newLoadedCluster(t, 120, 9000)), 1.2)
}

func TestTransfersSpreadIdleShards(t *testing.T) {
	cluster := newModelCluster(t, 5, 1)
	cluster.runPreSplit(500)
	require.Less(t, balanceLeaders(t, cluster), 1.1)
}

func TestOnlyShardIsNotTransferred(t *testing.T) {
	source, mean := LeaderLoad{LeaderCount: 1, RequestRate: 1000, Capacity: 1}, LeaderLoad{LeaderCount: 0.2, RequestRate: 200, Capacity: 1}
	require.False(t, ShouldTransfer(source, LeaderLoad{Capacity: 1}, mean, 1000, 0))
	require.True(t, IsHotShard(1000, mean))
	require.False(t, IsHotShard(125, mean))
	require.False(t, IsHotShard(10, LeaderLoad{RequestRate: 2}), "a nearly idle cluster does not split")
}

// getCellLedShare returns the share of measure whose leader has its whole cell among the voters.
func (cluster *modelCluster) getCellLedShare(measure func(Shard) float64) float64 {
	cells := cluster.layout.IndexCells()
	var sum, total float64
	for _, shard := range cluster.shards {
		total += measure(shard)
		if cells[shard.Leader].countMissing(GetVoters(shard.Descriptor)) == 0 {
			sum += measure(shard)
		}
	}
	return sum / total
}

func TestMostRequestsCommitWithinACell(t *testing.T) {
	for _, test := range []struct{ nodeCount, shardCount int }{{20, 375}, {20, 1500}, {120, 9000}} {
		cluster := newLoadedCluster(t, test.nodeCount, test.shardCount)
		imbalance := balanceLeaders(t, cluster)
		t.Logf("%+v: imbalance %.2f, within a cell %.2f of requests and %.2f of shards", test, imbalance,
			cluster.getCellLedShare(getRequestRate), cluster.getCellLedShare(getUnit))
		assert.Less(t, imbalance, 1.2)
		assert.Greater(t, cluster.getCellLedShare(getRequestRate), 0.85)
	}
}
