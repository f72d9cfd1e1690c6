package lsm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// indexedModel writes a few rows at a time, so that regions go through many updates. Other operations come between the steps of a pass.
type indexedModel struct {
	// fixture is the one of shards that maintenance and scans use.
	*fixture
	shards    []*fixture
	random    *rand.Rand
	reference referenceMap
	pass      *indexingPass
	isIndexed bool

	clock, gcThreshold, lastLoad hlc.Timestamp
	// The seed selects these.
	keyCount, maxWidth, maxDelay int
}

func (model *indexedModel) drawRows() (startRow, endRow int) {
	startRow = model.random.IntN(model.keyCount)
	return startRow, min(startRow+1+model.random.IntN(model.maxWidth), model.keyCount)
}

// drawCommit returns a new timestamp, or an earlier one as a cross-shard write has.
func (model *indexedModel) drawCommit() (hlc.Timestamp, tombstone.RequestID) {
	model.clock++
	if model.maxDelay == 0 || model.random.IntN(4) != 0 {
		return model.clock, tombstone.RequestID{}
	}
	timestamp := max(model.clock-hlc.Timestamp(model.random.IntN(model.maxDelay)), model.gcThreshold+1, model.lastLoad+1)
	return timestamp, tombstone.RequestID{ClientID: 1, Sequence: 1 + model.random.Uint64()>>1}
}

func (model *indexedModel) applyVersion(version table.Entry) {
	model.reference.versions[string(version.Key)] = append(model.reference.versions[string(version.Key)], version)
	model.applyEntry(logEntry{versions: []table.Entry{version}})
}

func (model *indexedModel) applyEntry(entry logEntry) {
	for _, shard := range model.shards {
		(&modelShard{tree: shard.Tree, span: shard.peekView().span}).applyEntries([]logEntry{entry})
	}
}

func (model *indexedModel) writeVersions(isDelete bool) {
	timestamp, id := model.drawCommit()
	startRow, endRow := model.drawRows()
	for row, stride := startRow, 1+model.random.IntN(3); row < endRow; row += stride {
		version := table.Entry{Key: makeSkippedKey(row), Timestamp: timestamp, ID: id, IsDelete: isDelete}
		if !isDelete {
			version.Value = fmt.Appendf(nil, "%200d", model.clock)
		}
		model.applyVersion(version)
	}
}

func (model *indexedModel) loadRows() {
	model.clock++
	model.lastLoad = model.clock
	for row, endRow := model.drawRows(); row < endRow; row++ {
		key, origin := makeSkippedKey(row), 1+hlc.Timestamp(model.random.IntN(int(model.clock)))
		if current := model.reference.getVisibleVersion(string(key), model.clock); current == nil || current.GetOrigin() < origin {
			model.applyVersion(table.Entry{Key: key, Value: fmt.Append(nil, model.clock), Timestamp: model.clock, LoadedOrigin: origin})
		}
	}
}

func (model *indexedModel) deleteRows() {
	timestamp, id := model.drawCommit()
	startRow, endRow := model.drawRows()
	added := tombstone.Tombstone{
		ID: id, Span: keyspan.Span{Start: makeSkippedKey(startRow), End: makeSkippedKey(endRow)}, RuleVersion: tombstone.CurrentRuleVersion,
		Cutoff: timestamp - 1 - hlc.Timestamp(model.random.IntN(2)*model.random.IntN(50)), Commit: timestamp,
	}
	model.reference.tombstones = append(model.reference.tombstones, added)
	model.applyEntry(logEntry{tombstones: []tombstone.Tombstone{added}})
}

func (model *indexedModel) stepPass() {
	switch {
	case model.pass == nil:
		startRow, endRow := model.drawRows()
		span := keyspan.Span{Start: makeSkippedKey(startRow / 2), End: makeSkippedKey(endRow)}
		model.indexer.requestedSpans = append(model.indexer.requestedSpans, span)
		model.pass, model.isIndexed = model.indexer.beginPass([]int{100, math.MaxInt}[model.random.IntN(2)]), false
	case !model.isIndexed:
		model.pass.indexSpans()
		require.NoError(model.t, model.pass.err)
		model.isIndexed = true
	default:
		indexer := model.pass.view.indexer
		indexer.tree.updateView(func(next *View) { indexer.endPassLocked(next, model.pass) })
		model.engine.visibilityBudget.EvictExcess()
		model.pass.view.Release()
		model.pass = nil
	}
}

func (model *indexedModel) maintainTables() {
	switch model.random.IntN(8) {
	case 0, 1, 2:
		model.publishCheckpoint(model.gcThreshold)
	case 3, 4:
		model.compactTables(model.random.IntN(2), model.random.IntN(3), model.random.IntN(6))
	case 5:
		model.compactTables()
	case 6:
		model.gcThreshold += (model.clock - model.gcThreshold) >> model.random.IntN(5)
	}
}

