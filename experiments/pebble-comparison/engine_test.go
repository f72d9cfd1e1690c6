package comparison

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const bufferBytes = 64 << 20

// engine is a store without a write-ahead log. Its methods fail the benchmark on an error.
type engine interface {
	putRow(key, value []byte)
	deleteRange(span keyspan.Span)
	// flushAll returns when no flush or compaction is left.
	flushAll()
	getValue(key []byte) []byte
	scanReverse(span keyspan.Span, visit func(key, value []byte) bool)
}

func checkError(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// tidemarkEngine keeps all history: every version and tombstone stays readable at its timestamp.
type tidemarkEngine struct {
	b      *testing.B
	engine *lsm.Engine
	tree   *lsm.Tree
	clock  hlc.Timestamp
}

func openTidemark(b *testing.B) engine {
	opened, _, err := lsm.Open(lsm.Options{FS: osfs.New(), Directory: b.TempDir(), BlockCacheBytes: cacheBytes})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, opened.Close()) })
	trees, err := opened.CreateTrees([]lsm.TreeSpec{{ShardID: 1}})
	require.NoError(b, err)
	return &tidemarkEngine{b, opened, trees[0], hlc.MinValidTimestamp}
}

func (store *tidemarkEngine) putRow(key, value []byte) {
	store.clock += 4001
	if store.tree.Put(key, value, store.clock, tombstone.RequestID{}); store.engine.GetBufferBytes() > bufferBytes {
		store.flushAll()
	}
}

// deleteRange covers every earlier version.
func (store *tidemarkEngine) deleteRange(span keyspan.Span) {
	store.clock++
	store.tree.AddTombstones([]tombstone.Tombstone{{Span: span, RuleVersion: tombstone.CurrentRuleVersion, Cutoff: store.clock - 1, Commit: store.clock}})
	if merge := store.tree.PlanTombstoneMerge(); merge != nil {
		merge()
	}
}

func (store *tidemarkEngine) flushAll() {
	checkError(store.b, store.tree.BeginCheckpoint(nil, 0, store.clock).Publish())
	for plan := store.tree.PlanCompaction(lsm.PlanOptions{}); plan != nil; plan = store.tree.PlanCompaction(lsm.PlanOptions{}) {
		checkError(store.b, plan.Run())
	}
}

func (store *tidemarkEngine) getValue(key []byte) []byte {
	view := store.tree.AcquireView()
	defer view.Release()
	value, _, _, err := view.Get(key, store.clock)
	checkError(store.b, err)
	return value
}

func (store *tidemarkEngine) scanReverse(span keyspan.Span, visit func(key, value []byte) bool) {
	view := store.tree.AcquireView()
	defer view.Release()
	checkError(store.b, view.Scan(span, store.clock, true, func(key, value []byte, _ hlc.Timestamp) bool { return visit(key, value) }))
}

// pebbleEngine stores no timestamps and keeps no history, which favors it.
type pebbleEngine struct {
	b           *testing.B
	database    *pebble.DB
	batch       *pebble.Batch
	deleteCount int
}

func openPebble(b *testing.B) engine {
	options := &pebble.Options{
		DisableWAL: true, CacheSize: cacheBytes, MemTableSize: bufferBytes, FormatMajorVersion: pebble.FormatNewest,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 1000, LBaseMaxBytes: 512 << 20,
	}
	options.Levels[0].BlockSize, options.Levels[0].FilterPolicy = 16<<10, bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 16 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, database.Close()) })
	return &pebbleEngine{b: b, database: database, batch: database.NewBatch()}
}

func (store *pebbleEngine) commitBatch() {
	checkError(store.b, store.batch.Commit(pebble.NoSync))
	store.batch.Reset()
}

func (store *pebbleEngine) putRow(key, value []byte) {
	if checkError(store.b, store.batch.Set(key, value, nil)); store.batch.Count() == 200 {
		store.commitBatch()
	}
}

