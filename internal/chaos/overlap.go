package chaos

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name:    "overlap",
		Summary: "100,000 overlapping tombstones barely slow reads, however many rows they hide, and a purged channel's first page is fast",
		Run:     runOverlap, HasShortForm: true,
	})
}

const (
	overlapPageRows = 50
	// oldRowPeriod makes every such row older than all cutoffs, so that the tombstones over it hide it.
	oldRowPeriod = 16
)

// overlapShard is one shard with the same rows as the others, under tombstones of one shape.
type overlapShard struct {
	name string
	// If newRowPeriod is set, only every such row is not old, so that reads skip most rows.
	newRowPeriod int
	// tombstones are intervals of row indexes, and commits their commit timestamps.
	tombstones [][2]int
	commits    []client.Timestamp
	// isHidden has, for each read timestamp, whether each row is hidden.
	isHidden map[client.Timestamp][]bool
}

func (shard *overlapShard) getKey(index int) []byte {
	// The names have different lengths, but the keys must not.
	return fmt.Appendf(nil, "%.4s/%08d", shard.name, index)
}

func (shard *overlapShard) isOldRow(index int) bool {
	if shard.newRowPeriod > 0 {
		return index%shard.newRowPeriod != 0
	}
	return index%oldRowPeriod == 0
}

// overlap compares reads of six shards on one leader, of which the first has no tombstones.
type overlap struct {
	*Harness
	rowCount int
	shards   []*overlapShard
	// Old rows are at or below lowestCutoff, and the others above every cutoff.
	lowestCutoff client.Timestamp
}

func runOverlap(harness *Harness) {
	tombstoneCount := selectSize(harness, 100_000, 500)
	run := &overlap{Harness: harness, rowCount: 2 * tombstoneCount}
	run.shards = []*overlapShard{
		{name: "plain"}, {name: "nested"}, {name: "staircase"}, {name: "random"},
		// In lsm's BenchmarkArrangementSearch, these have the slowest reads from random keys, and the most work for a first read.
		{name: "interleaved", newRowPeriod: 15}, {name: "sparse", newRowPeriod: 2000},
	}
	for index, position := range harness.Random.Perm(tombstoneCount) {
		short := [2]int{2 * position, min(2*position+3, run.rowCount)}
		start := harness.Random.IntN(run.rowCount)
		for shape, interval := range [][2]int{
			{tombstoneCount - index - 1, tombstoneCount + index + 1},
			{index, index + tombstoneCount},
			{start, start + 1 + harness.Random.IntN(run.rowCount-start)},
			short, short,
		} {
			run.shards[shape+1].tombstones = append(run.shards[shape+1].tombstones, interval)
		}
	}
	config := harness.NewClusterConfig()
	config.NodeMemoryBytes, config.Settings = selectSize[int64](harness, 1<<30, 256<<20), []string{disableBalancing}
	for _, shard := range run.shards {
		config.SplitKeys = append(config.SplitKeys, shard.getKey(0))
	}
	harness.StartCluster(config)
	harness.transferLeaders(func(*pb.ShardDescriptor) *local.Node { return harness.Cluster.Nodes[0] })

	harness.PrintProgress("writing %d rows and %d tombstones of each shape", run.rowCount, tombstoneCount)
	run.putRows(true)
	var err error
	run.lowestCutoff, err = harness.CutoffClient.GetTimestamp(harness.Context, client.Span{UnboundedStart: true, UnboundedEnd: true})
	harness.RequireNoError(err, "get a cutoff")
	harness.Sleep(10 * time.Millisecond) // It leaves room for a distinct cutoff for each tombstone.
	run.putRows(false)
	historicalTimestamp := run.sendTombstones(tombstoneCount)
	run.measureReads(historicalTimestamp)
	run.measurePurgedChannel()
}

func (run *overlap) getValue(index int) []byte { return fmt.Appendf(nil, "%0200d", index) }

func (run *overlap) putRows(isOld bool) {
	const batchRowCount = 500
	run.runConcurrently("write rows", run.rowCount/batchRowCount*len(run.shards), 16, func(job int) error {
		var batch client.Batch
		isEmpty := true
		for index := job / len(run.shards) * batchRowCount; index < (job/len(run.shards)+1)*batchRowCount; index++ {
			if run.shards[job%len(run.shards)].isOldRow(index) == isOld {
				batch.Put(run.shards[job%len(run.shards)].getKey(index), run.getValue(index))
				isEmpty = false
			}
		}
		if isEmpty {
			return nil
		}
		_, err := run.Client.Write(run.Context, &batch)
		return err
	})
}

