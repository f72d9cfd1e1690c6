package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// An idle leader asks a quorum before it logs a write. The answers arrive long after another leader has
// committed a retry and a purge, so the write is logged again with a timestamp above the purge's.
func TestWriteThatADeposedLeaderLogsLateDelaysTheErasureReport(t *testing.T) {
	configure := func(parameters *parameters) { shortenHistory(parameters); parameters.budgets.SegmentBytes = 1 << 20 }
	runScenario(t, configure, func(scenario *scenario) {
		scenario.putKey(2, 1) // The client learns the leader.
		deposed, write := scenario.listVoters()[0], scenario.makePut(1)
		getLastIndex := func() uint64 { return scenario.findShard(firstShard).infos[deposed.id].LastIndex }
		for previousIndex := uint64(0); previousIndex != getLastIndex(); scenario.runFor(50 * time.Millisecond) {
			previousIndex = getLastIndex()
		}
		resumeTime := scenario.getTime() + scenario.erasureDeadline + 3*time.Second
		removeInterceptor := scenario.world.AddInterceptor(
			func(from, to identity.NodeID, channel transport.Channel, payload []byte) (delay time.Duration, isDropped bool) {
				message, _ := replica.DecodeMessage(payload)
				if channel == transport.ChannelReplica && message.Kind == replica.KindConfirmReply && to == deposed.id {
					deposed.process.Pause()
					return resumeTime + 200*time.Millisecond - scenario.getTime(), false // It starts a new log segment first.
				}
				isQuestion := channel == transport.ChannelReplica && message.Kind == replica.KindConfirm
				return 0, to == deposed.id || from == deposed.id && !isQuestion
			})
		require.Nil(scenario.t, scenario.tryWrite(write))
		require.Zero(scenario.t, deposed.countValue(write.Mutations[0].Value))
		commit := scenario.purgeAll()
		scenario.runFor(resumeTime - scenario.getTime())
		deposed.process.Resume()
		scenario.runFor(300 * time.Millisecond)
		require.Positive(scenario.t, deposed.countValue(write.Mutations[0].Value))
		removeInterceptor()
		scenario.waitUntilErased(commit)
	})
}
