package simulation

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/shard"
)

// checkpointAllShards moves every applied row into the tables.
func (scenario *scenario) checkpointAllShards() {
	scenario.runFor(time.Second)
	for _, holder := range scenario.machines {
		holder.process.Post(func() {
			for _, running := range holder.node.Store.AppendReplicas(nil) {
				running.RequestCheckpoint()
			}
		})
	}
	scenario.runFor(time.Second)
}

// loseAllLogs kills every node and removes its log segments.
func (scenario *scenario) loseAllLogs() {
	for _, damaged := range scenario.machines {
		damaged.kill(time.Millisecond)
		disk := damaged.copyDisk()
		for _, name := range disk.ListFiles() {
			if path.Ext(name) == ".log" {
				replaceFile(disk, name, nil)
			}
		}
		replaceFile(disk, dataDirectory+"/accept-data-loss", []byte("\n"))
		damaged.disk, damaged.isCorrupt, damaged.isRolledBack, scenario.damaged[damaged.id] = disk, true, true, true
	}
	clear(scenario.observed.descriptors)
}

// The lost logs have no write of a client, so the recovery must keep every row.
func TestRowsOfAMergedSourceSurviveTheLossOfAllLogs(t *testing.T) {
	t.Parallel()
	for _, isDisjoint := range []bool{false, true} {
		for name, reachMoment := range map[string]func(*scenario){
			"finished": mergePhases["finished"],
			"source erased on one node": func(scenario *scenario) {
				scenario.runUntilSourceIsErased(1)
			},
			"source erased on all nodes": func(scenario *scenario) {
				scenario.runUntilSourceIsErased(founderCount)
			},
		} {
			t.Run(fmt.Sprintf("disjoint %t, %s", isDisjoint, name), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					scenario := startScenario(t, seed, func(parameters *parameters) {
						parameters.shardCount, parameters.givesUpEntries = 2, true
						parameters.machineCount += founderCount * int(countIf(isDisjoint))
					})
					scenario.runFor(2 * time.Second)
					if isDisjoint {
						scenario.moveSourceToAddedMachines()
					}
					scenario.putEveryKey()
					scenario.checkpointAllShards()
					scenario.offerMerge()
					scenario.runUntilMergePhase(sourceShard, shard.MergeFrozen)
					reachMoment(scenario)
					scenario.loseAllLogs()
					scenario.runFor(3 * time.Second)
					scenario.recoverAmong(scenario.machines)
					scenario.runFor(10 * time.Second)
					for keyIndex := range scenario.keyCount {
						require.True(t, scenario.hasRow(scenario.machines[0], keyIndex), "seed %d, key %d", seed, keyIndex)
					}
				}
			})
		}
	}
}

// runUntilSourceIsErased waits until at least erasedCount nodes have erased their replicas of sourceShard.
func (scenario *scenario) runUntilSourceIsErased(erasedCount int) {
	scenario.requireCondition(func() bool {
		holders := slices.DeleteFunc(scenario.listRunning(), func(holder *machine) bool { return !holder.node.Store.HasShardFiles(sourceShard) })
		return len(holders) <= founderCount-erasedCount
	})
}

// A voter of the source reaches only two of the target's five.
func TestMergedSourceIsErasedBehindCutLinks(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.machineCount = 2, 2*founderCount })
	scenario.runFor(2 * time.Second)
	separated := scenario.moveSourceToAddedMachines()[1]
	scenario.transferLeader(firstShard, scenario.machines[0])
	for _, voter := range scenario.machines[2:founderCount] {
		scenario.cutLink(separated, voter)
	}
	scenario.offerMerge()
	scenario.runUntilMergePhase(sourceShard, shard.MergeFrozen)
	scenario.runFor(10 * time.Second)
	require.False(t, separated.node.Store.HasShardFiles(sourceShard))
}

// The disks fill when the merge has finished, and have no space for its checkpoint.
func TestRowsOfAMergedSourceSurviveTheLossOfAllLogsOnFullDisks(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) { parameters.shardCount, parameters.givesUpEntries = 2, true })
	scenario.runFor(2 * time.Second)
	scenario.putEveryKey()
	put := &pb.Mutation{Key: makeKey(9), Value: scenario.drawPadding(smallDiskBytes / 50)}
	require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{put}}))
	scenario.checkpointAllShards()
	scenario.offerMerge()
	mergePhases["finished"](scenario)
	for _, full := range scenario.machines {
		scenario.setFreeDiskPercent(full, 1)
	}
	scenario.runFor(10 * time.Second)
	require.True(t, scenario.machines[0].node.Store.Disk.IsFull())
	for _, full := range scenario.machines {
		require.Zero(t, full.findReplica(firstShard).GetCheckpointState().Descriptor.MergeGeneration)
		full.disk.SetCapacity(memfs.DefaultCapacityBytes)
		require.NoError(t, full.disk.Remove(dataDirectory+"/.filler"))
	}
	scenario.loseAllLogs()
	scenario.runFor(3 * time.Second)
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(10 * time.Second)
	for keyIndex := range scenario.keyCount {
		require.True(t, scenario.hasRow(scenario.machines[0], keyIndex), "key %d", keyIndex)
	}
}
