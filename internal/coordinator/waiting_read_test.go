package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

// commitCommand logs command on the shard of key.
func (cluster *testCluster) commitCommand(key string, command *shardpb.Command) hlc.Timestamp {
	leader, shardID := cluster.findLeader(key)
	var result *shard.Result
	leader.process.Post(func() { leader.Store.Propose(shardID, command, func(applied shard.Result) { result = &applied }) })
	cluster.waitUntil(func() bool { return result != nil })
	require.Nil(cluster.t, result.Error)
	return result.Timestamp
}

// prepareWrite prepares a put of "x", and returns a function that commits it above the shard's timestamp.
func (cluster *testCluster) prepareWrite() (commitWrite func() uint64) {
	home, homeID := cluster.findLeader("a")
	if participant, _ := cluster.findLeader("x"); participant == home {
		target := cluster.getNextNode(home)
		home.process.Post(func() { require.Nil(cluster.t, home.Store.TransferLeader(homeID, target.id)) })
		cluster.world.RunFor(time.Second)
	}
	// The home shard has no such write, so its answer would discard the part.
	cluster.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		const kindRequest, shardMethodID, headerBytes = 1, 1, 10
		request := new(coordinatorpb.ShardRequest)
		return channel != transport.ChannelRPC || payload[0] != kindRequest || payload[1] != shardMethodID ||
			request.UnmarshalVT(payload[headerBytes:]) != nil || request.GetDecision == nil
	})
	write := newPuts("a", "x").Write
	write.Id = cluster.newRequestID()
	prepare := shardpb.NewPrepare(write, keyspan.Span{Start: []byte("g")})
	prepare.PendingTimestamp = write.Id.Timestamp
	prepared := cluster.commitCommand("x", &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: prepare}})
	return func() uint64 {
		resolve := &shardpb.Resolve{Id: write.Id, CommitTimestamp: uint64(prepared.Add(100 * time.Millisecond))}
		cluster.commitCommand("x", &shardpb.Command{Kind: &shardpb.Command_Resolve{Resolve: resolve}})
		return resolve.CommitTimestamp
	}
}

// A read of the home shard may already have seen the write, so this one must not keep the timestamp
// that the shard had when it began to wait.
func TestLatestReadTakesItsTimestampAfterThePreparedWrite(t *testing.T) {
	cluster := startCluster(t, 1, "g")
	commitWrite := cluster.prepareWrite()
	leader, _ := cluster.findLeader("x")
	waitForGet := cluster.startRequest(leader, &pb.Request{Direct: true, Get: &pb.GetRequest{Key: []byte("x")}})
	waitForScan := cluster.startRequest(cluster.getNextNode(leader), &pb.Request{Scan: &pb.ScanRequest{Span: newUnboundedSpan()}})
	cluster.world.RunFor(20 * time.Millisecond)
	commit := commitWrite()
	require.Equal(t, commit, waitForGet().GetGet().GetRow().GetTimestamp())
	require.GreaterOrEqual(t, waitForScan().GetScan().GetReadTimestamp(), commit)
}

func TestReadThatWaitsThroughASplitIsNotServedByTheParent(t *testing.T) {
	cluster := startCluster(t, 1, "g")
	commitWrite := cluster.prepareWrite()
	leader, shardID := cluster.findLeader("x")
	waitForDirect := cluster.startRequest(leader, &pb.Request{Direct: true, Get: &pb.GetRequest{Key: []byte("x")}})
	waitForForwarded := cluster.startRequest(cluster.getNextNode(leader), &pb.Request{Get: &pb.GetRequest{Key: []byte("x")}})
	cluster.world.RunFor(20 * time.Millisecond)
	leader.process.Post(func() {
		leader.Store.Split(shardID, [][]byte{[]byte("m")}, []identity.ShardID{1000}, func(*pb.Error) {})
	})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_WRONG_SHARD, waitForDirect().GetError().GetCode())
	commit := commitWrite()
	require.Equal(t, commit, waitForForwarded().GetGet().GetRow().GetTimestamp())
}
