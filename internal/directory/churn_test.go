package directory_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// startReads reads each shard at its leader. The shards' rates are log-normal, and each varies from second to second.
func (fleet *fleet) startReads(shardCount int, totalRate float64) (requestCounts []float64) {
	const interval, rateSigma, variationSigma = 100 * time.Millisecond, 1.2, 0.4
	random, weights, totalWeight := fleet.newRandom(), make([]float64, shardCount), 0.0
	for index := range weights {
		weights[index] = math.Exp(rateSigma * min(random.NormFloat64(), 2.3))
		totalWeight += weights[index]
	}
	requestCounts = make([]float64, len(fleet.nodes))
	isSystem := func(descriptor *pb.ShardDescriptor) bool { return descriptor.GetShardID().IsSystem() }
	for index, descriptor := range slices.DeleteFunc(fleet.listDescriptors(), isSystem) {
		var sendReads func()
		dueCount, factor, stepCount := 0.0, 1.0, index
		sendReads = func() {
			if fleet.areReadsStopped {
				return
			}
			fleet.world.Schedule(interval, sendReads)
			stepCount++
			if stepCount%int(time.Second/interval) == 0 {
				factor = math.Exp(variationSigma * random.NormFloat64())
			}
			dueCount += totalRate * weights[index] / totalWeight * factor * interval.Seconds()
			for _, member := range descriptor.Replicas {
				target := fleet.nodes[member.GetNode()-1]
				if dueCount < 1 || fleet.isCutOff[target.id] || target.Store.GetRoute(descriptor.GetShardID()).GetLeaderNodeId() != uint32(target.id) {
					continue
				}
				for ; dueCount >= 1; dueCount-- {
					requestCounts[target.id-1]++
					target.requestTime += fleet.requestCost
					request := &pb.Request{Direct: true, Get: &pb.GetRequest{Key: makeKey(index)}}
					target.process.Post(func() { target.Serve(request, func(*pb.Response) {}) })
				}
			}
		}
		sendReads()
	}
	return requestCounts
}

func TestUnevenLoadCausesFewTransfers(t *testing.T) {
	t.Run("with primaries", func(t *testing.T) { checkUnevenLoad(t, true) })
	t.Run("spread", func(t *testing.T) { checkUnevenLoad(t, false) })
}

func checkUnevenLoad(t *testing.T, hasRoom bool) {
	const nodeCount, shardCount, nodeRate = 12, 360, 600
	fleet := newFleet(t, nodeCount)
	for _, target := range fleet.nodes {
		if !hasRoom {
			target.utilization, fleet.requestCost = 0.4, time.Second/4/nodeRate
		}
	}
	fleet.preSplit(shardCount)
	fleet.world.RunFor(5 * time.Second)
	requestCounts := fleet.startReads(shardCount, nodeCount*nodeRate)
	measure := func(name string, duration time.Duration) (transferCount int, highestLoad float64) {
		clear(requestCounts)
		transferCount = fleet.runPhase(name, func() { fleet.world.RunFor(duration) })
		var total, activeCount float64
		for _, count := range requestCounts {
			total, activeCount = total+count, activeCount+min(count, 1)
		}
		highestLoad = slices.Max(requestCounts) * activeCount / total
		t.Logf("the busiest node has %.3f times the mean load", highestLoad)
		return transferCount, highestLoad
	}
	measure("first balancing", 15*time.Second)
	steadyCount, steadyLoad := measure("steady", 20*time.Second)
	if hasRoom {
		sorted := slices.Sorted(slices.Values(requestCounts))
		require.Less(t, sorted[nodeCount-nodeCount/3-1], sorted[nodeCount-nodeCount/3]/20, "a third of the nodes serve nearly all requests")
	}
	for _, target := range fleet.nodes {
		fleet.isCutOff[target.id] = target.config.Zone == getZone(1)
	}
	cutCount, _ := measure("zone cut off", 3*time.Second)
	laterCutCount, cutLoad := measure("zone stays cut off", 10*time.Second)
	clear(fleet.isCutOff)
	returnCount, _ := measure("zone returns", 3*time.Second)
	laterReturnCount, returnLoad := measure("zone has returned", 10*time.Second)
	require.Less(t, steadyCount, shardCount/10)
	require.Less(t, max(cutCount+laterCutCount, returnCount+laterReturnCount), shardCount/zoneCount)
	if !hasRoom {
		require.Less(t, max(steadyLoad, cutLoad, returnLoad), 1.25)
	}
}
