package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// On the restored disk, only the shard before the bound lags. Its rewrite outlasts the merge.
func TestRegressedWatermarksKeepNoDeletedBound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		runScript(t, seed, configureAutomaticMerges, func(scenario *scenario) {
			key, restored := scenario.splitAtNewRow(), scenario.machines[founderCount-1]
			scenario.putEveryKey()
			require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", keyspan.Span{End: key}, 0, done) }))
			earlier := scenario.purgeKeys(1, 2)
			scenario.runFor(3 * scenario.erasureDeadline)
			backup := restored.disk.Clone()
			require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
			scenario.runFor(3 * scenario.erasureDeadline)

			receipt := scenario.deleteRow(key)
			scenario.runBrieflyOnCopy(restored, backup)
			restored.scheduleStart(0)
			scenario.runUntil(func() bool { return restored.node != nil }, time.Second)
			restored.process.SetTaskLatency(env.TaskBackground, simenv.Latency{Min: 3 * time.Second, Max: 4 * time.Second})
			require.True(t, scenario.waitUntil(func() bool { return !scenario.hasBound(key) }, scenario.erasureDeadline))
			scenario.requireRestoredDisk(earlier, restored)
			require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, 2*scenario.erasureDeadline))
			require.Zero(t, scenario.countKey(key))
			restored.process.SetTaskLatency(env.TaskBackground, simenv.Latency{})
		})
	}
}
