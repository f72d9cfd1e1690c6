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

func TestLoggedSpanContainsTheKeysOfRecentWrites(t *testing.T) {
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
		if span.IsEmpty() {
			continue
		}
		writes := map[hlc.Timestamp]*pb.WriteRequest{}
		for range 4 {
			key, timestamp := drawKey(), hlc.Timestamp(random.Uint64N(10*foreignTimestampMask))
			otherKey := slices.Concat(key[:random.IntN(len(key)+1)], drawKey())
			writes[timestamp] = &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key}, {Key: otherKey}}}
			state.recordForeignKeys(writes[timestamp], timestamp)
		}
		for timestamp, write := range writes {
			require.True(t, ContainsWrite(state.GetLoggedSpan(timestamp), write), "%s omits a key of %v", state.GetLoggedSpan(timestamp), write)
		}
	}
	state := &State{Descriptor: &pb.ShardDescriptor{Start: []byte("acme/m"), End: []byte("beta/c")}}
	state.addForeignKeys(5, 10)
	require.Equal(t, `["acme/", "beta0")`, state.GetLoggedSpan(10).String())
	require.Equal(t, `["acme/m", "beta/c")`, state.GetLoggedSpan(11).String())
}

func TestExposureOfAMergedShard(t *testing.T) {
	const otherNode = 99
	fixture := newFieldFixture(t)
	before := fixture.machines[firstShardID+1].GetState().HighestTimestamp
	require.False(t, fixture.machines[firstShardID].GetState().IsExposedTo(otherNode, before))
	fixture.mergeShards(0)
	require.True(t, fixture.machines[firstShardID].GetState().IsExposedTo(otherNode, before), "the source may have had other nodes")
}

func TestMergedShardKeepsTheForeignKeysOfItsSource(t *testing.T) {
	source := &State{Descriptor: &pb.ShardDescriptor{Start: []byte("acme/m"), End: []byte("acme/t")}}
	source.addForeignKeys(5, 10)
	merged := &State{Descriptor: &pb.ShardDescriptor{Start: []byte("acme/g"), End: []byte("acme/t")}}
	merged.addSourceState(source)
	require.Equal(t, `["acme/", "acme0")`, merged.GetLoggedSpan(10).String())
}

func TestCheckpointOfAnEarlierFormatIsExposedToEveryNode(t *testing.T) {
	state := importState(&shardpb.Metadata{Shard: &pb.ShardDescriptor{}, HighestTimestamp: 10})
	require.True(t, state.IsExposedTo(7, 10))
	require.False(t, state.IsExposedTo(7, 11))
}
