package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func dialNodes(t *testing.T, nodes *local.Cluster) *client.Client {
	cluster, err := client.Dial(t.Context(), client.Options{Endpoints: nodes.GetEndpoints(), Timeout: 2 * time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { _ = cluster.Close() })
	return cluster
}

func scanRandomBatches(t *testing.T, cluster *client.Client, timestamp client.Timestamp) (rows []client.Row) {
	for row, err := range cluster.Scan(t.Context(), client.NewPrefixSpan([]byte("k/")), client.ScanOptions{Timestamp: timestamp}).All() {
		require.NoError(t, err)
		rows = append(rows, client.Row{Key: slices.Clone(row.Key), Value: slices.Clone(row.Value), Timestamp: row.Timestamp})
	}
	return rows
}

func TestClusterThatIsDestroyedUnderLoadIsRestoredExactly(t *testing.T) {
	t.Parallel()
	url, nodes := "file://"+t.TempDir(), localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("k/500")}})
	runner, source := newCommandRunner(t, nodes), dialNodes(t, nodes)
	loadContext, stopLoad := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopLoad()
	for seed := range uint64(3) {
		writers.Go(func() { writeRandomBatches(loadContext, source, seed) })
	}
	waitForCoverage := func() client.Timestamp {
		var covered client.Timestamp
		expected := client.NewTimestamp(time.Now())
		require.Eventually(t, func() bool {
			status, _ := source.GetBackupStatus(t.Context())
			if periods := status.GetRepository().GetPeriods(); len(periods) > 0 {
				covered = client.Timestamp(periods[len(periods)-1].EndTimestamp)
			}
			return covered > expected
		}, 5*time.Minute, 50*time.Millisecond)
		return covered
	}
	runner.requireExit(exitSuccess, "backup", "schedule", url)
	waitForCoverage()
	runner.requireExit(exitSuccess, "shard", "split", "k/250")
	require.NoError(t, nodes.Nodes[0].Kill())
	middle, err := source.Put(t.Context(), []byte("k/middle"), nil)
	require.NoError(t, err)
	require.NoError(t, nodes.StartNodes(t.Context(), nodes.Nodes[0]))
	covered := waitForCoverage()
	require.NoError(t, nodes.Kill())
	stopLoad()

	restores, targets := []*pb.Restore{}, []*local.Cluster{}
	for _, flags := range [][]string{{"--drill", "--at", fmt.Sprint(uint64(middle.CommitTimestamp))}, {"--take-over"}} {
		target := localtest.StartCluster(t, local.Options{NodeCount: 1})
		restore := runProto(newCommandRunner(t, target), new(pb.Restore), append([]string{"backup", "restore", url, "--yes"}, flags...)...)
		restores, targets = append(restores, restore), append(targets, target)
	}
	require.EqualValues(t, middle.CommitTimestamp, restores[0].Source.Timestamp)
	require.GreaterOrEqual(t, restores[1].Source.Timestamp, uint64(covered))

	// The source's disks say what it had at each restored time, and which purges followed.
	require.NoError(t, nodes.StartNodes(t.Context(), nodes.Nodes...))
	last, err := source.Put(t.Context(), []byte("k/last"), nil)
	require.NoError(t, err)
	for index, restore := range restores {
		target, restored := dialNodes(t, targets[index]), client.Timestamp(restore.Source.Timestamp)
		expected := scanRandomBatches(t, source, restored)
		listed := newCommandRunner(t, targets[index]).requireExit(exitSuccess, "purge", "list", "--limit", "100000").stdout
		options := client.WatchOptions{From: restored, Until: last.CommitTimestamp}
		for event, err := range source.Watch(t.Context(), client.NewPrefixSpan([]byte("k/")), options) {
			require.NoError(t, err)
			isInLedger := event.Operation == client.OperationDeleteRange
			if isInLedger && uint64(event.Timestamp) > restore.LedgerTimestamp {
				isInLedger = strings.Contains(listed, event.PurgeID)
			}
			expected = slices.DeleteFunc(expected, func(row client.Row) bool {
				return isInLedger && keyspan.Span{Start: event.Span.Start, End: event.Span.End}.ContainsKey(row.Key) && row.Timestamp <= event.Cutoff
			})
		}
		require.NotEmpty(t, expected)
		require.Equal(t, expected, scanRandomBatches(t, target, 0))
		t.Logf("%d rows at %d", len(expected), restored)
	}
}
