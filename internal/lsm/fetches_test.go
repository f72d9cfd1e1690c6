package lsm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// fetchingFixture has three interleaved runs, of which the kernel has no page.
type fetchingFixture struct {
	*fixture
	keys []string
	// pending holds the direct reads and their callbacks.
	pending []func()
}

func newFetchingFixture(t *testing.T, options Options) *fetchingFixture {
	shard := &fetchingFixture{fixture: newFixtureWithOptions(t, options), keys: makeNumberedKeys(30_000)}
	shard.fs.HasNoResidentPages = true
	shard.fs.RunDirectRead = func(read, done func()) { shard.pending = append(shard.pending, read, done) }
	for runIndex := range 3 {
		for index := 0; index < len(shard.keys); index += runIndex + 1 {
			shard.putKeys(hlc.Timestamp(10+runIndex), shard.keys[index])
		}
		shard.publishCheckpoint(0)
	}
	return shard
}

func (shard *fetchingFixture) startFetches(fetches *Fetches) (finishFetches func()) {
	var queue FetchQueue
	callbackCount := 0
	queue.AddFetches(fetches, func() { callbackCount++ })
	queue.StartReads(func(callback func()) { shard.pending = append(shard.pending, callback) })
	return func() {
		for _, callback := range shard.pending {
			require.Zero(shard.t, callbackCount)
			callback()
		}
		require.Equal(shard.t, 1, callbackCount)
		shard.pending = nil
	}
}

// repeatRead repeats read in mode for as long as it records extents.
func (shard *fetchingFixture) repeatRead(mode ReadMode, fetches *Fetches, read func(*View) error) (roundCount int, err error) {
	for ; ; roundCount++ {
		view, err := shard.peekView().WithReadMode(mode.WithFetches(fetches))
		require.NoError(shard.t, err)
		if err = read(&view); !errors.Is(err, ErrWouldBlock) || !fetches.HasUnstarted() {
			return roundCount, err
		}
		shard.startFetches(fetches)()
	}
}

// requirePage reads the 50 rows from firstIndex on, or before the following one, and compares them with what was written.
func (shard *fetchingFixture) requirePage(mode ReadMode, fetches *Fetches, firstIndex int, isReverse bool) (roundCount int, err error) {
	const rowCount = 50
	span := keyspan.Span{Start: []byte(shard.keys[firstIndex])}
	if isReverse {
		span = keyspan.Span{End: []byte(shard.keys[firstIndex+rowCount])}
	}
	expected, actual := map[string]string{}, map[string]string{}
	for index := firstIndex; index < firstIndex+rowCount; index++ {
		timestamp := hlc.Timestamp(11 - index%2)
		if index%3 == 0 {
			timestamp = 12
		}
		expected[shard.keys[index]] = makeValue(shard.keys[index], timestamp)
	}
	roundCount, err = shard.repeatRead(mode, fetches, func(view *View) error {
		clear(actual)
		return view.Scan(span, 30, isReverse, func(key, value []byte, _ hlc.Timestamp) bool {
			actual[string(key)] = string(value)
			return len(actual) < rowCount
		})
	})
	if err == nil {
		require.Equal(shard.t, expected, actual)
	}
	return roundCount, err
}

func TestColdScansFetchAllRunsTogether(t *testing.T) {
	for _, mode := range []ReadMode{ReadCached, ReadNonBlocking} {
		shard := newFetchingFixture(t, Options{})
		for index, page := range rand.New(rand.NewPCG(1, 1)).Perm(30) {
			var fetches Fetches
			roundCount, err := shard.requirePage(mode, &fetches, 997*page, index%2 == 0)
			require.NoError(t, err)
			require.Contains(t, []int{1, 2}, roundCount, "at most one for the indexes, and one for the data")
			fetches.Release()
		}
	}
}

func TestEachCacheAdmitsAFetchedExtentWhenItIsReadAgain(t *testing.T) {
	shard := newFetchingFixture(t, Options{})
	readPage := func(firstIndex int) (roundCount int, err error) {
		var fetches Fetches
		defer fetches.Release()
		return shard.requirePage(ReadCached, &fetches, firstIndex, true)
	}
	for _, isFetched := range []bool{true, true, false} {
		roundCount, err := readPage(15_000)
		require.NoError(t, err)
		require.Equal(t, isFetched, roundCount > 0)
	}
	for _, live := range shard.peekView().tables {
		live.file.ReleaseResources()
		require.NoError(t, live.file.LoadFilter([]byte(shard.keys[0]), ReadBlocking), "which opens the file again")
	}
	_, err := readPage(15_000)
	require.ErrorIs(t, err, ErrWouldBlock, "the kernel's page cache gets the third read")
}