// checkScan compares a scan with the reference. The model's work limit makes it use every region in its span.
func (model *indexedModel) checkScan() {
	view, random := model.peekView(), model.random
	readTimestamp := model.clock - hlc.Timestamp(random.IntN(int(model.clock-view.gcThreshold)+1)>>(3*random.IntN(3)))
	writtenAfter := hlc.Timestamp(random.IntN(2) * random.IntN(int(model.clock)))
	startRow, endRow := random.IntN(model.keyCount)/2, model.keyCount-random.IntN(model.keyCount)/2
	span := keyspan.Span{Start: makeSkippedKey(startRow), End: makeSkippedKey(endRow)}
	expected := model.reference.scanRows(span.Intersect(view.span), readTimestamp)
	expected = slices.DeleteFunc(expected, func(visible row) bool { return visible.Timestamp <= writtenAfter })
	isReverse := random.IntN(2) == 0
	if isReverse {
		slices.Reverse(expected)
	}
	var actual []row
	var err error
	for unread := &span; unread != nil; require.NoError(model.t, err) {
		unread, err = view.ScanRecentPage(*unread, writtenAfter, readTimestamp, isReverse, func(key, value []byte, timestamp hlc.Timestamp) bool {
			actual = append(actual, row{string(key), string(value), timestamp})
			return true
		})
	}
	if !slices.Equal(expected, actual) {
		require.Equal(model.t, expected, actual, "scan of %v at %d after %d, reverse %t", span, readTimestamp, writtenAfter, isReverse)
	}
}

func TestIndexedScansMatchReferenceMap(t *testing.T) {
	runIndexedModel(t, func(*indexedModel) []func() { return nil })
}

func runIndexedModel(t *testing.T, listExtraOperations func(*indexedModel) []func()) {
	runSeeds(t, 1, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 7))
		options := Options{PageWorkLimit: 256, VisibilityBytes: []int64{8 << 10, 0, 0}[random.IntN(3)], SubmitTask: func(func()) {}}
		model := &indexedModel{
			fixture: newFixtureWithOptions(t, options), random: random, reference: referenceMap{versions: map[string][]table.Entry{}}, clock: 200,
			keyCount: 10 << random.IntN(7), maxWidth: 1 << random.IntN(8), maxDelay: []int{0, 3, 40}[random.IntN(3)],
		}
		if model.shards = []*fixture{model.fixture}; seed%4 != 0 {
			model.EnableIndexedOrigins()
		}
		operations := []func(){func() { model.writeVersions(false) }, model.stepPass, model.checkScan}
		deleteKeys := func() { model.writeVersions(true) }
		for _, operation := range []func(){operations[0], deleteKeys, model.loadRows, model.deleteRows, model.maintainTables, model.stepPass} {
			operations = append(operations, slices.Repeat([]func(){operation}, random.IntN(4))...)
		}
		operations = append(operations, listExtraOperations(model)...)
		for range 500 {
			operations[random.IntN(len(operations))]()
		}
		require.Positive(t, model.engine.GetStats().IndexedPageCount)
	})
}

func TestTombstonesThatHideLittleAreNotIndexed(t *testing.T) {
	shard := newFixture(t)
	for row := range 5 * skippedRowCount {
		shard.putKeys(1, string(makeSkippedKey(row)))
	}
	shard.publishCheckpoint(0)
	for row := 0; row < 5*skippedRowCount; row += 100 {
		shard.deleteRange(string(makeSkippedKey(row)), string(makeSkippedKey(row+3)), hlc.Timestamp(1+row))
	}
	require.Zero(t, shard.engine.GetStats().VisibilityBytes)
	require.Zero(t, shard.engine.GetStats().CacheMissCount)
}

func TestWriterIndexesWhatTheBackgroundHasNot(t *testing.T) {
	shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit, SubmitTask: func(func()) {}})
	shard.putKeys(1, "a", "z")
	shard.addHiddenRows()
	require.True(t, shard.HasIndexingBacklog())
	shard.IndexBacklog()
	require.Equal(t, 1, shard.countPages(false))
	shard.deleteRange("b", "c", 2)
	require.False(t, shard.HasIndexingBacklog())
}

func TestFrequentSmallDeletesAmongMoreRowsCostLittle(t *testing.T) {
	const tombstoneCount, channelCount, rowsPerTombstone = 4000, 8, 20
	shard, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	for index := range tombstoneCount {
		timestamp, channel, firstRow := hlc.Timestamp(2+2*index), index%channelCount, index/channelCount*rowsPerTombstone
		for row := range rowsPerTombstone {
			shard.putKeys(timestamp, string(makeChannelKey(channel, firstRow+row)))
		}
		shard.deleteRange(string(makeChannelKey(channel, firstRow)), string(makeChannelKey(channel, firstRow+1+random.IntN(19))), timestamp)
	}
	require.Less(t, shard.engine.GetStats().VisibilityBytes, int64(20*tombstoneCount))
}

func TestUnfinishedBackgroundPassKeepsBacklog(t *testing.T) {
	const rowsPerTombstone = 32
	var tasks []func()
	shard := newFixtureWithOptions(t, Options{SubmitTask: func(task func()) { tasks = append(tasks, task) }})
	shard.putKeys(1, "a", "z")
	var batch []tombstone.Tombstone
	for row := range skippedRowCount * rowsPerTombstone {
		key := string(makeSkippedKey(row))
		if shard.putKeys(1, key); row%rowsPerTombstone == 0 {
			batch = append(batch, makeTombstone(key, string(makeSkippedKey(row+rowsPerTombstone)), 1, 2))
		}
	}
	shard.AddTombstones(batch)
	require.Len(t, tasks, 1)
	tasks[0]()
	require.True(t, shard.HasIndexingBacklog())
	shard.IndexBacklog()
	require.False(t, shard.HasIndexingBacklog())
	require.Equal(t, 1, shard.countPages(true))
}
