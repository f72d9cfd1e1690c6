package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

var testGates = map[string]version.Gate{
	"tidemark.shard.v1.Command.cancel": 2, "tidemark.v1.Mutation.delete": 3, "tidemark.v1.REPLICA_ROLE_LEARNER": 2,
}

func checkMessage(t testing.TB, message proto.Message, clusterVersion uint32) error {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return New(message.ProtoReflect().Descriptor(), testGates).CheckFields(encoded, clusterVersion)
}

func addUnknownField[Message proto.Message](message Message, number protowire.Number) Message {
	message.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, number, protowire.VarintType), 1))
	return message
}

func makePrepare(mutations ...*pb.Mutation) *shardpb.Command {
	part := &pb.WriteRequest{Id: &pb.RequestId{ClientId: 1, Sequence: 2, Timestamp: 3}, Mutations: mutations}
	return &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: part, HomeKey: []byte("a"), PendingTimestamp: 4}}}
}

func TestGatedFieldNeedsItsVersion(t *testing.T) {
	for name, message := range map[string]proto.Message{
		"tidemark.shard.v1.Command.cancel": &shardpb.Command{Kind: &shardpb.Command_Cancel{Cancel: &shardpb.Cancel{}}},
		"tidemark.v1.Mutation.delete":      makePrepare(&pb.Mutation{Key: []byte("a")}, &pb.Mutation{Key: []byte("b"), Delete: true}),
		"tidemark.v1.REPLICA_ROLE_LEARNER": &pb.ReplicaDescriptor{Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER},
	} {
		firstVersion := uint32(testGates[name])
		require.ErrorContains(t, checkMessage(t, message, firstVersion-1), name+" needs cluster version")
		require.NoError(t, checkMessage(t, message, firstVersion))
	}
}

func TestUnknownFieldIsRefusedAtEveryDepth(t *testing.T) {
	for expected, message := range map[string]proto.Message{
		"Command has the unknown field 999":    addUnknownField(&shardpb.Command{}, 999),
		"Prepare has the unknown field 15":     addUnknownField(&shardpb.Prepare{}, 15),
		"Mutation has the unknown field 999":   makePrepare(addUnknownField(&pb.Mutation{}, 999)),
		"ReplicaRole has the unknown value 99": &pb.ShardDescriptor{Replicas: []*pb.ReplicaDescriptor{{Role: 99}}},
	} {
		require.ErrorContains(t, checkMessage(t, message, 3), expected)
	}
}

func TestReservedFieldIsAccepted(t *testing.T) {
	require.NoError(t, checkMessage(t, addUnknownField(&shardpb.Metadata{}, 40), 1))
}

func FuzzCheckFields(f *testing.F) {
	encoded, err := makePrepare(&pb.Mutation{Key: []byte("a"), Delete: true}).MarshalVT()
	require.NoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	schema := New(new(shardpb.Command).ProtoReflect().Descriptor(), testGates)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var command shardpb.Command
		if schema.CheckFields(encoded, 1) == nil && command.UnmarshalVT(encoded) == nil {
			require.Nil(t, command.GetCancel())
			for _, mutation := range command.GetPrepare().GetPart().GetMutations() {
				require.False(t, mutation.Delete)
			}
		}
	})
}

func BenchmarkCheckPrepare(b *testing.B) {
	encoded, err := makePrepare(&pb.Mutation{Key: make([]byte, 32), Value: make([]byte, 200)}).MarshalVT()
	require.NoError(b, err)
	schema := New(new(shardpb.Command).ProtoReflect().Descriptor(), testGates)
	for b.Loop() {
		err = schema.CheckFields(encoded, 1)
	}
	require.NoError(b, err)
}
