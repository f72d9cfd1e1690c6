package server_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestPurgeKeepsLaterPutsWhileTwoNodesArePaused(t *testing.T) {
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("t/m")}, Settings: []string{"--disable-balancing=true"}})
	for shardID, leader := range map[uint64]*local.Node{2: cluster.Nodes[0], 3: cluster.Nodes[3]} {
		request := &pb.TransferLeaderRequest{ShardId: shardID, NodeId: uint32(leader.ID)}
		_, err := pb.NewFleetClient(dialNode(t, leader)).TransferLeader(t.Context(), request)
		require.NoError(t, err)
	}
	db, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()[3:4]})
	require.NoError(t, err)
	defer db.Close()
	var batch client.Batch
	batch.DeleteRange(client.NewPrefixSpan([]byte("t/")))
	_, err = db.Write(t.Context(), &batch)
	require.NoError(t, err)
	for _, node := range cluster.Nodes[:2] {
		require.NoError(t, node.SendSignal(syscall.SIGSTOP))
	}
	purgeError := make(chan error, 1)
	db.WriteAsync(t.Context(), &batch, func(_ client.WriteResult, err error) { purgeError <- err })
	time.Sleep(200 * time.Millisecond) // The puts begin this long after the purge.
	const putCount = 20
	for index := range putCount {
		_, err := db.Put(t.Context(), fmt.Appendf(nil, "t/z%d", index), []byte("message"))
		require.NoError(t, err)
	}
	require.NoError(t, <-purgeError)
	page, err := db.ScanPage(t.Context(), client.NewPrefixSpan([]byte("t/z")), client.ScanOptions{})
	require.NoError(t, err)
	require.Len(t, page.Rows, putCount)

	require.NoError(t, cluster.Nodes[2].SendSignal(syscall.SIGSTOP))
	require.Eventually(t, func() bool { // The signal takes effect asynchronously.
		_, err = db.GetTimestamp(t.Context(), client.NewPrefixSpan([]byte("t/")))
		return err != nil
	}, time.Minute, time.Millisecond)
	require.ErrorIs(t, err, client.ErrCutoffTimeout)
}
