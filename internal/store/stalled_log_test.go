package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
)

func TestLatestReadDoesNotWaitForTheLeadersLog(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	leader := cluster.waitForLeader()
	cluster.put("key", "old")
	leader.process.SetStalled(env.TaskLog, true)
	require.Nil(t, cluster.sendRequest(leader, cluster.makePut("key", "new"), 100*time.Millisecond))

	get := &pb.Request{Get: &pb.GetRequest{Key: []byte("key")}}
	require.Equal(t, "old", string(cluster.sendRequest(leader, get, 20*time.Millisecond).GetGet().GetRow().GetValue()))
	leader.process.SetStalled(env.TaskLog, false)
	cluster.world.RunFor(20 * time.Millisecond)
	require.Equal(t, "new", string(cluster.sendRequest(leader, get, 20*time.Millisecond).GetGet().GetRow().GetValue()))
}
