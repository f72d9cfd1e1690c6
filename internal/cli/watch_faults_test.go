package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// writeRandomBatches sends puts, point deletes and range deletes of the keys from "k/000" to "k/999", until ctx ends.
func writeRandomBatches(ctx context.Context, cluster *client.Client, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "k/%03d", index) }
	for sequence := 0; ctx.Err() == nil; sequence++ {
		var batch client.Batch
		indexes := random.Perm(1000)
		for _, index := range indexes[:1+random.IntN(3)] {
			batch.Put(makeKey(index), fmt.Append(nil, seed, " ", sequence))
		}
		if draw := random.IntN(40); draw == 0 {
			start := 100 + random.IntN(700) // The other keys are never purged.
			batch.DeleteRange(client.NewSpan(makeKey(start), makeKey(start+1+random.IntN(49))))
		} else if draw < 5 {
			batch.Delete(makeKey(indexes[3]))
		}
		_, _ = cluster.Write(ctx, &batch) // Any outcome is valid during the faults.
		time.Sleep(2 * time.Millisecond)
	}
}

// followPartition keeps a copy of span, and compares it with a scan at each resolved timestamp that is a second after the last.
// It sends each compared timestamp to compared.
func followPartition(ctx context.Context, t *testing.T, cluster *client.Client, span client.Span, from client.Timestamp,
	compared chan<- client.Timestamp,
) {
	defer close(compared)
	rows := checker.NewFeedCopy(checker.Read{Timestamp: uint64(from)})
	for event, err := range cluster.Watch(ctx, span, client.WatchOptions{From: from}) {
		if ctx.Err() != nil || !assert.NoError(t, err) {
			return
		}
		if event.Operation != client.OperationResolved {
			assert.NoError(t, rows.AddChange(checker.Change{
				Timestamp: uint64(event.Timestamp), Origin: uint64(event.Origin), Cutoff: uint64(event.Cutoff),
				Span: checker.Span{Start: string(event.Span.Start), End: string(event.Span.End)},
				Mutation: checker.Mutation{
					Key: string(event.Key), Value: checker.HashValue(event.Value), IsDelete: event.Operation == client.OperationDelete,
				},
			}))
			continue
		}
		assert.NoError(t, rows.ApplyChanges(uint64(event.Timestamp)))
		if event.Timestamp < from.Add(time.Second) {
			continue
		}
		from = event.Timestamp
		var expected []checker.Row
		for row, err := range cluster.Scan(ctx, span, client.ScanOptions{Timestamp: from}).All() {
			if ctx.Err() != nil || !assert.NoError(t, err) {
				return
			}
			expected = append(expected, checker.Row{Key: string(row.Key), Value: checker.HashValue(row.Value), Timestamp: uint64(row.Timestamp)})
		}
		if !assert.Equal(t, expected, rows.MakeRead().Rows, "the copy at %d", from) {
			return
		}
		compared <- from
	}
}

func TestFeedCopyEqualsAScanThroughKillsSplitsAndMerges(t *testing.T) {
	t.Parallel()
	nodes := localtest.StartCluster(t, local.Options{NodeCount: 5})
	runner := newCommandRunner(t, nodes)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	cluster := dialNodes(t, nodes)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()

	runner.requireExit(exitSuccess, "shard", "split", "k/500")
	first, err := cluster.Put(ctx, []byte("a"), nil)
	require.NoError(t, err)
	var partitions []client.Span
	for len(partitions) < 2 { // The answering node may not know of the split yet.
		partitions, err = cluster.ListPartitions(ctx, client.NewPrefixSpan([]byte("k/")), 2)
		require.NoError(t, err)
	}
	var comparisons []chan client.Timestamp
	for index, partition := range partitions {
		compared := make(chan client.Timestamp, 1000)
		comparisons = append(comparisons, compared)
		goroutines.Go(func() { followPartition(ctx, t, cluster, partition, first.CommitTimestamp, compared) })
		goroutines.Go(func() { writeRandomBatches(ctx, cluster, uint64(index)) })
	}
	waitForComparison := func() {
		expected := client.NewTimestamp(time.Now())
		for _, compared := range comparisons {
			for actual := <-compared; actual < expected; actual = <-compared {
				require.NotZero(t, actual, "the feed has ended")
			}
		}
	}
	steps := []func(){
		func() { runner.requireExit(exitSuccess, "shard", "split", "k/250") },
		func() { runner.requireExit(exitSuccess, "shard", "split", "k/750") },
		func() {
			routes, err := cluster.GetRoutes(ctx)
			require.NoError(t, err)
			runner.requireExit(exitSuccess, "shard", "merge", fmt.Sprint(routes.Routes[1].Shard.Id))
		},
		func() {
			purge := runJSON[map[string]any](runner, "delete-range", "--prefix", "k/", "--yes", "--cutoff-timeout", "30s")
			runner.requireExit(exitSuccess, "purge", "undo", fmt.Sprint(purge["purge_id"]), "--yes")
		},
		func() {},
	}
	for index, node := range nodes.Nodes {
		steps[index]()
		require.NoError(t, node.Kill())
		waitForComparison()
		require.NoError(t, nodes.StartNodes(ctx, node))
	}
	waitForComparison()
}
