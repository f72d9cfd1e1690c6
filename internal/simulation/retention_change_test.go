package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/transport"
)

func (scenario *scenario) setReceiptRetention(gateway *machine, seconds uint64) {
	_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.PurgeSettings, *pb.Error)) {
		service.ChangeSettings(&pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: seconds}, "", done)
	})
	require.Nil(scenario.t, failure)
}

// runUntilPhase runs until the next time that is phase after a whole second. Each node starts an expiry at whole seconds.
func (scenario *scenario) runUntilPhase(phase time.Duration) {
	scenario.runFor((phase + time.Second - scenario.getTime()%time.Second) % time.Second)
}

// The retention is short only between two periods of the current leader, so only the former one can act on it.
func TestFormerDirectoryLeaderExpiresNoNameByAnOldRetention(t *testing.T) {
	for _, isWriteDelayed := range []bool{false, true} {
		t.Run(fmt.Sprint("isWriteDelayed=", isWriteDelayed), func(t *testing.T) {
			runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
				t, former := scenario.t, scenario.machines[0]
				scenario.transferLeader(identity.DirectoryShardID, former)
				require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("job", 1)).Error)
				scenario.servePut(gateway, 1)
				scenario.eraseKeys(gateway, 2, 9)
				scenario.runFor(10 * time.Second)
				scenario.runUntilPhase(900 * time.Millisecond)
				scenario.setReceiptRetention(former, 1)
				scenario.world.SetFilter(func(from, to identity.NodeID, _ transport.Channel, _ []byte) bool {
					return (from == former.id) == (to == former.id)
				})
				scenario.setReceiptRetention(gateway, 3600)
				scenario.runUntilPhase(100 * time.Millisecond)
				if isWriteDelayed {
					scenario.setReceiptRetention(gateway, 1)
					isSent := false
					scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
						isExpiration := request.IsSystem && len(request.Request.GetWrite().GetRangeDeletes()) > 0
						isSent = isSent || isExpiration
						return isExpiration
					})
					require.True(t, scenario.runUntil(func() bool { return isSent }, time.Second))
					scenario.setReceiptRetention(gateway, 3600)
				} else { // The former leader can read and write rows, but does not learn the setting.
					scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
						return from != former.id && to != former.id || channel == transport.ChannelLiveness ||
							to == former.id && channel == transport.ChannelRPC || decodeShardRequest(channel, payload) != nil
					})
					scenario.runFor(2 * time.Second)
				}
				scenario.world.SetFilter(nil)
				scenario.runFor(10 * time.Second)
				require.True(t, scenario.serveWrite(gateway, scenario.makePurge("job", 1)).Write.GetAlreadyRun())
				require.True(t, scenario.hasRow(gateway, 1))
			})
		})
	}
}