// deleteInterval sends one range delete. Its cutoff rises with sequence, as in retention.
func (run *overlap) deleteInterval(ctx context.Context, shard *overlapShard, interval [2]int, sequence int) (client.Timestamp, error) {
	var batch client.Batch
	batch.DeleteRange(client.NewSpan(shard.getKey(interval[0]), shard.getKey(interval[1])))
	batch.SetCutoff(run.lowestCutoff + client.Timestamp(sequence))
	result, err := run.Client.Write(ctx, &batch)
	return result.CommitTimestamp, err
}

// sendTombstones returns a timestamp at which about half of them had committed.
func (run *overlap) sendTombstones(count int) (historicalTimestamp client.Timestamp) {
	shards := run.shards[1:]
	for _, shard := range shards {
		shard.commits = make([]client.Timestamp, count)
	}
	run.runConcurrently("write tombstones", count*len(shards), 256, func(job int) (err error) {
		shard, index := shards[job%len(shards)], job/len(shards)
		shard.commits[index], err = run.deleteInterval(run.Context, shard, shard.tombstones[index], index)
		return err
	})
	historicalTimestamp = shards[0].commits[count/2]
	for _, shard := range run.shards {
		shard.isHidden = map[client.Timestamp][]bool{}
		for _, timestamp := range []client.Timestamp{0, historicalTimestamp} {
			depthChanges, isHidden, depth := make([]int, run.rowCount+1), make([]bool, run.rowCount), 0
			for index, interval := range shard.tombstones {
				if timestamp == 0 || shard.commits[index] <= timestamp {
					depthChanges[interval[0]]++
					depthChanges[interval[1]]--
				}
			}
			for index := range isHidden {
				depth += depthChanges[index]
				isHidden[index] = depth > 0 && shard.isOldRow(index)
			}
			shard.isHidden[timestamp] = isHidden
		}
	}
	// The node may have become a follower, which applies an entry after its acknowledgement.
	run.waitForCounter(run.Cluster.Nodes[0], "store_engine_tombstone_count", float64(count*len(shards)))
	run.ExpectAtLeast("tombstone_count", run.SumCounter("store_engine_tombstone_count", run.Cluster.Nodes[0]), float64(count*len(shards)))
	return historicalTimestamp
}

