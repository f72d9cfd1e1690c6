package limit

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestPreparedTimestampKeyCountsInEverySpanThatItMayReach(t *testing.T) {
	offset := new(uint32(2))
	makeKey := func(timestamp uint64) []byte { return pb.SubstituteTimestamp([]byte("a/12345678"), offset, timestamp) }
	put := &pb.Mutation{Key: makeKey(math.MaxUint64), Value: []byte("value"), Computation: &pb.Computation{KeyTimestampOffset: offset}}
	part := &pb.WriteRequest{Mutations: []*pb.Mutation{put}}
	assert.EqualValues(t, len(put.Key)+len(put.Value), sumPuts(part, []*pb.Span{{Start: []byte("a/"), End: makeKey(1000)}}))
	assert.Zero(t, sumPuts(part, []*pb.Span{{Start: []byte("0"), End: []byte("a")}, {Start: []byte("b"), End: []byte("c")}}))
}
