package shard

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const cacheTestChannelCount = 3

// cacheTest writes histories that mostly grow at their end, and scans them with and without a cache.
type cacheTest struct {
	*testNode
	random    *rand.Rand
	log       testLog
	sequences [cacheTestChannelCount]int
	cache     *PageCache
	requests  []*pb.ScanRequest
}

func makeChannelKey(channel, sequence int) []byte {
	return fmt.Appendf(nil, "%d/%06d", channel, sequence)
}

func newCacheTest(t *testing.T, seed uint64, cacheBytes int64) *cacheTest {
	test := &cacheTest{testNode: newTestNode(t, seed), random: rand.New(rand.NewPCG(seed, 1)), cache: NewPageCache(cacheBytes)}
	spans := []keyspan.Span{{}, keyspan.FromPrefix([]byte("0/")), keyspan.FromPrefix([]byte("1/")), {Start: makeChannelKey(2, 20), End: makeChannelKey(2, 60)}}
	for _, span := range spans {
		for _, limit := range []uint32{1, 7, 0} {
			test.requests = append(test.requests, &pb.ScanRequest{Span: pb.NewSpan(span), Limit: limit},
				&pb.ScanRequest{Span: pb.NewSpan(span), Limit: limit, Reverse: true})
		}
	}
	return test
}

func (test *cacheTest) applyRandomStep() {
	channel := test.random.IntN(cacheTestChannelCount)
	drawRecentKey := func() []byte { return makeChannelKey(channel, max(test.sequences[channel]-test.random.IntN(12), 0)) }
	value := bytes.Repeat([]byte{byte(test.log.highest)}, []int{0, 5, 5, 300, 9000}[test.random.IntN(5)])
	drawPast := func() hlc.Timestamp {
		return test.log.highest - min(test.log.highest-1, hlc.Timestamp(test.random.IntN(15)))
	}
	switch choice := test.random.IntN(100); {
	case choice < 60 || test.log.highest < 20:
		test.sequences[channel]++
		test.log.addPut(makeChannelKey(channel, test.sequences[channel]), value)
	case choice < 70:
		test.log.addPut(drawRecentKey(), value)
	case choice < 71:
		for key, count := drawRecentKey(), 0; count < 100; count++ {
			test.log.addPut(key, []byte{byte(count)})
		}
	case choice < 82:
		test.log.addWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: drawRecentKey(), Delete: true}}})
	case choice < 88:
		start := [][]byte{makeChannelKey(channel, 0), drawRecentKey()}[test.random.IntN(2)]
		test.log.addRangeDelete(start, makeChannelKey(channel, test.sequences[channel]+test.random.IntN(3)+1), drawPast())
	case choice < 94:
		test.log.highest++
		test.log.builder.AddCommand(&shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{Threshold: uint64(drawPast())}}})
	default:
		test.writeCheckpoint(firstShardID)
		test.compactShard(firstShardID, test.random.IntN(3))
	}
	test.applyLog(firstShardID, test.log.finishEntry(), true)
}

// scanBothWays returns the encoded responses, and the cached one itself.
func (test *cacheTest) scanBothWays(request *pb.ScanRequest, readTimestamp hlc.Timestamp) (expected []byte, actual *pb.Response, err error) {
	machine := test.machines[firstShardID]
	uncached, err := machine.scanPage(request, readTimestamp, nil, lsm.ReadBlocking)
	if err != nil {
		return nil, nil, err
	}
	defer RecycleResponse(uncached)
	expected, _ = uncached.MarshalVT()
	for _, mode := range []lsm.ReadMode{lsm.ReadCached, lsm.ReadNonBlocking, lsm.ReadBlocking} {
		if actual, err = machine.scanPage(request, readTimestamp, test.cache, mode); !errors.Is(err, lsm.ErrWouldBlock) {
			break
		}
	}
	return expected, actual, err
}

