package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func makeSealRemoval(span keyspan.Span, timestamp hlc.Timestamp) *shardpb.ChangeSeals {
	return &shardpb.ChangeSeals{Spans: []*pb.Span{pb.NewSpan(span)}, IsRemoval: true, Fence: uint64(timestamp), RecordsSpans: true}
}

func (cluster *testCluster) commitSealChange(shardID uint64, timestamp hlc.Timestamp, change *shardpb.ChangeSeals) *pb.Error {
	return cluster.commitCommand(shardID, timestamp, &shardpb.Command{Kind: &shardpb.Command_ChangeSeals{ChangeSeals: change}}).Error
}

// requireSealResult seals prefix under fence, at the shard's next timestamp.
func (cluster *testCluster) requireSealResult(prefix string, fence uint64, expected pb.ErrorCode) {
	shardID := cluster.findShard([]byte(prefix))
	change := &shardpb.ChangeSeals{Spans: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte(prefix)))}, Fence: fence}
	actual := cluster.commitSealChange(shardID, cluster.getState(shardID).HighestTimestamp+1, change)
	require.Equal(cluster.t, expected, actual.GetCode(), "prefix %q, fence %d", prefix, fence)
	cluster.requireEqualMetadata()
}

func TestSealRemovalsSurviveRestartsAndSplits(t *testing.T) {
	cluster := newTestCluster(t, 0)
	require.Nil(t, cluster.commitSealChange(firstShardID, 10, makeSealRemoval(keyspan.Span{Start: []byte("b"), End: []byte("d")}, 9)))
	split := &shardpb.Split{Generation: 1, Keys: [][]byte{[]byte("c")}, ShardIds: []uint64{firstShardID + 1}}
	require.Nil(t, cluster.commitCommand(firstShardID, 11, &shardpb.Command{Kind: &shardpb.Command_Split{Split: split}}).Error)
	for _, prefix := range []string{"a", "d"} {
		cluster.requireSealResult(prefix, 9, 0)
	}
	for _, prefix := range []string{"b", "c"} {
		cluster.requireSealResult(prefix, 9, pb.ErrorCode_ERROR_CODE_ABORTED)
		cluster.requireSealResult(prefix, 10, 0)
	}
}

func TestSealRemovalOfAnEarlierReleaseFencesTheWholeShard(t *testing.T) {
	cluster, removal := newTestCluster(t, 0), makeSealRemoval(keyspan.FromPrefix([]byte("b")), 9)
	removal.RecordsSpans = false
	require.Nil(t, cluster.commitSealChange(firstShardID, 10, removal))
	cluster.requireSealResult("a", 9, pb.ErrorCode_ERROR_CODE_ABORTED)
	cluster.requireSealResult("a", 10, 0)
}

func TestExpiredSealRemovalKeepsOnlyItsTimestamp(t *testing.T) {
	const key = "personal-key"
	for name, advance := range map[string]struct{ timestamp, threshold hlc.Timestamp }{
		"GC threshold": {11, 10}, "lifetime": {hlc.Timestamp(10).Add(time.Minute), 0},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 0)
			require.Nil(t, cluster.commitSealChange(firstShardID, 10, makeSealRemoval(keyspan.FromKey([]byte(key)), 9)))
			metadata := encodeMetadata(cluster.getState(firstShardID), new(resultTable))
			require.Contains(t, string(metadata), key)
			summary, _, err := SummarizeMetadata(metadata)
			require.NoError(t, err)
			require.NotContains(t, string(summary), key)

			command := &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{Threshold: uint64(advance.threshold)}}
			cluster.commitCommand(firstShardID, advance.timestamp, &shardpb.Command{Kind: command})
			require.NotContains(t, string(encodeMetadata(cluster.getState(firstShardID), new(resultTable))), key)
			cluster.requireSealResult(key, 9, pb.ErrorCode_ERROR_CODE_ABORTED)
			cluster.requireSealResult(key, 10, 0)
		})
	}
}

func TestManySealRemovalsStayWithinTheirTenant(t *testing.T) {
	for _, padding := range []string{"", strings.Repeat("x", 4000)} {
		state := &State{Descriptor: &pb.ShardDescriptor{}}
		for index := range 4 * maxSealRemovalCount {
			key, timestamp := fmt.Appendf(nil, "%c/%d%s", "ac"[index%2], index, padding), hlc.Timestamp(index+2)
			require.Nil(t, state.applyChangeSeals(makeSealRemoval(keyspan.FromKey(key), timestamp), timestamp))
		}
		require.False(t, state.hasSealRemovalAfter([]keyspan.Span{keyspan.FromPrefix([]byte("b/"))}, 1))
		require.Less(t, len(encodeMetadata(state, new(resultTable))), 140<<10)
	}
}

func TestSealRemovalLimitsAdmitNoStaleFence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte {
		key := []byte(strings.Repeat("\xff", random.IntN(2)*(maxSealRemovalBoundBytes-6)))
		for range 10 {
			key = append(key, "\x00a\xff"[random.IntN(3)])
		}
		return key
	}
	state, timestamp := &State{Descriptor: &pb.ShardDescriptor{}}, hlc.Timestamp(0)
	removedSpans, highestCount := map[hlc.Timestamp]keyspan.Span{}, 0
	for range 3000 {
		span := keyspan.FromKey(drawKey())
		if random.IntN(10) == 0 {
			span = keyspan.FromPrefix(span.Start[:len(span.Start)-2-random.IntN(6)])
		}
		timestamp = timestamp.Add(30 * time.Millisecond)
		published, expected := state.SealRemovals, slices.Clone(state.SealRemovals)
		require.Nil(t, state.applyChangeSeals(makeSealRemoval(span, timestamp), timestamp))
		require.True(t, slices.Equal(expected, published), "a published State is immutable")
		removedSpans[timestamp], highestCount = span, max(highestCount, len(state.SealRemovals))
	}
	require.Equal(t, maxSealRemovalCount, highestCount)
	for logged, span := range removedSpans {
		key := []keyspan.Span{keyspan.FromKey(span.Start)}
		require.True(t, state.hasSealRemovalAfter(key, logged-1), "%s at %d", span, logged)
		require.True(t, state.clipTo(key[0]).hasSealRemovalAfter(key, logged-1), "%s at %d, after a split", span, logged)
	}
}
