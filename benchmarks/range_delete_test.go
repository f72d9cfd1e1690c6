package benchmarks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/client"
)

// BenchmarkRangeDeleteSize times range deletes in one shard against the live rows that each covers.
// Each span is deleted once, and the sizes take turns. It ignores -benchtime.
func BenchmarkRangeDeleteSize(b *testing.B) {
	const spanCount, batchRowCount = 200, 1000
	rowCounts := []int{1, 100, 10_000, 1_000_000}
	// Every 40th round has a span of the largest size.
	isUsed := func(round, rowCount int) bool { return rowCount < 1_000_000 || round%40 == 0 }
	formatPrefix := func(round, sizeIndex int) []byte {
		return fmt.Appendf(nil, "%d/%d/%03d/", (round+round/40)%shardCount, sizeIndex, round)
	}
	cluster := startCluster(b)
	var group errgroup.Group
	group.SetLimit(8)
	for round := range spanCount {
		for sizeIndex, rowCount := range rowCounts {
			for first := 0; first < rowCount && isUsed(round, rowCount); first += batchRowCount {
				group.Go(func() error {
					var batch client.Batch
					for row := first; row < min(first+batchRowCount, rowCount); row++ {
						batch.Put(fmt.Appendf(formatPrefix(round, sizeIndex), "%07d", row), drawText(24))
					}
					_, err := cluster.client.Write(b.Context(), &batch)
					return err
				})
			}
		}
	}
	require.NoError(b, group.Wait())

	latencies := make([][]time.Duration, len(rowCounts))
	for round := range spanCount {
		for sizeIndex, rowCount := range rowCounts {
			if !isUsed(round, rowCount) {
				continue
			}
			span, startTime := client.NewPrefixSpan(formatPrefix(round, sizeIndex)), time.Now()
			_, err := cluster.client.DeleteRange(b.Context(), span)
			require.NoError(b, err)
			latencies[sizeIndex] = append(latencies[sizeIndex], time.Since(startTime))
			page, err := cluster.client.ScanPage(b.Context(), span, client.ScanOptions{})
			require.NoError(b, err)
			require.Empty(b, page.Rows)
		}
	}
	b.ReportMetric(0, "ns/op")
	for sizeIndex, sorted := range latencies {
		slices.Sort(sorted)
		b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, fmt.Sprintf("%d-rows-p50-ms", rowCounts[sizeIndex]))
		b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1e3, fmt.Sprintf("%d-rows-p99-ms", rowCounts[sizeIndex]))
	}
}

// BenchmarkNamedPurge runs small range deletes, each with a new name.
func BenchmarkNamedPurge(b *testing.B) {
	cluster := startCluster(b)
	cluster.loadRows(b)
	for _, concurrency := range []int{1, 64} {
		b.Run(fmt.Sprintf("callers=%d", concurrency), func(b *testing.B) {
			cluster.measureCalls(b, concurrency, func(ctx context.Context) error {
				var batch client.Batch
				batch.DeleteRange(client.NewPrefixSpan(fmt.Appendf(nil, "%d/w/%s", rand.IntN(shardCount), drawText(2))))
				batch.SetPurgeName(fmt.Sprint("purge-", rand.Uint64()))
				_, err := cluster.client.Write(ctx, &batch)
				return err
			})
		})
	}
}
