package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

// slowTransport sends snapshots at bytesPerSecond, and refuses them while queueBytes wait.
type slowTransport struct {
	transport.Transport
	loop                       env.Loop
	bytesPerSecond, queueBytes int
	drainTime                  time.Duration
}

func (network *slowTransport) Send(to identity.NodeID, channel transport.Channel, parts ...[]byte) bool {
	if channel != transport.ChannelSnapshot {
		return network.Transport.Send(to, channel, parts...)
	}
	getDuration := func(byteCount int) time.Duration {
		return time.Duration(byteCount) * time.Second / time.Duration(network.bytesPerSecond)
	}
	now, payload := network.loop.GetMonotonicTime(), bytes.Join(parts, nil)
	if network.drainTime-now >= getDuration(network.queueBytes) {
		return false
	}
	network.drainTime = max(network.drainTime, now) + getDuration(len(payload))
	network.loop.Schedule(network.drainTime-now, func() { network.Transport.Send(to, channel, payload) })
	return true
}

func TestSnapshotsOfLargeValuesAreSentOnce(t *testing.T) {
	for name, test := range map[string]struct{ rateLimit, linkRate, queueBytes, shardCount, rowCount int }{
		"low rate limit": {2 << 20, 1 << 30, 16 << 20, 6, 2},
		"slow link":      {64 << 20, 100 << 10, 16 << 20, 2, 1},
		"short queue":    {64 << 20, 25 << 20, 128 << 10, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestClusterWithMemory(t, 6, 1<<30)
			leader, value := cluster.waitForLeader(), makeIncompressibleValue(pb.MaxValueBytes)
			for index := test.shardCount - 1; index > 0; index-- {
				cluster.splitShard(fmt.Sprint(index), testShardID+identity.ShardID(index))
				cluster.world.RunFor(time.Second)
			}
			for index := range test.shardCount * test.rowCount {
				cluster.put(fmt.Sprintf("%d/%d", index%test.shardCount, index), value)
			}
			options := &leader.store.options
			leader.store.sender.BytesPerSecond = int64(test.rateLimit)
			network := &slowTransport{Transport: options.Transport, loop: options.Loop, bytesPerSecond: test.linkRate, queueBytes: test.queueBytes}
			leader.store.sender.Endpoint = rpc.NewEndpoint(rpc.Options{NodeID: leader.id, Loop: options.Loop, Transport: network, Liveness: options.Liveness})
			for _, info := range leader.store.ListReplicas() {
				cluster.runOperation(leader, func(done func(*pb.Error)) {
					leader.store.AddReplica(info.Descriptor.GetShardID(), info.Descriptor.Generation, 6,
						info.Descriptor.FindReplica(leader.id%5+1).GetReplicaID(), done)
				})
			}
			added, totalBytes := cluster.nodes[5].store, test.shardCount*test.rowCount*len(value)
			timeout := time.Duration(totalBytes/min(test.rateLimit, test.linkRate)+5) * time.Second
			cluster.waitUntil("every snapshot on node 6", timeout, func() bool { return added.stats.InstalledSnapshots >= uint64(test.shardCount) })
			require.Less(t, leader.store.stats.SentSnapshotBytes, uint64(totalBytes+len(value)/4))
			cluster.requireValueOnReplica(cluster.nodes[5], "0/0", cluster.put("0", ""), value)
		})
	}
}

func TestCommandsThatWaitForATransferFillSeveralEntries(t *testing.T) {
	const commandCount, valueBytes = 4, 1 << 20
	cluster := startTestClusterWithMemory(t, 5, 1<<30)
	leader, target := cluster.waitForLeader(), cluster.listFollowers()[0]
	leading := leader.store.shardsByID[testShardID].replica
	firstIndex := leading.GetLogGroup().GetLastIndex() + 1
	cluster.world.SetBlocked(leader.id, target.id, true)
	var timestamps []hlc.Timestamp
	leader.process.Post(func() {
		require.Nil(t, leading.TransferLeadership(target.id))
		for index := range commandCount {
			write := cluster.makePut(fmt.Sprint(index), makeIncompressibleValue(valueBytes)).Write
			leading.Propose(&shardpb.Command{Kind: &shardpb.Command_Write{Write: write}}, func(result shard.Result) {
				require.Nil(t, result.Error)
				timestamps = append(timestamps, hlc.Timestamp(result.Write.CommitTimestamp))
			})
		}
	})
	cluster.waitUntil("the commands commit", 10*time.Second, func() bool { return len(timestamps) == commandCount })
	require.IsIncreasing(t, timestamps)
	for index := firstIndex; index <= leading.GetLogGroup().GetLastIndex(); index++ {
		require.Less(t, leading.GetLogGroup().GetEntryBytes(index, index+1), 2*valueBytes, "entry %d", index)
	}
}

func TestPreparesAreRefusedAboveTheProposalBudget(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader := cluster.waitForLeader()
	value := makeIncompressibleValue(int(leader.store.options.Budgets.ProposalBytes) * 3 / 2)
	codes := make([]pb.ErrorCode, 3)
	leader.process.Post(func() {
		for index := range codes {
			part := cluster.makePut(fmt.Sprint(index), value).Write
			prepare := &shardpb.Prepare{Part: part, PendingTimestamp: part.Id.Timestamp}
			leader.store.Propose(testShardID, &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: prepare}},
				func(result shard.Result) { codes[index] = result.Error.GetCode() })
		}
	})
	cluster.world.RunFor(time.Second)
	require.Equal(t, []pb.ErrorCode{0, 0, pb.ErrorCode_ERROR_CODE_OVERLOADED}, codes)
}

func TestNodeWithLittleMemorySendsTwoSnapshotsAtOnce(t *testing.T) {
	const shardCount = 4
	cluster := startTestClusterWithMemory(t, 6, 64<<20)
	leader, maxRunningCount := cluster.waitForLeader(), 0
	for index := shardCount - 1; index > 0; index-- {
		cluster.splitShard(fmt.Sprint(index), testShardID+identity.ShardID(index))
		cluster.world.RunFor(time.Second)
	}
	cluster.nodes[5].process.SetStalled(env.TaskFlush, true)
	for _, info := range leader.store.ListReplicas() {
		cluster.runOperation(leader, func(done func(*pb.Error)) {
			leader.store.AddReplica(info.Descriptor.GetShardID(), info.Descriptor.Generation, 6,
				info.Descriptor.FindReplica(leader.id%5+1).GetReplicaID(), done)
		})
	}
	cluster.world.RunFor(time.Second)
	cluster.nodes[5].process.SetStalled(env.TaskFlush, false)
	cluster.waitUntil("every snapshot on node 6", 10*time.Second, func() bool {
		maxRunningCount = max(maxRunningCount, leader.store.sender.GetRunningCount())
		return cluster.nodes[5].store.stats.InstalledSnapshots >= shardCount
	})
	require.Equal(t, 2, maxRunningCount)
}
