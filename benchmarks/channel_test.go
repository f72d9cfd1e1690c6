package benchmarks

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilvane/tidemark/client"
)

// BenchmarkChannel posts messages to one channel, with each way to number and count them.
func BenchmarkChannel(b *testing.B) {
	cluster, value := startCluster(b), make([]byte, 200)
	const prefix = "0/channel/"
	putStamped := func(batch *client.Batch) {
		batch.PutStamped([]byte(prefix+client.TimestampPlaceholder), value, len(prefix), client.NoTimestamp)
	}
	makePost := func(conditionPrefix, counterKey string) func(*client.Batch) {
		return func(batch *client.Batch) {
			putStamped(batch)
			if conditionPrefix != "" {
				batch.RequireAbsent([]byte("0/archived"))
				batch.RequireAbsent([]byte(conditionPrefix + "banned"))
			}
			if counterKey != "" {
				batch.Add([]byte(counterKey), 1)
			}
		}
	}
	for _, kind := range []struct {
		name      string
		fillBatch func(*client.Batch)
	}{
		{"plain", func(batch *client.Batch) {
			batch.Put(binary.BigEndian.AppendUint64([]byte(prefix), uint64(time.Now().UnixNano())+rand.Uint64N(1000)), value)
		}},
		{"stamped", putStamped},
		{"checked-and-counted", makePost("0/", "0/total")},
		{"checked-across-shards", makePost("1/", "")},
		{"counted-across-shards", makePost("", "1/total")},
	} {
		for _, senderCount := range []int{1, 32} {
			b.Run(fmt.Sprintf("%s/senders=%d", kind.name, senderCount), func(b *testing.B) {
				cluster.measureCalls(b, senderCount, func(ctx context.Context) error {
					var batch client.Batch
					kind.fillBatch(&batch)
					_, err := cluster.client.Write(ctx, &batch)
					return err
				})
			})
		}
	}
}
