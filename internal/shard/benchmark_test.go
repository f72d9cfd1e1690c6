package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// BenchmarkDrainBacklog applies 50,000 range deletes and 256 MiB of writes at random keys, and reads once.
func BenchmarkDrainBacklog(b *testing.B) {
	log := generateBacklog(50_000, 21)
	for _, batchLength := range []int{len(log.entries), 256} {
		b.Run(fmt.Sprintf("entries=%d", batchLength), func(b *testing.B) {
			for b.Loop() {
				node := newTestNode(b, 0)
				for position := 0; position < len(log.entries); position += batchLength {
					_, err := node.machines[firstShardID].Apply(log.entries[position:min(position+batchLength, len(log.entries))], false)
					require.NoError(b, err)
				}
				response, err := node.machines[firstShardID].Scan(&pb.ScanRequest{Span: &pb.Span{}, Limit: 50}, log.highest)
				require.NoError(b, err)
				require.EqualValues(b, 50, response.GetScan().GetRowCount())
				require.NoError(b, node.engine.Close())
			}
		})
	}
}

// BenchmarkOverlap reads 250,000 flushed rows under 100,000 tombstones. Every row is live, and one
// tombstone elsewhere has a higher cutoff than every row, so each read must search the index.
// The tombstones of the shape "gaps" are newer than every row, and lie between the rows.
func BenchmarkOverlap(b *testing.B) {
	const rowCount, tombstoneCount = 250_000, 100_000
	keys := make([][]byte, rowCount+1)
	for row := range keys {
		keys[row] = makeRowKey(row)
	}
	for _, shape := range []string{"none", "nested", "staircase", "random", "short", "gaps"} {
		log, random := &testLog{highest: tombstoneCount}, rand.New(rand.NewPCG(1, 2))
		for _, key := range keys {
			log.addPut(key, make([]byte, 200))
		}
		log.addRangeDelete([]byte("z"), []byte("zz"), log.highest)
		firstCommit := log.highest
		for index := 0; index < tombstoneCount && shape != "none"; index++ {
			start, offset := random.IntN(rowCount), index*rowCount/tombstoneCount
			bounds := map[string][2]int{
				"nested": {0, offset + 1}, "staircase": {offset, offset + rowCount/10},
				"random": {start, start + 1 + random.IntN(rowCount-start)}, "short": {start, start + 1 + random.IntN(10)},
			}[shape]
			if shape == "gaps" {
				log.addRangeDelete(append(makeRowKey(start), 1), append(makeRowKey(start), 2), firstCommit)
				continue
			}
			log.addRangeDelete(makeRowKey(bounds[0]), makeRowKey(bounds[1]), hlc.Timestamp(index+1))
		}
		node := newTestNode(b, 0)
		node.blockCacheBytes = 512 << 20
		node.crashAndReopen()
		for remaining := 3000; remaining >= 0; remaining-- { // The last tombstones arrive one at a time.
			node.applyLog(firstShardID, log.entries[:max(0, len(log.entries)-remaining)], false)
		}
		node.writeCheckpoint(firstShardID)
		machine := node.machines[firstShardID]
		_, err := machine.ComputeDigest(keyspan.Span{}, log.highest) // Fills the block cache.
		require.NoError(b, err)
		for _, age := range []string{"latest", "historical"} {
			for _, operation := range []string{"get", "scan", "reverse"} {
				b.Run(shape+"/"+age+"/"+operation, func(b *testing.B) {
					for b.Loop() {
						row, readTimestamp := random.IntN(rowCount-50), log.highest
						if age == "historical" {
							readTimestamp = firstCommit + hlc.Timestamp(random.Uint64N(uint64(log.highest-firstCommit)+1))
						}
						if operation == "get" {
							if response, _ := machine.Get(keys[row], readTimestamp); response.GetGet().GetRow() == nil {
								b.Fatalf("row %d is absent", row)
							}
							continue
						}
						request := &pb.ScanRequest{Span: &pb.Span{Start: keys[row], End: keys[row+50]}, Reverse: operation == "reverse"}
						if response, _ := machine.Scan(request, readTimestamp); response.GetScan().GetRowCount() != 50 {
							b.Fatalf("scan from row %d returned %v", row, response)
						}
					}
				})
			}
		}
		require.NoError(b, node.engine.Close())
	}
}
