package shardpb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestCopyAllFieldsOmitsNoField(t *testing.T) {
	request := &pb.WriteRequest{
		Id: &pb.RequestId{}, LowestUnansweredSequence: 1, AfterTimestamp: 2, Mutations: []*pb.Mutation{{}}, RangeDeletes: []*pb.Span{{}},
		Cutoff: 3, Precondition: &pb.Precondition{}, Purge: &pb.PurgeOptions{}, HomePosition: 4, SealChange: &pb.SealChange{},
		Preconditions: []*pb.Precondition{{}}, Plan: &pb.CommitPlan{},
	}
	fields := request.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		require.True(t, request.ProtoReflect().Has(fields.Get(index)), "the test does not set %s", fields.Get(index).Name())
	}
	require.True(t, proto.Equal(request, CopyAllFields(request)))
	require.Equal(t, 4, new(pb.Mutation).ProtoReflect().Descriptor().Fields().Len(), "shard.copyWithoutValues lists the fields")
}
