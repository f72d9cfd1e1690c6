package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
)

// The returning node's shard ends at a split that was given up. The shard splits again while that node installs its wider snapshot.
func TestNewChildWaitsForTheSnapshotThatWidensItsParent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runScript(t, seed, func(parameters *parameters) { parameters.givesUpEntries = true }, func(scenario *scenario) {
				returning := scenario.machines[founderCount-1]
				scenario.putKey(1, 1)
				scenario.giveUp(func() { scenario.splitAt(2) }, []*machine{returning}, scenario.machines[:founderCount-1])
				returning.scheduleStart(0)
				require.True(t, scenario.runUntil(func() bool { return returning.node != nil }, time.Second))
				returning.process.SetTaskLatency(env.TaskFlush, simenv.Latency{Min: time.Millisecond, Max: time.Second})
				require.True(t, scenario.runUntil(func() bool {
					for _, state := range returning.node.Store.ListIncomingSnapshots() {
						if state.Descriptor.GetShardID() == firstShard {
							return true
						}
					}
					return false
				}, time.Minute))
				scenario.splitAt(9)
				scenario.runFor(10 * time.Second)
				require.NoError(t, scenario.findProblem())
			})
		})
	}
}
