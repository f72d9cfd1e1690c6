package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

func TestAbsentNodeDelaysNoReceiptOfAMergedShardThatItNeverHeld(t *testing.T) {
	t.Parallel()
	isErasedDuringAbsence := func(mergesShards bool) bool {
		scenario := startScenario(t, 1, func(parameters *parameters) {
			shortenHistory(parameters)
			addSixthMachine(parameters)
			addSecondShard(parameters)
		})
		scenario.runFor(scenario.erasureDeadline)
		scenario.putKey(8, 1)
		if mergesShards {
			require.Nil(t, scenario.tryMerge())
		}
		scenario.machines[founderCount].kill(forever)
		return scenario.isErasedAfter(scenario.purgeKeys(8, 9), 3*scenario.erasureDeadline)
	}
	require.True(t, isErasedDuringAbsence(false))
	assert.True(knownbug.ExpectFailure(t, "absent-node-delays-other-receipts"), isErasedDuringAbsence(true))
}

// The test chooses the split key, as a split by size does among the rows of many receipts.
func TestBoundOfASystemShardLeavesWithTheReceiptThatItNames(t *testing.T) {
	t.Parallel()
	const name = "erase-customer-4711"
	scenario := startScenario(t, 1, configureAutomaticMerges)
	gateway, nameKey := scenario.machines[0], string(receipt.NameRow.MakeKey(name))
	scenario.servePurge(gateway, scenario.makePurge(name, 1))
	scenario.runFor(time.Second)
	require.NotNil(t, scenario.getDirectoryRow(gateway, nameKey))
	scenario.splitAtSystemKeys(gateway, identity.DirectoryEndKey, nameKey)
	scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: 1})
	scenario.runFor(10 * scenario.erasureDeadline)
	require.Nil(t, scenario.getDirectoryRow(gateway, nameKey))
	assert.False(t, slices.ContainsFunc(gateway.node.SystemRoutes.List(keyspan.Span{}), func(route *pb.Route) bool {
		return bytes.Contains(route.Shard.Start, []byte(name))
	}))
	assert.Zero(t, scenario.countKey([]byte(name)))
}
