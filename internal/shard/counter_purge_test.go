package shard

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestPurgeRemovesTheAddsAtOrBelowItsCutoffFromACounter(t *testing.T) {
	node, log, key := newTestNode(t, 0), new(testLog), []byte("b/count")
	addDelta := func(delta int64) {
		log.addWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Computation: &pb.Computation{Add: &delta}}}})
	}
	addDelta(1000)
	cutoff := log.highest
	addDelta(1)
	log.addRangeDelete([]byte("b"), []byte("c"), cutoff)
	addDelta(1)
	node.applyLog(firstShardID, log.finishEntry(), false)
	response, err := node.machines[firstShardID].Get(key, log.highest)
	require.NoError(t, err)
	total, since, isCounter := pb.DecodeCounter(response.Get.GetRow().GetValue())
	require.True(t, isCounter)
	require.True(t, total == 2 || since <= uint64(cutoff), "total %d includes purged adds, and since %d does not show that", total, since)
	assert.EqualValues(knownbug.ExpectFailure(t, "known-counter-keeps-purged-adds"), 2, total)
}
