package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStalledReceiverWithFullWindowStaysConnected(t *testing.T) {
	t.Parallel()
	const stallDuration, messageCount = 8 * time.Second, 24
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	sender.sendTo(receiver, ChannelReplica, []byte("first"))
	receiver.waitForMessages(1)

	receiver.loop.Post(func() { time.Sleep(stallDuration) })
	for range messageCount {
		sender.sendTo(receiver, ChannelReplica, make([]byte, 1<<20))
	}
	receiver.runOnLoop(func() {})
	var disconnectCount int
	sender.runOnLoop(func() { disconnectCount = sender.disconnectCount })
	require.Zero(t, disconnectCount)
	receiver.waitForMessages(1 + messageCount)
}

func TestConnectionThatLosesEveryPacketIsClosed(t *testing.T) {
	t.Parallel()
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	sender.sendTo(receiver, ChannelReplica, []byte("first"))
	receiver.waitForMessages(1)

	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	receiver.runOnLoop(func() {
		for link := range receiver.connections {
			assert.NoError(t, unix.SetsockoptSockFprog(link.socket.GetDescriptor(), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
		}
	})
	sender.sendTo(receiver, ChannelReplica, []byte("lost"))
	sender.waitUntil("disconnect", func() bool { return sender.log.containsText("acknowledged no packet") })
	sender.sendTo(receiver, ChannelReplica, []byte("on a new connection"))
	receiver.waitForMessages(2)
}
