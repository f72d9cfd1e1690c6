package raftlog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestMembershipChangeOfTheFirstReleaseIsUnwrapped(t *testing.T) {
	wrapped, err := proto.Marshal(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: []byte("command"),
		Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(6<<32 | 26))}},
	})
	require.NoError(t, err)
	decodeEntry := func(entryType raftpb.EntryType, data []byte) (payload []byte, entry RecordEntry, err error) {
		payload = slices.Concat(appendRecordHeader(nil, &Record{}, 1), []byte{7, byte(entryType), byte(len(data))}, data)
		err = decodeRecords(payload, 100, &Record{}, func(record *Record) { entry = record.Entries[0] })
		return payload, entry, err
	}
	payload, actual, err := decodeEntry(raftpb.EntryConfChangeV2, wrapped)
	require.NoError(t, err)
	require.Equal(t, RecordEntry{Term: 7, Offset: 100 + bytes.Index(payload, []byte("command")), Data: []byte("command")}, actual)

	_, _, err = decodeEntry(raftpb.EntryConfChangeV2, wrapped[:len(wrapped)-1])
	require.ErrorContains(t, err, "unsupported record at offset 100")
	_, _, err = decodeEntry(raftpb.EntryConfChange, wrapped)
	require.ErrorContains(t, err, "unsupported record at offset 100")
}