// deleteRange flushes every 1,000 tombstones. Without that, fragmenting 100,000 takes over 8 GiB.
func (store *pebbleEngine) deleteRange(span keyspan.Span) {
	checkError(store.b, store.database.DeleteRange(span.Start, span.End, pebble.NoSync))
	if store.deleteCount++; store.deleteCount%1000 == 0 {
		checkError(store.b, store.database.Flush())
	}
}

func (store *pebbleEngine) flushAll() {
	store.commitBatch()
	checkError(store.b, store.database.Flush())
	for store.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

func (store *pebbleEngine) getValue(key []byte) []byte {
	value, closer, err := store.database.Get(key)
	checkError(store.b, err)
	defer func() { checkError(store.b, closer.Close()) }()
	return bytes.Clone(value)
}

func (store *pebbleEngine) scanReverse(span keyspan.Span, visit func(key, value []byte) bool) {
	iterator, err := store.database.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	checkError(store.b, err)
	for isValid := iterator.Last(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Prev()
	}
	checkError(store.b, iterator.Close())
}

// deleteOverlapping adds nested, staircase and random spans in turn, over all rows.
func deleteOverlapping(store engine, count int) {
	random := rand.New(rand.NewPCG(2, 2))
	for index := range count {
		start, end := 0, 1+index*(rowCount/count)
		switch index % 3 {
		case 1:
			start, end = end, min(rowCount, end+rowCount/10)
		case 2:
			start = random.IntN(rowCount)
			end = start + 1 + random.IntN(rowCount-start)
		}
		store.deleteRange(keyspan.Span{Start: appendKey(nil, start), End: appendKey(nil, end)})
	}
}

// BenchmarkEngine loads rows into spans that were deleted before, and reads them. One more range
// delete, of a span without rows, follows the load, so that no row is newer than every cutoff, which
// Tidemark answers without a search. Run it with -benchtime 1x.
func BenchmarkEngine(b *testing.B) {
	for name, open := range map[string]func(*testing.B) engine{"pebble": openPebble, "tidemark": openTidemark} {
		for _, tombstoneCount := range []int{0, 100_000} {
			b.Run(fmt.Sprintf("%s/tombstones=%d", name, tombstoneCount), func(b *testing.B) {
				store := open(b)
				if tombstoneCount > 0 {
					b.ReportMetric(measureCPU(tombstoneCount, func() { deleteOverlapping(store, tombstoneCount) }), "ns/range-delete")
				}
				var key, value, page []byte
				channels := rand.New(rand.NewPCG(3, 3)).Perm(channelCount)
				b.ReportMetric(measureCPU(rowCount, func() {
					for index := range rowCount {
						row := channels[index%channelCount]*messagesPerChannel + index/channelCount
						key, value = appendKey(key[:0], row), appendValue(value[:0], row)
						store.putRow(key, value)
					}
					store.flushAll()
				}), "load-ns/row")
				if tombstoneCount > 0 {
					store.deleteRange(keyspan.FromPrefix([]byte("z")))
				}
				b.ReportMetric(measureWarmReads(func(row int) {
					if key, value = appendKey(key[:0], row), appendValue(value[:0], row); !bytes.Equal(value, store.getValue(key)) {
						b.Fatalf("row %d has the wrong value", row)
					}
				}), "ns/get")
				b.ReportMetric(measureWarmReads(func(row int) {
					page = page[:0]
					store.scanReverse(getChannelSpan(row/messagesPerChannel), func(_, value []byte) bool {
						page = append(page, value...)
						return len(page) < pageRowCount*valueBytes
					})
					newestRow := row - row%messagesPerChannel + messagesPerChannel - 1
					if value = appendValue(value[:0], newestRow-pageRowCount+1); len(page) != pageRowCount*valueBytes || !bytes.HasSuffix(page, value) {
						b.Fatalf("the page of row %d is wrong", row)
					}
				}), "ns/page")
			})
		}
	}
}