func TestCachedScansEqualUncachedScans(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cacheBytes := []int64{256 << 10, 16 << 20}[seed%2]
			test := newCacheTest(t, seed, cacheBytes)
			// Responses are compared late, because an update of a page must not change an earlier one.
			type heldResponse struct {
				expected []byte
				actual   *pb.Response
			}
			var held []heldResponse
			for range 600 {
				test.applyRandomStep()
				for range test.random.IntN(2 + 8*int(seed%3)) {
					readTimestamp := test.log.highest - min(test.log.highest-1, hlc.Timestamp([]int{0, 0, 1, 6}[test.random.IntN(4)]))
					expected, actual, err := test.scanBothWays(test.requests[test.random.IntN(len(test.requests))], readTimestamp)
					require.NoError(t, err)
					held = append(held, heldResponse{expected, actual})
				}
				for ; len(held) > 30; held = held[1:] {
					actual, _ := held[0].actual.MarshalVT()
					require.True(t, bytes.Equal(held[0].expected, actual), "a scan at timestamp %d differs", held[0].actual.Scan.GetReadTimestamp())
					RecycleResponse(held[0].actual)
				}
				require.LessOrEqual(t, test.cache.GetStats().Bytes, cacheBytes)
			}
			require.NotZero(t, test.cache.GetStats().HitCount)
		})
	}
}

func TestPageCacheServesConcurrentReaders(t *testing.T) {
	test := newCacheTest(t, 0, 256<<10)
	var readers sync.WaitGroup
	for range 100 {
		test.applyRandomStep()
		readTimestamp := test.log.highest
		for range 4 {
			readers.Go(func() {
				for _, request := range test.requests {
					expected, response, err := test.scanBothWays(request, readTimestamp)
					// The writer runs meanwhile, and may raise the GC threshold above readTimestamp.
					if actual, _ := response.MarshalVT(); err != nil || response.Error == nil && !bytes.Equal(expected, actual) {
						t.Errorf("scan %v at timestamp %d differs, with error %v", request, readTimestamp, err)
					}
				}
			})
		}
		test.applyRandomStep()
		readers.Wait()
	}
	require.NotZero(t, test.cache.GetStats().HitCount)
}

func TestPageCacheIgnoresScansThatDoNotRepeat(t *testing.T) {
	test := newCacheTest(t, 0, 16<<20)
	for sequence := range 200 {
		test.applyRandomStep()
		_, _, err := test.scanBothWays(&pb.ScanRequest{Span: &pb.Span{Start: makeChannelKey(0, sequence)}}, test.log.highest)
		require.NoError(t, err)
	}
	require.Zero(t, test.cache.GetStats().Bytes)
}

// At the span's first key, the cutoff is the same before and after the second range delete.
func TestCachedPageLosesRowsToAWiderRangeDeleteWithTheSameCutoff(t *testing.T) {
	test := newCacheTest(t, 0, 16<<20)
	for sequence := range 10 {
		test.log.addPut(makeChannelKey(0, sequence), []byte("value"))
	}
	request := &pb.ScanRequest{Span: &pb.Span{Start: makeChannelKey(0, 0)}}
	for _, step := range []struct{ end, expectedCount int }{{3, 7}, {10, 2}} {
		test.log.addRangeDelete(makeChannelKey(0, 0), makeChannelKey(0, step.end), 8)
		test.applyLog(firstShardID, test.log.finishEntry(), true)
		for range 2 {
			_, actual, err := test.scanBothWays(request, test.log.highest)
			require.NoError(t, err)
			require.EqualValues(t, step.expectedCount, actual.Scan.RowCount)
		}
	}
}

// After the compaction no table has a loaded version, so only the page's oldestTimestamp shows that the cutoff covers a row.
func TestCachedPageLosesALoadedRowThatCompactionHasRewritten(t *testing.T) {
	test := newCacheTest(t, 0, 16<<20)
	request := &pb.ScanRequest{Span: pb.NewSpan(keyspan.FromPrefix([]byte("0/"))), Reverse: true}
	requireRowCount := func(expected int) {
		t.Helper()
		test.applyLog(firstShardID, test.log.finishEntry(), true)
		for range 2 {
			_, actual, err := test.scanBothWays(request, test.log.highest)
			require.NoError(t, err)
			require.EqualValues(t, expected, actual.Scan.RowCount)
		}
	}
	const origin = 5
	test.log.highest = 10
	test.log.addPut(makeChannelKey(0, 1), []byte("put"))
	requireRowCount(1)
	load := &shardpb.Load{FilterTimestamp: uint64(test.log.highest), Rows: []*pb.Row{{Key: makeChannelKey(0, 2), Timestamp: origin}}}
	test.log.addCommandEntry(&shardpb.Command{Kind: &shardpb.Command_Load{Load: load}})
	test.log.addAdvanceGC(test.log.highest)
	requireRowCount(2)
	test.writeCheckpoint(firstShardID)
	test.compactShard(firstShardID, 2)
	test.log.addRangeDelete(makeChannelKey(0, 0), makeChannelKey(0, 3), origin)
	requireRowCount(1)
}
