package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

func TestSeedsRollBackAndFinalize(t *testing.T) {
	t.Parallel()
	counts := Counts{}
	for seed := range uint64(300) {
		if hasUpgrade(seed) {
			counts.Add(runSeeds(t, Options{Seed: seed, Faults: []Fault{FaultReset}}, 1))
		}
	}
	for _, name := range []string{"upgrade: raises", "upgrade: rollbacks", "upgrade: refused rollbacks", "upgrade: finalizations under faults", "checked: upgrades"} {
		require.Positive(t, counts[name], name)
	}
}

func TestCommandBeforeItsGateFailsTheRun(t *testing.T) {
	cluster := newCluster(Options{Seed: 1, ClusterVersion: uint32(version.ShardMerges) - 1})
	cluster.startMachines()
	cluster.runFor(5 * time.Second)
	for _, running := range cluster.listRunning() {
		for _, local := range running.node.Store.AppendReplicas(nil) {
			command := &shardpb.Command{Kind: &shardpb.Command_MergeStep{MergeStep: &shardpb.MergeStep{}}}
			running.process.Post(func() { local.Propose(command, func(result shard.Result) { require.NotNil(t, result.Error) }) })
		}
	}
	cluster.runFor(time.Second)
	require.ErrorContains(t, cluster.failure, "Command.merge_step needs cluster version 2, actual 1")
	require.ErrorContains(t, cluster.failure, "untested gate")
}
