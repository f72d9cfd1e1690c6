package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The ledger's writer surveys a shard without seals, and lists them during the life of one. No survey sees that seal.
func TestLedgerOmitsASealThatExistedOnlyBetweenTwoSurveys(t *testing.T) {
	for _, keyIndex := range []int{1, 8} { // No request to the writer's own node is dropped.
		source := startBackupCluster(t, 1, map[string][]byte{}, time.Time{})
		source.createBackup()
		dropsSeals, isListingPolicies := true, false
		source.setRetention(keyIndex, keyIndex+1, 0)
		source.runFor(time.Second)
		source.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return request.ListSeals != nil })
		source.setRetention(keyIndex, keyIndex+1, time.Hour)
		source.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			isListingPolicies = isListingPolicies || request.ListRetention != nil
			return dropsSeals && request.ListSeals != nil || request.ListRetention != nil
		})
		source.runFor(200 * time.Millisecond)
		source.requireSealChange(makeKeySpan(keyIndex, keyIndex+1), false)
		dropsSeals = false
		source.runUntil(func() bool { return isListingPolicies }, 5*time.Second)
		source.requireSealChange(makeKeySpan(keyIndex, keyIndex+1), true)
		source.world.SetFilter(nil)
		source.runFor(10 * time.Second)
		rules := source.readRepository(source.store.Files).ListRules(keyspan.Span{})
		require.Empty(t, rules.Seals)
		require.Len(t, rules.Policies, 1)
	}
}

func (cluster *backupCluster) listLedgerKeepSeconds() (keepSeconds []uint64) {
	for _, policy := range cluster.readRepository(cluster.store.Files).ListRules(keyspan.Span{}).Policies {
		keepSeconds = append(keepSeconds, policy.KeepSeconds)
	}
	return keepSeconds
}

func TestLedgerHasNoPolicyWithoutItsExemptionInAnUnavailableShard(t *testing.T) {
	source := startSource(t)
	source.createBackup()
	source.failFiles("")
	source.setRetention(8, 9, 0)
	source.setRetention(1, 10, time.Hour)
	source.setRetention(2, 3, time.Minute)
	source.dropShardMessages(firstShard + 1)
	source.runFor(2 * time.Second)
	source.store.InjectError = nil
	source.runFor(3 * time.Second)
	require.Equal(t, []uint64{60}, source.listLedgerKeepSeconds())
	source.world.SetFilter(nil)
	source.runFor(5 * time.Second)
	require.Equal(t, []uint64{3600, 60, 0}, source.listLedgerKeepSeconds())
}

func TestRestoreOfASpanHasNoPolicyOutsideIt(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.setRetention(8, 9, 0)
	source.setRetention(0, 10, time.Hour)
	source.setRetention(1, 5, 20*time.Second)
	source.waitForAllWrites()
	target := source.startNextCluster()
	target.history.retention.changes = []*retentionChange{{span: makeKeySpan(2, 4).GetKeySpan(), keep: 20 * time.Second}}
	target.completeRestore(&pb.RestoreSource{Span: makeKeySpan(2, 4)}, false)
	target.finishRestore()
	target.putKeys(1, 2, 4)
	target.runFor(50 * time.Second)
	require.Len(t, target.scanAllRows(), 2)
}

func TestRestoreWithAnOldLedgerIsRefusedOrRunsNoPolicyUntilItIsFinished(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.setRetention(0, 10, 20*time.Second)
	source.waitForAllWrites()
	source.failFiles("segments/")
	source.setRetention(1, 2, 0)
	source.runFor(40 * time.Second)
	target := source.startNextCluster()
	target.history.retention.changes = source.history.retention.changes[:1:1]
	require.ErrorContains(t, target.tryRestore(new(pb.RestoreClusterRequest)), "the ledger only")
	target.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
	target.putKeys(3)
	target.runFor(50 * time.Second)
	require.Len(t, target.scanAllRows(), 2)
	target.setRetention(1, 2, 0)
	target.finishRestore()
	target.runFor(20 * time.Second)
	require.Equal(t, source.scanAllRows(), target.scanAllRows())
}
