package data

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/server/guard"
)

func newScanBatch(count int) *pb.RequestBatch {
	batch, span := &pb.RequestBatch{}, &pb.Span{Start: []byte("a"), End: []byte("b")}
	for tag := range uint64(count) {
		batch.Requests = append(batch.Requests, &pb.Request{Tag: tag, Scan: &pb.ScanRequest{Span: span}})
	}
	return batch
}

// waitUntilStable returns the value of counter once it is positive, and many cycles have left it unchanged.
func waitUntilStable(t *testing.T, server *Server, counter *atomic.Int64) int64 {
	var lastValue, unchangedCount int64
	require.Eventually(t, func() bool {
		_ = server.Loop.Call(func() {})
		if unchangedCount++; counter.Load() != lastValue || lastValue == 0 {
			lastValue, unchangedCount = counter.Load(), 0
		}
		return unchangedCount > 250
	}, time.Minute, time.Millisecond)
	return lastValue
}

func TestLongScansRunOnlyAsFastAsTheirClientReads(t *testing.T) {
	const scanCount = 300
	var servedCount atomic.Int64
	page := &pb.Response{Scan: &pb.ScanPage{EncodedRows: make([]byte, 1<<20)}}
	server, connect := startFramedServer(t, 1<<30, false, func(_ *pb.Request, respond func(*pb.Response)) {
		servedCount.Add(1)
		go respond(page)
	})
	connection := connect()
	require.NoError(t, sendBatch(connection, newScanBatch(scanCount)))
	require.Less(t, waitUntilStable(t, server, &servedCount), int64(scanCount/2))
	for _, response := range receiveResponses(t, connection, scanCount) {
		require.Nil(t, response.Error)
	}

	// The scans that wait when their connection closes release their memory.
	require.NoError(t, sendBatch(connection, newScanBatch(scanCount)))
	waitUntilStable(t, server, &servedCount)
	require.NoError(t, connection.Close())
	requireEmptyBudgets(t, server)
}

func TestUnansweredScansDoNotBlockLaterOnes(t *testing.T) {
	const scanCount = 2 * maxCreditBytes / initialPageBytes
	_, connect := startFramedServer(t, 1<<30, false, func(request *pb.Request, respond func(*pb.Response)) {
		if request.Tag == scanCount-1 {
			respond(&pb.Response{Scan: &pb.ScanPage{}})
		}
	})
	connection := connect()
	require.NoError(t, sendBatch(connection, newScanBatch(scanCount)))
	require.Equal(t, uint64(scanCount-1), receiveResponses(t, connection, 1)[0].Tag)
}

func TestConnectionIsNotReadWhileItsResponsesAreUnsent(t *testing.T) {
	const requestCount = 5000
	var servedCount atomic.Int64
	response := newValueResponse(20 << 10)
	server, connect := startFramedServer(t, 1<<30, false, func(_ *pb.Request, respond func(*pb.Response)) {
		servedCount.Add(1)
		respond(response)
	})
	stalled, other := connect(), connect()
	require.NoError(t, sendBatch(stalled, newGetBatch(requestCount)))
	require.Less(t, waitUntilStable(t, server, &servedCount), int64(requestCount/2))
	require.NoError(t, sendBatch(other, newGetBatch(1)))
	for _, actual := range append(receiveResponses(t, other, 1), receiveResponses(t, stalled, requestCount)...) {
		require.Nil(t, actual.Error)
	}
	requireEmptyBudgets(t, server)
}

func TestFramedConnectionEchoesValuesOfEverySizeUntilItsInputEnds(t *testing.T) {
	const batchCount = 300
	for _, usesTLS := range []bool{false, true} {
		t.Run("TLS "+strconv.FormatBool(usesTLS), func(t *testing.T) {
			var server *Server
			server, connect := startFramedServer(t, 1<<30, usesTLS, func(request *pb.Request, respond func(*pb.Response)) {
				response := &pb.Response{Get: &pb.GetResponse{Row: &pb.Row{Value: request.Write.Mutations[0].Value}}}
				switch request.Tag % 3 {
				case 0:
					respond(response)
				case 1:
					go respond(response)
				default: // A read task.
					go func() {
						respond(response)
						server.unflushed.flushConnections()
					}()
				}
			})
			source := rand.NewChaCha8([32]byte{})
			random, batches := rand.New(source), make([]pb.RequestBatch, batchCount)
			var expected [][]byte
			for index := range batches {
				for range 1 + random.IntN(4) {
					value := make([]byte, random.IntN(1<<random.IntN(23)))
					_, _ = source.Read(value)
					write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key"), Value: value}}}
					batches[index].Requests = append(batches[index].Requests, &pb.Request{Tag: uint64(len(expected)), Write: write})
					expected = append(expected, value)
				}
			}
			connection, sendErrors := connect(), make(chan error, 1)
			go func() {
				var err error
				for index := range batches {
					err = errors.Join(err, sendBatch(connection, &batches[index]))
				}
				sendErrors <- errors.Join(err, connection.Conn.(interface{ CloseWrite() error }).CloseWrite())
			}()
			for _, response := range receiveResponses(t, connection, len(expected)) {
				require.True(t, bytes.Equal(expected[response.Tag], response.Get.GetRow().GetValue()), "tag %d: %v", response.Tag, response.Error)
				expected[response.Tag] = []byte("answered")
			}
			require.NoError(t, <-sendErrors)
			_, err := connection.ReadLength()
			require.ErrorIs(t, err, io.EOF)
			requireEmptyBudgets(t, server)
		})
	}
}

func TestWaitingScansLeaveTheRequestBudgetToOthers(t *testing.T) {
	const budgetBytes = 16 << 20
	server, _ := startStreamServer(t, budgetBytes, func(*pb.Request, func(*pb.Response)) {})
	stream := &grpcStream{}
	stream.initialize(server, guard.Caller{}, stream)
	encoded, err := newScanBatch(1).Requests[0].MarshalVT()
	require.NoError(t, err)
	require.NoError(t, server.Loop.Call(func() {
		for range budgetBytes / guard.RequestOverheadBytes {
			if call, _ := stream.admitMessage(encoded, 0, 0); call != nil {
				call.start()
			}
		}
	}))
	require.InDelta(t, budgetBytes/4, server.Budgets.Requests.GetUsed(), budgetBytes/16)
}

func TestStreamsWithoutCreditRetainBoundedInput(t *testing.T) {
	const budgetBytes, connectionCount = 4 << 20, 8
	server, connect := startFramedServer(t, budgetBytes, false, nil)
	emptyRequests := bytes.Repeat([]byte{1<<3 | 2, 0}, budgetBytes/2)
	var connections []*framed.Connection
	for range connectionCount {
		connections = append(connections, connect())
		require.NoError(t, connections[len(connections)-1].SendMessage(mem.BufferSlice{mem.SliceBuffer(emptyRequests)}))
	}
	require.Eventually(t, func() bool {
		return server.Budgets.Responses.CountConnections() == 1
	}, 30*time.Second, time.Millisecond)
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	requireEmptyBudgets(t, server)
}
