package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestReadThresholdPassesPreparedWrites(t *testing.T) {
	node, log := newTestNode(t, 0), new(testLog)
	machine := node.machines[firstShardID]
	applyCommand := func(command *shardpb.Command) hlc.Timestamp {
		log.addCommandEntry(command)
		node.applyLog(firstShardID, log.entries, false)
		return machine.GetState().HighestTimestamp
	}
	prepareWrite := func(sequence uint64) hlc.Timestamp {
		part := &pb.WriteRequest{Id: &pb.RequestId{ClientId: 1, Sequence: sequence}, Mutations: []*pb.Mutation{{Key: []byte("prepared")}}}
		return applyCommand(&shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: part, HomeKey: []byte("home")}}})
	}
	abortWrite := func(sequence uint64) {
		applyCommand(&shardpb.Command{Kind: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Id: &pb.RequestId{ClientId: 1, Sequence: sequence}}}})
	}
	requireAdvance := func(threshold hlc.Timestamp, passesWrites bool, expectedGC, expectedRead hlc.Timestamp) {
		t.Helper()
		advance := &shardpb.AdvanceGC{Threshold: uint64(threshold), PassesUnresolvedWrites: passesWrites}
		applyCommand(&shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: advance}})
		restored, err := ReadCheckpointState(encodeMetadata(machine.GetState(), &machine.results))
		require.NoError(t, err)
		require.Equal(t, []hlc.Timestamp{expectedGC, expectedRead}, []hlc.Timestamp{restored.GCThreshold, restored.GetReadThreshold()})
	}
	first, second := prepareWrite(1), prepareWrite(2)
	requireAdvance(second, false, first-1, first-1) // As earlier releases logged it.
	requireAdvance(second, true, first-1, second)

	response, err := machine.Get([]byte("other"), second-1)
	require.NoError(t, err)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, response.Error.GetCode())
	var policyResult Result
	machine.applyGCPolicy(nil, 0, &policyResult)
	require.Equal(t, second, policyResult.Timestamp, "the lowest timestamp of a new hold")

	abortWrite(1)
	requireAdvance(second, true, first-1, second)
	abortWrite(2)
	requireAdvance(first, true, second, second)
}
