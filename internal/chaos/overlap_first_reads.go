package chaos

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
)

func init() {
	registerScenario(Scenario{
		Name:    "overlap-first-reads",
		Summary: "Behind 100,000 tombstones, scans are fast at any timestamp, just after the deletes, and after a promotion or a restart",
		Run:     runOverlapFirstReads, HasShortForm: true,
	})
}

const maxOverlapRatio = 10

// deletionPattern divides a shard's rows into units. One tombstone deletes each unit, and overlaps that of the next.
type deletionPattern struct {
	name                       string
	rowsPerUnit, unitsPerWrite int
	isShuffled                 bool
	// If isRolling is set, each write adds a unit and deletes an earlier one. Otherwise all rows precede the deletes.
	isRolling bool
}

var deletionPatterns = []deletionPattern{
	{name: "rolling", rowsPerUnit: 1, unitsPerWrite: 1, isShuffled: true, isRolling: true},
	{name: "scattered", rowsPerUnit: 2, unitsPerWrite: 1, isShuffled: true},
	{name: "batched", rowsPerUnit: 5, unitsPerWrite: 100, isShuffled: true},
	{name: "sequential", rowsPerUnit: 10, unitsPerWrite: 1},
}

// patternShard records when each row was written and deleted.
type patternShard struct {
	deletionPattern
	hasDeletes bool

	mutex            sync.Mutex
	written, deleted []client.Timestamp
	commits          []client.Timestamp
}

func (shard *patternShard) getKey(row int) []byte {
	return fmt.Appendf(nil, "%s/%.1s/%09d", shard.name, fmt.Sprint(shard.hasDeletes), row)
}

type firstReads struct {
	*Harness
	unitCount int
	// Each pair has the same rows, without and with deletes.
	pairs [][2]*patternShard
	// If filler is set, each value is 1 KiB of it.
	filler []byte
}

func runOverlapFirstReads(harness *Harness) {
	run := &firstReads{Harness: harness, unitCount: selectSize(harness, 100_200, 1200)}
	config := harness.NewClusterConfig()
	config.NodeMemoryBytes, config.Settings = selectSize[int64](harness, 2<<30, 256<<20), []string{disableBalancing}
	for _, pattern := range deletionPatterns {
		pair := [2]*patternShard{{deletionPattern: pattern}, {deletionPattern: pattern, hasDeletes: true}}
		run.pairs, config.SplitKeys = append(run.pairs, pair), append(config.SplitKeys, pair[0].getKey(0), pair[1].getKey(0))
	}
	slices.SortFunc(config.SplitKeys, bytes.Compare)
	harness.StartCluster(config)
	nodes := harness.Cluster.Nodes
	harness.transferLeaders(func(*pb.ShardDescriptor) *local.Node { return nodes[0] })
	for _, pair := range run.pairs {
		harness.PrintProgress("writing the pattern %s", pair[0].name)
		order := harness.Random.Perm(run.unitCount)
		if !pair[0].isShuffled {
			slices.Sort(order)
		}
		run.writeUnits(pair[0], order)
		run.writeUnits(pair[1], order)
		run.compareFirstScans(pair, "after_deletes")
		run.compareHistoricalScans(pair)
	}
	harness.ExpectAtLeast("indexed_page_count", harness.SumCounter("store_engine_indexed_page_count", nodes...), 1)
	harness.RecordMetric("visibility_bytes", harness.SumCounter("store_engine_visibility_bytes", nodes[0]))

	harness.KillNodes(nodes[0])
	run.compareScansOfNewLeaders("after_promotion")
	harness.KillNodes(nodes[1:]...)
	harness.RestartNodes(nodes...)
	run.compareScansOfNewLeaders("after_restart")
}

func (shard *patternShard) allocateRows(unitCount int) {
	rowCount := unitCount * shard.rowsPerUnit
	shard.written, shard.deleted = make([]client.Timestamp, rowCount), make([]client.Timestamp, rowCount)
}

func (run *firstReads) fillUnits(shard *patternShard, order []int) {
	filledUnitCount := 100
	if run.filler != nil { // A request has at most 1 MiB.
		filledUnitCount = 20
	}
	shard.allocateRows(run.unitCount)
	run.runConcurrently("write rows", len(order)/filledUnitCount, 8, func(job int) error {
		return run.sendWrite(shard, order[job*filledUnitCount:][:filledUnitCount], nil)
	})
}

func (run *firstReads) writeUnits(shard *patternShard, order []int) {
	const writerCount, keptUnitCount = 60, 100
	if shard.isRolling {
		shard.allocateRows(run.unitCount)
		run.runConcurrently("write and delete rows", writerCount, writerCount, func(writer int) (err error) {
			var previous []int
			for index := writer; index < len(order) && err == nil; index += writerCount {
				err, previous = run.sendWrite(shard, order[index:index+1], previous), order[index:index+1]
			}
			return err
		})
		return
	}
	run.fillUnits(shard, order)
	if shard.hasDeletes {
		deleted := slices.DeleteFunc(slices.Clone(order), func(unit int) bool { return unit%(len(order)/keptUnitCount) == 0 })
		writes := slices.Collect(slices.Chunk(deleted, shard.unitsPerWrite))
		shard.commits = nil
		run.runConcurrently("delete rows", len(writes), writerCount, func(job int) error { return run.sendWrite(shard, nil, writes[job]) })
	} else {
		shard.commits = []client.Timestamp{slices.Max(shard.commits)}
	}
}

