package benchmarks

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
)

// BenchmarkSplitChannel appends to a channel of several shards. Each call is one put and one read of the newest 50 rows,
// which are all in the last shard.
func BenchmarkSplitChannel(b *testing.B) {
	const rowsPerShard, pageRowCount, prefix = 100, 50, "channel/"
	formatKey := func(sequence int64) []byte { return fmt.Appendf(nil, "%s%012d", prefix, sequence) }
	for _, channelShardCount := range []int64{1, 2, 8, 32} {
		b.Run(fmt.Sprintf("shards=%d", channelShardCount), func(b *testing.B) {
			var splitKeys [][]byte
			var batch client.Batch
			var lastSequence atomic.Int64
			for sequence := range channelShardCount * rowsPerShard {
				if sequence%rowsPerShard == 0 {
					splitKeys = append(splitKeys, formatKey(sequence))
				}
				batch.Put(formatKey(lastSequence.Add(1)), drawText(200))
			}
			splitKeys[0] = []byte(prefix)
			cluster := startCluster(b, splitKeys...)
			_, err := cluster.client.Write(b.Context(), &batch)
			require.NoError(b, err)
			putAndRead := newRead(pageRowCount, func(ctx context.Context, _ caller) (int, error) {
				if _, err := cluster.client.Put(ctx, formatKey(lastSequence.Add(1)), drawText(200)); err != nil {
					return 0, err
				}
				page, err := cluster.client.ScanPage(ctx, client.NewPrefixSpan([]byte(prefix)), client.ScanOptions{Limit: pageRowCount, Reverse: true})
				return len(page.Rows), err
			})
			for _, concurrency := range []int{1, 64} {
				b.Run(fmt.Sprintf("callers=%d", concurrency), func(b *testing.B) {
					cluster.measureCalls(b, concurrency, func(ctx context.Context) error { return putAndRead(ctx, nil) })
				})
			}
		})
	}
}
