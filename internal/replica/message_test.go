package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func encodeToBytes(message *Message) []byte {
	return bytes.Join(new(encoder).encodeMessage(message), nil)
}

func makeAppendMessage() *Message {
	return &Message{Kind: KindRaft, flags: flagVerified, Shard: 7, From: 1<<32 | 1, To: 2<<32 | 2, Index: 40, Raft: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(6)), LogTerm: new(uint64(5)), Index: new(uint64(41)), Commit: new(uint64(40)),
		Entries: []*raftpb.Entry{{Term: new(uint64(6))}, {Term: new(uint64(6)), Type: raftpb.EntryConfChangeV2.Enum(), Data: []byte("data")}},
	}}
}

func TestAppendSurvivesEncoding(t *testing.T) {
	actual, err := DecodeMessage(encodeToBytes(makeAppendMessage()))
	require.NoError(t, err)
	require.Equal(t, uint64(2<<32|2), actual.Raft.GetTo())
	require.Equal(t, uint64(40), actual.Raft.GetCommit())
	require.Len(t, actual.Raft.Entries, 2)
	entry := actual.Raft.Entries[1]
	require.Equal(t, []any{uint64(43), uint64(6), raftpb.EntryConfChangeV2, "data"}, []any{entry.GetIndex(), entry.GetTerm(), entry.GetType(), string(entry.Data)})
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
	f.Add(encodeToBytes(&Message{Kind: KindAdmission, Term: 6, Index: 9, MatchIndex: 8, LogTerm: 5, Nonce: 99}))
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
