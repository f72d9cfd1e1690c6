package server

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
)

// startFramedTest returns a server with one slot, and a function that connects to it.
func startFramedTest(t *testing.T) (*Server, func() (*framed.Connection, error)) {
	server, _ := startStreamServer(t, 1<<20, func(_ *pb.Request, respond func(*pb.Response)) { respond(&pb.Response{Write: &pb.WriteResponse{}}) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	running := server.startFramedServer(listener)
	t.Cleanup(func() { running.stopAfter(0) })
	return server, func() (*framed.Connection, error) {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		connection := framed.NewConnection(socket)
		return connection, connection.ReadGreeting()
	}
}

func exchangeWrite(connection *framed.Connection, valueBytes int) error {
	encoded, _ := (&pb.RequestBatch{Requests: []*pb.Request{{Write: &pb.WriteRequest{
		Mutations: []*pb.Mutation{{Key: []byte("k"), Value: make([]byte, valueBytes)}},
	}}}}).MarshalVT()
	if err := connection.SendMessage(mem.BufferSlice{mem.SliceBuffer(encoded)}); err != nil {
		return err
	}
	length, err := connection.ReadLength()
	if err != nil {
		return err
	}
	return connection.ReadBody(make([]byte, length))
}

func TestStartingNodeRefusesFramedConnections(t *testing.T) {
	server, connect := startFramedTest(t)
	server.setStartupReason("it is reading its files")
	_, err := connect()
	require.ErrorContains(t, err, "it is reading its files")
}

func TestInvalidFramedMessageClosesTheConnection(t *testing.T) {
	_, connect := startFramedTest(t)
	for _, input := range [][]byte{binary.BigEndian.AppendUint32(nil, pb.MaxMessageBytes+1), {0, 0, 0, 2, requestsField<<3 | 2, 9}} {
		connection, err := connect()
		require.NoError(t, err)
		_, err = connection.Write(input)
		require.NoError(t, err)
		_, err = connection.ReadLength()
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestLargeFramedMessageWaitsForASlot(t *testing.T) {
	server, connect := startFramedTest(t)
	stalled, err := connect()
	require.NoError(t, err)
	_, err = stalled.Write(binary.BigEndian.AppendUint32(nil, pb.MaxMessageBytes))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(server.inboundSlots) == 1 }, time.Minute, time.Millisecond)

	other, err := connect()
	require.NoError(t, err)
	require.NoError(t, exchangeWrite(other, 1<<20))
	result := make(chan error, 1)
	go func() { result <- exchangeWrite(other, pb.MaxValueBytes) }()
	require.Never(t, func() bool { return len(result) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, stalled.Close())
	require.NoError(t, <-result)
}
