package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A newer node can forward such a field to an older leader. Once logged, it would stop every replica.
func TestLeaderLogsNoUnknownField(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "first")
	leader, unknownField := cluster.waitForLeader(), append(protowire.AppendTag(nil, 999, protowire.VarintType), 1)

	request := cluster.makePut("key", "refused")
	request.Write.Precondition = &pb.Precondition{Key: []byte("absent"), IfAbsent: true}
	request.Write.Precondition.ProtoReflect().SetUnknown(unknownField)
	require.Contains(t, cluster.sendRequest(leader, request, time.Second).GetError().GetMessage(), "Precondition has the unknown field 999")

	release := &shardpb.ReleaseReceipts{}
	release.ProtoReflect().SetUnknown(unknownField)
	var failure *pb.Error
	leader.store.options.Loop.Post(func() {
		command := &shardpb.Command{Kind: &shardpb.Command_ReleaseReceipts{ReleaseReceipts: release}}
		leader.store.shardsByID[testShardID].replica.Propose(command, func(result shard.Result) { failure = result.Error })
	})
	cluster.world.RunFor(time.Second)
	require.Contains(t, failure.GetMessage(), "ReleaseReceipts has the unknown field 999")

	require.Equal(t, "first", cluster.get("key"))
	cluster.put("key", "second")
	require.Equal(t, "second", cluster.get("key"))
}
