package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

type receivedMessage struct {
	from    identity.NodeID
	bootID  identity.BootID
	channel Channel
	payload []byte
}

// testNode's fields belong to its loop.
type testNode struct {
	*TCP
	t               *testing.T
	loop            *osenv.Loop
	stop            func()
	messages        []receivedMessage
	disconnectCount int
	log             lockedBuffer
}

type lockedBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (buffer *lockedBuffer) Write(data []byte) (int, error) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.text.Write(data)
}

func (buffer *lockedBuffer) containsText(text string) bool {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return strings.Contains(buffer.text.String(), text)
}

func startNode(t *testing.T, id identity.NodeID, configure func(*TCPOptions)) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	loop, err := osenv.NewLoop()
	require.NoError(t, err)
	node := &testNode{t: t, loop: loop}
	options := TCPOptions{
		ClusterID: 7, NodeID: id, BootID: identity.BootID(rand.Uint64() | 1), Address: listener.Addr().String(),
		Listener: listener, Loop: loop, Clock: hlc.NewClock(loop, time.Hour), Logger: slog.New(slog.NewTextHandler(&node.log, nil)),
	}
	if configure != nil {
		configure(&options)
	}
	node.TCP = NewTCP(options)
	for channel := range ChannelCount {
		node.Register(channel, func(from identity.NodeID, payload []byte) {
			node.messages = append(node.messages, receivedMessage{from, node.GetBootID(from), channel, payload})
		})
	}
	node.SubscribeDisconnect(func(identity.NodeID) { node.disconnectCount++ })
	go loop.Run()
	node.stop = sync.OnceFunc(func() {
		loop.Stop()
		node.Close()
	})
	t.Cleanup(node.stop)
	return node
}

func (node *testNode) runOnLoop(callback func()) { require.NoError(node.t, node.loop.Call(callback)) }

func (node *testNode) sendTo(target *testNode, channel Channel, payload []byte) {
	var isQueued bool
	node.runOnLoop(func() {
		node.SetAddress(target.options.NodeID, target.options.Address)
		isQueued = node.Send(target.options.NodeID, channel, payload)
	})
	require.True(node.t, isQueued)
}

func (node *testNode) waitUntil(description string, condition func() bool) {
	node.t.Helper()
	require.Eventually(node.t, func() (isTrue bool) {
		return node.loop.Call(func() { isTrue = condition() }) == nil && isTrue
	}, 30*time.Second, time.Millisecond, description)
}

func (node *testNode) waitForMessages(count int) (messages []receivedMessage) {
	node.t.Helper()
	node.waitUntil(fmt.Sprintf("%d messages", count), func() bool {
		messages = node.messages
		return len(messages) >= count
	})
	require.Len(node.t, messages, count)
	return messages
}

func makePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(payload)
	return payload
}

func checkMessageSizes(t *testing.T, config *tls.Config) {
	setTLS := func(options *TCPOptions) { options.TLS = config }
	sender, receiver := startNode(t, 1, setTLS), startNode(t, 2, setTLS)
	sizes := []int{0, 1, 13, 16 << 10, 256<<10 - 8, 256 << 10, 20 << 20, 5}
	for _, size := range sizes {
		sender.sendTo(receiver, ChannelReplica, makePayload(size))
	}
	for index, message := range receiver.waitForMessages(len(sizes)) {
		require.True(t, bytes.Equal(makePayload(sizes[index]), message.payload), "message %d", index)
		require.Equal(t, sender.options.BootID, message.bootID)
	}
	receiver.runOnLoop(func() { receiver.Send(1, ChannelRPC, []byte("re"), []byte("ply")) })
	require.Equal(t, "reply", string(sender.waitForMessages(1)[0].payload))
}

func TestMessagesOfEverySizeArriveInOrder(t *testing.T) { checkMessageSizes(t, nil) }

func TestHeartbeatOvertakesBulkData(t *testing.T) {
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	sender.runOnLoop(func() {
		sender.SetAddress(2, receiver.options.Address)
		sender.Send(2, ChannelSnapshot, make([]byte, 4<<20))
		sender.Send(2, ChannelReplica, make([]byte, 4<<20))
		sender.Send(2, ChannelRPC, []byte("call"))
		sender.Send(2, ChannelLiveness, []byte("heartbeat"))
	})
	var actual []Channel
	for _, message := range receiver.waitForMessages(4) {
		actual = append(actual, message.channel)
	}
	require.Equal(t, []Channel{ChannelLiveness, ChannelRPC, ChannelReplica, ChannelSnapshot}, actual)
}

