package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

// interruptionCount moments are spread over the duration of an undisturbed commit.
const interruptionCount = 24

// TestCrossShardPurgeAppliesOnceWhereverItIsInterrupted purges three shards and puts a row in
// each side of every possible split.
func TestCrossShardPurgeAppliesOnceWhereverItIsInterrupted(t *testing.T) {
	newKeys := []string{"a2", "e2", "h2", "m2", "x2"}
	splitAt := func(key string) func(*testCluster, *testNode, identity.ShardID) {
		return func(_ *testCluster, leader *testNode, shardID identity.ShardID) {
			leader.process.Post(func() {
				leader.Store.Split(shardID, [][]byte{[]byte(key)}, []identity.ShardID{1000}, func(*pb.Error) {})
			})
		}
	}
	kill := func(_ *testCluster, leader *testNode, _ identity.ShardID) { leader.process.Kill() }
	pause := func(cluster *testCluster, leader *testNode, _ identity.ShardID) {
		leader.process.Pause()
		cluster.world.Schedule(800*time.Millisecond, leader.process.Resume)
	}
	for _, test := range []struct {
		name, key string
		interrupt func(*testCluster, *testNode, identity.ShardID)
	}{
		{"kill the home", "a", kill}, {"kill a participant", "h", kill}, {"pause the home", "a", pause},
		{"split off the home key", "a", splitAt("a")}, {"split the home", "a", splitAt("c")}, {"split a participant", "h", splitAt("k")},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for moment := range interruptionCount {
				cluster := startCluster(t, uint64(moment), "g", "p")
				leader, shardID := cluster.findLeader(test.key)
				entry, startTime := cluster.getNextNode(leader), cluster.world.GetMonotonicTime()
				cutoff := cluster.requireSuccess(entry, newPuts("a1", "e1", "h1", "m1", "x1")).Write.CommitTimestamp
				commitDuration := cluster.world.GetMonotonicTime() - startTime

				request := newPuts(newKeys...)
				request.Write.Id, request.Write.Cutoff = cluster.newRequestID(), cutoff
				request.Write.RangeDeletes = []*pb.Span{{Start: []byte("a"), End: []byte("z")}}
				waitForFirst := cluster.startRequest(entry, request)
				cluster.world.RunFor(commitDuration * time.Duration(moment) / (interruptionCount - 4))
				test.interrupt(cluster, leader, shardID)

				// A retry is acknowledged only when every participant has logged the commit.
				retried := cluster.requireSuccess(entry, request).Write
				for _, key := range newKeys {
					require.GreaterOrEqual(t, cluster.requireSuccess(entry, newCutoffRequest(key, key+"+")).GetTimestamp.Timestamp, retried.CommitTimestamp)
				}
				require.Equal(t, retried.CommitTimestamp, waitForFirst().Write.GetCommitTimestamp())
				expected := map[string]uint64{}
				for _, key := range newKeys {
					expected[key] = retried.CommitTimestamp
				}
				require.Equal(t, expected, cluster.scanTimestamps(entry), "moment %d", moment)
				cluster.world.RunFor(2 * time.Second)
				require.Zero(t, entry.Coordinator.GetStats().ActiveCrossShardCount)
			}
		})
	}
}

func TestPrepareAfterTheDecisionIsDiscarded(t *testing.T) {
	cluster := startCluster(t, 1, "g")
	request := newPuts("a", "h")
	request.Write.Id = cluster.newRequestID()
	entry := cluster.nodes[0]
	cluster.requireSuccess(entry, request)
	cluster.requireSuccess(entry, &pb.Request{Write: &pb.WriteRequest{RangeDeletes: []*pb.Span{newUnboundedSpan()}}})

	participant, shardID := cluster.findLeader("h")
	duplicate := &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: shardpb.NewPrepare(request.Write, keyspan.Span{Start: []byte("g")})}}
	duplicate.GetPrepare().PendingTimestamp = request.Write.Id.Timestamp
	isPrepared := false
	participant.process.Post(func() {
		participant.Store.Propose(shardID, duplicate, func(result shard.Result) { isPrepared = result.Error == nil })
	})
	cluster.waitUntil(func() bool { return isPrepared })
	require.Empty(t, cluster.scanTimestamps(entry))
	require.EqualValues(t, 1, participant.Coordinator.GetStats().DecisionQueryCount)
}

func TestCutoffNeedsAMajorityButNoLeader(t *testing.T) {
	cluster := startCluster(t, 1)
	leader, _ := cluster.findLeader("k")
	lagging := cluster.getNextNode(leader)
	cluster.world.SetBlocked(leader.id, lagging.id, true)
	leader.process.SetClockOffset(200 * time.Millisecond) // The voters' clocks do not cover the write.
	commit := cluster.requireSuccess(leader, newPuts("k")).Write.CommitTimestamp
	leader.process.Pause()
	startTime := cluster.world.GetMonotonicTime()
	require.LessOrEqual(t, commit, cluster.requireSuccess(lagging, newCutoffRequest("a", "z")).GetTimestamp.Timestamp)
	require.Less(t, cluster.world.GetMonotonicTime()-startTime, 50*time.Millisecond, "simulated time")

	second := cluster.getNextNode(lagging)
	second.process.Kill()
	cluster.getNextNode(second).process.Kill()
	failure := cluster.startRequest(lagging, newCutoffRequest("a", "z"))().Error
	require.Equal(t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, failure.GetCode())
	require.Contains(t, failure.Message, "but 2 answered")
}

