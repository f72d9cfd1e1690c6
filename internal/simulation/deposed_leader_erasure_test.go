package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A deposed leader logs a write with a timestamp above the purge of its successor's copy.
func TestEntryOfADeposedLeaderDelaysTheErasureReport(t *testing.T) {
	configure := func(parameters *parameters) { shortenHistory(parameters); parameters.budgets.SegmentBytes = 1 << 20 }
	runScenario(t, configure, func(scenario *scenario) {
		deposed, write := scenario.listVoters()[0], scenario.makePut(1)
		scenario.isolateMachines(deposed)
		deposed.process.Pause()
		require.Nil(scenario.t, scenario.tryWrite(write))
		commit := scenario.purgeAll()
		scenario.runFor(scenario.erasureDeadline)
		deposed.process.Resume()
		scenario.runFor(200 * time.Millisecond) // It starts a new log segment.
		command := &shardpb.Command{Kind: &shardpb.Command_Write{Write: &pb.WriteRequest{Id: write.Id, Mutations: write.Mutations}}}
		deposed.process.Post(func() { deposed.node.Store.Propose(firstShard, command, func(shard.Result) {}) })
		scenario.runFor(100 * time.Millisecond)
		require.Positive(scenario.t, deposed.countValue(write.Mutations[0].Value))
		scenario.world.Heal()
		scenario.waitUntilErased(commit)
	})
}
