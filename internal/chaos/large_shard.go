package chaos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
)

func init() {
	registerScenario(Scenario{
		Name:    "large-shard",
		Summary: "100,000 range deletes hide a shard of 3 GB, across crashes in checkpoints and a promotion with half of them unapplied. It needs 40 GB of disk",
		Run:     runLargeShard, HasShortForm: true, IsLarge: true,
	})
}

// largeShard is the only shard of a cluster. Its rows do not compress.
type largeShard struct {
	*firstReads
	shard *patternShard
}

func runLargeShard(harness *Harness) {
	run := &largeShard{
		firstReads: &firstReads{Harness: harness, unitCount: selectSize(harness, 100_200, 1200), filler: harness.drawBytes(1 << 20)},
		shard:      &patternShard{deletionPattern: deletionPattern{name: "large", rowsPerUnit: selectSize(harness, 30, 2), unitsPerWrite: 100}, hasDeletes: true},
	}
	config := harness.NewClusterConfig()
	config.NodeMemoryBytes, config.Settings, config.ShardCount = selectSize[int64](harness, 2<<30, minNodeMemoryBytes), []string{disableBalancing}, 1
	config.ClientTimeout = recoveryTimeout
	harness.StartCluster(config)
	harness.PrintProgress("writing the rows")
	order := harness.Random.Perm(run.unitCount)
	run.fillUnits(run.shard, slices.Sorted(slices.Values(order)))
	harness.RecordMetric("table_mib", harness.SumCounter("store_engine_table_bytes", harness.Cluster.Nodes[0])/(1<<20))
	run.restartAllNodes()
	plain := run.timeFirstScans()

	const keptUnitCount = 100
	deleted := slices.DeleteFunc(order, func(unit int) bool { return unit%(run.unitCount/keptUnitCount) == 0 })
	run.deleteDuringCheckpoints(deleted[:len(deleted)/2])
	run.promoteWithBacklog(deleted[len(deleted)/2:])
	run.compareFirstScans("after_promotion", plain)
	harness.Sleep(selectSize(harness, 3*time.Second, 0))
	run.compareFirstScans("later", plain)
	run.restartAllNodes()
	run.compareFirstScans("after_restart", plain)
	run.requireRowCount()
}

// restartAllNodes waits for the election with a get, which uses no visibility index.
func (run *largeShard) restartAllNodes() {
	run.RestoreCluster()
	run.KillNodes(run.Cluster.Nodes...)
	run.RestoreCluster()
	_, err := run.Client.Get(run.Context, run.shard.getKey(0), client.ReadOptions{})
	run.RequireNoError(err, "get a row")
}

// timeFirstScans reads a page from each end of the shard.
func (run *largeShard) timeFirstScans() [2]time.Duration {
	return [2]time.Duration{run.timeScan(run.shard, client.ScanOptions{}), run.timeScan(run.shard, client.ScanOptions{Reverse: true})}
}

func (run *largeShard) compareFirstScans(phase string, plain [2]time.Duration) {
	actual := run.timeFirstScans()
	run.reportRatio(phase+"_forward", plain[0], actual[0])
	run.reportRatio(phase+"_reverse", plain[1], actual[1])
}

// deleteUnits follows each batch of deletes with 512 KiB outside the shard's pattern.
func (run *largeShard) deleteUnits(units []int) {
	writes := slices.Collect(slices.Chunk(units, run.shard.unitsPerWrite))
	run.runConcurrently("delete rows", len(writes), 8, func(job int) error {
		return errors.Join(run.sendWrite(run.shard, nil, writes[job]), run.putFiller(fmt.Append(nil, "other/", writes[job][0])))
	})
}

func (run *largeShard) putFiller(key []byte) error {
	var batch client.Batch
	batch.Put(key, run.filler[:512<<10])
	_, err := run.Client.Write(run.Context, &batch)
	return err
}

// deleteDuringCheckpoints crashes two followers within their next checkpoint or compaction, while each part of units is deleted.
func (run *largeShard) deleteDuringCheckpoints(units []int) {
	run.PrintProgress("crashing nodes in checkpoints during the deletes")
	const roundCount = 2
	for part := range slices.Chunk(units, len(units)/roundCount+1) {
		leader, _ := run.FindLeader(run.shard.getKey(0))
		victims := run.ListOtherNodes(leader)[:2]
		run.ExpectExit(victims...)
		for _, victim := range victims {
			run.GetFaults(victim).CrashCountdown.Store(1 + run.Random.Int64N(6))
		}
		var filling errgroup.Group
		filling.Go(func() (err error) {
			for err == nil && slices.ContainsFunc(victims, func(victim *local.Node) bool { return victim.GetExitError() == nil }) {
				err = run.putFiller([]byte("other"))
			}
			return err
		})
		run.deleteUnits(part)
		run.RequireNoError(filling.Wait(), "fill the write buffer")
		run.RestoreCluster()
	}
	run.requireRowCount()
}

// requireRowCount compares all replicas with each other, and the shard's keys with the model.
func (run *largeShard) requireRowCount() {
	run.ComputeDigest(0)
	expectedCount, actualCount := 0, 0
	for _, commit := range run.shard.deleted {
		if commit == 0 {
			expectedCount++
		}
	}
	span := client.NewSpan(run.shard.getKey(0), run.shard.getKey(len(run.shard.written)))
	for _, err := range run.Client.Scan(run.Context, span, client.ScanOptions{KeysOnly: true}).All() {
		run.RequireNoError(err, "scan the keys")
		actualCount++
	}
	if actualCount != expectedCount {
		run.ReportFailure("the shard has %d rows, expected %d", actualCount, expectedCount)
	}
}

func (run *largeShard) promoteWithBacklog(units []int) {
	run.PrintProgress("logging a backlog that the followers do not apply")
	leader := run.DrawNodes(1)[0]
	followers := run.ListOtherNodes(leader)
	run.pinLeaders(func(*pb.ShardDescriptor) *local.Node { return leader })
	setHold := func(isHeld bool) {
		for _, follower := range followers {
			run.GetFaults(follower).HoldsApply.Store(isHeld)
		}
	}
	setHold(true)
	run.deleteUnits(units)
	unappliedCount := run.SumCounter("store_engine_tombstone_count", leader) - run.SumCounter("store_engine_tombstone_count", followers[0])
	run.ExpectAtLeast("unapplied_range_deletes", unappliedCount, float64(len(units)))
	startTime := time.Now()
	run.KillNodes(leader)
	run.unpinLeaders()
	setHold(false)
	_, err := run.Client.Get(run.Context, run.shard.getKey(0), client.ReadOptions{})
	run.RequireNoError(err, "get a row")
	run.ExpectTimedAtMost("promotion_ms", convertToMilliseconds(time.Since(startTime)), promotionLimitMs)
}
