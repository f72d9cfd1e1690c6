package receipt

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

var receiptCount = flag.Int("receipts", 400_000, "the receipts of BenchmarkReceiptQueries")

// BenchmarkReceiptQueries reads a directory shard that has received 50 receipts a second, each for one of a tenant's
// 1,000,000 channels. Two tenants have 10% of them each; the second makes no purge in the last third of the time.
func BenchmarkReceiptQueries(b *testing.B) {
	const batchLength = 50
	cluster := openTestCluster(b, lsm.Options{FS: osfs.New(), Directory: b.TempDir(), BlockCacheBytes: 256 << 20})
	random, tree := rand.New(rand.NewPCG(1, 2)), cluster.directory.GetTree()
	var purgeIDs []string
	for written := 0; written < *receiptCount; written += batchLength {
		write, receipt := new(pb.WriteRequest), new(shardpb.Receipt)
		for range batchLength {
			tenant := random.IntN(10)
			if tenant > 1 || tenant == 1 && written > *receiptCount/3*2 {
				tenant = 2 + random.IntN(50_000)
			}
			cluster.now = cluster.now.Add(time.Second / batchLength)
			receipt.Id = &pb.RequestId{ClientId: 1 + random.Uint64N(200), Sequence: uint64(written), Timestamp: uint64(cluster.now)}
			receipt.Spans = []*pb.Span{pb.NewSpan(makePrefixSpan(fmt.Sprintf("t/%05d/%06d/", tenant, random.IntN(1e6))))}
			receipt.Cutoff, receipt.CommitTimestamp = uint64(cluster.now-1), uint64(cluster.now)
			write.Mutations = append(write.Mutations, makeReceiptRows(receipt)...)
		}
		purgeIDs = append(purgeIDs, receipt.GetPurgeID())
		if cluster.requireWrite(cluster.ServeSystem, write); tree.GetStats().BufferBytes > 64<<20 {
			require.NoError(b, cluster.directory.BeginCheckpoint().Publish())
			var options lsm.PlanOptions
			for compaction := tree.PlanCompaction(options); compaction != nil; compaction = tree.PlanCompaction(options) {
				require.NoError(b, compaction.Run())
			}
		}
	}
	measureQuery := func(name string, runQuery func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				start := time.Now()
				runQuery(b)
				longest = max(longest, time.Since(start))
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
			b.ReportMetric(float64(tree.GetStats().TableBytes>>20), "table-MiB")
		})
	}
	measureList := func(name, prefix string, limit uint32, committedAfter uint64, expectedCount int) {
		measureQuery(name, func(b *testing.B) {
			request := &pb.ListPurgesRequest{Span: pb.NewSpan(makePrefixSpan(prefix)), Limit: limit, CommittedAfter: committedAfter}
			page, err := cluster.List(b.Context(), request)
			require.NoError(b, err)
			require.Len(b, page.Purges, expectedCount)
		})
	}
	measureQuery("lookup", func(b *testing.B) {
		purge, err := cluster.FindByID(b.Context(), purgeIDs[random.IntN(len(purgeIDs))])
		require.NoError(b, err)
		require.NotNil(b, purge)
	})
	measureList("small-tenant", "t/00007/", 1, 0, 1)
	measureList("large-tenant", "t/00000/", 20, 0, 20)
	measureList("idle-tenant", "t/00001/", 20, 0, 20)
	measureList("all-tenants", "t/", 20, 0, 20)
	measureList("all-tenants-100", "t/", 100, 0, 100)
	measureList("import", "t/00001/", 1000, uint64(getCommitTimestamp(purgeIDs[len(purgeIDs)*7/10])), 0)
}
