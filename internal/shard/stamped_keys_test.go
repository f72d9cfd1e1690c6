package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func makeStampedPut(prefix, suffix string) *pb.Mutation {
	return &pb.Mutation{
		Key: []byte(prefix + pb.TimestampPlaceholder + suffix), Computation: &pb.Computation{KeyTimestampOffset: new(uint32(len(prefix)))},
	}
}

func (log *testLog) addPrepareWithPlan(mutations ...*pb.Mutation) {
	part := &pb.WriteRequest{
		Id: &pb.RequestId{ClientId: 2, Sequence: uint64(log.highest + 1)}, Mutations: mutations, Plan: &pb.CommitPlan{MinTimestamp: 1},
	}
	log.addCommandEntry(&shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: part, HomeKey: []byte("home"), CommitResidue: 4000}}})
}

func TestPartOverlapsExactlyTheSpansOfItsMutations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawString := func() (text string) {
		for range random.IntN(4) {
			text += []string{"\x00", "\x18", "m", "\xff", pb.TimestampPlaceholder}[random.IntN(5)]
		}
		return text
	}
	for range 5000 {
		part := &pb.WriteRequest{Plan: &pb.CommitPlan{MinTimestamp: 0x1818 << 48}}
		for range 1 + random.IntN(6) {
			mutations := []*pb.Mutation{{Key: []byte(drawString() + "m")}, makeStampedPut(drawString(), drawString())}
			part.Mutations = append(part.Mutations, mutations[random.IntN(2)])
		}
		prepared := (&PreparedWrite{Part: part}).SortPart()
		for range 10 {
			for _, span := range []keyspan.Span{{Start: []byte(drawString()), End: []byte(drawString())}, keyspan.FromKey([]byte(drawString()))} {
				expected := slices.ContainsFunc(part.Mutations, func(mutation *pb.Mutation) bool { return shardpb.MayWriteIn(part, mutation, span) })
				require.True(t, span.IsEmpty() || expected == prepared.Overlaps(span), "part %v, span %v", part, span)
			}
		}
	}
}

// Computing the span of a stamped key allocates, so the allocations count those steps. That needs a test that is not parallel.
func TestWorkOfAddsDoesNotGrowWithAPreparedPartOfStampedKeys(t *testing.T) {
	countAllocations := func(putCount int) float64 {
		node, log := newTestNode(t, 0), new(testLog)
		var puts []*pb.Mutation
		for index := range putCount {
			puts = append(puts, makeStampedPut(fmt.Sprintf("message/%06d/", index), ""))
		}
		log.addPrepareWithPlan(puts...)
		node.applyLog(firstShardID, log.entries, false)
		return testing.AllocsPerRun(1, func() {
			write := new(pb.WriteRequest)
			for index := range 100 {
				write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(nil, "count/%d", index), Computation: &pb.Computation{Add: new(int64(1))}})
			}
			log.addWrite(write)
			require.Nil(t, node.applyLog(firstShardID, log.finishEntry(), true)[0].Error)
		})
	}
	require.Less(t, countAllocations(5000), 2*countAllocations(500))
}

func TestPreparedStampedKeyBlocksOnlyReachableKeysAfterACheckpointAndASplit(t *testing.T) {
	node, log := newTestNode(t, 0), new(testLog)
	requireBlocked := func(shardID uint64, prefix string) {
		t.Helper()
		state := node.machines[shardID].GetState()
		require.NotNil(t, state.FindBlockingWrite(keyspan.FromPrefix([]byte(prefix+"\x00")), state.HighestTimestamp))
		require.Nil(t, state.FindBlockingWrite(keyspan.FromPrefix([]byte(prefix+"member/")), state.HighestTimestamp))
	}
	log.addPrepareWithPlan(makeStampedPut("a/", ""), makeStampedPut("c/", ""))
	node.applyLog(firstShardID, log.entries, false)
	requireBlocked(firstShardID, "a/")
	machine := node.machines[firstShardID]
	var stored shardpb.Metadata
	require.NoError(t, stored.UnmarshalVT(encodeMetadata(machine.GetState(), &machine.results)))
	require.Empty(t, stored.Prepared[0].StampedSpans, "the previous release must be able to read the part")
	node.writeCheckpoint(firstShardID)
	node.crashAndReopen()
	requireBlocked(firstShardID, "c/")
	log.addSplit(1, []byte("b"))
	node.applyLog(firstShardID, log.entries, false)
	requireBlocked(firstShardID, "a/")
	requireBlocked(firstShardID+1, "c/")
}
