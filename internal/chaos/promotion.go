package chaos

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/server"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "promotion", Summary: "A follower with 50,000 unapplied range deletes and 256 MiB of unapplied writes serves within 2 s",
		Run: runPromotion, HasShortForm: true,
	})
}

const (
	promotionLimitMs    = 2000
	promotionValueBytes = 1024
	promotionBatchRows  = 16
	undecidedPurgeCount = 20
)

// promotion is one cluster whose followers take over with a backlog.
type promotion struct {
	*session
	name       string
	shardCount int
	// The backlog, over all shards.
	rangeDeleteCount, backlogBytes int
	// keyCount is the number of distinct keys in each shard.
	keyCount int

	leader    *local.Node
	followers []*local.Node
	// lastCommits holds a recent commit timestamp of each shard.
	lastCommits []atomic.Uint64
	nextWriteID atomic.Uint64
	filler      []byte
}

func runPromotion(harness *Harness) {
	rangeDeleteCount, backlogBytes := selectSize(harness, 50_000, 500), selectSize(harness, 256<<20, 2<<20)
	measure := func(name string, shardCount, divisor int) float64 {
		run := &promotion{name: name, shardCount: shardCount, rangeDeleteCount: rangeDeleteCount / divisor, backlogBytes: backlogBytes / divisor}
		return run.measurePromotion(harness)
	}
	measure("many_shards", selectSize(harness, 75, 3), 1)
	if !harness.IsShort {
		harness.ExpectTimedAtMost("tenfold_backlog_time_ratio", measure("one_shard", 1, 1)/measure("tenth_backlog", 1, 10), 12)
	}
}

func (run *promotion) getKey(shard, index int) []byte {
	return fmt.Appendf(nil, "backlog/%03d/%08d", shard, index)
}

func (run *promotion) getShardSpan(shard int) client.Span {
	return client.NewSpan(run.getKey(shard, 0), run.getKey(shard+1, 0))
}

// putRows overwrites a run of keys in shard.
func (run *promotion) putRows(random *rand.Rand, shard int) error {
	var write workload.Write
	firstIndex := random.IntN(run.keyCount)
	for index := range promotionBatchRows {
		value := binary.BigEndian.AppendUint64(make([]byte, 0, promotionValueBytes), run.nextWriteID.Add(1))
		value = append(value, run.filler[random.IntN(len(run.filler)-promotionValueBytes):][:promotionValueBytes-len(value)]...)
		write.Mutations = append(write.Mutations, workload.Mutation{Key: run.getKey(shard, firstIndex+index), Value: value})
	}
	result, err := run.sendWrite(&write)
	if err == nil {
		run.lastCommits[shard].Store(uint64(result.CommitTimestamp))
	}
	return err
}

// sendWrites interleaves byteCount bytes of puts with overlapping range deletes, whose cutoffs are
// the timestamps of recent puts.
func (run *promotion) sendWrites(byteCount, rangeDeleteCount int) {
	const workerCount, maxDeletedKeyCount = 256, 16
	putCount, seed := (byteCount-1)/(promotionBatchRows*promotionValueBytes)+1, run.harness.Random.Uint64()
	order := run.harness.Random.Perm(putCount + rangeDeleteCount)
	run.harness.runConcurrently("write the backlog", len(order), workerCount, func(index int) error {
		random, shard := rand.New(rand.NewPCG(seed, uint64(index))), order[index]%run.shardCount
		if order[index] < putCount {
			return run.putRows(random, shard)
		}
		start := random.IntN(run.keyCount)
		_, err := run.sendWrite(&workload.Write{
			RangeDeletes: []client.Span{client.NewSpan(run.getKey(shard, start), run.getKey(shard, start+1+random.IntN(maxDeletedKeyCount)))},
			Cutoff:       client.Timestamp(run.lastCommits[shard].Load()),
		})
		return err
	})
}

// selectLeader gives one node the leadership of every shard but the last, which holds no backlog.
func (run *promotion) selectLeader(descriptor *pb.ShardDescriptor) *local.Node {
	if len(descriptor.End) == 0 {
		return run.followers[0]
	}
	return run.leader
}

