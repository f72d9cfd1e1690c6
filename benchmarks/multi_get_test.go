package benchmarks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilvane/tidemark/client"
)

func BenchmarkMultiGet(b *testing.B) {
	cluster := startCluster(b)
	cluster.loadRows(b)
	for _, keyCount := range []int{10, 100} {
		for _, usedShardCount := range []int{1, shardCount} {
			for _, concurrency := range []int{1, 64} {
				b.Run(fmt.Sprintf("keys=%d/shards=%d/callers=%d", keyCount, usedShardCount, concurrency), func(b *testing.B) {
					cluster.measureCalls(b, concurrency, func(ctx context.Context) error { return cluster.getRandomRows(ctx, keyCount, usedShardCount) })
				})
			}
		}
	}
}

func (cluster *testCluster) getRandomRows(ctx context.Context, keyCount, usedShardCount int) error {
	keys, firstShard := make([][]byte, keyCount), rand.IntN(shardCount)
	for index := range keys {
		channel := formatChannel((firstShard+index%usedShardCount)%shardCount, rand.IntN(channelCount))
		keys[index] = fmt.Appendf(channel, "%03d", rand.IntN(channelRowCount))
	}
	results, err := cluster.client.MultiGet(ctx, keys, client.MultiGetOptions{})
	if index := slices.IndexFunc(results, func(result client.GetResult) bool { return !result.Found }); index >= 0 {
		return fmt.Errorf("key %q has no row", keys[index])
	}
	return err
}
