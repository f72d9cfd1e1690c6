//go:build !race

package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

// The race detector makes a sync.Pool drop values.
func TestCachedLatestPageAllocatesNothing(t *testing.T) {
	const readCount = 1000
	cluster := startTestCluster(t, 5)
	for _, key := range []string{"a", "b", "c"} {
		cluster.put(key, "value")
	}
	leader, rowCount := cluster.waitForLeader(), 0
	request := &pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(keyspan.Span{}), Limit: 2, Reverse: true}}
	respond := func(response *pb.Response) {
		rowCount += int(response.Scan.RowCount)
		shard.RecycleResponse(response)
	}
	allocationCount := testing.AllocsPerRun(10, func() {
		rowCount = 0
		leader.process.Post(func() {
			for range readCount {
				leader.store.Serve(request, respond)
			}
		})
		cluster.waitUntil("the responses", time.Second, func() bool { return rowCount == 2*readCount })
	})
	require.Less(t, allocationCount, float64(readCount/2), "only the simulated cluster may allocate")
}