func (run *promotion) startCluster(harness *Harness) (bufferBudgetBytes int) {
	config := harness.NewClusterConfig()
	config.NodeMemoryBytes, config.Settings = selectSize[int64](harness, 1<<30, minNodeMemoryBytes), []string{disableBalancing}
	config.ClientTimeout = recoveryTimeout
	for shard := 1; shard <= run.shardCount; shard++ {
		config.SplitKeys = append(config.SplitKeys, run.getKey(shard, 0))
	}
	harness.StartCluster(config)
	run.session, run.filler, run.lastCommits = harness.newSession(), harness.drawBytes(1<<20), make([]atomic.Uint64, run.shardCount)
	run.leader = harness.DrawNodes(1)[0]
	run.followers = harness.ListOtherNodes(run.leader)
	bufferBudgetBytes = int(server.GetStoreMemoryBytes(config.NodeMemoryBytes) / 4)
	run.keyCount = 2 * bufferBudgetBytes / promotionValueBytes / run.shardCount
	return bufferBudgetBytes
}

// waitForGCThresholds waits until each shard has its first GC threshold, whose checkpoint flushes the write buffer.
func (run *promotion) waitForGCThresholds() {
	for shard := range run.shardCount {
		run.harness.WaitUntil("the shard has a GC threshold", recoveryTimeout, func() error {
			_, err := run.scanRows(run.getShardSpan(shard), client.ScanOptions{Timestamp: hlc.MinValidTimestamp})
			if errors.Is(err, client.ErrBelowGCThreshold) {
				return nil
			}
			return cmp.Or(err, errors.New("a scan at the lowest valid timestamp succeeds"))
		})
	}
	run.harness.ComputeDigest(0) // It waits until the followers have applied the thresholds too.
}

func (run *promotion) measurePromotion(harness *Harness) (elapsedMs float64) {
	// A node starts to flush at three quarters of its budget.
	bufferBytes := run.startCluster(harness) * 65 / 100
	harness.pinLeaders(run.selectLeader) // Elections in progress end before the second call.
	run.waitForGCThresholds()
	harness.PrintProgress("filling the write buffers")
	for harness.SumCounter("store_engine_buffer_bytes", run.leader) < float64(bufferBytes) {
		run.sendWrites(bufferBytes/20, 0)
	}
	harness.ComputeDigest(0)             // It waits until every replica has applied those writes.
	harness.pinLeaders(run.selectLeader) // A held follower that led would block the writes.
	run.setHold(true)
	harness.PrintProgress("logging a backlog that the followers do not apply")
	run.sendWrites(run.backlogBytes, run.rangeDeleteCount)
	digestTimestamp, err := run.scanRows(run.getShardSpan(0), client.ScanOptions{Limit: 1000})
	harness.RequireNoError(err, "read from the old leader")
	purges := run.startUndecidedPurges()
	run.assertBacklog(run.measureBacklog(), bufferBytes)

	harness.PrintProgress("killing the leader of %d shards", run.shardCount)
	startTime := time.Now()
	harness.KillNodes(run.leader)
	harness.unpinLeaders()
	run.setHold(false)
	harness.runConcurrently("read and write after the promotion", 2*run.shardCount, 2*run.shardCount, func(index int) error {
		if index < run.shardCount {
			return run.putRows(rand.New(rand.NewPCG(harness.Seed, uint64(index))), index)
		}
		_, err := run.scanRows(run.getShardSpan(index-run.shardCount), client.ScanOptions{Limit: 50})
		return err
	})
	elapsedMs = convertToMilliseconds(time.Since(startTime))
	harness.ExpectTimedAtMost(run.name+"_promotion_ms", elapsedMs, promotionLimitMs)
	harness.RequireNoError(purges.Wait(), "finish the cross-shard purges")
	run.compareStates(digestTimestamp)
	return elapsedMs
}

func (run *promotion) setHold(isHeld bool) {
	for _, follower := range run.followers {
		run.harness.GetFaults(follower).HoldsApply.Store(isHeld)
	}
}

// startUndecidedPurges sends purges that wait for the last shard, whose leader applies nothing.
func (run *promotion) startUndecidedPurges() *errgroup.Group {
	var purges errgroup.Group
	for index := range undecidedPurgeCount {
		shard := index % run.shardCount
		write := &workload.Write{
			RangeDeletes: []client.Span{client.NewSpan(run.getKey(shard, index), run.getKey(shard, index+100)), run.getShardSpan(run.shardCount)},
			Cutoff:       client.Timestamp(run.lastCommits[shard].Load()),
		}
		purges.Go(func() error {
			_, err := run.sendWrite(write)
			return err
		})
	}
	run.harness.WaitUntil("the purges are pending", recoveryTimeout, func() error {
		if count := run.harness.SumCounter("coordinator_active_cross_shard_count", run.leader); count < undecidedPurgeCount {
			return fmt.Errorf("%v are", count)
		}
		return nil
	})
	return &purges
}

