package benchmarks

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/server"
	"github.com/wilvane/tidemark/internal/store"
)

var nodeMemoryMiB = flag.Int64("node-memory", 0, "each node's memory in BenchmarkMemory, in MiB (default: that of the case)")

const tinyCount, largeBytes = pb.MaxBatchBytes / (pb.OperationOverheadBytes + 4), pb.MaxValueBytes - pb.OperationOverheadBytes - 4

// encodedCodec sends a message that is encoded already, so that the callers share one copy.
type encodedCodec struct{}

func (encodedCodec) Name() string { return "proto" }

func (encodedCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}

func (encodedCodec) Unmarshal(data mem.BufferSlice, value any) error {
	return value.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(data.Materialize())
}

// largeWrite is one write in the form that each interface takes.
type largeWrite struct {
	encodedWrite, encodedBatch []byte
	batch                      *client.Batch
}

// newLargeWrite spreads its keys over the first usedShardCount shards. Without a valid key, it has no batch.
func newLargeWrite(mutationCount, valueBytes, usedShardCount int) *largeWrite {
	write, value := &largeWrite{batch: &client.Batch{}}, make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index := range mutationCount {
		mutation := &pb.Mutation{}
		if usedShardCount > 0 {
			// The second byte is above the "/" of the shard's boundary.
			mutation.Key, mutation.Value = []byte{byte('0' + index%usedShardCount), byte('0' + index>>16), byte(index >> 8), byte(index)}, value
			write.batch.Put(mutation.Key, value)
		}
		encoded, _ := mutation.MarshalVT()
		write.encodedWrite = appendField(write.encodedWrite, 3, encoded)
	}
	write.encodedBatch = appendField(nil, 1, appendField(nil, 3, write.encodedWrite))
	return write
}

func appendField(buffer []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}

// writeSender sends its write once.
type writeSender func(context.Context) error

func getBatchError(batch *pb.ResponseBatch, err error) error {
	if err == nil && batch.Responses[0].Error != nil {
		return batch.Responses[0].Error
	}
	return err
}

// newWriteSender opens a connection to node. Only the Go client finds the leader; the others are forwarded.
func newWriteSender(b *testing.B, interfaceName string, node *local.Node, write *largeWrite) writeSender {
	switch interfaceName {
	case "go", "go-grpc":
		goClient, err := client.Dial(b.Context(), client.Options{Endpoints: []string{node.Address}, UsesGRPCStream: interfaceName == "go-grpc"})
		require.NoError(b, err)
		b.Cleanup(func() { _ = goClient.Close() })
		return func(ctx context.Context) error {
			_, err := goClient.Write(ctx, write.batch)
			return err
		}
	case "framed":
		socket, err := net.Dial("tcp", node.Address)
		require.NoError(b, err)
		b.Cleanup(func() { _ = socket.Close() })
		_, err = io.WriteString(socket, framed.Prefix)
		require.NoError(b, err)
		connection := framed.NewConnection(socket)
		require.NoError(b, connection.ReadGreeting())
		return func(context.Context) error {
			if err := connection.SendMessage(mem.BufferSlice{mem.SliceBuffer(write.encodedBatch)}); err != nil {
				return err
			}
			length, err := connection.ReadLength()
			encoded, batch := make([]byte, length), &pb.ResponseBatch{}
			return getBatchError(batch, cmp.Or(err, connection.ReadBody(encoded), batch.UnmarshalVT(encoded)))
		}
	}
	connection, err := node.Dial()
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	return func(ctx context.Context) error {
		if interfaceName != "stream" {
			return connection.Invoke(ctx, pb.KeyValue_Write_FullMethodName, write.encodedWrite, &pb.WriteResponse{}, grpc.ForceCodecV2(encodedCodec{}))
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := pb.NewKeyValueClient(connection).Stream(ctx, grpc.ForceCodecV2(encodedCodec{}))
		if err != nil {
			return err
		}
		_ = stream.SendMsg(write.encodedBatch) // Recv returns the error.
		return getBatchError(stream.Recv())
	}
}

// getPeakResidentMiB returns the highest resident memory that any node has had.
func getPeakResidentMiB(b *testing.B, cluster *local.Cluster) (peakMiB float64) {
	for _, node := range cluster.Nodes {
		processID, err := node.GetProcessID()
		require.NoError(b, err)
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
		require.NoError(b, err)
		kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(content)[1]), 64)
		require.NoError(b, err)
		peakMiB = max(peakMiB, kibibytes/1024)
	}
	return peakMiB
}

