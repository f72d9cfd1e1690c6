package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// On full disks, every entry that a scan needs is charged to the log budget.
func TestRepeatedScansOfIdleShardsLogNoEntries(t *testing.T) {
	cluster := startCluster(t, 1, "h", "p")
	gateway := cluster.nodes[0]
	for _, key := range []string{"a", "m", "z"} {
		put := newPuts(key)
		put.Write.Id = cluster.newRequestID()
		cluster.requireSuccess(gateway, put)
	}
	scanFirstRow := func() uint64 {
		cluster.world.RunFor(10 * time.Millisecond)
		return cluster.requireSuccess(gateway, &pb.Request{Scan: &pb.ScanRequest{Span: newUnboundedSpan(), Limit: 1}}).Scan.ReadTimestamp
	}
	expected := scanFirstRow()
	for range 10 {
		require.Equal(t, expected, scanFirstRow())
	}
}
