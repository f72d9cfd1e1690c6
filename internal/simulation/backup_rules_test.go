package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
