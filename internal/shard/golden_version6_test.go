package shard

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// goldenVersion6Metadata has the fields of cluster version 6. Only faults set them, so no golden cluster has them.
const goldenVersion6Metadata = "08013806ba0320090a000000000000001114000000000000001a01612201622a060a0163120164aa051b1107000000000000" +
	"0019e2ffffffffffffff212800000000000000aa05140801193200000000000000213c00000000000000"

func TestGoldenMetadataHasTheStateOfVersion6(t *testing.T) {
	gap := &shardpb.LogGap{
		StartTimestamp: 10, EndTimestamp: 20, UnresolvedPurges: []string{"a"}, ResolvedPurges: []string{"b"},
		Span: &pb.Span{Start: []byte("c"), End: []byte("d")},
	}
	offsets := []*shardpb.ClockOffset{{BootId: 7, Offset: -30, Time: 40}, {IsElapsedTime: true, Offset: 50, Time: 60}}
	data, err := hex.DecodeString(goldenVersion6Metadata)
	require.NoError(t, err)
	metadata, err := DecodeMetadata(data)
	require.NoError(t, err)
	expected := &shardpb.Metadata{FormatVersion: 1, ClusterVersion: 6, LogGaps: []*shardpb.LogGap{gap}, ClockOffsets: offsets}
	require.True(t, proto.Equal(expected, metadata), "%v", metadata)
}
