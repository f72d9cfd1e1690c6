package transport

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func measureLiveHeapBytes() int {
	runtime.GC()
	runtime.GC() // A pool keeps its contents for one collection.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestStalledPeersShareOneBudgetAndDrainedQueuesHoldNoMemory(t *testing.T) {
	const peerCount, limitBytes, toleranceBytes = 16, 16 << 20, 1 << 20
	budget, message, initialBytes := &sendBudget{limitBytes: limitBytes}, [][]byte{makePayload(10_000)}, measureLiveHeapBytes()
	var stalled [peerCount]*sendQueues
	for index := range stalled {
		stalled[index] = newSendQueues(budget)
		for isAccepted := true; isAccepted; {
			isAccepted = stalled[index].pushMessage(ChannelReplica, message)
		}
		require.GreaterOrEqual(t, stalled[index].getBytes(), maxFrameBytes[ChannelReplica])
		require.True(t, stalled[index].pushMessage(ChannelLiveness, nil))
	}
	require.Less(t, measureLiveHeapBytes()-initialBytes, limitBytes+peerCount*maxFrameBytes[ChannelReplica]+toleranceBytes)
	for _, queues := range stalled {
		for queues.getBytes() > 0 {
			queues.appendFrames(nil, 1)
		}
	}
	require.Zero(t, budget.usedBytes)
	require.Less(t, measureLiveHeapBytes()-initialBytes, toleranceBytes)
	runtime.KeepAlive(stalled)
}

func TestLostMessagesReturnTheirBudget(t *testing.T) {
	sender, receiver := startNode(t, 1, nil), startNode(t, 2, nil)
	sender.sendTo(receiver, ChannelRPC, nil)
	receiver.waitForMessages(1)
	var queuedBytes, remainingBytes int
	sender.runOnLoop(func() {
		sender.Send(2, ChannelReplica, makePayload(100_000), makePayload(2*MaxCopiedBytes))
		queuedBytes = sender.sendBudget.usedBytes
		sender.peers[2].active.close(nil)
		remainingBytes = sender.sendBudget.usedBytes
	})
	require.Greater(t, queuedBytes, MaxCopiedBytes)
	require.Zero(t, remainingBytes)

	receiver.runOnLoop(receiver.Close)
	sender.sendTo(receiver, ChannelRPC, nil)
	sender.waitUntil("the failed dial has freed its backlog", func() bool {
		return sender.disconnectCount == 2 && sender.sendBudget.usedBytes == 0
	})
}
