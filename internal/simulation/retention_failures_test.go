package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// The policy begins in the lost shard, and only one of its two intact shards has checkpointed it.
func TestHalfAppliedPolicyWithABoundInALostShardCanBeSetAgain(t *testing.T) {
	for _, holderKey := range []int{6, 8} {
		t.Run(fmt.Sprint("key ", holderKey), func(t *testing.T) {
			scenario, gateway := startThreeShardsWithOneTable(t)
			scenario.splitAt(8)
			scenario.checkpointAllShards()
			scenario.setRetention(4, 9, time.Hour)
			scenario.runFor(time.Second)
			holderID := gateway.node.Routes.Find(makeKey(holderKey)).Shard.GetShardID()
			for _, holder := range scenario.machines {
				holder.process.Post(func() { holder.node.Store.FindReplica(holderID).RequestCheckpoint() })
			}
			scenario.runFor(time.Second)
			scenario.recoverWithoutMiddleShard(gateway)
			require.Contains(t, scenario.tryFinishRecovery(gateway).GetMessage(), "only some shards")
			scenario.requirePolicyAfterFinish(gateway, 4)
		})
	}
}

func TestShardStaysOverdueWhileItsLeaderChanges(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.budgets.TombstoneBytes, parameters.budgets.MaxTombstoneBytes = 1, 1
		parameters.historyDuration, parameters.erasureDeadline = time.Hour, 2*time.Hour
	})
	scenario.purgeKeys(5, 6)
	scenario.putKey(1, 1)
	dueTime := scenario.getTime() + 10*time.Second
	scenario.setRetention(1, 3, 10*time.Second)
	for index := range 10 {
		scenario.transferLeader(firstShard, scenario.machines[index%len(scenario.machines)])
		scenario.runFor(3 * time.Second)
		if lateness := scenario.getTime() - dueTime; lateness < maxRetentionLag/2 {
			require.Zero(t, scenario.countOverdueShards(), "the row is %v late", lateness)
		} else if lateness > maxRetentionLag+2*time.Second {
			require.Equal(t, 1, scenario.countOverdueShards(), "the row is %v late", lateness)
		}
	}
	scenario.requireVisibleKeys(1)
}

// The take-over is lost as soon as the ledger has its rows and marks, before the first round of its ledger writer.
func TestTakeOverRecordsItsStoppedPolicyWithItsUndo(t *testing.T) {
	source := startSource(t)
	origin := source.putRow()
	policyID := source.setRetention(1, 2, 20*time.Second)
	base := source.createBackup()
	source.runFor(20*time.Second + maxRetentionLag)
	require.Zero(t, source.readRow(0))
	source.waitForLedger()
	target := source.startTarget()
	selected := &pb.RestoreSource{Timestamp: base, UndonePurges: []string{policyID}}
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: selected, TakeOver: true}))
	purgeID := source.readRepository(source.store.Files).receipts[0].GetPurgeID()
	var paths []string
	isMarked := false
	require.True(t, target.runUntil(func() bool {
		if current := slices.Sorted(maps.Keys(target.store.Files)); !slices.Equal(current, paths) {
			paths = current
			isMarked = target.readRepository(target.store.Files).GetMarkedState(purgeID) == pb.PurgeState_PURGE_STATE_UNDONE
		}
		return isMarked
	}, time.Minute))

	next := target.startTarget()
	require.Nil(t, next.tryRestore(&pb.RestoreClusterRequest{}))
	next.waitForRestore()
	require.Equal(t, origin, next.readRow(0))
	next.finishRestore()
	next.runFor(20*time.Second + maxRetentionLag)
	require.Equal(t, origin, next.readRow(0))
}