func TestLazyMessagesShareWrites(t *testing.T) {
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	sender.sendTo(receiver, ChannelReplica, []byte("a"))
	receiver.waitForMessages(1)
	var isFlushScheduled bool
	sender.runOnLoop(func() {
		sender.SendLazy(2, ChannelReplica, []byte("b"))
		isFlushScheduled = len(sender.unflushed) > 0
		sender.Send(2, ChannelReplica, []byte("c"))
	})
	require.False(t, isFlushScheduled)
	receiver.waitForMessages(3)
	sender.runOnLoop(func() { sender.SendLazy(2, ChannelReplica, []byte("d")) })
	var actual []byte
	for _, message := range receiver.waitForMessages(4) {
		actual = append(actual, message.payload...)
	}
	require.Equal(t, "abcd", string(actual))
	sender.waitUntil("three writes", func() bool { return sender.GetStats().WriteCallCount == 3 })
}

func TestSendRefusesWhatItCannotQueue(t *testing.T) {
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	var actual []bool
	sender.runOnLoop(func() {
		actual = append(actual, sender.Send(2, ChannelRPC, nil))
		sender.SetAddress(2, receiver.options.Address)
		actual = append(actual,
			sender.Send(2, ChannelRPC, make([]byte, MaxMessageBytes+1)),
			sender.Send(2, ChannelSnapshot, make([]byte, maxQueueBytes[ChannelSnapshot])),
			sender.Send(2, ChannelSnapshot, nil),
			sender.Send(2, ChannelRPC, nil))
	})
	require.Equal(t, []bool{false, false, true, false, true}, actual)
	receiver.waitForMessages(2)
}

func TestSimultaneousDialsKeepOneConnectionAndLoseNothing(t *testing.T) {
	const messageCount = 200
	for range 20 {
		nodes := []*testNode{startNode(t, 1, nil), startNode(t, 2, nil)}
		var senders sync.WaitGroup
		for index, node := range nodes {
			senders.Go(func() {
				for range messageCount {
					node.sendTo(nodes[1-index], ChannelReplica, []byte("x"))
				}
			})
		}
		senders.Wait()
		for _, node := range nodes {
			node.waitForMessages(messageCount)
			node.waitUntil("one connection", func() bool { return node.GetStats().ConnectionCount == 1 && node.disconnectCount == 0 })
		}
	}
}

func TestIdleConnectionClosesWithoutDisconnect(t *testing.T) {
	sender := startNode(t, 1, func(options *TCPOptions) { options.IdleTimeout = 200 * time.Millisecond })
	receiver := startNode(t, 2, nil)
	for count := 1; count <= 2; count++ {
		sender.sendTo(receiver, ChannelRPC, nil)
		receiver.waitForMessages(count)
		for _, node := range []*testNode{sender, receiver} {
			node.waitUntil("no connection", func() bool { return node.GetStats().ConnectionCount == 0 && node.disconnectCount == 0 })
		}
	}
}

func TestRestartAtNewAddress(t *testing.T) {
	survivor, first := startNode(t, 1, nil), startNode(t, 2, nil)
	survivor.sendTo(first, ChannelRPC, nil)
	first.waitForMessages(1)
	first.stop()
	survivor.waitUntil("disconnect", func() bool { return survivor.disconnectCount == 1 })

	second := startNode(t, 2, nil)
	second.sendTo(survivor, ChannelRPC, nil)
	require.Equal(t, second.options.BootID, survivor.waitForMessages(1)[0].bootID)
	survivor.sendTo(first, ChannelRPC, nil) // Repeats the outdated address.
	second.waitForMessages(1)
}

func TestHandshakeMismatchIsRefused(t *testing.T) {
	for expectedError, configure := range map[string]func(*TCPOptions){
		"another cluster":                func(options *TCPOptions) { options.ClusterID = 8 },
		"expected node 2, actual node 3": func(options *TCPOptions) { options.NodeID = 3 },
		"this node's ID":                 func(options *TCPOptions) { options.NodeID = 1 },
		"must use TLS":                   func(options *TCPOptions) { options.TLS = &tls.Config{MinVersion: tls.VersionTLS13} },
	} {
		sender, receiver := startNode(t, 1, nil), startNode(t, 2, configure)
		sender.runOnLoop(func() {
			sender.SetAddress(2, receiver.options.Address)
			sender.Send(2, ChannelRPC, nil)
		})
		sender.waitUntil(expectedError, func() bool { return sender.disconnectCount == 1 && sender.log.containsText(expectedError) })
		receiver.waitForMessages(0)
	}
}

