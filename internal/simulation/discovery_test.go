package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestNodeWithCorruptCacheFindsDirectoryAfterFoundersAreReplaced(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.machineCount = 10 }, func(scenario *scenario) {
		remaining, gateway := scenario.machines[0], scenario.machines[9]
		moveReplica := func(id identity.ShardID, source, target *machine) {
			request := &pb.MoveReplicaRequest{ShardId: uint64(id), FromNodeId: uint32(source.id), ToNodeId: uint32(target.id)}
			require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
				gateway.process.Post(func() { gateway.node.Directory.MoveReplica(request, done) })
			}))
			scenario.runFor(5 * time.Second)
			require.Nil(scenario.t, scenario.findShard(id).descriptor.FindReplica(source.id))
		}
		moveReplica(identity.DirectoryShardID, remaining, scenario.machines[5])
		for index := 1; index < 5; index++ {
			moveReplica(identity.DirectoryShardID, scenario.machines[index], scenario.machines[5+index])
			moveReplica(firstShard, scenario.machines[index], scenario.machines[5+index])
			scenario.machines[index].kill(forever)
		}
		remaining.kill(time.Second)
		scenario.runFor(time.Millisecond)
		require.True(scenario.t, remaining.disk.Corrupt(dataDirectory+"/directory-cache", 40))
		scenario.runFor(2 * time.Second)
		scenario.runUntil(remaining.node.Directory.IsSynced, 2*time.Minute)
		require.True(scenario.t, remaining.node.Directory.IsSynced())
	})
}
