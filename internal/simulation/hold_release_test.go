package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

func TestReleasedHoldEndsAtOnceAfterARollingRestart(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = 40*time.Second, 200*time.Second
	})
	scenario.putKey(1, 1)
	heldTimestamp := scenario.holdLatestWrite(time.Hour)
	scenario.purgeKeys(1, 2)
	scenario.runFor(scenario.erasureDeadline)
	for _, restarted := range scenario.machines {
		restarted.kill(time.Millisecond)
		scenario.runFor(2 * time.Second)
	}
	require.Nil(t, scenario.tryGet(1, heldTimestamp))
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("export", done) }))
	scenario.runFor(5 * time.Second)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, scenario.tryGet(1, heldTimestamp+hlc.Timestamp(time.Minute)).GetCode())
	require.NoError(t, scenario.finish().Err)
}
