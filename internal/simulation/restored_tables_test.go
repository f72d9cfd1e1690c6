package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/node"
)

const restoredKeyCount = 60

// tableRestore is a restore into six machines, whose tables have a few rows each.
type tableRestore struct {
	*backupCluster
	expectedRows []checker.Row
	values       [][]byte
}

func startTableRestore(t *testing.T, seed uint64) *tableRestore {
	source := startConfiguredBackupCluster(t, func(parameters *parameters) { parameters.shardCount, parameters.keyCount = 2, restoredKeyCount })
	var values [][]byte
	for index := range restoredKeyCount {
		put := source.makePut(index)
		require.Nil(t, source.tryWrite(put))
		values = append(values, put.Mutations[0].Value)
	}
	source.createBackup()
	target := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(Options{Seed: source.firstClusterID + seed, Log: getEventWriter()})}}
	target.store, target.parameters = target.useRepository(source.store.Files), getScenarioParameters()
	shortenHistory(&target.parameters)
	addSixthMachine(&target.parameters)
	target.backupTuning.PageBytes, target.budgets.MaxTableBytes = 20, 256
	target.world.AdvanceWallTime(max(source.world.GetWallTime().Sub(target.world.GetWallTime()), 0))
	target.startMachines()
	target.requireProgress(target.findProblem)
	target.runFor(time.Second)
	target.client = target.newClient(true, 10*time.Second)
	target.tryRestoreInBackground()
	return &tableRestore{target, source.scanAllRows(), values}
}

func (cluster *backupCluster) tryRestoreInBackground() {
	request := &pb.RestoreClusterRequest{Source: &pb.RestoreSource{Url: repositoryURL}}
	cluster.runOnAnyNode(func(gateway *node.Node) {
		gateway.Backups.RestoreCluster(request, func(_ *pb.Restore, failure *pb.Error) { assert.Nil(cluster.t, failure) })
	})
}

func (machine *machine) countStagedMarkers() (count int) {
	names, _ := machine.disk.List(dataDirectory + "/tables")
	for _, name := range names {
		if strings.HasSuffix(name, ".staged") {
			count++
		}
	}
	return count
}

// runUntilStaged returns a machine that has just staged a table, after a random number of others.
func (restore *tableRestore) runUntilStaged() *machine {
	minCount, deadline := 1+restore.random.IntN(4), restore.getTime()+time.Minute
	for ; restore.getTime() < deadline; restore.runFor(500 * time.Microsecond) {
		if index := slices.IndexFunc(restore.machines, func(candidate *machine) bool { return candidate.countStagedMarkers() >= minCount }); index >= 0 {
			restore.runFor(drawDuration(restore.random, time.Microsecond, 20*time.Millisecond))
			return restore.machines[index]
		}
	}
	require.FailNow(restore.t, "no machine has staged a table")
	return nil
}

// requireComplete compares every replica with the source, and waits for the removal of the staged tables.
func (restore *tableRestore) requireComplete() {
	require.Equal(restore.t, pb.RestoreState_RESTORE_STATE_COMPLETE, restore.waitForRestore().State)
	restore.requireProgress(restore.findProblem)
	require.Equal(restore.t, restore.expectedRows, restore.scanAllRows())
	for _, descriptor := range restore.listDataShards() {
		expected, _ := restore.scanRows(descriptor.GetKeySpan(), 0)
		for _, member := range descriptor.Replicas {
			response := requireCall(restore.scenario, func(gateway *node.Node, done func(*pb.Response, *pb.Error)) {
				scan := &pb.ScanRequest{Span: pb.NewSpan(descriptor.GetKeySpan()), ReplicaNodeId: uint32(member.GetNode())}
				scan.ReadTimestamp = uint64(restore.world.GetWallTime().UnixNano())
				gateway.Serve(&pb.Request{Scan: scan}, func(response *pb.Response) { done(response, response.Error) })
			})
			var actual checker.Read
			require.NoError(restore.t, addPage(&actual, response))
			require.Equal(restore.t, expected, actual.Rows, "node %d", member.GetNode())
		}
	}
	restore.requireCondition(func() bool {
		return !slices.ContainsFunc(restore.machines, func(holder *machine) bool { return holder.countStagedMarkers() > 0 })
	})
	require.NoError(restore.t, restore.failure)
}

