package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

func encodeToBytes(message *Message) []byte {
	return bytes.Join(new(encoder).encodeMessage(message), nil)
}

func makeAppendMessage() *Message {
	return &Message{Kind: KindRaft, flags: flagVerified, Shard: 7, From: 1<<32 | 1, To: 2<<32 | 3, Floor: 99, Raft: raft.Message{
		Type: raft.Append, From: 1<<32 | 1, To: 2<<32 | 3, Term: 6, LogTerm: 5, Index: 41, CommitIndex: 40,
		Entries: []raft.Entry{{Term: 5, Index: 42}, {Term: 6, Index: 43, Data: []byte("data")}},
	}}
}

func TestAppendSurvivesEncodingWithoutAllocation(t *testing.T) {
	expected := makeAppendMessage()
	encoded := encodeToBytes(expected)
	actual, err := DecodeMessage(encoded)
	require.NoError(t, err)
	require.Equal(t, *expected, actual)
	var host Host
	require.Zero(t, testing.AllocsPerRun(10, func() {
		decoded, _ := host.DecodeMessage(encoded)
		host.encoder.encodeMessage(decoded)
	}))
}

func TestEveryRaftFieldSurvivesEncoding(t *testing.T) {
	expected := raft.Message{
		Type: raft.Vote, IsRejected: true, IsForced: true, Term: 1, CommitIndex: 2, Index: 3, LogTerm: 4, HintIndex: 5,
		Incarnations: raft.Incarnations{Candidate: 6, Voter: 7},
	}
	actual, err := DecodeMessage(encodeToBytes(&Message{Kind: KindRaft, Raft: expected}))
	require.NoError(t, err)
	require.Equal(t, expected, actual.Raft)
}

func TestTruncatedMessageIsRefused(t *testing.T) {
	encoded := encodeToBytes(makeAppendMessage())
	for length := range encoded {
		_, err := DecodeMessage(encoded[:length])
		require.Error(t, err, "length %d", length)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(encodeToBytes(makeAppendMessage()))
	f.Add(encodeToBytes(&Message{Kind: KindAdmission, Term: 6, Index: 9, MatchIndex: 8, LogTerm: 5, Round: 99}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, err := DecodeMessage(payload)
		if err != nil {
			return
		}
		encoded := encodeToBytes(&message)
		decoded, err := DecodeMessage(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, encodeToBytes(&decoded))
	})
}
