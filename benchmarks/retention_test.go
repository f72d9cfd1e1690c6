package benchmarks

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

var policyCount = flag.Int("policies", 10_000, "the number of retention policies that BenchmarkRetention stores")

func makePolicyPrefix(index int) []byte { return fmt.Appendf(nil, "%d/%08d/", index%shardCount, index) }

func (cluster *testCluster) storePolicies(b *testing.B) {
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(b.Context())
	for callerIndex := range 256 {
		stub := pb.NewRetentionClient(cluster.connections[callerIndex%len(cluster.connections)])
		group.Go(func() (err error) {
			for index := int(nextIndex.Add(1)); index <= *policyCount && err == nil; index = int(nextIndex.Add(1)) {
				_, err = stub.SetRetention(ctx, &pb.ChangeRetentionRequest{Span: pb.NewSpan(keyspan.FromPrefix(makePolicyPrefix(index))), KeepSeconds: 86400})
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// BenchmarkRetention times puts, changes and lists, without policies and with -policies of them.
func BenchmarkRetention(b *testing.B) {
	cluster := startCluster(b)
	drawPrefix := func() []byte { return makePolicyPrefix(1 + rand.IntN(*policyCount)) }
	for _, stage := range []string{"empty", "full"} {
		if stage == "full" {
			b.Run("store", func(b *testing.B) {
				for b.Loop() {
					cluster.storePolicies(b)
				}
			})
		}
		b.Run(stage+"/put", func(b *testing.B) {
			cluster.measureCalls(b, 256, func(ctx context.Context) error {
				_, err := cluster.client.Put(ctx, fmt.Append(drawPrefix(), rand.Int()), make([]byte, 100))
				return err
			})
		})
		b.Run(stage+"/set", func(b *testing.B) {
			cluster.measureCalls(b, 1, func(ctx context.Context) error {
				_, err := cluster.client.SetRetention(ctx, client.NewPrefixSpan(drawPrefix()), time.Hour, client.RetentionOptions{})
				return err
			})
		})
		b.Run(stage+"/list", func(b *testing.B) {
			for b.Loop() {
				for _, err := range cluster.client.ListRetention(b.Context(), client.Span{Start: []byte("0"), End: []byte("a")}) {
					require.NoError(b, err)
				}
			}
		})
	}
}
