package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/transport"
)

func newFirstRowScan(isReverse bool) *pb.Request {
	request := newFullScan(0)
	request.Scan.Limit, request.Scan.Reverse = 1, isReverse
	return request
}

func TestNewestPageOfManyShardsNeedsNoEntryAndFewCalls(t *testing.T) {
	const shardCount, pageCount = 10, 20
	runScenario(t, func(parameters *parameters) { parameters.shardCount = shardCount }, func(scenario *scenario) {
		gateway, floorCallCount, checkCount, otherCallCount := scenario.machines[0], 0, 0, 0
		require.Nil(scenario.t, scenario.serveOnGateway(gateway, newFullScan(0)).Error)
		scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if request := decodeShardRequest(channel, payload); request.GetGetReadTimestamp() || request.GetReachTimestamp() != 0 {
				otherCallCount++
			} else if request.GetCheckUnchanged() != nil {
				checkCount++
			} else if isFloorRequest(channel, payload) {
				floorCallCount++
			}
			return 0, false
		})
		sumLastIndexes := func() (sum uint64) {
			for index := range identity.ShardID(shardCount - 1) {
				sum += gateway.findReplica(firstShard + index).Inspect().LastIndex
			}
			return sum
		}
		scenario.runFor(5 * time.Second) // New shards log their policies.
		expected := sumLastIndexes()
		for range pageCount {
			scenario.putKey(shardCount-1, 1)
			require.EqualValues(scenario.t, 1, scenario.serveOnGateway(gateway, newFirstRowScan(true)).Scan.GetRowCount())
			require.EqualValues(scenario.t, 1, scenario.serveOnGateway(gateway, newFirstRowScan(false)).Scan.GetRowCount())
		}
		scenario.runFor(200 * time.Millisecond)
		require.Equal(scenario.t, expected, sumLastIndexes())
		require.Zero(scenario.t, otherCallCount)
		require.LessOrEqual(scenario.t, checkCount, 2*pageCount*shardCount)
		require.LessOrEqual(scenario.t, floorCallCount, (2*pageCount+2)*(founderCount-1)) // A first floor needs a sync, and a second step.
	})
}

// The first page is on the shard with the slow clock.
func TestScanCoversAWriteOfAnUnreadShardThatIsAhead(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		scenario.separateClocks()
		scenario.servePut(scenario.participant, participantKeyIndex)
		commit := scenario.servePut(scenario.home, homeKeyIndex)
		timestamp := scenario.serveOnGateway(scenario.participant, newFirstRowScan(true)).Scan.GetReadTimestamp()
		require.GreaterOrEqual(scenario.t, timestamp, commit)
		require.Greater(scenario.t, scenario.servePut(scenario.participant, participantKeyIndex), timestamp)
	})
}

func TestScanCoversAnAcknowledgedWriteThatIsStillPrepared(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		scenario.splitParticipant()
		removeDrop := scenario.dropOrders()
		scenario.requireAnswer(scenario.startCall(scenario.home, newCrossShardPut("value")), time.Second)
		scan := scenario.startCall(scenario.participant, &pb.Request{Scan: &pb.ScanRequest{Span: makeKeySpan(participantKeyIndex, 20)}})
		scenario.runFor(100 * time.Millisecond)
		removeDrop()
		require.EqualValues(scenario.t, 1, scenario.requireAnswer(scan, 20*time.Second).Scan.RowCount)
	})
}

// splitParticipant moves the keys above participantKeyIndex to a third shard, which the last machine leads.
func (scenario commitScenario) splitParticipant() {
	const thirdShard = 100
	scenario.participant.process.Post(func() {
		keys := [][]byte{makeKey(participantKeyIndex + 1)}
		scenario.participant.node.Store.Split(participantShard, keys, []identity.ShardID{thirdShard}, func(*pb.Error) {})
	})
	scenario.runFor(time.Second)
	scenario.transferLeader(thirdShard, scenario.machines[4])
	scenario.runFor(2 * time.Second)
}

// A home shard outside the scan's span need not hear the floor, and can commit the write just above the Prepare.
func TestReadBoundsCoverAnUncommittedPrepare(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		scenario.dropShardMessages(participantShard)
		write := scenario.startCall(scenario.home, newCrossShardPut("value"))
		scenario.runFor(10 * time.Millisecond)
		_, lastChange := scenario.participant.findReplica(participantShard).GetReadBounds(keyspan.Span{})
		scenario.world.SetFilter(nil)
		require.LessOrEqual(scenario.t, scenario.requireAnswer(write, 3*time.Second).Write.CommitTimestamp, uint64(lastChange))
	})
}