func (restore *tableRestore) sumCounts(name string) uint64 {
	counts := Counts{}
	counts.Add(restore.counts)
	for _, running := range restore.listRunning() {
		counts.addNode(running.node)
	}
	return counts[name]
}

func TestRestoreLogsNoRowsOfItsTables(t *testing.T) {
	t.Parallel()
	restore := startTableRestore(t, 0)
	restore.requireComplete()
	assert.Greater(t, restore.sumCounts("restore: adopted tables"), uint64(5))
	for _, holder := range restore.machines {
		assert.LessOrEqual(t, holder.countValue(restore.values[1]), 1)
		for _, descriptor := range restore.listDataShards() {
			if local := holder.node.Store.FindReplica(descriptor.GetShardID()); local != nil {
				stats := local.GetMachine().GetTree().GetStats()
				assert.Equal(t, []int{1, 0}, []int{stats.RunCount, int(stats.BufferBytes)}, "runs and buffered bytes")
			}
		}
	}
}

func TestRestoreOfTablesSurvivesFaults(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*tableRestore, *machine)
		losesData   bool
	}{
		"a kill":          {injectFault: func(_ *tableRestore, holder *machine) { holder.kill(time.Millisecond) }},
		"a long absence":  {injectFault: func(_ *tableRestore, holder *machine) { holder.powerOff(20 * time.Second) }},
		"a power failure": {injectFault: func(restore *tableRestore, _ *machine) { restore.powerOffAll() }},
		"a split": {injectFault: func(restore *tableRestore, _ *machine) {
			for index := 5; index < restoredKeyCount; index += 10 {
				restore.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(makeKey(index), func(*pb.Error) {}) })
			}
		}},
		"a move": {injectFault: func(restore *tableRestore, holder *machine) {
			for _, descriptor := range restore.listDataShards() {
				for _, other := range restore.machines {
					if descriptor.FindReplica(other.id) == nil && descriptor.FindReplica(holder.id) != nil {
						restore.runOnAnyNode(func(gateway *node.Node) {
							request := &pb.MoveReplicaRequest{ShardId: descriptor.Id, FromNodeId: uint32(holder.id), ToNodeId: uint32(other.id)}
							gateway.Directory.MoveReplica(request, func(*pb.Error) {})
						})
					}
				}
			}
		}},
		"an old disk": {losesData: true, injectFault: func(restore *tableRestore, holder *machine) {
			copied := holder.copyDisk()
			restore.runFor(drawDuration(restore.random, 10*time.Millisecond, time.Second))
			restore.rebootOnBackup(holder, copied)
		}},
	} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				restore := startTableRestore(t, seed)
				test.injectFault(restore, restore.runUntilStaged())
				restore.requireComplete()
				if !test.losesData {
					assert.Zero(t, restore.sumCounts("store: corrupt replicas"))
				}
			})
		}
	}
}

func TestStagedTableOfAnAbsentNodeDoesNotOutlastAnErasure(t *testing.T) {
	t.Parallel()
	restore := startTableRestore(t, 0)
	absent := restore.runUntilStaged()
	absent.kill(forever)
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, restore.waitForRestore().State)
	receipt := restore.purgeKeys(0, restoredKeyCount)
	require.False(t, restore.isErasedAfter(receipt, 2*restore.erasureDeadline))
	require.NotZero(t, absent.countStagedMarkers())
	absent.scheduleStart(time.Millisecond)
	for deadline := restore.getTime() + 2*restore.erasureDeadline; !restore.isErasedAfter(receipt, 10*time.Millisecond); {
		require.Less(t, restore.getTime(), deadline)
	}
	for _, holder := range restore.machines {
		for _, value := range restore.values {
			assert.Zero(t, holder.countValue(value))
		}
	}
}
