package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// makeLargePurge returns a purge by user of the first key, and of 17 spans with long bounds after the key keyIndex.
func (scenario *scenario) makeLargePurge(user string, keyIndex int) *pb.WriteRequest {
	write := scenario.makePurge("", 0)
	write.Purge.Principal, write.Cutoff = user, write.Id.Timestamp-uint64(time.Second)
	for index := range 17 {
		key := fmt.Appendf(makeKey(keyIndex), "/%x/%d/%04000d", write.Id.ClientId, index, 0)
		write.RangeDeletes = append(write.RangeDeletes, pb.NewSpan(keyspan.FromKey(key)))
	}
	return write
}

// runFullBudgetScenario gives script a shard whose tombstone budget the user acme has filled. keyIndex is in the home shard, and then in a participant.
func runFullBudgetScenario(t *testing.T, script func(scenario *scenario, gateway *machine, keyIndex int)) {
	t.Parallel()
	for _, keyIndex := range []int{1, 8} {
		t.Run(fmt.Sprint("key ", keyIndex), func(t *testing.T) {
			scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.budgets.TombstoneBytes = 2, 64 })
			gateway := scenario.machines[0]
			for _, name := range []string{"acme", "beta"} {
				require.Nil(t, scenario.runOnGate(gateway, (&user{name: name}).grantRole))
			}
			require.Nil(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles))
			require.Nil(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("acme", keyIndex)))
			script(scenario, gateway, keyIndex)
			require.NoError(t, scenario.failure)
		})
	}
}

// serveAndMeasure serves write, and waits until the stores have measured its tombstones.
func (scenario *scenario) serveAndMeasure(gateway *machine, write *pb.WriteRequest) *pb.Error {
	failure := scenario.serveWrite(gateway, write).Error
	scenario.runFor(500 * time.Millisecond)
	return failure
}

func TestPreviewRefusesAPurgeThatExceedsTheTombstoneBudget(t *testing.T) {
	runFullBudgetScenario(t, func(scenario *scenario, gateway *machine, keyIndex int) {
		write := scenario.makeLargePurge("acme", keyIndex)
		_, failure := scenario.previewPurge(gateway, write)
		require.ErrorContains(scenario.t, scenario.serveWrite(gateway, write).Error, "range deletes, above the limit of 16")
		require.ErrorContains(scenario.t, failure, "range deletes, above the limit of 16")
	})
}

func TestLargePurgesOfOneUserDoNotBlockThoseOfAnother(t *testing.T) {
	runFullBudgetScenario(t, func(scenario *scenario, gateway *machine, keyIndex int) {
		t, write := scenario.t, scenario.makeLargePurge("beta", keyIndex)
		require.NotNil(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("acme", keyIndex)))
		_, failure := scenario.previewPurge(gateway, write)
		require.Nil(t, failure)
		require.Nil(t, scenario.serveAndMeasure(gateway, write))
		require.ErrorContains(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("beta", keyIndex)), "this user's large purges")
	})
}