func TestWriteAfterTheCutoffIsAboveItDespiteSkew(t *testing.T) {
	cluster := startCluster(t, 1, "g")
	ahead, _ := cluster.findLeader("a")
	behind, _ := cluster.findLeader("h")
	require.NotSame(t, ahead, behind)
	entry := cluster.getNextNode(behind)
	if entry == ahead {
		entry = cluster.getNextNode(ahead)
	}
	// Only the coordinator can carry the higher clock to the other leader.
	for _, other := range cluster.nodes {
		cluster.world.SetBlocked(other.id, behind.id, other != entry)
	}
	ahead.process.SetClockOffset(200 * time.Millisecond)
	commit := cluster.requireSuccess(ahead, newPuts("a")).Write.CommitTimestamp
	cutoff := cluster.requireSuccess(entry, newCutoffRequest("a", "z")).GetTimestamp.Timestamp
	require.GreaterOrEqual(t, cutoff, commit)
	waitForPut := cluster.startRequest(behind, newPuts("h"))
	cluster.world.RunFor(time.Millisecond)
	cluster.world.Heal()
	require.Greater(t, waitForPut().Write.GetCommitTimestamp(), cutoff)
}

func TestRetryWithoutACutoffReturnsTheFirstOne(t *testing.T) {
	cluster := startCluster(t, 1, "g")
	entry := cluster.nodes[0]
	purge := &pb.Request{Write: &pb.WriteRequest{Id: cluster.newRequestID(), RangeDeletes: []*pb.Span{newUnboundedSpan()}}}
	first := cluster.requireSuccess(entry, purge).Write
	cluster.requireSuccess(entry, newPuts("a", "h"))
	require.Equal(t, first.String(), cluster.requireSuccess(cluster.nodes[1], purge).Write.String())
	require.Len(t, cluster.scanTimestamps(entry), 2)
}

func TestPurgeAndScanOfManyShards(t *testing.T) {
	const shardCount = 1200 // More than one fan-out visits at a time.
	keys := make([]string, shardCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("%05d", index)
	}
	cluster := startCluster(t, 1, keys[1:]...)
	entry := cluster.nodes[0]
	cluster.requireSuccess(entry, newPuts(keys...))
	require.Len(t, cluster.scanTimestamps(entry), shardCount)
	cluster.requireSuccess(entry, &pb.Request{Write: &pb.WriteRequest{RangeDeletes: []*pb.Span{{Start: []byte(keys[1]), UnboundedEnd: true}}, Purge: &pb.PurgeOptions{AllowLarge: true}}})
	require.Len(t, cluster.scanTimestamps(entry), 1)
}

// TestLargeWriteOutlastsTheUsualTimeouts has a disk on which each step takes longer than a small
// write's prepare may.
func TestLargeWriteOutlastsTheUsualTimeouts(t *testing.T) {
	cluster := startCluster(t, 1, "g")
	for _, slow := range cluster.nodes {
		slow.process.SetTaskLatency(env.TaskApply, simenv.Latency{Min: 3500 * time.Millisecond, Max: 3500 * time.Millisecond})
	}
	request := newPuts("a", "h", "i", "j")
	for _, mutation := range request.Write.Mutations[1:] {
		mutation.Value = make([]byte, pb.MaxValueBytes)
	}
	cluster.requireSuccess(cluster.nodes[0], request)
	for _, each := range cluster.nodes {
		require.Zero(t, each.Coordinator.GetStats().AbortCount)
	}
}

func TestRetriesForAnUnavailableParticipantDoNotBlockReads(t *testing.T) {
	cluster := startCluster(t, 1, "g")
	home, _ := cluster.findLeader("a")
	_, participantID := cluster.findLeader("h")
	cluster.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, err := replica.DecodeMessage(payload)
		return channel != transport.ChannelReplica || err != nil || message.Shard != participantID
	})
	waitForWrite := cluster.startRequest(home, newPuts("a", "h"))
	cluster.waitUntil(func() bool { return home.Coordinator.GetStats().AbortCount > 0 })
	for range 10 {
		cluster.world.RunFor(70 * time.Millisecond)
		startTime := cluster.world.GetMonotonicTime()
		require.Nil(t, cluster.requireSuccess(home, &pb.Request{Get: &pb.GetRequest{Key: []byte("a")}}).Get.Row)
		require.Less(t, cluster.world.GetMonotonicTime()-startTime, 50*time.Millisecond, "simulated time")
	}
	cluster.world.SetFilter(nil)
	commit := waitForWrite().Write.GetCommitTimestamp()
	require.Equal(t, map[string]uint64{"a": commit, "h": commit}, cluster.scanTimestamps(home))
}