// sendWrite puts and deletes units in one batch. Each deleted span ends after the start of the next one, but before its first row.
func (run *firstReads) sendWrite(shard *patternShard, writtenUnits, deletedUnits []int) error {
	var batch client.Batch
	var changed []*client.Timestamp
	for _, unit := range writtenUnits {
		for row := unit * shard.rowsPerUnit; row < (unit+1)*shard.rowsPerUnit; row++ {
			batch.Put(append(shard.getKey(row), 'r'), run.makeValue(row))
			changed = append(changed, &shard.written[row])
		}
	}
	var cutoff client.Timestamp
	for index := 0; index < len(deletedUnits) && shard.hasDeletes; index++ {
		startRow, endRow := deletedUnits[index]*shard.rowsPerUnit, (deletedUnits[index]+1)*shard.rowsPerUnit
		batch.DeleteRange(client.NewSpan(shard.getKey(startRow), append(shard.getKey(endRow), 'a')))
		for row := startRow; row < endRow; row++ {
			cutoff, changed = max(cutoff, shard.written[row]), append(changed, &shard.deleted[row])
		}
		batch.SetCutoff(cutoff)
	}
	result, err := run.Client.Write(run.Context, &batch)
	for _, timestamp := range changed {
		*timestamp = result.CommitTimestamp
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.commits = append(shard.commits, result.CommitTimestamp)
	return err
}

func (run *firstReads) makeValue(row int) []byte {
	const filledBytes = 1 << 10
	if run.filler == nil {
		return fmt.Appendf(nil, "%0100d", row)
	}
	return run.filler[row*filledBytes%len(run.filler):][:filledBytes]
}

// timeScan reads the first rows of the shard, checks them, and returns the time that their pages took.
func (run *firstReads) timeScan(shard *patternShard, options client.ScanOptions) time.Duration {
	var actual [][]byte
	options.Limit = overlapPageRows
	startTime := time.Now()
	page, err := run.Client.ScanPage(run.Context, client.NewSpan(shard.getKey(0), shard.getKey(len(shard.written))), options)
	elapsed := time.Since(startTime)
	run.RequireNoError(err, "scan rows")
	for _, row := range page.Rows {
		actual = append(actual, row.Key)
	}

	var expected [][]byte
	isObserved := func(commit client.Timestamp) bool {
		return commit != 0 && (options.Timestamp == 0 || commit <= options.Timestamp)
	}
	for offset := 0; offset < len(shard.written) && len(expected) < overlapPageRows; offset++ {
		row := offset
		if options.Reverse {
			row = len(shard.written) - 1 - offset
		}
		if isObserved(shard.written[row]) && !isObserved(shard.deleted[row]) {
			expected = append(expected, append(shard.getKey(row), 'r'))
		}
	}
	if !slices.EqualFunc(expected, actual, bytes.Equal) {
		run.Abort("a scan of the pattern %s with %+v returned the keys %q, expected %q", shard.name, options, actual, expected)
	}
	return elapsed
}

func (run *firstReads) reportRatio(name string, plain, deleted time.Duration) {
	run.RecordMetric(name+"_plain_ms", convertToMilliseconds(plain))
	run.ExpectTimedAtMost(name+"_ratio", float64(deleted)/float64(plain), maxOverlapRatio)
}

func (run *firstReads) compareFirstScans(pair [2]*patternShard, phase string) {
	deleted := run.timeScan(pair[1], client.ScanOptions{})
	run.reportRatio(pair[0].name+"_"+phase, run.timeScan(pair[0], client.ScanOptions{}), deleted)
}

func (run *firstReads) compareHistoricalScans(pair [2]*patternShard) {
	var durations [2][]time.Duration
	for index := range selectSize(run.Harness, 1000, 40) {
		for side, shard := range pair {
			options := client.ScanOptions{Timestamp: shard.commits[run.Random.IntN(len(shard.commits))], Reverse: index%2 == 0}
			durations[side] = append(durations[side], run.timeScan(shard, options))
		}
	}
	for _, percentile := range []float64{50, 99} {
		name := fmt.Sprintf("%s_random_timestamp_p%.0f", pair[0].name, percentile)
		run.reportRatio(name, getPercentile(durations[0], percentile/100), getPercentile(durations[1], percentile/100))
	}
}

// compareScansOfNewLeaders waits for each election with a get, which uses no visibility index.
func (run *firstReads) compareScansOfNewLeaders(phase string) {
	for _, pair := range run.pairs {
		for _, shard := range pair {
			_, err := run.Client.Get(run.Context, shard.getKey(0), client.ReadOptions{})
			run.RequireNoError(err, "get a row")
		}
		run.compareFirstScans(pair, phase)
	}
}
