package data

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/portmux"
)

// listenFramed returns a function that connects to server, and reads its greeting.
func listenFramed(t *testing.T, server *Server, usesTLS bool) func() (*framed.Connection, error) {
	var serverConfig, clientConfig *tls.Config
	if usesTLS {
		source := httptest.NewTLSServer(nil)
		source.Close()
		serverConfig = source.TLS
		clientConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", NextProtos: []string{framed.Protocol}}
		clientConfig.RootCAs.AddCert(source.Certificate())
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	router := portmux.NewRouter(listener, serverConfig)
	go router.Run(t.Context())
	running := server.StartFramedServer(router.NewListener(router.FramedConnections))
	t.Cleanup(func() {
		_ = listener.Close()
		running.StopAfter(0)
	})
	return func() (*framed.Connection, error) {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		stream := socket
		if usesTLS {
			stream = tls.Client(&framed.Socket{Conn: socket}, clientConfig)
		} else {
			_, err = io.WriteString(socket, framed.Prefix)
		}
		connection := framed.NewConnection(stream)
		return connection, errors.Join(err, connection.ReadGreeting())
	}
}

func startFramedServer(t *testing.T, budgetBytes int64, usesTLS bool, serve serveFunc) (*Server, func() *framed.Connection) {
	server, _ := startStreamServer(t, budgetBytes, serve)
	connect := listenFramed(t, server, usesTLS)
	return server, func() *framed.Connection {
		connection, err := connect()
		require.NoError(t, err)
		return connection
	}
}

// startFramedTest returns a server with one slot, and a function that connects to it.
func startFramedTest(t *testing.T) (*Server, func() (*framed.Connection, error)) {
	server, _ := startStreamServer(t, 1<<20, func(_ *pb.Request, respond func(*pb.Response)) { respond(&pb.Response{}) })
	return server, listenFramed(t, server, false)
}

func sendBatch(connection *framed.Connection, batch *pb.RequestBatch) error {
	encoded, err := batch.MarshalVT()
	return errors.Join(err, connection.SendMessage(mem.BufferSlice{mem.SliceBuffer(encoded)}))
}

func receiveResponses(t *testing.T, connection *framed.Connection, count int) []*pb.Response {
	var merged pb.ResponseBatch
	for len(merged.Responses) < count {
		length, err := connection.ReadLength()
		require.NoError(t, err)
		encoded := make([]byte, length)
		require.NoError(t, errors.Join(connection.ReadBody(encoded), merged.UnmarshalVTUnsafe(encoded)))
	}
	return merged.Responses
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
	server.SetStartupReason("it is reading its files")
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
	require.NoError(t, server.Budgets.Inbound.Slots.Acquire(t.Context(), "", 1))
	connection, err := connect()
	require.NoError(t, err)
	require.NoError(t, exchangeWrite(connection, 1<<20))
	result := make(chan error, 1)
	go func() { result <- exchangeWrite(connection, pb.MaxValueBytes) }()
	require.Eventually(t, func() bool { return server.Budgets.Inbound.Slots.CountWaiters() == 1 }, time.Minute, time.Millisecond)
	require.Empty(t, result)
	server.Budgets.Inbound.Slots.Release(1)
	require.NoError(t, <-result)
}

// startPartialMessage sends the first bytes of a message, and waits until it holds the slot.
func startPartialMessage(t *testing.T, server *Server, connection *framed.Connection, length, sentBytes int) {
	_, err := connection.Write(append(binary.BigEndian.AppendUint32(nil, uint32(length)), make([]byte, sentBytes)...))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return server.Budgets.Inbound.Slots.GetUsed() == 1 }, time.Minute, time.Millisecond)
}

func TestStalledFramedMessageLosesItsSlotToAWaitingOne(t *testing.T) {
	server, connect := startFramedTest(t)
	stalled, err := connect()
	require.NoError(t, err)
	startPartialMessage(t, server, stalled, pb.MaxMessageBytes, 3*guard.MinSlotBytes/2)

	// A pause is harmless while nobody waits.
	time.Sleep(guard.SlotInterval * 3 / 2)
	require.EqualValues(t, 1, server.Budgets.Inbound.Slots.GetUsed())

	other, err := connect()
	require.NoError(t, err)
	require.NoError(t, other.SetDeadline(time.Now().Add(2*largeReceiveTimeout))) // The stalled message has longer.
	require.NoError(t, exchangeWrite(other, pb.MaxValueBytes))
	_, err = stalled.ReadLength()
	require.Error(t, err)
	requireEmptyBudgets(t, server)
}

func TestFramedMessageNeedsASlotOnceTheSharedBufferIsFull(t *testing.T) {
	server, connect := startFramedTest(t)
	first, err := connect()
	require.NoError(t, err)
	_, err = first.Write(binary.BigEndian.AppendUint32(nil, maxUnslottedBytes))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return server.Budgets.Inbound.SharedBuffer.GetUsed() == maxUnslottedBytes
	}, time.Minute, time.Millisecond)
	second, err := connect()
	require.NoError(t, err)
	startPartialMessage(t, server, second, maxUnslottedBytes, 0)
	require.NoError(t, errors.Join(first.Close(), second.Close()))
	require.Eventually(t, func() bool {
		return server.Budgets.Inbound.Slots.GetUsed() == 0 && server.Budgets.Inbound.SharedBuffer.GetUsed() == 0
	}, time.Minute, time.Millisecond)
}
