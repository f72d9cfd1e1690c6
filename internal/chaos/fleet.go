package chaos

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "fleet", Summary: "120 nodes and 9,000 shards lose two nodes, a zone and the directory, and offboard a large tenant",
		Run: runFleet, IsLarge: true,
	})
}

// largeTenantPrefix begins the keys of a tenant that the workload does not use.
const largeTenantPrefix = "large-tenant/"

func getLargeTenantKey(shardIndex int) []byte {
	return fmt.Appendf(nil, "%s%03d/", largeTenantPrefix, shardIndex)
}

func runFleet(harness *Harness) {
	shardCount, tenantShardCount := selectSize(harness, 9000, 300), selectSize(harness, 200, 20)
	config := harness.newFleetConfig(selectSize(harness, 120, 15), 5000)
	config.Settings = []string{"--repair-delay=" + selectSize(harness, "20s", "10s")}
	harness.StartCluster(config)
	keys := getEvenSplitKeys(config.Load, shardCount-tenantShardCount)
	for index := range tenantShardCount {
		keys = append(keys, getLargeTenantKey(index))
	}
	harness.RecordMetric("pre_split_seconds", harness.runPreSplit(keys).Seconds())
	harness.waitUntilReplicated(2)
	harness.RecordMetric("shard_count", float64(harness.getClusterStatus().ShardCount))

	harness.PrintProgress("measuring the idle nodes")
	harness.Sleep(selectSize(harness, 10*time.Second, 0))
	idle, _ := harness.measureActivity(selectSize(harness, 20*time.Second, time.Second))
	harness.RecordMetric("idle_median_replica_count", getMedian(idle, func(node nodeActivity) float64 { return node.replicaCount }))
	harness.ExpectTimedAtMost("idle_median_cpu_percent", getMedian(idle, func(node nodeActivity) float64 { return node.cpuPercent }), 2)
	harness.ExpectTimedAtMost("idle_median_resident_mib", getMedian(idle, func(node nodeActivity) float64 { return node.residentMiB }), 100)

	harness.StartLoad(config.Load)
	harness.Sleep(selectSize(harness, 10*time.Second, time.Second))
	harness.PrintProgress("offboarding a tenant of %d shards", tenantShardCount)
	elapsed := harness.purgeWhileWriting(client.NewPrefixSpan([]byte(largeTenantPrefix)), tenantShardCount)
	harness.ExpectTimedAtMost("offboard_tenant_ms", convertToMilliseconds(elapsed), 1000)

	harness.loseNodes("two_nodes", harness.DrawNodes(2), nil, 2)
	zone := slices.DeleteFunc(harness.ListOtherNodes(), func(node *local.Node) bool { return node.Zone != harness.Cluster.Nodes[1].Zone })
	harness.loseNodes("zone", zone, harness.DrawNodes(1, zone...), 3)
	harness.loseDirectory()

	harness.FinishLoad()
	harness.PrintProgress("deleting every key")
	elapsed = harness.purgeWhileWriting(client.Span{UnboundedStart: true, UnboundedEnd: true}, tenantShardCount)
	harness.RecordMetric("purge_all_shards_ms", convertToMilliseconds(elapsed))
}

// getEvenSplitKeys returns exactly shardCount-1 keys. Shards cannot have equal traffic if a
// channel has more than one's share, so the colder ones are divided further.
func getEvenSplitKeys(load workload.Config, shardCount int) [][]byte {
	keys := workload.GetSplitKeys(load, shardCount)
	for requestedCount := shardCount; len(keys) < shardCount-1 && requestedCount < 4*shardCount; requestedCount += shardCount / 20 {
		keys = workload.GetSplitKeys(load, requestedCount)
	}
	return keys[:min(len(keys), shardCount-1)]
}

// loseNodes kills lost, restarts the processes of restarted, and waits for the repair. It then
// brings the lost nodes back.
func (harness *Harness) loseNodes(name string, lost, restarted []*local.Node, zoneLimit int) {
	shards := harness.getClusterStatus().Shards
	harness.PrintProgress("killing %d nodes and restarting %d", len(lost), len(restarted))
	window, startTime := harness.Runner.StartWindow(), time.Now()
	harness.KillNodes(lost...)
	harness.Sleep(2 * time.Second)
	harness.KillNodes(restarted...)
	harness.RestartNodes(restarted...)
	harness.ExpectAtLeast(name+"_served_shard_count", float64(harness.probeShards(shards)), float64(len(shards)-1))
	harness.waitUntilReplicated(zoneLimit)
	harness.RecordMetric(name+"_repair_seconds", time.Since(startTime).Seconds())
	harness.recordPhase(name, window)

	harness.PrintProgress("starting the lost nodes again")
	window = harness.Runner.StartWindow()
	harness.LaunchNodes(lost...)
	harness.RecordMetric(name+"_return_seconds", harness.waitUntilReplicated(2).Seconds())
	harness.recordPhase(name+"_return", window)
}

