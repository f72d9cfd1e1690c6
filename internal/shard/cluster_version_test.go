package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return message
}

func makePolicyCommand(hold *shardpb.HoldRecord) *shardpb.Command {
	return &shardpb.Command{Kind: &shardpb.Command_SetGcPolicy{SetGcPolicy: &shardpb.GCPolicy{Version: 1, Holds: []*shardpb.HoldRecord{hold}}}}
}

func TestApplyStopsAtAnUnknownField(t *testing.T) {
	for clusterVersion := uint32(version.FirstClusterVersion); clusterVersion <= version.LatestClusterVersion; clusterVersion++ {
		machine := newTestNode(t, 0).machines[firstShardID]
		machine.state.ClusterVersion = clusterVersion
		command := makePolicyCommand(addUnknownField(&shardpb.HoldRecord{Hold: &pb.Hold{Name: "a", Span: &pb.Span{}}}))
		_, err := machine.Apply([]raft.Entry{makeEntry(0, encodeCommand(1, command))}, false)
		require.ErrorContains(t, err, "HoldRecord has the unknown field 999")
		require.EqualValues(t, InitialIndex, machine.GetState().AppliedIndex)
		require.Nil(t, machine.GetState().GCPolicy)
	}
}

func TestUnknownFieldOfAClientIsDiscardedOnlyAtTheFirstVersion(t *testing.T) {
	command := makePolicyCommand(&shardpb.HoldRecord{Hold: &pb.Hold{Name: "a", Span: addUnknownField(&pb.Span{})}})
	entries := []raft.Entry{makeEntry(0, encodeCommand(1, command))}
	_, err := newTestNode(t, 0).machines[firstShardID].Apply(entries, false)
	require.ErrorContains(t, err, "Span has the unknown field 999")

	machine := newTestNode(t, 0).machines[firstShardID]
	machine.state.ClusterVersion = version.FirstClusterVersion
	raise := &shardpb.Command_SetClusterVersion{SetClusterVersion: &shardpb.SetClusterVersion{Version: uint32(version.StrictClientFields)}}
	_, err = machine.Apply(append(entries, makeEntry(1, encodeCommand(2, &shardpb.Command{Kind: raise}))), false)
	require.NoError(t, err)
	checkpoint, err := DecodeMetadata(encodeMetadata(machine.GetState(), &machine.results))
	require.NoError(t, err)
	require.Equal(t, "a", checkpoint.GcPolicy.Holds[0].Hold.Name)
}

func TestCheckpointWithAnUnknownFieldIsRefused(t *testing.T) {
	clients := []*shardpb.ClientResults{{ClientId: 1, Results: []*shardpb.WriteResult{addUnknownField(&shardpb.WriteResult{})}}}
	metadata, err := (&shardpb.Metadata{FormatVersion: metadataFormatVersion, ClusterVersion: 1, Clients: clients}).MarshalVT()
	require.NoError(t, err)
	_, err = DecodeMetadata(metadata)
	require.ErrorContains(t, err, "WriteResult has the unknown field 999")

	segment, err := (&shardpb.Metadata{Clients: clients}).MarshalVT()
	require.NoError(t, err)
	_, err = decodeResultSegment(&lsm.MetadataSegment{Data: segment})
	require.ErrorContains(t, err, "WriteResult has the unknown field 999")
}

func TestRefusedCommandLeavesTheEntryUnchanged(t *testing.T) {
	split := &shardpb.Command{Kind: &shardpb.Command_Split{Split: addUnknownField(&shardpb.Split{})}}
	purge := addUnknownField(&pb.WriteRequest{RangeDeletes: []*pb.Span{{}}, Cutoff: 1000})
	var expected, actual EntryBuilder
	expected.AddWrite(goldenWrites[0])
	require.ErrorContains(t, actual.AddCheckedCommand(split, 1), "Split has the unknown field 999")
	require.NoError(t, actual.AddCheckedWrite(goldenWrites[0], 1))
	require.ErrorContains(t, actual.AddCheckedWrite(purge, 1), "WriteRequest has the unknown field 999")
	require.Equal(t, expected.Finish(1), actual.Finish(1))
}
