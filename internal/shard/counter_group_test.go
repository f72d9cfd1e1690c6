package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func (log *testLog) addGroupedPart(counterGroup uint64, mutation *pb.Mutation) {
	part := &pb.WriteRequest{
		Id: &pb.RequestId{ClientId: 2, Sequence: uint64(log.highest + 1)}, Mutations: []*pb.Mutation{mutation},
		Plan: &pb.CommitPlan{MinTimestamp: 1, IsVerified: true, CounterGroup: counterGroup},
	}
	log.addCommandEntry(&shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: shardpb.NewPrepare(part, keyspan.Span{})}})
}

func TestReadOfACounterGroupIgnoresOnlyItsOwnAdds(t *testing.T) {
	const counterGroup = 7
	key := []byte("counter")
	add := &pb.Mutation{Key: key, Computation: &pb.Computation{Add: new(int64(1))}}
	for name, test := range map[string]struct {
		addCommands func(*testLog)
		isAborted   bool
	}{
		"adds of the group":       {func(log *testLog) { log.addGroupedPart(counterGroup, add); log.addGroupedPart(counterGroup, add) }, false},
		"an add of another group": {func(log *testLog) { log.addGroupedPart(counterGroup+1, add) }, true},
		"an add without a group":  {func(log *testLog) { log.addGroupedPart(0, add) }, true},
		"a put of the group":      {func(log *testLog) { log.addGroupedPart(counterGroup, &pb.Mutation{Key: key}) }, true},
		"a put":                   {func(log *testLog) { log.addPut(key, nil) }, true},
		"a range delete":          {func(log *testLog) { log.addRangeDelete(key, []byte("d"), log.highest) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			node, log := newTestNode(t, 0), new(testLog)
			log.addPut([]byte("other"), nil)
			log.finishEntry()
			groupTimestamp := log.highest + 1
			test.addCommands(log)
			log.addPut([]byte("other"), nil)
			for _, result := range node.applyLog(firstShardID, log.finishEntry(), true) {
				require.Nil(t, result.Error)
			}
			machine := node.machines[firstShardID]
			write := VerifiedWrite{Commit: log.highest, CounterGroup: counterGroup, GroupTimestamp: groupTimestamp}
			if _, err := machine.ReadForCommit(machine.GetState(), write, [][]byte{key}); test.isAborted {
				require.ErrorContains(t, err, "a concurrent write")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