// loseDirectory kills three of the directory's voters. The shards that share them stop too.
func (harness *Harness) loseDirectory() {
	var lost []*local.Node
	for _, voter := range placement.GetVoters(harness.getClusterStatus().Directory.Route.Shard)[:3] {
		lost = append(lost, harness.Cluster.FindNode(voter))
	}
	harness.PrintProgress("killing the directory's majority")
	harness.KillNodes(lost...)
	harness.Sleep(2 * time.Second)
	status := harness.getClusterStatus()
	if status.Directory.IsAvailable {
		harness.ReportFailure("the directory is available without nodes %d, %d and %d", lost[0].ID, lost[1].ID, lost[2].ID)
	}
	harness.ExpectAtLeast("no_directory_served_shard_count", float64(harness.probeShards(status.Shards)), float64(len(status.Shards)/2))
	harness.RestartNodes(lost...)
	harness.waitUntilReplicated(2)
}

// purgeWhileWriting deletes span, which contains the large tenant, while each shard of that tenant
// is written. It checks the rows just before and at the commit, and returns the purge's duration.
func (harness *Harness) purgeWhileWriting(span client.Span, tenantShardCount int) time.Duration {
	const writerCount = 10
	var writers errgroup.Group
	var mutex sync.Mutex
	var isStopped atomic.Bool
	written := map[string]client.Timestamp{}
	runID := time.Now().UnixNano()
	for writer := range writerCount {
		writers.Go(func() error {
			for sequence := writer; !isStopped.Load(); sequence += writerCount {
				key := fmt.Appendf(getLargeTenantKey(sequence%tenantShardCount), "%d/%d", runID, sequence)
				result, err := harness.Client.Put(harness.Context, key, nil)
				if err != nil {
					return err
				}
				mutex.Lock()
				written[string(key)] = result.CommitTimestamp
				mutex.Unlock()
			}
			return nil
		})
	}
	defer isStopped.Store(true)
	var earlierKeys []string
	harness.WaitUntil("each shard of the tenant has rows", recoveryTimeout, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if earlierKeys = slices.Collect(maps.Keys(written)); len(earlierKeys) < 5*tenantShardCount {
			return fmt.Errorf("%d rows are written", len(earlierKeys))
		}
		return nil
	})

	var batch client.Batch
	batch.DeleteRange(span)
	batch.AllowLargePurge()
	startTime := time.Now()
	purge, err := harness.Client.Write(harness.Context, &batch)
	elapsed := time.Since(startTime)
	harness.RequireNoError(err, "delete the range")
	isStopped.Store(true)
	harness.RequireNoError(writers.Wait(), "write to the large tenant")

	before := harness.scanTimestamps(client.NewPrefixSpan([]byte(largeTenantPrefix)), purge.CommitTimestamp-1)
	after := harness.scanTimestamps(span, purge.CommitTimestamp)
	for key, timestamp := range written {
		isExpectedBefore, isExpectedAfter := timestamp < purge.CommitTimestamp, timestamp > purge.Cutoff && timestamp <= purge.CommitTimestamp
		if (before[key] == timestamp) != isExpectedBefore || (after[key] == timestamp) != isExpectedAfter {
			harness.Abort("key %q, written at %d, has timestamp %d before and %d after the purge %+v", key, timestamp, before[key], after[key], purge)
		}
	}
	for key, timestamp := range after {
		if timestamp <= purge.Cutoff || slices.Contains(earlierKeys, key) {
			harness.Abort("key %q, written at %d, survived the purge %+v", key, timestamp, purge)
		}
	}
	return elapsed
}

func (harness *Harness) scanTimestamps(span client.Span, readTimestamp client.Timestamp) map[string]client.Timestamp {
	timestamps := map[string]client.Timestamp{}
	for row, err := range harness.Client.Scan(harness.Context, span, client.ScanOptions{Timestamp: readTimestamp}).All() {
		harness.RequireNoError(err, "scan the deleted range")
		timestamps[string(row.Key)] = row.Timestamp
	}
	return timestamps
}