func TestFailedFetchLeavesTheErrorToABlockingRead(t *testing.T) {
	shard := newFetchingFixture(t, Options{})
	shard.fs.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	var fetches Fetches
	roundCount, err := shard.requirePage(ReadCached, &fetches, 100, false)
	require.ErrorIs(t, err, ErrWouldBlock)
	require.Equal(t, 1, roundCount)
	_, err = shard.requirePage(ReadBlocking, &fetches, 100, false)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestFetchOutlastsItsTable(t *testing.T) {
	for _, isStartedBeforeMerge := range []bool{true, false} {
		shard := newFetchingFixture(t, Options{})
		var fetches Fetches
		_, err := shard.scanInMode(keyspan.Span{}, ReadCached.WithFetches(&fetches))
		require.ErrorIs(t, err, ErrWouldBlock)
		var finishFetches func()
		if isStartedBeforeMerge {
			finishFetches = shard.startFetches(&fetches)
		}
		shard.compactTables(0, 1, 2)
		shard.fs.SetInjector(func(operation memfs.Operation, name string) error {
			require.False(t, operation == memfs.OperationOpen && strings.HasSuffix(name, ".table"), "a fetch has opened %s", name)
			return nil
		})
		if !isStartedBeforeMerge {
			finishFetches = shard.startFetches(&fetches)
		}
		finishFetches()
		shard.fs.SetInjector(nil)
		_, err = shard.requirePage(ReadBlocking, &fetches, 0, false)
		require.NoError(t, err)
	}
}

func TestColdGetsOfAbsentKeysLoadTheFilters(t *testing.T) {
	shard := newFetchingFixture(t, Options{})
	getAbsentKey := func(index int) (roundCount int) {
		var fetches Fetches
		defer fetches.Release()
		roundCount, err := shard.repeatRead(ReadCached, &fetches, func(view *View) error {
			_, _, isFound, err := view.Get([]byte(shard.keys[index]+"x"), 30)
			require.False(t, isFound)
			return err
		})
		require.NoError(t, err)
		return roundCount
	}
	require.Positive(t, getAbsentKey(10))
	require.Zero(t, getAbsentKey(5000))
}

func TestManyColdReadsBoundTheirDiskRequestsAndMemory(t *testing.T) {
	shard := newFetchingFixture(t, Options{})
	var queue FetchQueue
	reads, fetchedCount := make([]Fetches, 300), 0
	for index := range reads {
		_, err := shard.scanInMode(keyspan.Span{}, ReadCached.WithFetches(&reads[index]))
		require.ErrorIs(t, err, ErrWouldBlock)
		queue.AddFetches(&reads[index], func() { fetchedCount++ })
	}
	for queue.CanStart() {
		queue.StartReads(nil)
		require.False(t, queue.CanStart())
		require.LessOrEqual(t, len(shard.pending)/2, env.MaxDirectReadCount)
		for _, callback := range shard.pending {
			callback()
		}
		shard.pending = nil
	}
	require.Len(t, reads, fetchedCount)

	_, err := shard.requirePage(ReadBlocking, &Fetches{}, 0, false) // It caches the chunks of the indexes that were fetched so often.
	require.NoError(t, err)
	_, err = shard.requirePage(ReadCached, &Fetches{}, 15_000, false)
	require.ErrorIs(t, err, ErrWouldBlock, "the unfinished reads hold all memory for fetches")
	for index := range reads {
		reads[index].Release()
	}
	_, err = shard.requirePage(ReadCached, &Fetches{}, 15_000, false)
	require.NoError(t, err)
}

func TestNewestPageOfManySmallRunsTakesFewRounds(t *testing.T) {
	const runCount, rowsPerRun, channelCount = 8, 40, 5
	shard := &fetchingFixture{fixture: newFixture(t)}
	shard.fs.HasNoResidentPages = true
	shard.fs.RunDirectRead = func(read, done func()) { shard.pending = append(shard.pending, read, done) }
	for sequence := range runCount * rowsPerRun {
		for channel := range channelCount {
			shard.putKeys(hlc.Timestamp(1+sequence), fmt.Sprintf("channel %d/message %06d", channel, sequence))
		}
		if (sequence+1)%rowsPerRun == 0 {
			shard.publishCheckpoint(0)
		}
	}
	readPage := func(channel, end, limit int) (roundCount, requestCount int) {
		var fetches Fetches
		defer fetches.Release()
		shard.fs.SetInjector(func(memfs.Operation, string) error { requestCount++; return nil })
		span, rowCount := makeSpan(fmt.Sprintf("channel %d/", channel), fmt.Sprintf("channel %d/message %06d", channel, end)), 0
		roundCount, err := shard.repeatRead(ReadCached, &fetches, func(view *View) error {
			rowCount = 0
			return view.Scan(span, 1000, true, func(key, _ []byte, _ hlc.Timestamp) bool {
				rowCount++
				require.Equal(t, fmt.Sprintf("channel %d/message %06d", channel, end-rowCount), string(key))
				return rowCount < limit
			})
		})
		require.NoError(t, err)
		require.Equal(t, limit, rowCount)
		return roundCount, requestCount
	}
	_, requestCount := readPage(1, 3*rowsPerRun+20, 10)
	require.Equal(t, 1, requestCount, "the indexes show which run has an older page")
	roundCount, _ := readPage(3, runCount*rowsPerRun, runCount*rowsPerRun)
	require.Equal(t, 2, roundCount)
}
