package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The founders return without witnesses on disks from before the cluster grew to five, while the other nodes are down.
func TestFoundersOnDisksFromBeforeGrowthServeNoDeletedRow(t *testing.T) {
	t.Parallel()
	for _, founderCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d founders", founderCount), func(t *testing.T) {
			t.Parallel()
			cluster := localtest.StartCluster(t, local.Options{NodeCount: founderCount})
			founders, backupDirectory, key := cluster.Nodes[:founderCount], t.TempDir(), []byte("key")
			getBackupPath := func(node *local.Node) string { return filepath.Join(backupDirectory, fmt.Sprint(node.ID)) }
			writeKey := func(isDelete bool) {
				request := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Delete: isDelete}}}
				_, err := pb.NewKeyValueClient(dialNode(t, founders[0])).Write(t.Context(), request)
				require.NoError(t, err)
			}
			writeKey(false)
			require.NoError(t, cluster.Kill())
			for _, node := range founders {
				require.NoError(t, os.CopyFS(getBackupPath(node), os.DirFS(node.DataDirectory)))
			}
			require.NoError(t, cluster.StartNodes(newStartContext(t), founders...))
			growCluster(t, cluster, 5-founderCount)
			writeKey(true)

			require.NoError(t, cluster.Kill())
			emptyNodes(t, cluster, founders...)
			for _, node := range founders {
				require.NoError(t, errors.Join(os.Rename(getBackupPath(node), node.DataDirectory), cluster.StartProcess(node)))
			}
			var response *pb.GetResponse
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for client := pb.NewKeyValueClient(dialNode(t, founders[0])); response == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				response, _ = client.Get(ctx, &pb.GetRequest{Key: key})
			}
			assert.Nil(knownbug.ExpectFailure(t, "former-sole-voter-serves"), response.GetRow(), "a latest read returned a deleted row")
		})
	}
}
