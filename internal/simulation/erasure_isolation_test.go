package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A fault elsewhere must not keep the purged rows of a healthy shard on disk.

// startWithNewLeaders gives the two shards new leaders, which have just logged their first entries.
func startWithNewLeaders(t *testing.T) *scenario {
	scenario := startScenario(t, 0, func(parameters *parameters) { shortenHistory(parameters); parameters.shardCount = 2 })
	scenario.transferLeader(firstShard, scenario.machines[1])
	scenario.transferLeader(firstShard+1, scenario.machines[2])
	return scenario
}

func TestShardWithoutAQuorumKeepsNoPurgedRowOfAnotherShard(t *testing.T) {
	t.Parallel()
	scenario := startWithNewLeaders(t)
	put := scenario.makePut(9)
	require.Nil(t, scenario.tryWrite(put))
	scenario.dropShardMessages(firstShard)
	scenario.runFor(time.Second)
	receipt := scenario.purgeKeys(9, 10)
	scenario.runFor(scenario.erasureDeadline)
	assert.Zero(t, scenario.countNodesWithValue(put))
	assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	scenario.world.SetFilter(nil)
	scenario.requireErasure(receipt)
}
