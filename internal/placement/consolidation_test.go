package placement

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	modelSplitBytes = 7 << 30
	// modelCopyBytesPerSecond is the rate of a consolidation in table bytes, which are about half of the records.
	modelCopyBytesPerSecond = 4 << 20
	modelRoundDuration      = time.Minute
)

// consolidationModel runs the planner's merges and moves on a cluster whose sizes follow a daily cycle.
type consolidationModel struct {
	*modelCluster
	random *rand.Rand
	// baseBytes has each shard's size without the cycle, and endTimes the end of each merge by target.
	baseBytes map[uint64]float64
	endTimes  map[uint64]time.Duration
	now       time.Duration

	copiedBytes, movedBytes float64
	// oversizedIDs has the shards that would have split.
	oversizedIDs map[uint64]bool
}

// newConsolidationModel returns a balanced cluster with 75 pre-split shards per node.
func newConsolidationModel(t *testing.T, nodeCount int, meanShardBytes float64) *consolidationModel {
	model := &consolidationModel{
		modelCluster: newModelCluster(t, nodeCount, 3), random: rand.New(rand.NewPCG(1, 1)),
		baseBytes: map[uint64]float64{}, endTimes: map[uint64]time.Duration{}, oversizedIDs: map[uint64]bool{},
	}
	model.runPreSplit(75 * nodeCount)
	model.assignUsage(1, 0.2/float64(nodeCount))
	for index := 1; index < len(model.shards); index++ {
		shard := &model.shards[index]
		shard.Bytes, shard.HasLegacyBound = uint64(float64(shard.Bytes)*meanShardBytes/(1<<30)), len(shard.Descriptor.Start) > 0
		model.baseBytes[shard.Descriptor.Id] = float64(shard.Bytes)
	}
	model.settle()
	return model
}

// runRound reports whether a merge or a move is in progress.
func (model *consolidationModel) runRound() (isActive bool) {
	model.now += modelRoundDuration
	cycle := 1 + 0.1*math.Sin(2*math.Pi*model.now.Hours()/24)
	shardsByID, shardsByStart := map[uint64]*Shard{}, map[string]*Shard{}
	for index := 1; index < len(model.shards); index++ {
		shard := &model.shards[index]
		shard.Bytes = uint64(model.baseBytes[shard.Descriptor.Id] * cycle * (0.97 + 0.06*model.random.Float64()))
		shardsByID[shard.Descriptor.Id], shardsByStart[string(shard.Descriptor.Start)] = shard, shard
		if shard.Bytes > modelSplitBytes {
			model.oversizedIDs[shard.Descriptor.Id] = true
		}
	}
	shardsByID[1] = &model.shards[0]
	topology := model.getTopology()
	plan := MakePlan(Input{Topology: topology, Shards: model.shards, Layout: model.layout, CanBalance: true, SplitBytes: modelSplitBytes})
	for _, move := range plan.Moves {
		shardsByID[move.Descriptor.Id].Target = move.Target
	}
	for _, merge := range plan.Merges {
		require.True(model.t, merge.Target.Descriptor.IsFollowedBy(merge.Source.Descriptor))
		if !merge.Target.IsMergeDelayed { // The source of another merge refuses.
			merge.Target.IsMergeTarget, merge.Target.IsMergeDelayed, merge.Source.IsMergeDelayed = true, true, true
			model.endTimes[merge.Target.Descriptor.Id] = model.now + time.Duration(merge.Source.Bytes/modelCopyBytesPerSecond)*time.Second
		}
	}
	isTarget := map[identity.NodeID]bool{}
	for index := range model.shards {
		shard := &model.shards[index]
		isActive = isActive || shard.IsMergeTarget || shard.Target != nil
		switch {
		case shard.Descriptor == nil:
		case shard.IsMergeTarget:
			for _, voter := range GetVoters(shard.Descriptor) {
				require.False(model.t, isTarget[voter], "node %d stores two copies", voter)
				isTarget[voter] = true
			}
			if model.now >= model.endTimes[shard.Descriptor.Id] {
				model.finishMerge(shard, shardsByStart[string(shard.Descriptor.End)])
			}
		case shard.Target != nil && !shard.IsMergeDelayed:
			previousCount := model.stepCount
			model.stepShard(topology, shard)
			model.movedBytes += float64(model.stepCount-previousCount) * float64(shard.Bytes)
		}
	}
	model.shards = slices.DeleteFunc(model.shards, func(shard Shard) bool { return shard.Descriptor == nil })
	return isActive
}

