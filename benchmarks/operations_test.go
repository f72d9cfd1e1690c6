package benchmarks

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/client"
)

// Each shard is loaded with channelCount channels of channelRowCount rows.
const (
	channelCount    = 100
	channelRowCount = 100
	shardRowCount   = channelCount * channelRowCount
)

// getRandomText returns the source of values and keys, which compresses 4:3 at best. It is lazy,
// because this executable is also the command that is timed.
var getRandomText = sync.OnceValue(func() []byte {
	raw := make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(raw)
	return base64.RawURLEncoding.AppendEncode(nil, raw)
})

func drawText(length int) []byte {
	text := getRandomText()
	return text[rand.IntN(len(text)-length):][:length]
}

func formatChannel(shard, channel int) []byte {
	return fmt.Appendf(nil, "%d/rows/%03d/", shard, channel)
}

func drawChannel() []byte { return formatChannel(rand.IntN(shardCount), rand.IntN(channelCount)) }

type operation struct {
	name string
	// concurrency is the number of callers in the run with more than one.
	concurrency int
	run         func(context.Context, caller) error
}

// newPut writes one random key of keyBytes to each of rowCount consecutive shards.
func newPut(rowCount, keyBytes, valueBytes int) func(context.Context, caller) error {
	return func(ctx context.Context, caller caller) error {
		keys, firstShard := make([][]byte, rowCount), rand.IntN(shardCount)
		for index := range keys {
			keys[index] = fmt.Appendf(nil, "%d/w/%s", (firstShard+index)%shardCount, drawText(keyBytes-4))
		}
		return caller.putRows(ctx, keys, drawText(valueBytes))
	}
}

func newRead(expected int, read func(context.Context, caller) (int, error)) func(context.Context, caller) error {
	return func(ctx context.Context, caller caller) error {
		actual, err := read(ctx, caller)
		if err == nil && actual != expected {
			return fmt.Errorf("read %d rows, expected %d", actual, expected)
		}
		return err
	}
}

var operations = []operation{
	{"get", 256, newRead(1, func(ctx context.Context, caller caller) (int, error) {
		return caller.getRow(ctx, fmt.Appendf(drawChannel(), "%03d", rand.IntN(channelRowCount)))
	})},
	{"scan-50", 256, newRead(50, func(ctx context.Context, caller caller) (int, error) {
		return caller.scanRows(ctx, client.NewPrefixSpan(drawChannel()), 50)
	})},
	{"scan-10000", 16, newRead(shardRowCount, func(ctx context.Context, caller caller) (int, error) {
		return caller.scanRows(ctx, client.NewPrefixSpan(fmt.Appendf(nil, "%d/rows/", rand.IntN(shardCount))), 0)
	})},
	{"scan-10-shards", 4, newRead(shardCount*shardRowCount, func(ctx context.Context, caller caller) (int, error) {
		return caller.scanRows(ctx, client.NewSpan([]byte("0/"), []byte("9/s")), 0)
	})},
	{"put-10B", 256, newPut(1, 24, 10)},
	{"put-200B", 256, newPut(1, 24, 200)},
	{"put-1KiB-key", 256, newPut(1, 1<<10, 200)},
	{"put-16KiB", 64, newPut(1, 24, 16<<10)},
	{"put-1MiB", 8, newPut(1, 24, 1<<20)},
	{"put-2-shards", 256, newPut(2, 24, 200)},
	{"put-10-shards", 256, newPut(shardCount, 24, 200)},
	{"delete-range", 64, func(ctx context.Context, caller caller) error {
		return caller.deleteRange(ctx, client.NewPrefixSpan(fmt.Appendf(nil, "%d/w/%s", rand.IntN(shardCount), drawText(2))))
	}},
	{"delete-range-2-shards", 64, func(ctx context.Context, caller caller) error {
		shard := rand.IntN(shardCount - 1)
		return caller.deleteRange(ctx, client.NewSpan(fmt.Appendf(nil, "%d/w/%s", shard, drawText(2)), fmt.Appendf(nil, "%d/a", shard+1)))
	}},
}

// BenchmarkOperations runs closed loops. Each operation gets a new cluster.
func BenchmarkOperations(b *testing.B) {
	for _, operation := range operations {
		b.Run(operation.name, func(b *testing.B) {
			cluster := startCluster(b)
			cluster.loadRows(b)
			for _, name := range []string{"go", "unary", "forwarded", "cli"} {
				for _, concurrency := range []int{1, operation.concurrency} {
					if name != "cli" || concurrency == 1 {
						b.Run(fmt.Sprintf("%s/callers=%d", name, concurrency), func(b *testing.B) {
							cluster.measureCalls(b, concurrency, func(ctx context.Context) error { return operation.run(ctx, cluster.callers[name]) })
						})
					}
				}
			}
		})
	}
}

func (cluster *testCluster) loadRows(b *testing.B) {
	var group errgroup.Group
	group.SetLimit(16)
	for index := range shardCount * channelCount {
		group.Go(func() error {
			var batch client.Batch
			for row := range channelRowCount {
				batch.Put(fmt.Appendf(formatChannel(index%shardCount, index/shardCount), "%03d", row), drawText(200))
			}
			_, err := cluster.client.Write(b.Context(), &batch)
			return err
		})
	}
	require.NoError(b, group.Wait())
}

func (cluster *testCluster) measureCalls(b *testing.B, concurrency int, call func(context.Context) error) {
	cluster.refreshRoutes(b)
	measureCalls(b, concurrency, cluster.database.GetCPUTime, call)
}

// measureCalls reports the call rate, the latency, and the CPU time of all five servers per call.
func measureCalls(
	b *testing.B, concurrency int, getCPUTime func(context.Context) (time.Duration, error), call func(context.Context) error,
) {
	latencies := make([]time.Duration, b.N)
	startCPUTime, err := getCPUTime(b.Context())
	require.NoError(b, err)
	var callCount atomic.Int64
	group, ctx := errgroup.WithContext(b.Context())
	b.ResetTimer()
	for range concurrency {
		group.Go(func() error {
			for index := callCount.Add(1) - 1; index < int64(b.N); index = callCount.Add(1) - 1 {
				startTime := time.Now()
				if err := call(ctx); err != nil {
					return err
				}
				latencies[index] = time.Since(startTime)
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	endCPUTime, err := getCPUTime(b.Context())
	require.NoError(b, err)
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((endCPUTime-startCPUTime).Seconds()*1e6/float64(b.N), "server-us/call")
}
