package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
)

// OnFailure only starts the end of a process, so the loop may run on.
func TestStoreAppliesAndServesNothingAfterAFailedApply(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		cluster := startTestCluster(t, 5)
		written := cluster.put("channel/message", "purged value")
		failed, hasFailed := cluster.waitForLeader(), false
		cluster.runOperation(failed, func(done func(*pb.Error)) { // The split writes the row to a table.
			failed.store.Split(testShardID, [][]byte{[]byte("zz")}, []identity.ShardID{testShardID + 1}, done)
		})
		cluster.world.RunFor(time.Second)
		if !isLeader {
			failed = cluster.listFollowers()[0]
		}
		failed.store.options.OnFailure = func(error) { hasFailed = true }
		failed.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationRead && strings.HasSuffix(path, ".table") && !hasFailed {
				return syscall.EIO
			}
			return nil
		})
		purge := cluster.makePut("marker", "")
		purge.Write.RangeDeletes, purge.Write.Cutoff = []*pb.Span{{Start: []byte("channel/"), End: []byte("channel0")}}, written
		purge.Write.Precondition = &pb.Precondition{Key: []byte("channel/message"), IfTimestamp: written}
		cluster.sendToLeader(purge)
		cluster.waitUntil("the failed apply", time.Second, func() bool { return hasFailed })

		before := failed.store.GetStats().Replicas
		readTimestamp := cluster.fillShard()
		for _, key := range []string{"channel/message", "zzz"} {
			require.NotNil(t, cluster.sendRequest(failed, makeGet(key, readTimestamp), 3*time.Second).GetError())
		}
		after := failed.store.GetStats()
		require.Equal(t, before.AppliedEntries, after.Replicas.AppliedEntries)
		require.Equal(t, before.Checkpoints, after.Replicas.Checkpoints)
		require.Zero(t, after.InstalledSnapshots)

		failed.kill()
		cluster.startNode(failed)
		cluster.requireValueOnReplica(failed, "channel/message", readTimestamp, "")
	}
}
