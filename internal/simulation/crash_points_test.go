package simulation

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// runEachCrashPoint repeats script with crash points 0, 1, 2... until it reports that its work ended
// before the crash, and returns their number. Up to the crash, every run is identical.
func runEachCrashPoint(t *testing.T, configure func(*parameters), script func(scenario *scenario, crashPoint int) (hasCrashed bool)) (count int) {
	for hasCrashed := true; hasCrashed && !t.Failed(); count++ {
		hasCrashed = false
		t.Run(strconv.Itoa(count), func(t *testing.T) {
			runScript(t, 1, configure, func(scenario *scenario) { hasCrashed = script(scenario, count) })
		})
	}
	return count
}

func (scenario *scenario) putEveryKey() {
	write := &pb.WriteRequest{}
	for index := range scenario.keyCount {
		write.Mutations = append(write.Mutations, scenario.makePut(index).Mutations...)
	}
	require.Nil(scenario.t, scenario.tryWrite(write))
}

// The client does not retry. The purge ends up in all three shards or in none.
func TestCrossShardPurgeIsAtomicAtEveryEvent(t *testing.T) {
	for name, crash := range map[string]func(*scenario){
		"every node loses power":            (*scenario).powerOffAll,
		"the home shard's leader is killed": func(scenario *scenario) { scenario.listVoters()[0].kill(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rowCounts := map[int]bool{}
			count := runEachCrashPoint(t, func(parameters *parameters) { parameters.shardCount = 3 }, func(scenario *scenario, crashPoint int) bool {
				scenario.putEveryKey()
				scenario.runFor(100 * time.Millisecond)
				isDone, purge := false, &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{})}, Cutoff: scenario.history.acknowledged[0].Commit}
				scenario.client.runWrite(purge, cutoffFromServer, func(*pb.Error) { isDone = true })
				lastEvent := scenario.world.GetEventCount() + uint64(crashPoint)
				scenario.runUntil(func() bool { return isDone || scenario.world.GetEventCount() >= lastEvent }, time.Minute)
				hasCrashed := !isDone
				crash(scenario)
				scenario.runFor(time.Second)
				require.Nil(scenario.t, scenario.tryScan())
				rowCounts[len(scenario.history.reads[0].Rows)] = true
				return hasCrashed
			})
			require.Subset(t, []int{0, 10}, slices.Collect(maps.Keys(rowCounts)))
			require.Greater(t, count, 50)
		})
	}
}

// One follower returns from an outage, and installs snapshots, flushes, compacts and retires log
// segments while purges run. It loses power in each of those file operations in turn.
func TestReplicaRecoversFromACrashInEveryFileOperation(t *testing.T) {
	t.Parallel()
	configure := func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = 100*time.Millisecond, time.Second
	}
	count := runEachCrashPoint(t, configure, func(scenario *scenario, crashPoint int) bool {
		purge := &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{Start: makeKey(3)})}}
		victim := scenario.listVoters()[1]
		victim.kill(2 * time.Second)
		scenario.putEveryKey()
		scenario.runFor(2*time.Second - 50*time.Millisecond)
		hasCrashed := false
		victim.failOperation(crashPoint, func(operation memfs.Operation, _ string) bool { return operation.IsMutation() }, func() {
			hasCrashed = true
			victim.powerOff(time.Millisecond)
		})
		scenario.runFor(200 * time.Millisecond)
		require.Nil(scenario.t, scenario.tryWrite(purge))
		scenario.putKey(1, 1)
		scenario.runFor(1500 * time.Millisecond)
		if victim.disk.SetInjector(nil); hasCrashed {
			return true
		}
		stats := victim.node.Store.GetStats()
		require.Positive(scenario.t, min(stats.InstalledSnapshots, stats.Replicas.Checkpoints, uint64(stats.Engine.CompactionCount), stats.Log.RetiredCount))
		return false
	})
	require.Greater(t, count, 50)
}
