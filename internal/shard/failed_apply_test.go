package shard

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
)

func TestMachineRefusesEverythingAfterAFailedApply(t *testing.T) {
	key := []byte("a")
	for name, addFailingEntry := range map[string]func(*testLog){
		"precondition": func(log *testLog) {
			log.addWrite(&pb.WriteRequest{
				RangeDeletes: []*pb.Span{{Start: key, End: []byte("b")}}, Cutoff: 1, Precondition: &pb.Precondition{Key: key, IfTimestamp: 1},
			})
		},
		"split": func(log *testLog) {
			log.addRangeDelete(key, []byte("b"), 1)
			log.addSplit(1, []byte("m"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, log := newTestNode(t, 0), new(testLog)
			log.addPut(key, []byte("purged value"))
			node.applyLog(firstShardID, log.finishEntry(), false)
			node.writeCheckpoint(firstShardID)
			addFailingEntry(log)
			failingIndex, machine := len(log.entries)-1, node.machines[firstShardID]
			node.applyLog(firstShardID, log.entries[:failingIndex], false)
			log.addPut([]byte("later"), nil)
			log.finishEntry()

			node.files.SetInjector(func(memfs.Operation, string) error { return syscall.EIO })
			_, err := machine.Apply(log.entries[failingIndex:failingIndex+1], false)
			require.ErrorContains(t, err, syscall.EIO.Error())
			node.files.SetInjector(nil)
			_, nextErr := machine.Apply(log.entries[failingIndex+1:], false)
			require.ErrorIs(t, nextErr, err)
			require.ErrorIs(t, machine.BeginCheckpoint().Publish(), err)
			response, err := machine.Get(key, 1)
			require.NoError(t, err)
			require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode())

			node.crashAndReopen()
			node.applyLog(firstShardID, log.entries, false)
			response, err = node.machines[firstShardID].Get(key, log.highest)
			require.NoError(t, err)
			require.Nil(t, response.Get.Row)
		})
	}
}
