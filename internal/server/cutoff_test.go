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
	dial := func(cutoffTimeout time.Duration) *client.Client {
		dialed, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()[3:4], CutoffTimeout: cutoffTimeout})
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		return dialed
	}
	db, longTimeoutClient := dial(client.DefaultCutoffTimeout), dial(pb.MaxCutoffTimeout)
	var batch client.Batch
	batch.DeleteRange(client.NewPrefixSpan([]byte("t/")))
	_, err := db.Put(t.Context(), []byte("t/a"), nil)
	require.NoError(t, err)
	_, err = longTimeoutClient.Write(t.Context(), &batch)
	require.NoError(t, err)
	for _, node := range cluster.Nodes[:2] {
		require.NoError(t, node.SendSignal(syscall.SIGSTOP))
	}
	purgeError := make(chan error, 1)
	db.WriteAsync(t.Context(), &batch, func(_ client.WriteResult, err error) { purgeError <- err })
	time.Sleep(client.DefaultCutoffTimeout) // The cutoff is now fixed, or never will be.
	const putCount = 20
	for index := range putCount {
		_, err := db.Put(t.Context(), fmt.Appendf(nil, "t/z%d", index), []byte("message"))
		require.NoError(t, err)
	}
	if err := <-purgeError; err != nil { // The simulation asserts that two paused nodes alone cause no timeout.
		require.ErrorIs(t, err, client.ErrCutoffTimeout)
	}
	page, err := db.ScanPage(t.Context(), client.NewPrefixSpan([]byte("t/z")), client.ScanOptions{})
	require.NoError(t, err)
	require.Len(t, page.Rows, putCount)
	_, err = longTimeoutClient.Write(t.Context(), &batch)
	require.NoError(t, err)
	page, err = db.ScanPage(t.Context(), client.NewPrefixSpan([]byte("t/z")), client.ScanOptions{})
	require.NoError(t, err)
	require.Empty(t, page.Rows)

	require.NoError(t, cluster.Nodes[2].SendSignal(syscall.SIGSTOP))
	require.Eventually(t, func() bool { // The signal takes effect asynchronously.
		_, err = db.GetTimestamp(t.Context(), client.NewPrefixSpan([]byte("t/")))
		return err != nil
	}, time.Minute, time.Millisecond)
	require.ErrorIs(t, err, client.ErrCutoffTimeout)
}
