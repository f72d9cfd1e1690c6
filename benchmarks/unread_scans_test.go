package benchmarks

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// sendUnreadBatch opens a stream to node, sends batch, and reads no response.
func sendUnreadBatch(b *testing.B, interfaceName string, node *local.Node, batch []byte) {
	if interfaceName == "framed" {
		socket, err := net.Dial("tcp", node.Address)
		require.NoError(b, err)
		b.Cleanup(func() { _ = socket.Close() })
		_, err = io.WriteString(socket, framed.Prefix)
		require.NoError(b, err)
		connection := framed.NewConnection(socket)
		require.NoError(b, connection.ReadGreeting())
		require.NoError(b, connection.SendMessage(mem.BufferSlice{mem.SliceBuffer(batch)}))
		return
	}
	connection, err := node.Dial()
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	stream, err := pb.NewKeyValueClient(connection).Stream(b.Context(), grpc.ForceCodecV2(encodedCodec{}))
	require.NoError(b, err)
	require.NoError(b, stream.SendMsg(batch))
}

// BenchmarkUnreadScans reports the nodes' peak resident memory while 100 streams ask for full pages and read none.
// Each node gets 100 streams in turn, so that both the leader and nodes that forward are measured. Run it with -benchtime 1x.
func BenchmarkUnreadScans(b *testing.B) {
	const streamCount, scanCount = 100, 50
	for _, interfaceName := range []string{"stream", "framed"} {
		for _, rowLimit := range []uint32{200, 1000} {
			b.Run(fmt.Sprintf("%s/%d", interfaceName, rowLimit), func(b *testing.B) {
				memoryMiB := cmp.Or(*nodeMemoryMiB, 256)
				cluster := localtest.StartCluster(b, local.Options{BasePort: *basePort, MemoryBytes: local.DefaultNodeCount * memoryMiB << 20})
				require.NoError(b, newWriteSender(b, "go", cluster.Nodes[0], newLargeWrite(1000, 8<<10, 1))(b.Context()))
				batch := &pb.RequestBatch{}
				for tag := range uint64(scanCount) {
					scan := &pb.ScanRequest{Span: pb.NewSpan(keyspan.Span{}), Limit: rowLimit}
					batch.Requests = append(batch.Requests, &pb.Request{Tag: tag, Scan: scan})
				}
				encoded, _ := batch.MarshalVT()
				for _, node := range cluster.Nodes {
					for range streamCount {
						sendUnreadBatch(b, interfaceName, node, encoded)
					}
					time.Sleep(time.Second)
				}
				b.ReportMetric(getPeakResidentMiB(b, cluster), "peak-MiB")
				b.ReportMetric(float64(memoryMiB), "limit-MiB")
			})
		}
	}
}
