package balancer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env/simenv"
)

func TestSplitSizeFollowsTheClusterVersionAndTheDisks(t *testing.T) {
	for name, test := range map[string]struct {
		clusterVersion                 uint32
		flagBytes, diskBytes, expected uint64
	}{
		"beside 0.13.0": {6, 0, 1 << 40, 1536 << 20},
		"large disks":   {7, 0, 1 << 40, 7 << 30},
		"medium disks":  {7, 0, 96 << 30, 3 << 30},
		"small disks":   {7, 0, 8 << 30, 1536 << 20},
		"unknown disks": {7, 0, 0, 7 << 30},
		"flag":          {6, 20 << 30, 8 << 30, 20 << 30},
	} {
		balancer := &Balancer{
			options:     Options{SplitBytes: test.flagBytes, GetClusterVersion: func() uint32 { return test.clusterVersion }},
			clusterLoad: &directorypb.ClusterLoad{MeanDiskBytes: test.diskBytes},
		}
		require.Equal(t, test.expected, balancer.GetSplitBytes(), name)
		require.Equal(t, 384<<20, balancer.getMaxBoundCopyBytes(), name)
	}
}

func TestMergesOfAnUpgradedNodeStartAtTheMeanRate(t *testing.T) {
	const shardCount, shardBytes = 400, 1 << 30
	const totalDuration = shardCount * shardBytes / mergeBytesPerSecond * time.Second
	world := simenv.NewWorld(1)
	balancer := &Balancer{options: Options{Clock: world.StartProcess(), Random: rand.New(rand.NewPCG(1, 1))}}
	usages := make([]shardUsage, shardCount)
	countDue := func() (count int) {
		for index := range usages {
			if balancer.isCopyDue(&usages[index], shardBytes, shardCount*shardBytes) {
				count++
			}
		}
		return count
	}
	var counts []int
	for range 5 {
		counts = append(counts, countDue())
		world.RunFor(totalDuration / 4)
	}
	require.InDeltaSlice(t, []int{0, 100, 200, 300, 400}, counts, 25)
	require.Equal(t, []int{0, shardCount}, []int{counts[0], slices.Max(counts)})
	require.True(t, balancer.isCopyDue(&shardUsage{}, maxPromptMergeBytes, shardCount*shardBytes))
}
