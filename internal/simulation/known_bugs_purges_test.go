package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// Each node lacks the link to another one, so no leader reaches all replicas. Every node reaches a quorum.
func TestPurgeIsErasedAlthoughNoVoterReachesAllReplicas(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, shortenHistory)
	scenario.transferLeader(identity.DirectoryShardID, scenario.machines[0])
	put := scenario.makePut(1)
	require.Nil(t, scenario.tryWrite(put))
	scenario.runFor(time.Second)
	for _, link := range [][2]int{{0, 1}, {2, 3}, {3, 4}} {
		scenario.cutLink(scenario.machines[link[0]], scenario.machines[link[1]])
	}
	scenario.runFor(5 * time.Second)
	receipt := scenario.purgeKeys(1, 2)
	scenario.runFor(scenario.erasureDeadline)
	assert.Zero(knownbug.ExpectFailure(t, "several-cut-links"), scenario.countNodesWithValue(put))
	scenario.world.Heal()
	scenario.requireErasure(receipt)
}

func TestPreparedWriteWithoutItsHomeShardHoldsBackNoGCThreshold(t *testing.T) {
	t.Parallel()
	const participantShard = firstShard + 1
	for name, hasPreparedWrite := range map[string]bool{"no prepared write": false, "prepared write": true} {
		t.Run(name, func(t *testing.T) {
			scenario := startScenario(t, 0, func(parameters *parameters) { shortenHistory(parameters); parameters.shardCount = 2 })
			participant, gateway := scenario.machines[2], scenario.machines[4]
			scenario.transferLeader(firstShard, scenario.machines[1])
			scenario.transferLeader(participantShard, participant)
			put := scenario.makePut(9)
			require.Nil(t, scenario.tryWrite(put))
			var expectation assert.TestingT = t
			if hasPreparedWrite {
				expectation = knownbug.ExpectFailure(t, "prepared-write-delays-erasure")
				isPrepareSent := false
				scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
					isPrepareSent = isPrepareSent || request.Command.GetPrepare() != nil
					return false
				})
				gateway.process.Post(func() {
					write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1)}, {Key: makeKey(8)}}}
					gateway.node.Serve(&pb.Request{Write: write}, func(*pb.Response) {})
				})
				require.True(t, scenario.runUntil(func() bool { return isPrepareSent }, time.Second))
			}
			scenario.dropShardMessages(firstShard)
			scenario.runFor(time.Second)
			receipt := scenario.purgeKeys(9, 10)
			scenario.runFor(scenario.erasureDeadline)
			assert.GreaterOrEqual(expectation, uint64(participant.findReplica(participantShard).GetState().GCThreshold), receipt.CommitTimestamp)
			scenario.world.SetFilter(nil)
			scenario.requireErasure(receipt)
		})
	}
}
