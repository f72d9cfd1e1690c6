package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func (log *testLog) addCommandEntry(command *shardpb.Command) {
	log.finishEntry()
	log.highest++
	log.builder.AddCommand(command)
	log.finishEntry()
}

func (log *testLog) addSplit(generation uint64, key []byte) {
	split := &shardpb.Split{Generation: generation, Keys: [][]byte{key}, ShardIds: []uint64{firstShardID + generation}}
	log.addCommandEntry(&shardpb.Command{Kind: &shardpb.Command_Split{Split: split}})
}

func (log *testLog) addAdvanceGC(threshold hlc.Timestamp) {
	log.addCommandEntry(&shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{Threshold: uint64(threshold)}}})
}

// A reader loads the state and then the view, and the writer may run in between.
func TestReadIsRefusedIfTheViewHasLostItsRows(t *testing.T) {
	for expected, addEntry := range map[pb.ErrorCode]func(*testLog){
		pb.ErrorCode_ERROR_CODE_WRONG_SHARD:        func(log *testLog) { log.addSplit(1, []byte("m")) },
		pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD: func(log *testLog) { log.addAdvanceGC(log.highest + 1) },
	} {
		node, log, key := newTestNode(t, 0), new(testLog), []byte("z")
		machine := node.machines[firstShardID]
		log.addPut(key, nil)
		node.applyLog(firstShardID, log.finishEntry(), false)
		loaded := machine.GetState()
		addEntry(log)
		node.applyLog(firstShardID, log.entries, false)
		node.writeCheckpoint(firstShardID)
		_, failure := machine.acquireViewForState(loaded, keyspan.FromKey(key), loaded.HighestTimestamp)
		require.Equal(t, expected, failure.GetCode())
	}
}

const concurrentRowCount = 64

// rowVersions has the timestamp of each row's visible version, or zero. A value is its version's timestamp.
type rowVersions [concurrentRowCount]hlc.Timestamp

// generateHistory returns a log, and the rows at each of its timestamps. Its splits remove the upper half of the rows.
func generateHistory(random *rand.Rand, commandCount int) (*testLog, []rowVersions) {
	log, history, splitCount := new(testLog), make([]rowVersions, 1), 0
	for range commandCount {
		rows, rowCount := history[log.highest], concurrentRowCount-splitCount
		row := random.IntN(rowCount)
		switch choice := random.IntN(100); {
		case choice == 0 && splitCount < concurrentRowCount/2:
			splitCount++
			log.addSplit(uint64(splitCount), makeRowKey(rowCount-1))
		case choice == 1:
			log.addAdvanceGC(log.highest)
		case choice < 20 && log.highest > 20:
			end, cutoff := row+1+random.IntN(rowCount-row), log.highest-hlc.Timestamp(random.IntN(20))
			log.addRangeDelete(makeRowKey(row), makeRowKey(end), cutoff)
			for ; row < end; row++ {
				if rows[row] <= cutoff {
					rows[row] = 0
				}
			}
		default:
			rows[row] = log.highest + 1
			log.addPut(makeRowKey(row), fmt.Appendf(nil, "%d", rows[row]))
		}
		history = append(history, rows)
	}
	log.finishEntry()
	return log, history
}

// checkRandomRead compares one get or scan with history. It accepts only a refusal that a split or the GC threshold explains.
func checkRandomRead(machine *Machine, history []rowVersions, random *rand.Rand) (isAnswered bool, err error) {
	const rowsPerBound = 8 // Few distinct spans, so that scans repeat and use the page cache.
	timestamp := machine.GetState().HighestTimestamp
	if random.IntN(4) == 0 {
		timestamp -= min(timestamp, hlc.Timestamp(random.IntN(30)))
	}
	start := random.IntN(concurrentRowCount)
	end, isReverse := start+1, random.IntN(2) == 0
	var response *pb.Response
	if random.IntN(2) == 0 {
		response, err = machine.Get(makeRowKey(start), timestamp)
	} else {
		start -= start % rowsPerBound
		end = min(start+rowsPerBound*(1+random.IntN(3)), concurrentRowCount)
		span := &pb.Span{Start: makeRowKey(start), End: makeRowKey(end)}
		response, err = machine.Scan(&pb.ScanRequest{Span: span, Reverse: isReverse}, timestamp)
	}
	if err != nil {
		return false, err
	}
	if failure := response.Error; failure != nil {
		if failure.Code == pb.ErrorCode_ERROR_CODE_WRONG_SHARD && end > concurrentRowCount/2 ||
			failure.Code == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD && timestamp < hlc.Timestamp(failure.Timestamp) {
			return false, nil
		}
		return false, failure
	}
	var page pb.ScanResponse
	if row := response.Get.GetRow(); row != nil {
		page.Rows = []*pb.Row{row}
	} else if err := page.UnmarshalVT(response.Scan.GetEncodedRows()); err != nil {
		return false, err
	}
	var expected []*pb.Row
	for row := start; row < end; row++ {
		if version := history[timestamp][row]; version != 0 {
			expected = append(expected, &pb.Row{Key: makeRowKey(row), Value: fmt.Appendf(nil, "%d", version), Timestamp: uint64(version)})
		}
	}
	if isReverse {
		slices.Reverse(expected)
	}
	if !slices.EqualFunc(expected, page.Rows, func(left, right *pb.Row) bool {
		return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value, right.Value) && left.Timestamp == right.Timestamp
	}) {
		return false, fmt.Errorf("rows %d to %d at timestamp %d: expected %v, actual %v", start, end-1, timestamp, expected, page.Rows)
	}
	return true, nil
}

func TestConcurrentReadsMatchTheModel(t *testing.T) {
	const readerCount, commandCount = 3, 6000
	random, node := rand.New(rand.NewPCG(1, 2)), newTestNode(t, 0)
	log, history := generateHistory(random, commandCount)
	machine := node.machines[firstShardID]
	NewPageCache(1 << 20).AddMachine(machine)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	var answerCount atomic.Int64
	for seed := range uint64(readerCount) {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 3)); !isDone.Load(); runtime.Gosched() {
				if isAnswered, err := checkRandomRead(machine, history, random); !assert.NoError(t, err) {
					isDone.Store(true)
				} else if isAnswered {
					answerCount.Add(1)
				}
			}
		})
	}
	for index := range log.entries {
		previousCount := answerCount.Load()
		node.applyLog(firstShardID, log.entries[:index+1], index/50%2 == 0) // A follower's writes are indexed by its readers.
		switch random.IntN(30) {
		case 0:
			node.publishCheckpoint()
			node.unpublished = machine.BeginCheckpoint()
		case 1:
			node.compactShard(firstShardID, 1)
		}
		for answerCount.Load() == previousCount && !isDone.Load() {
			runtime.Gosched()
		}
	}
}
