package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// startGet sends a latest read of key 1, and runs the cluster for 5 ms.
func (scenario *scenario) startGet() {
	scenario.client.runRead(&pb.Request{Get: &pb.GetRequest{Key: makeKey(1)}}, func(*pb.Error) {})
	scenario.runFor(5 * time.Millisecond)
}

// delayConfirmReplies starts a latest read and withholds the replies that confirm it until deliver runs.
func (scenario *scenario) delayConfirmReplies() (deliver func()) {
	isConfirmReply := func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, err := replica.DecodeMessage(payload)
		return channel == transport.ChannelReplica && err == nil &&
			(message.Kind == replica.KindNodeConfirmReply || message.Shard == firstShard && message.Kind == replica.KindConfirmReply)
	}
	var sends []func()
	scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		if !isConfirmReply(from, to, channel, payload) {
			return true
		}
		sender := scenario.findMachine(from)
		sends = append(sends, func() { sender.process.Post(func() { sender.transport.Send(to, channel, payload) }) })
		return false
	})
	scenario.startGet()
	scenario.world.SetFilter(nil)
	return func() {
		scenario.world.SetFilter(isConfirmReply)
		scenario.world.Heal()
		for _, send := range sends {
			send()
		}
		scenario.runFor(10 * time.Millisecond)
	}
}

// deposeLeader isolates and pauses minority, which starts with the leader, and overwrites key 1.
func (scenario *scenario) deposeLeader(minority ...*machine) (readFromBoth func()) {
	scenario.isolateMachines(minority...)
	for _, paused := range minority {
		paused.process.Pause()
	}
	scenario.runFor(time.Second)
	scenario.putKey(1, 1)
	return func() {
		scenario.readFromRivalLeaders(makeKey(1))
		for _, paused := range minority {
			paused.process.Resume()
		}
		scenario.runFor(5 * time.Millisecond)
	}
}

func TestLatestReadIsNotConfirmedByAnEarlierRound(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		deliver := scenario.delayConfirmReplies()
		scenario.deposeLeader(scenario.listVoters()[0])()
		deliver()
	})
}

func TestLatestReadIsNotConfirmedByAnEarlierTerm(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters, deliver := scenario.listVoters(), scenario.delayConfirmReplies()
		scenario.transferLeader(firstShard, voters[1])
		scenario.transferLeader(firstShard, voters[0])
		scenario.deposeLeader(voters[0])()
		deliver()
	})
}

func TestLatestReadIsNotConfirmedByAMinority(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		scenario.deposeLeader(scenario.listVoters()[:2]...)()
		scenario.runFor(time.Second)
	})
}

func TestLatestReadIsNotConfirmedByAnOldDisk(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		oldDisk := voters[2].disk.Clone()
		readFromBoth := scenario.deposeLeader(voters[:2]...)
		voters[2].kill(time.Millisecond)
		voters[2].disk = oldDisk
		scenario.isolateMachines(voters[:3]...)
		scenario.runFor(20 * time.Millisecond)
		readFromBoth()
		scenario.runFor(time.Second)
	})
}

func TestOldDiskDoesNotCountTowardsACutoff(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.leaveMajorityWithOldDisk()
		var response *pb.Response
		request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{pb.NewSpan(keyspan.Span{})}}}
		scenario.client.sendAttempt(voters[3], request, func(result *pb.Response) { response = result })
		scenario.runFor(2 * time.Second)
		if response.Error == nil {
			require.GreaterOrEqual(scenario.t, response.GetTimestamp.Timestamp, scenario.history.acknowledged[0].Commit)
		}
	})
}