func (model *consolidationModel) finishMerge(target, source *Shard) {
	target.Descriptor = proto.CloneOf(target.Descriptor)
	target.Descriptor.End, target.IsMergeTarget, target.IsMergeDelayed = source.Descriptor.End, false, false
	target.RequestRate += source.RequestRate
	model.baseBytes[target.Descriptor.Id] += model.baseBytes[source.Descriptor.Id]
	model.copiedBytes += model.baseBytes[source.Descriptor.Id]
	*source = Shard{}
}

func TestUpgradedFleetConvergesToLargeShards(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount                        int
		meanShardBytes, maxShardsPerNode float64
		maxDuration                      time.Duration
	}{
		// A new cluster has shards of 5 GiB: 8.3 and 15 per node.
		"222 GB per node": {120, 0.55 * (1 << 30), 10, 30 * time.Hour},
		"400 GB per node": {30, 1 << 30, 17.5, 48 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model, nodeCount := newConsolidationModel(t, test.nodeCount, test.meanShardBytes), float64(test.nodeCount)
			totalBytes := test.meanShardBytes * 75 * nodeCount
			for model.runRound() {
				require.Less(t, model.now, test.maxDuration)
			}
			shardsPerNode := float64(len(model.shards)-1) / nodeCount
			t.Logf("%.1f shards per node after %s; copied %.2f and moved %.3f of the replicas' bytes; %d splits; imbalance %.2f and %.2f",
				shardsPerNode, model.now, model.copiedBytes/totalBytes, model.movedBytes/totalBytes/5, len(model.oversizedIDs),
				model.getImbalance(getBytes), model.getImbalance(getRequestRate))
			assert.Less(t, shardsPerNode, test.maxShardsPerNode)
			assert.Less(t, model.copiedBytes+model.movedBytes/5, 1.1*totalBytes)
			assert.Empty(t, model.oversizedIDs)
			assert.Less(t, max(model.getImbalance(getBytes), model.getImbalance(getRequestRate)), 1.15)
		})
	}
}

func TestConsolidationLeavesOtherShardsAlone(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*consolidationModel, *Shard){
		"new bounds":     func(_ *consolidationModel, shard *Shard) { shard.HasLegacyBound = false },
		"delayed bounds": func(_ *consolidationModel, shard *Shard) { shard.IsMergeDelayed = true },
		"large shards":   func(_ *consolidationModel, shard *Shard) { shard.Bytes = modelSplitBytes / 2 },
		"degraded nodes": func(model *consolidationModel, shard *Shard) { model.nodes[shard.Leader-1].IsDegraded = true },
		"little space":   func(model *consolidationModel, shard *Shard) { model.nodes[shard.Leader-1].SpareBytes = 1 << 20 },
		"few shards":     func(model *consolidationModel, _ *Shard) { model.addNodes(1, 3) },
		"a repair":       func(model *consolidationModel, _ *Shard) { model.nodes[0].IsLeaving = true },
	} {
		model := newConsolidationModel(t, 12, 1<<29)
		countMerges := func() int {
			return len(MakePlan(Input{Topology: model.getTopology(), Shards: model.shards, Layout: model.layout, SplitBytes: modelSplitBytes}).Merges)
		}
		require.NotZero(t, countMerges())
		for index := range model.shards {
			change(model, &model.shards[index])
		}
		assert.Zero(t, countMerges(), name)
	}
}

func TestConsolidationMakesNoHotShard(t *testing.T) {
	t.Parallel()
	const nodeCount, hotRate = 12, 1000
	model := newConsolidationModel(t, nodeCount, 1<<27)
	hotCount := 0
	for index := 1; index < len(model.shards); index++ {
		shard := &model.shards[index]
		if shard.RequestRate = 0; bytes.HasPrefix(shard.Descriptor.Start, []byte("0001")) {
			shard.RequestRate, hotCount = hotRate, hotCount+1
		}
	}
	for model.runRound() {
		require.Less(t, model.now, 24*time.Hour)
	}
	assert.Less(t, len(model.shards), 12*nodeCount)
	for _, shard := range model.shards {
		require.False(t, IsHotShard(2*shard.RequestRate, LeaderLoad{RequestRate: float64(hotRate * hotCount / nodeCount)}))
	}
}