func TestPeerOfAnEarlierReleaseIsRefused(t *testing.T) {
	node := startNode(t, 1, nil)
	connection, err := net.Dial("tcp", node.options.Address)
	require.NoError(t, err)
	defer connection.Close()
	encoded, err := binary.Append([]byte(magic), binary.LittleEndian, hello{1, 1, 7, 2, 1, 0})
	require.NoError(t, err)
	_, err = connection.Write(append(encoded, 1))
	require.NoError(t, err)
	node.waitUntil("the refusal", func() bool {
		return node.log.containsText(fmt.Sprintf("protocol versions 1 and %d cannot run together", ProtocolVersion))
	})
}

// startRawHandshake acts as node 2, up to the confirmation.
func startRawHandshake(t *testing.T, target *testNode, bootID identity.BootID) net.Conn {
	connection, err := net.Dial("tcp", target.options.Address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	encoded, err := binary.Append([]byte(magic), binary.LittleEndian, hello{ProtocolVersion, ProtocolVersion, 7, 2, bootID, 0})
	require.NoError(t, err)
	_, err = connection.Write(encoded)
	require.NoError(t, err)
	_, err = io.ReadFull(connection, make([]byte, binary.Size(hello{})+len(target.options.Address)))
	require.NoError(t, err)
	return connection
}

func finishRawHandshake(t *testing.T, connection net.Conn, payload string) {
	queues := newSendQueues(&sendBudget{limitBytes: MaxMessageBytes})
	queues.pushMessage(ChannelRPC, [][]byte{[]byte(payload)})
	_, err := connection.Write(queues.appendFrames([]byte{1}, 0))
	require.NoError(t, err)
}

func TestSupersededBootIsDropped(t *testing.T) {
	node := startNode(t, 1, nil)
	established, delayed := startRawHandshake(t, node, 10), startRawHandshake(t, node, 10)
	finishRawHandshake(t, established, "old")
	node.waitForMessages(1)
	finishRawHandshake(t, startRawHandshake(t, node, 5), "new")
	node.waitForMessages(2)

	finishRawHandshake(t, delayed, "stale")
	for _, connection := range []net.Conn{established, delayed} {
		_, err := connection.Read(make([]byte, 1))
		require.Error(t, err)
	}
	expected := []receivedMessage{{2, 10, ChannelRPC, []byte("old")}, {2, 5, ChannelRPC, []byte("new")}}
	require.Equal(t, expected, node.waitForMessages(2))
}

func TestFramesCarryTheClock(t *testing.T) {
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	future := hlc.FromTime(time.Now().Add(30 * time.Minute))
	sender.runOnLoop(func() { sender.options.Clock.Observe(future) })
	sender.sendTo(receiver, ChannelRPC, nil)
	receiver.waitForMessages(1)
	receiver.waitUntil("raised clock", func() bool { return receiver.options.Clock.GetTimestamp() > future })
}

func TestBlockedMessagesAreDropped(t *testing.T) {
	isBlocked := true
	sender := startNode(t, 1, nil)
	receiver := startNode(t, 2, func(options *TCPOptions) {
		options.IsBlocked = func(from, _ identity.NodeID) bool { return isBlocked && from == 1 }
	})
	sender.sendTo(receiver, ChannelRPC, []byte("dropped"))
	receiver.waitUntil("arrival", func() bool { return receiver.GetStats().ReceivedMessageCount == 1 })
	receiver.sendTo(sender, ChannelRPC, nil)
	sender.waitForMessages(1)
	receiver.runOnLoop(func() { isBlocked = false })
	sender.sendTo(receiver, ChannelRPC, []byte("delivered"))
	require.Equal(t, "delivered", string(receiver.waitForMessages(1)[0].payload))
}

func TestSplitListenerConsumesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peers, clients := SplitListener(listener, 1<<20, slog.New(slog.DiscardHandler))
	for expected, branch := range map[string]net.Listener{magic: peers, "PRI * HTTP/2.0": clients, "\x16\x03\x01": clients} {
		outgoing, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(outgoing, expected)
		require.NoError(t, err)
		require.NoError(t, outgoing.Close())
		incoming, err := branch.Accept()
		require.NoError(t, err)
		actual, err := io.ReadAll(incoming)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		require.NoError(t, incoming.Close())
	}
	require.NoError(t, peers.Close())
	require.NoError(t, clients.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