// repeatTombstones adds 50 tombstones a second to each shard until ctx ends. They hide no more rows.
func (run *overlap) repeatTombstones(ctx context.Context) *errgroup.Group {
	var group errgroup.Group
	for _, shard := range run.shards[1:] {
		group.Go(func() error {
			startTime, count := time.Now(), len(shard.tombstones)
			for index := 0; workload.SleepFor(ctx, time.Until(startTime.Add(time.Duration(index)*time.Second/50))) == nil; index++ {
				if _, err := run.deleteInterval(run.Context, shard, shard.tombstones[index*7919%count], count+index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return &group
}

// readKind is one of the compared reads.
type readKind struct {
	name    string
	options client.ScanOptions
}

// timeRead reads from row index on, checks the result, and returns the time that the call took.
func (run *overlap) timeRead(shard *overlapShard, options client.ScanOptions, index int) time.Duration {
	span, step := client.NewSpan(shard.getKey(index), shard.getKey(run.rowCount)), 1
	if options.Reverse {
		span, step = client.NewSpan(shard.getKey(0), shard.getKey(index+1)), -1
	}
	var rows []client.Row
	startTime := time.Now()
	if options.Limit == 0 {
		result, err := run.Client.Get(run.Context, span.Start, client.ReadOptions{Timestamp: options.Timestamp})
		run.RequireNoError(err, "get a row")
		if result.Found {
			rows = []client.Row{result.Row}
		}
	} else {
		page, err := run.Client.ScanPage(run.Context, span, options)
		run.RequireNoError(err, "scan rows")
		rows = page.Rows
	}
	elapsed := time.Since(startTime)

	var expected []int
	for next := index; len(expected) < options.Limit && 0 <= next && next < run.rowCount || next == index; next += step {
		if !shard.isHidden[options.Timestamp][next] {
			expected = append(expected, next)
		}
	}
	if !slices.EqualFunc(expected, rows, func(index int, row client.Row) bool {
		return bytes.Equal(row.Key, shard.getKey(index)) && bytes.Equal(row.Value, run.getValue(index))
	}) {
		run.Abort("a read of shard %s from row %d with %+v returned %d rows that differ from the expected rows %v", shard.name, index, options, len(rows), expected)
	}
	return elapsed
}

// measureReads alternates between the shards on every read, so that noise affects all alike.
func (run *overlap) measureReads(historicalTimestamp client.Timestamp) {
	// The shards from firstShortIndex on have short tombstones that hide most rows.
	const maxRatio, maxShortRatio, firstShortIndex = 1.5, 10, 4
	run.PrintProgress("timing reads")
	ctx, cancel := context.WithCancel(run.Context)
	defer cancel()
	writers := run.repeatTombstones(ctx)
	var kinds []readKind
	for index, timestamp := range []client.Timestamp{0, historicalTimestamp} {
		prefix := []string{"latest", "historical"}[index]
		kinds = append(kinds,
			readKind{prefix + "_get", client.ScanOptions{Timestamp: timestamp}},
			readKind{prefix + "_forward", client.ScanOptions{Timestamp: timestamp, Limit: overlapPageRows}},
			readKind{prefix + "_reverse", client.ScanOptions{Timestamp: timestamp, Limit: overlapPageRows, Reverse: true}})
	}
	kinds = append(kinds, readKind{"new_leader_forward", client.ScanOptions{Limit: overlapPageRows}})
	for position, kind := range kinds {
		if position == len(kinds)-1 { // A new leader has served no scan.
			run.transferLeaders(func(*pb.ShardDescriptor) *local.Node { return run.Cluster.Nodes[1] })
		}
		durations := make([][]time.Duration, len(run.shards))
		for range selectSize(run.Harness, 2000, 20) {
			index := 2*overlapPageRows + run.Random.IntN(run.rowCount-4*overlapPageRows)
			for _, shape := range run.Random.Perm(len(run.shards)) {
				durations[shape] = append(durations[shape], run.timeRead(run.shards[shape], kind.options, index))
			}
		}
		for _, percentile := range []int{50, 99} {
			var times []float64
			for _, samples := range durations {
				times = append(times, convertToMilliseconds(getPercentile(samples, float64(percentile)/100)))
			}
			run.RecordMetric(fmt.Sprintf("%s_p%d_plain_ms", kind.name, percentile), times[0])
			prefix := fmt.Sprintf("%s_p%d", kind.name, percentile)
			run.ExpectTimedAtMost(prefix+"_worst_ratio", slices.Max(times[1:firstShortIndex])/times[0], maxRatio)
			run.ExpectTimedAtMost(prefix+"_short_ratio", slices.Max(times[firstShortIndex:])/times[0], maxShortRatio)
		}
		run.RecordMetric(kind.name+"_short_max_ms", convertToMilliseconds(slices.Max(slices.Concat(durations[firstShortIndex:]...))))
	}
	cancel()
	run.RequireNoError(writers.Wait(), "add tombstones")
}

func (run *overlap) measurePurgedChannel() {
	const batchRowCount, limitMs = 1000, 5
	rowCount, channel := selectSize(run.Harness, 5_000_000, 5000), &overlapShard{name: "chan"}
	run.PrintProgress("writing and purging a channel of %d rows", rowCount)
	run.runConcurrently("fill the channel", rowCount/batchRowCount, 16, func(job int) error {
		var batch client.Batch
		for index := job * batchRowCount; index < (job+1)*batchRowCount; index++ {
			batch.Put(channel.getKey(index), []byte("a short message"))
		}
		_, err := run.Client.Write(run.Context, &batch)
		return err
	})
	span := client.NewSpan(channel.getKey(0), channel.getKey(rowCount+1))
	startTime := time.Now()
	_, err := run.CutoffClient.DeleteRange(run.Context, span)
	run.RequireNoError(err, "purge the channel")
	run.RecordMetric("channel_purge_ms", convertToMilliseconds(time.Since(startTime)))
	_, err = run.Client.Put(run.Context, channel.getKey(rowCount), []byte("the first new message"))
	run.RequireNoError(err, "write to the purged channel")
	for index, direction := range []string{"reverse", "forward"} {
		startTime = time.Now()
		page, err := run.Client.ScanPage(run.Context, span, client.ScanOptions{Limit: overlapPageRows, Reverse: index == 0})
		run.ExpectTimedAtMost("purged_channel_"+direction+"_page_ms", convertToMilliseconds(time.Since(startTime)), limitMs)
		if err != nil || len(page.Rows) != 1 || page.HasMore {
			run.ReportFailure("the purged channel has %d rows, expected 1 (more: %t, error: %v)", len(page.Rows), page.HasMore, err)
		}
	}
}
