package shard

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The budget of writes counts their encoded size. This test measures the heap, so it is not parallel.
func TestUnfinishedCrossShardWriteTakesAboutItsEncodedSize(t *testing.T) {
	const keyCount = 100_000
	node := newTestNode(t, 1)
	part := &pb.WriteRequest{Id: &pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: uint64(hlc.MinValidTimestamp)}}
	for index := range uint32(keyCount) {
		part.Mutations = append(part.Mutations, &pb.Mutation{Key: binary.BigEndian.AppendUint32(nil, index)})
	}
	var builder EntryBuilder
	builder.AddCommand(&shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: part, HomeKey: []byte("home")}}})
	log := []raft.Entry{makeEntry(0, builder.Finish(hlc.MinValidTimestamp+1))}
	initialBytes := measureLiveHeap()
	node.applyLog(firstShardID, log, true)
	retainedBytes := measureLiveHeap() - initialBytes
	runtime.KeepAlive(log)
	require.Len(t, node.machines[firstShardID].GetState().Prepared, 1)
	assert.Less(knownbug.ExpectFailure(t, "known-batch-memory"), retainedBytes, int64(4*part.SizeVT()))
}
