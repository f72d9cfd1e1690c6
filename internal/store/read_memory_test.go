package store

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestWorkersBuildFewPagesAheadOfTheLoop(t *testing.T) {
	const scanCount, valueBytes = 100, 256 << 10
	for _, rowLimit := range []uint32{1, 1000} {
		cluster := startTestClusterWithMemory(t, 5, 64<<20)
		cluster.put("a", strings.Repeat("v", valueBytes))
		cluster.requestCheckpoints()
		cluster.world.RunFor(time.Second)
		leader := cluster.waitForLeader()
		leader.process.SetTaskLatency(env.TaskRead, simenv.Latency{})
		var answeredCount, postedBytes, peakBytes int
		leader.process.Post(func() {
			for range scanCount {
				request := &pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(keyspan.Span{}), Limit: rowLimit}}
				leader.store.Serve(request, func(response *pb.Response) {
					require.Greater(t, len(response.Scan.GetEncodedRows()), valueBytes)
					postedBytes += valueBytes
					peakBytes = max(peakBytes, postedBytes)
					leader.process.Post(func() { postedBytes, answeredCount = postedBytes-valueBytes, answeredCount+1 })
				})
			}
		})
		cluster.waitUntil("every scan is answered", 10*time.Second, func() bool { return answeredCount == scanCount })
		require.LessOrEqual(t, peakBytes, 5<<20, "rowLimit is %d", rowLimit)
	}
}
