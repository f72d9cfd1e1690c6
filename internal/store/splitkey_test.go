package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// sampleChannels records writes of an index row and a message row, in channelCount channels.
func sampleChannels(channelCount int) *loadSamples {
	random, load := rand.New(rand.NewPCG(1, 2)), &loadSamples{}
	for sequence := range 10_000 {
		channel := random.IntN(channelCount)
		request := &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: fmt.Appendf(nil, "%d/index/%06d", channel, random.IntN(1e6))}, {Key: fmt.Appendf(nil, "%d/message/%06d", channel, sequence)},
		}}}
		load.recordRequest(getRoutingKey(request), request)
	}
	return load
}

func TestLoadSplitKeyIsAChannelBoundaryNearTheMiddle(t *testing.T) {
	require.Contains(t, []string{"4", "5", "6"}, string(sampleChannels(10).findSplitKey()))
	require.Equal(t, "1", string(sampleChannels(2).findSplitKey()))
}

func TestLoadSplitDoesNotDivideOneChannel(t *testing.T) {
	require.Nil(t, sampleChannels(1).findSplitKey())
}