// promotionBacklog has the worst values among the followers, and the leader's committedCount.
type promotionBacklog struct{ appliedCount, committedCount, bufferedBytes float64 }

// getLastIndexes returns the end of node's log for each shard with a backlog.
func (run *promotion) getLastIndexes(node *local.Node) map[uint64]uint64 {
	lastIndexes := map[uint64]uint64{}
	for _, replica := range run.harness.GetNodeStatus(node).Replicas {
		if shard := replica.Route.Shard; len(shard.End) > 0 && !shard.GetShardID().IsSystem() {
			lastIndexes[shard.Id] = replica.LastIndex
		}
	}
	return lastIndexes
}

// measureBacklog first waits until every follower has logged the backlog.
func (run *promotion) measureBacklog() promotionBacklog {
	harness, backlog := run.harness, promotionBacklog{bufferedBytes: math.Inf(1)}
	expectedIndexes := run.getLastIndexes(run.leader)
	for _, follower := range run.followers {
		harness.WaitUntil("the follower has logged the backlog", recoveryTimeout, func() error {
			lastIndexes := run.getLastIndexes(follower)
			for shardID, expected := range expectedIndexes {
				if lastIndexes[shardID] < expected {
					return fmt.Errorf("the log of shard %d on node %d ends at %d, expected %d", shardID, follower.ID, lastIndexes[shardID], expected)
				}
			}
			return nil
		})
		backlog.appliedCount = max(backlog.appliedCount, harness.SumCounter("store_engine_tombstone_count", follower))
		backlog.bufferedBytes = min(backlog.bufferedBytes, harness.SumCounter("store_engine_buffer_bytes", follower))
	}
	backlog.committedCount = harness.SumCounter("store_engine_tombstone_count", run.leader)
	return backlog
}

// assertBacklog checks that whichever follower wins has applied none of the backlog.
func (run *promotion) assertBacklog(backlog promotionBacklog, bufferBytes int) {
	harness := run.harness
	harness.ExpectAtMost(run.name+"_applied_range_deletes", backlog.appliedCount, 0)
	harness.ExpectAtLeast(run.name+"_unapplied_range_deletes", backlog.committedCount, float64(run.rangeDeleteCount))
	harness.RecordMetric(run.name+"_unapplied_write_mib", float64(run.backlogBytes)/(1<<20))
	harness.ExpectAtLeast(run.name+"_write_buffer_mib", backlog.bufferedBytes/(1<<20), 0.8*float64(bufferBytes)/(1<<20))
}

// compareStates checks the state at timestamp after the drain, after flushes and compactions, and
// after a restart. The old leader applied the backlog entry by entry, and the others in bulk.
func (run *promotion) compareStates(timestamp client.Timestamp) {
	harness := run.harness
	harness.RestoreCluster()
	expected, _ := harness.ComputeDigest(timestamp)
	compareDigest := func(stage string) {
		if actual, _ := harness.ComputeDigest(timestamp); actual != expected {
			harness.ReportFailure("%s, the digest at %d is %s, expected %s", stage, timestamp, actual, expected)
		}
	}
	harness.PrintProgress("writing until every node has compacted")
	for _, node := range harness.Cluster.Nodes {
		harness.WaitUntil("the node has compacted", 5*time.Minute, func() error {
			if harness.SumCounter("store_engine_compaction_count", node) > 0 {
				return nil
			}
			run.sendWrites(selectSize(harness, 32<<20, 2<<20), 0)
			return errors.New("it has not")
		})
	}
	compareDigest("after compaction")
	harness.KillNodes(harness.Cluster.Nodes...)
	harness.RestoreCluster()
	compareDigest("after a restart")

	everyShard := client.NewSpan(run.getKey(0, 0), run.getKey(run.shardCount, 0))
	for _, readTimestamp := range []client.Timestamp{timestamp, 0} {
		_, err := run.scanRows(everyShard, client.ScanOptions{Timestamp: readTimestamp})
		harness.RequireNoError(err, "read the rows back")
	}
	harness.ExpectAtLeast(run.name+"_removed_row_count", float64(run.checkHistory().RemovedRowCount), 1)
}
