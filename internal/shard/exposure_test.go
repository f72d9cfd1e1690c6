package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestFormerReplicaIsExposedUntilItsWatermarkPassesItsLastEntry(t *testing.T) {
	state := &State{Descriptor: &pb.ShardDescriptor{Generation: 1}}
	removeNode := func(node identity.NodeID, timestamp hlc.Timestamp) {
		state.Descriptor = &pb.ShardDescriptor{Generation: state.Descriptor.Generation + 1}
		state.recordDepartures(&pb.ShardDescriptor{Replicas: []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, node))}}}, timestamp)
	}
	outdated := state.NewRecordExposure(false).GetRecordExposure()
	removeNode(7, 10)
	state.applyRecordExposure(outdated, 11)
	require.True(t, state.IsExposedTo(7, 1000), "the leader had not applied the removal")
	state.applyRecordExposure(state.NewRecordExposure(false).GetRecordExposure(), 20)
	require.False(t, state.HasOpenDeparture())
	require.False(t, state.IsExposedTo(8, 1))
	for index := range identity.NodeID(maxDepartureCount + 1) { // The last removal evicts node 7 from the list.
		require.True(t, state.IsExposedTo(7, 20))
		require.False(t, state.IsExposedTo(7, 21))
		removeNode(100+index, 30)
	}
	require.Len(t, state.Exposure.Departures, maxDepartureCount)
}

func TestHomeSpanContainsTheHomeKeysOfRecentWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() (key []byte) {
		for range 1 + random.IntN(4) {
			key = append(key, "\x00a\xff"[random.IntN(3)])
		}
		return key
	}
	for range 2000 {
		span := keyspan.Span{Start: drawKey(), End: drawKey()}
		state := &State{Descriptor: &pb.ShardDescriptor{Start: span.Start, End: span.End}}
		homeKeys := map[hlc.Timestamp][]byte{}
		for range 8 {
			if key, commit := drawKey(), hlc.Timestamp(random.Uint64N(10*homeTimestampMask)); span.ContainsKey(key) {
				homeKeys[commit] = slices.Concat(key[:random.IntN(len(key)+1)], drawKey())
				state.recordHome(&PreparedWrite{HomeKey: homeKeys[commit], Part: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key}}}}, commit)
			}
		}
		for commit, homeKey := range homeKeys {
			require.True(t, state.GetHomeSpan(commit).ContainsKey(homeKey), "%s omits %q", state.GetHomeSpan(commit), homeKey)
		}
	}
	state := &State{Descriptor: &pb.ShardDescriptor{Start: []byte("acme/m"), End: []byte("beta/c")}}
	state.addHomes(5, 10)
	require.Equal(t, `["acme/", "beta0")`, state.GetHomeSpan(10).String())
	require.Equal(t, `["acme/m", "beta/c")`, state.GetHomeSpan(11).String())
}

func TestExposureOfAMergedShard(t *testing.T) {
	const otherNode = 99
	fixture := newFieldFixture(t)
	before := fixture.machines[firstShardID+1].GetState().HighestTimestamp
	require.False(t, fixture.machines[firstShardID].GetState().IsExposedTo(otherNode, before))
	fixture.mergeShards(0)
	require.True(t, fixture.machines[firstShardID].GetState().IsExposedTo(otherNode, before), "the source may have had other nodes")
}

func TestCheckpointOfAnEarlierFormatIsExposedToEveryNode(t *testing.T) {
	state := importState(&shardpb.Metadata{Shard: &pb.ShardDescriptor{}, HighestTimestamp: 10})
	require.True(t, state.IsExposedTo(7, 10))
	require.False(t, state.IsExposedTo(7, 11))
}
