package transport

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/wilvane/tidemark/internal/hlc"
	"pgregory.net/rapid"
)

type decodedMessages [ChannelCount][]string

func decodeInPieces(input []byte, pieceBytes int) (messages decodedMessages, err error) {
	decoder := frameDecoder{
		onTimestamp: func(hlc.Timestamp) {},
		prefetchers: &[ChannelCount]Prefetcher{ChannelReplica: func([][]byte) {}},
		onMessage:   func(channel Channel, payload []byte) { messages[channel] = append(messages[channel], string(payload)) },
	}
	for len(input) > 0 && err == nil {
		count := min(pieceBytes, len(input))
		err, input = decoder.decodeBytes(input[:count]), input[count:]
	}
	return messages, err
}

func encodeSample() []byte {
	queues := newSendQueues(&sendBudget{limitBytes: MaxMessageBytes})
	queues.pushMessage(ChannelRPC, [][]byte{[]byte("ab"), []byte("c")})
	return queues.appendFrames(nil, 0x0102030405060708)
}

func TestFrameEncodingIsStable(t *testing.T) {
	expected := "02" + "0b000000" + "0807060504030201" + "99cedeaa" + "03000000" + "b73f4b36" + "616263"
	require.Equal(t, expected, hex.EncodeToString(encodeSample()))
}

func TestFramesRoundTripInAnyPieces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		queues := newSendQueues(&sendBudget{limitBytes: MaxMessageBytes})
		var expected decodedMessages
		var encoded []byte
		for range rapid.IntRange(1, 60).Draw(t, "messageCount") {
			channel := Channel(rapid.IntRange(0, int(ChannelCount)-1).Draw(t, "channel"))
			payload := makePayload(rapid.IntRange(0, 80<<10).Draw(t, "payloadBytes"))
			if queues.pushMessage(channel, [][]byte{payload}) {
				expected[channel] = append(expected[channel], string(payload))
			}
			if rapid.Bool().Draw(t, "isFlushed") {
				encoded = queues.appendFrames(encoded, 1)
			}
		}
		for queues.getBytes() > 0 {
			encoded = queues.appendFrames(encoded, 1)
		}
		actual, err := decodeInPieces(encoded, rapid.IntRange(1, 1<<20).Draw(t, "pieceBytes"))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestCorruptMessageIsNeverDelivered(t *testing.T) {
	for bit := range len(encodeSample()) * 8 {
		encoded := encodeSample()
		encoded[bit/8] ^= 1 << (bit % 8)
		actual, _ := decodeInPieces(encoded, len(encoded))
		require.Equal(t, decodedMessages{}, actual, "bit %d", bit)
	}
}

func TestCorruptHeaderNeverReachesTheClock(t *testing.T) {
	for bit := range frameHeaderBytes * 8 {
		encoded := encodeSample()
		encoded[bit/8] ^= 1 << (bit % 8)
		decoder := frameDecoder{onTimestamp: func(timestamp hlc.Timestamp) { t.Fatalf("bit %d: observed the timestamp %d", bit, timestamp) }}
		require.ErrorContains(t, decoder.decodeBytes(encoded), "checksum mismatch")
	}
}

func FuzzDecodeBytes(f *testing.F) {
	f.Add(bytes.Repeat(encodeSample(), 2), uint8(3))
	f.Add(append(appendFrameHeader(nil, frameGoodbye, 0, 1), encodeSample()...), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, pieceBytes uint8) {
		expected, expectedErr := decodeInPieces(input, len(input))
		actual, actualErr := decodeInPieces(input, int(pieceBytes)+1)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedErr, actualErr)
	})
}

func TestLargePartsAreSharedAndKeepTheirOrder(t *testing.T) {
	large, larger := makePayload(MaxCopiedBytes+1), makePayload(2*MaxCopiedBytes)
	queues := newSendQueues(&sendBudget{limitBytes: MaxMessageBytes})
	var expected decodedMessages
	var encoded []byte
	for _, parts := range [][][]byte{
		{[]byte("small")}, {large}, {[]byte("header"), large, larger, []byte("trailer")}, {larger, []byte("between"), large}, {[]byte("last")},
	} {
		require.True(t, queues.pushMessage(ChannelReplica, parts))
		expected[ChannelReplica] = append(expected[ChannelReplica], string(bytes.Join(parts, nil)))
		encoded = queues.appendFrames(encoded, 1)
	}
	require.True(t, slices.ContainsFunc(queues[ChannelReplica].segments, func(queued segment) bool {
		return len(queued.data) > 0 && &queued.data[0] == &larger[0]
	}))
	queues[ChannelReplica].budget.limitBytes = queues[ChannelReplica].budget.usedBytes + MaxCopiedBytes
	require.False(t, queues.pushMessage(ChannelReplica, nil), "shared parts count toward the limit")
	for queues.getBytes() > 0 {
		encoded = queues.appendFrames(encoded, 1)
	}
	actual, err := decodeInPieces(encoded, 100_000)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected[ChannelReplica], actual[ChannelReplica]))
}

func TestPrefetcherSeesBoundedGroupsBeforeTheHandler(t *testing.T) {
	queues := newSendQueues(&sendBudget{limitBytes: MaxMessageBytes})
	for _, size := range append(slices.Repeat([]int{10}, maxGroupMessageCount+2), MaxGroupBytes, MaxGroupBytes/2, MaxGroupBytes/2) {
		queues.pushMessage(ChannelReplica, [][]byte{makePayload(size)})
	}
	var actual [][2]int
	deliveredCount, encoded := 0, queues.appendFrames(nil, 1)
	decoder := frameDecoder{
		onTimestamp: func(hlc.Timestamp) {}, onMessage: func(Channel, []byte) { deliveredCount++ },
		prefetchers: &[ChannelCount]Prefetcher{
			ChannelReplica: func(payloads [][]byte) { actual = append(actual, [2]int{deliveredCount, len(payloads)}) },
		},
	}
	require.NoError(t, decoder.decodeBytes(encoded))
	require.Equal(t, [][2]int{{0, 16}, {16, 2}, {19, 1}, {20, 1}}, actual)

	encoded[frameHeaderBytes+messageHeaderBytes] ^= 1
	require.ErrorContains(t, decoder.decodeBytes(encoded), "checksum mismatch")
	require.Equal(t, 21, deliveredCount)
}
