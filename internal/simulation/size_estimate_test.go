package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestSizeCheckRefusesAPurgeThatItCannotDecide(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 1)
	gateway := scenario.machines[4]
	putRows := func(keyIndex, rowCount, valueBytes int) (commit uint64) {
		for row := range rowCount {
			put := &pb.Mutation{Key: fmt.Appendf(makeKey(keyIndex), "/%d", row), Value: make([]byte, valueBytes)}
			response := scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{put}})
			require.Nil(t, response.Error)
			commit = response.Write.CommitTimestamp
			scenario.runFor(50 * time.Millisecond)
		}
		return commit
	}
	purgeRows := func(cutoff uint64, allowsLarge bool, pageLatency time.Duration) *pb.Error {
		for _, member := range scenario.machines {
			member.process.SetTaskLatency(env.TaskInspect, simenv.Latency{Min: pageLatency, Max: pageLatency})
		}
		write := scenario.makePurge("")
		write.RangeDeletes, write.Cutoff, write.Purge.AllowLarge = []*pb.Span{pb.NewSpan(keyspan.FromPrefix(makeKey(8)))}, cutoff, allowsLarge
		return scenario.serveWrite(gateway, write).Error
	}
	// The hold keeps 30 pages of purged rows in the tables, beside one small row.
	require.Nil(t, scenario.tryCreateHold(gateway, "case", nil))
	require.Nil(t, purgeRows(putRows(8, 120, 256<<10), true, time.Millisecond))
	cutoff := putRows(8, 1, 1)
	scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{MaxBytes: 1000})

	failure := purgeRows(cutoff, false, 200*time.Millisecond)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
	require.Regexp(t, "could not decide within 4s .*--allow-large", failure.Message)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, purgeRows(cutoff, false, 900*time.Millisecond).GetCode(), "busy workers")
	require.Nil(t, purgeRows(cutoff, false, time.Millisecond))
}