// getCrossShardLimit returns the most operations that a node with memoryMiB accepts in a cross-shard write.
func getCrossShardLimit(memoryMiB int64) int {
	return min(store.DivideMemory(server.GetStoreMemoryBytes(memoryMiB<<20)).CrossShardOperationCount, tinyCount)
}

// BenchmarkMemory reports the nodes' peak resident memory under the largest writes. It fails if a refused one takes a node past its limit.
// Run it with -benchtime 1x.
func BenchmarkMemory(b *testing.B) {
	validInterfaces := []string{"unary", "stream", "framed", "go"}
	for _, test := range []struct {
		name                                      string
		mutationCount, valueBytes, usedShardCount int
		memoryMiB                                 int64
		callerCount                               int
		interfaces                                []string
	}{
		{"invalid", 8_000_000, 0, 0, 256, 1, []string{"unary", "stream", "framed"}},
		{"tiny", tinyCount, 0, 1, 256, 1, validInterfaces},
		{"tiny-cross-shard", tinyCount, 0, 2, 256, 1, validInterfaces},
		{"first-refused-cross-shard", getCrossShardLimit(cmp.Or(*nodeMemoryMiB, 256)) + 1, 0, 2, 256, 1, []string{"unary"}},
		{"last-accepted-cross-shard", getCrossShardLimit(cmp.Or(*nodeMemoryMiB, 256)), 0, 2, 256, 1, validInterfaces},
		{"most-tiny-cross-shard", tinyCount, 0, 2, 1024, 1, validInterfaces},
		{"many-tiny", tinyCount, 0, 1, 512, 16, validInterfaces},
		{"many-large", 4, largeBytes, 1, 512, 64, append([]string{"unary-shared", "go-grpc"}, validInterfaces...)},
		{"many-large-cross-shard", 4, largeBytes, 2, 512, 64, validInterfaces},
	} {
		for _, interfaceName := range test.interfaces {
			b.Run(test.name+"/"+interfaceName, func(b *testing.B) {
				write, memoryMiB := newLargeWrite(test.mutationCount, test.valueBytes, test.usedShardCount), cmp.Or(*nodeMemoryMiB, test.memoryMiB)
				cluster := localtest.StartCluster(b, local.Options{BasePort: *basePort, MemoryBytes: local.DefaultNodeCount * memoryMiB << 20, SplitKeys: [][]byte{[]byte("1/")}})
				senders := make([]writeSender, test.callerCount)
				for index := range senders {
					if senders[index] = senders[0]; index == 0 || interfaceName != "unary-shared" {
						senders[index] = newWriteSender(b, interfaceName, cluster.Nodes[0], write)
					}
				}
				startTime, isRefused := time.Now(), test.usedShardCount > 1 && test.mutationCount > getCrossShardLimit(memoryMiB)
				var acknowledgedCount int64
				if isRefused {
					require.ErrorContains(b, senders[0](b.Context()), fmt.Sprintf("has %d operations, ", test.mutationCount))
				} else {
					acknowledgedCount = sendWrites(b, senders, test.usedShardCount > 0)
				}
				b.ReportMetric(float64(time.Since(startTime).Nanoseconds()), "ns/op")
				time.Sleep(2 * time.Second) // The followers apply and flush.
				b.ReportMetric(float64(acknowledgedCount), "writes")
				peakMiB := getPeakResidentMiB(b, cluster)
				b.ReportMetric(peakMiB, "peak-MiB")
				b.ReportMetric(float64(memoryMiB), "limit-MiB")
				if isRefused {
					require.LessOrEqual(b, peakMiB, float64(memoryMiB), "peak resident MiB after a refused write")
				}
			})
		}
	}
}

// sendWrites runs one sender once, or several repeatedly for 8 s, and returns the number of acknowledged writes.
func sendWrites(b *testing.B, senders []writeSender, isValid bool) int64 {
	var acknowledgedCount atomic.Int64
	var callers sync.WaitGroup
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	endTime := time.Now().Add(8 * time.Second)
	for _, send := range senders {
		callers.Go(func() {
			for isFirst := true; isFirst || len(senders) > 1 && time.Now().Before(endTime); isFirst = false {
				switch err := send(ctx); {
				case err == nil:
					acknowledgedCount.Add(1)
				case len(senders) > 1:
					time.Sleep(10 * time.Millisecond)
				case isValid || status.Code(err) != status.Code(pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "")):
					b.Error(err)
				}
			}
		})
	}
	callers.Wait()
	return acknowledgedCount.Load()
}
