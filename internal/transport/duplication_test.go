package transport

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// Connections close on either side while messages are queued, partly written or unread.
func TestNoMessageIsDeliveredTwiceAcrossBrokenConnections(t *testing.T) {
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	var sequence uint64
	sendNext := func(size int) {
		sequence++
		sender.Send(2, ChannelRPC, binary.LittleEndian.AppendUint64(nil, sequence), make([]byte, size))
	}
	sender.runOnLoop(func() { sender.SetAddress(2, receiver.options.Address) })
	for round := range 10 {
		var firstSequence uint64
		sender.runOnLoop(func() { firstSequence = sequence + 1 })
		receiver.waitUntil("a message on a new connection", func() bool {
			sender.loop.Post(func() { sendNext(0) })
			count := len(receiver.messages)
			return count > 0 && binary.LittleEndian.Uint64(receiver.messages[count-1].payload) >= firstSequence
		})
		sender.runOnLoop(func() {
			for range 100 {
				sendNext(50_000)
			}
		})
		closing := []*testNode{sender, receiver}[round%2]
		closing.runOnLoop(func() {
			for link := range closing.connections {
				link.close(errors.New("closed by the test"))
			}
		})
	}
	var messages []receivedMessage
	receiver.runOnLoop(func() { messages = receiver.messages })
	isDelivered := map[uint64]bool{}
	for _, message := range messages {
		delivered := binary.LittleEndian.Uint64(message.payload)
		require.False(t, isDelivered[delivered], "message %d arrived twice", delivered)
		isDelivered[delivered] = true
	}
}
