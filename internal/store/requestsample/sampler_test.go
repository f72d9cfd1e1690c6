package requestsample

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/tuple"
)

// sampleChannels records writes of an index row and a message row, in channelCount channels.
func sampleChannels(channelCount int) *Sampler {
	random, sampler := rand.New(rand.NewPCG(1, 2)), &Sampler{}
	for sequence := range 10_000 {
		channel := random.IntN(channelCount)
		request := &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: fmt.Appendf(nil, "%d/index/%06d", channel, random.IntN(1e6))}, {Key: fmt.Appendf(nil, "%d/message/%06d", channel, sequence)},
		}}}
		sampler.RecordRequest(request.Write.GetHomeKey(), request)
	}
	return sampler
}

func TestLoadSplitKeyIsAChannelBoundaryNearTheMiddle(t *testing.T) {
	require.Contains(t, []string{"4", "5", "6"}, string(sampleChannels(10).FindSplitKey()))
	require.Equal(t, "1", string(sampleChannels(2).FindSplitKey()))
}

func TestLoadSplitDoesNotDivideOneChannel(t *testing.T) {
	require.Nil(t, sampleChannels(1).FindSplitKey())
}

func TestFewLargeBatchesSufficeForASplitKey(t *testing.T) {
	var sampler Sampler
	for index := range 40 {
		write := &pb.WriteRequest{}
		for row := range 500 {
			write.Mutations = append(write.Mutations, &pb.Mutation{Key: tuple.MustPack(1, index*17%40, row)})
		}
		sampler.RecordRequest(write.Mutations[0].Key, &pb.Request{Write: write})
	}
	splitKey := string(sampler.FindSplitKey())
	require.Greater(t, splitKey, string(tuple.MustPack(1, 10)))
	require.Less(t, splitKey, string(tuple.MustPack(1, 30)))
}

func TestKeyAmongAChannelsOlderRowsDividesItsKeyGroup(t *testing.T) {
	var sampler Sampler
	for sequence := range 1000 {
		write := &pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: tuple.MustPack(1, 7, "message", sequence)}, {Key: tuple.MustPack(1, 7, "unread", sequence)},
		}}
		sampler.RecordRequest(write.GetHomeKey(), &pb.Request{Write: write})
	}
	olderRow := tuple.MustPack(1, 7, "message", 100)
	require.False(t, sampler.dividesRequests(olderRow))
	require.True(t, sampler.DividesKeyGroups(olderRow))
	for _, channel := range []int{7, 8} {
		require.False(t, sampler.DividesKeyGroups(tuple.MustPack(1, channel)), "the start of channel %d", channel)
	}
}
