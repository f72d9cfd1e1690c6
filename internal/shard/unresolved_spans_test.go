package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestUnresolvedSpansContainAPreparedStampedKey(t *testing.T) {
	put := &pb.Mutation{Key: []byte("m/" + pb.TimestampPlaceholder), Computation: &pb.Computation{KeyTimestampOffset: new(uint32(2))}}
	part := &pb.WriteRequest{Id: &pb.RequestId{ClientId: 1}, Mutations: []*pb.Mutation{put}, Plan: &pb.CommitPlan{MinTimestamp: 9}}
	state := &State{Descriptor: &pb.ShardDescriptor{Id: 2}, HighestTimestamp: 30, Prepared: []*PreparedWrite{{Part: part, Timestamp: 10}}}
	spans := state.indexRecords().ListUnresolvedSpans(20)
	require.Len(t, spans, 1)
	require.True(t, spans[0].ContainsKey(pb.SubstituteTimestamp(put.Key, put.Computation.KeyTimestampOffset, 15)))
}
