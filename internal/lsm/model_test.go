package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const testDirectory = "/tables"

// logEntry is one atomic write of the model's log.
type logEntry struct {
	versions   []table.Entry
	tombstones []tombstone.Tombstone
}

type modelShard struct {
	id         identity.ShardID
	span       keyspan.Span
	tree       *Tree
	checkpoint *Checkpoint
	compaction *Compaction
	// durableCount is the number of log entries in the last checkpoint that was acknowledged, and
	// checkpointCount that of the one in flight.
	durableCount, checkpointCount int
}

// heldView is a view that outlives later operations, and the rows that it must keep returning.
type heldView struct {
	view          *View
	readTimestamp hlc.Timestamp
	expected      []row
}

// model drives an engine as a node does, from a log that survives crashes, and compares it with a referenceMap.
type model struct {
	t      *testing.T
	random *rand.Rand
	fs     *memfs.FS
	engine *Engine
	shards []*modelShard
	views  []heldView

	reference          referenceMap
	log                []logEntry
	clock, gcThreshold hlc.Timestamp
	lastID             uint64
	// loads is nil in a model without loaded versions.
	loads *modelLoads
	// The seed selects these, to vary the shapes of keys and tables.
	keyPrefix                                   []byte
	maxKeyLength, maxBatchSize, maxPaddingBytes int
	maxTableBytes                               int64
	// operationCounts counts the operations that were started, by name.
	operationCounts map[string]int
}

func newModel(t *testing.T, seed uint64) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	model := &model{
		t: t, random: random, fs: memfs.New(rand.New(rand.NewPCG(seed, 1))), clock: 10, lastID: 1,
		reference: referenceMap{versions: map[string][]table.Entry{}}, operationCounts: map[string]int{},
		keyPrefix:    bytes.Repeat([]byte("p"), []int{0, 0, 11, 40}[random.IntN(4)]),
		maxKeyLength: []int{2, 4, 7, 24}[random.IntN(4)], maxBatchSize: []int{2, 10, 60}[random.IntN(3)],
		maxPaddingBytes: []int{1, 300, 1500}[random.IntN(3)],
	}
	model.maxTableBytes = int64(model.maxBatchSize*(model.maxPaddingBytes+100)) >> (seed % 4)
	model.openEngine()
	trees, err := model.engine.CreateTrees([]TreeSpec{{ShardID: 1, ReplicaID: 1, Metadata: model.encodeMetadata()}})
	require.NoError(t, err)
	model.shards = []*modelShard{{id: 1, tree: trees[0]}}
	return model
}

func (model *model) openEngine() (recovered []Recovered) {
	var err error
	model.engine, recovered, err = Open(Options{
		FS: model.fs, Directory: testDirectory, BlockCacheBytes: 64 << 10, MaxOpenFiles: 3, MinRevisedBytes: 1,
		PageWorkLimit: 1 << model.random.IntN(12), VisibilityBytes: 1 << (10 + model.random.IntN(10)), MaxTableBytes: model.maxTableBytes,
	})
	require.NoError(model.t, err)
	if model.clock%8 != 0 { // A node learns the cluster version after its start.
		model.engine.EnableBoundedTables()
	}
	if model.clock%4 != 0 { // A tree may have tables of both formats.
		model.engine.tables.EnableIndexedOrigins()
	}
	return recovered
}

func (model *model) encodeMetadata() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(len(model.log)))
}

func (model *model) drawKey() []byte {
	const alphabet = "\x00ab\xff"
	key := bytes.Clone(model.keyPrefix)
	for range model.random.IntN(model.maxKeyLength + 1) {
		key = append(key, alphabet[model.random.IntN(len(alphabet))])
	}
	return key
}

func (model *model) drawSpan() keyspan.Span {
	span := keyspan.Span{Start: model.drawKey(), End: model.drawKey()}
	switch {
	case model.random.IntN(3) == 0:
		return keyspan.FromPrefix(span.Start)
	case span.IsEmpty():
		return keyspan.Span{Start: span.End, End: keyspan.GetSuccessor(span.Start)}
	}
	return span
}

// drawTimestamp returns a timestamp in [lowest, clock], often one of the two.
func (model *model) drawTimestamp(lowest hlc.Timestamp) hlc.Timestamp {
	return min(model.clock, lowest+hlc.Timestamp(model.random.IntN(int(model.clock-lowest)*3/2+1)))
}

// drawValue returns a value whose first 12 bytes are unique and incompressible.
func (model *model) drawValue() []byte {
	if model.random.IntN(30) == 0 {
		return nil
	}
	value := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, model.random.Uint64()), model.random.Uint32())
	paddingBytes := model.random.IntN(model.maxPaddingBytes)
	if model.random.IntN(200) == 0 {
		paddingBytes *= 50
	}
	return append(value, bytes.Repeat([]byte{'v'}, paddingBytes)...)
}

// writeEntry logs and applies a write. A quarter commit late, as cross-shard writes do, and tie with earlier ones.
func (model *model) writeEntry() error {
	model.clock++
	model.lastID++
	timestamp, id := model.clock, tombstone.RequestID{}
	if model.random.IntN(4) == 0 {
		timestamp = model.drawTimestamp(max(model.gcThreshold+1, model.clock-5, model.loads.getLastCommit()+1))
		id = tombstone.RequestID{ClientID: 1, Sequence: model.random.Uint64()<<20 | model.lastID, Timestamp: 1}
	}
	var entry logEntry
	for range model.random.IntN(model.maxBatchSize + 1) {
		version := table.Entry{Key: model.drawKey(), Timestamp: timestamp, ID: id, IsDelete: model.random.IntN(6) == 0}
		if slices.ContainsFunc(entry.versions, func(other table.Entry) bool { return bytes.Equal(other.Key, version.Key) }) {
			continue
		}
		if !version.IsDelete {
			version.Value = model.drawValue()
		}
		entry.versions = append(entry.versions, version)
		model.reference.versions[string(version.Key)] = append(model.reference.versions[string(version.Key)], version)
	}
	for model.random.IntN(7) == 0 {
		entry.tombstones = append(entry.tombstones, tombstone.Tombstone{
			ID: tombstone.RequestID{ClientID: 1, Sequence: model.lastID}, Span: model.drawSpan(), RuleVersion: tombstone.CurrentRuleVersion,
			Cutoff: timestamp - 1 - hlc.Timestamp(model.random.IntN(int(timestamp)-1)>>model.random.IntN(8)), Commit: timestamp,
		})
	}
	model.reference.tombstones = append(model.reference.tombstones, entry.tombstones...)
	model.log = append(model.log, entry)
	for _, shard := range model.shards {
		shard.applyEntries(model.log[len(model.log)-1:])
	}
	return nil
}

func (shard *modelShard) applyEntries(entries []logEntry) {
	shard.tree.SetExpectsReads(shard.id%2 == 1)
	for _, entry := range entries {
		for _, version := range entry.versions {
			switch {
			case !shard.span.ContainsKey(version.Key):
			case version.IsDelete:
				shard.tree.Delete(version.Key, version.Timestamp, version.ID)
			case version.IsLoaded():
				shard.tree.PutLoaded(version.Key, version.Value, version.LoadedOrigin, version.Timestamp)
			default:
				shard.tree.Put(version.Key, version.Value, version.Timestamp, version.ID)
			}
		}
		for _, deletion := range entry.tombstones {
			if deletion.Span = deletion.Span.Intersect(shard.span); !deletion.Span.IsEmpty() {
				shard.tree.AddTombstones([]tombstone.Tombstone{deletion})
			}
		}
	}
}

func (model *model) drawShard() *modelShard {
	return model.shards[model.random.IntN(len(model.shards))]
}

func (model *model) advanceThreshold() error {
	model.gcThreshold += (model.drawTimestamp(model.gcThreshold) - model.gcThreshold) >> model.random.IntN(3)
	return nil
}

// stepCheckpoint begins or publishes a checkpoint, so that other operations come between the two.
func (model *model) stepCheckpoint(shard *modelShard) error {
	if shard.checkpoint == nil {
		shard.tree.SetDeleteThreshold(model.loads.getDeleteThreshold())
		shard.checkpoint, shard.checkpointCount = shard.tree.BeginCheckpoint(model.encodeMetadata(), model.gcThreshold, model.clock), len(model.log)
		return nil
	}
	if err := shard.checkpoint.Publish(); err != nil {
		if model.random.IntN(2) == 0 {
			shard.checkpoint = nil
		}
		return err
	}
	shard.checkpoint, shard.durableCount = nil, shard.checkpointCount
	return nil
}

// stepCompaction plans or runs a compaction. Half of the plans take any subset of the tables.
func (model *model) stepCompaction(shard *modelShard) error {
	if compaction := shard.compaction; compaction != nil {
		shard.compaction = nil
		return model.runCompaction(compaction)
	}
	options := PlanOptions{EraseThrough: model.gcThreshold / hlc.Timestamp(1+model.random.IntN(8))}
	options.HasSpaceLimit = model.random.IntN(3) == 0 // Without space, an erasure merges no runs.
	shard.compaction = shard.tree.PlanCompaction(options)
	inputs := filterTables(shard.tree.peekView().tables, func(liveTable) bool { return model.random.IntN(2) == 0 })
	if kind := compactionKind(model.random.IntN(6)); kind <= rewritesTable && len(inputs) > 0 {
		if start := model.random.IntN(len(inputs)); kind == rewritesTable {
			inputs = inputs[start : start+1]
			shard.tree.shadowSearch.searchTables(shard.tree.peekView())
		} else {
			inputs = inputs[start:]
		}
		shard.compaction = &Compaction{tree: shard.tree, splitCount: shard.tree.splitCount.Load(), kind: kind, inputs: inputs}
	}
	return nil
}

// runCompaction ends half of the compactions between two of their steps, so that other operations meet partly merged tables.
func (model *model) runCompaction(compaction *Compaction) error {
	errInterrupted, remainingCount := errors.New("interrupted"), model.random.IntN(12)
	if model.random.IntN(2) == 0 {
		model.engine.options.CheckTableWrite = func(int, bool) error {
			if remainingCount--; remainingCount < 0 {
				return errInterrupted
			}
			return nil
		}
	}
	err := compaction.Run()
	if model.engine.options.CheckTableWrite = nil; errors.Is(err, errInterrupted) {
		return nil
	}
	return err
}

func (model *model) splitShard(shard *modelShard) error {
	key := shard.tree.FindSplitKey()
	if key != nil {
		require.True(model.t, shard.span.ContainsKey(key) && !bytes.Equal(key, shard.span.Start), "split key %q of %v", key, shard.span)
	}
	if key == nil || len(model.shards) >= 5 {
		return nil
	}
	model.lastID++
	child := &modelShard{id: identity.ShardID(model.lastID), span: keyspan.Span{Start: key, End: shard.span.End}, durableCount: len(model.log)}
	leftSpan := keyspan.Span{Start: shard.span.Start, End: key}
	shard.checkpoint = nil
	shard.tree.SetDeleteThreshold(model.loads.getDeleteThreshold())
	trees, err := shard.tree.Split([]TreeSpec{{shard.id, 1, leftSpan, model.encodeMetadata()}, {child.id, 1, child.span, model.encodeMetadata()}}, model.gcThreshold, model.clock)
	if err != nil {
		return err
	}
	shard.span, shard.durableCount, child.tree = leftSpan, len(model.log), trees[1]
	model.shards = append(model.shards, child)
	return nil
}

func copySnapshot(source *Tree, destination *Engine, chunkBytes int) (*Tree, error) {
	return copyFromReader(source, source.OpenSnapshot(), destination, chunkBytes)
}

func copyFromReader(source *Tree, reader *SnapshotReader, destination *Engine, chunkBytes int) (*Tree, error) {
	defer reader.Close()
	writer := destination.NewSnapshotWriter(TreeSpec{source.shardID, source.replicaID + 1, reader.GetSpan(), reader.GetMetadata()})
	defer writer.Abort()
	for isLast := false; !isLast; {
		var chunk []byte
		var err error
		if chunk, isLast, err = reader.ReadChunk(chunkBytes); err != nil {
			return nil, err
		}
		if err = writer.WriteChunk(chunk); err != nil {
			return nil, err
		}
	}
	return writer.Install()
}

// installSnapshot replaces a shard with a snapshot of its own last checkpoint, published or not, and replays the log.
func (model *model) installSnapshot(shard *modelShard) error {
	openSnapshot := shard.tree.OpenSnapshot
	if shard.checkpoint != nil && shard.checkpointCount%2 == 0 {
		openSnapshot = shard.checkpoint.OpenSnapshot
	}
	reader := openSnapshot()
	if reader.checkpoint.tree == nil && model.engine.boundsTables.Load() && model.random.IntN(3) > 0 {
		reader.SendTables(1 << model.random.IntN(20))
	}
	tree, err := copyFromReader(shard.tree, reader, model.engine, 1<<model.random.IntN(16))
	if err != nil {
		return err
	}
	if shard.checkpoint != nil {
		require.ErrorIs(model.t, shard.checkpoint.Publish(), ErrClosed)
	}
	shard.tree, shard.checkpoint = tree, nil
	shard.applyEntries(model.log[binary.BigEndian.Uint64(tree.peekView().record.Metadata):])
	return nil
}

// restartEngine recovers from a crash, and checks that each checkpoint is exactly a prefix of the log.
func (model *model) restartEngine() error {
	if model.random.IntN(4) == 0 {
		model.fs.CloseHandles()
	} else {
		model.fs.Crash()
	}
	previousShards := model.shards
	model.shards, model.views = nil, nil
	for _, recovered := range model.openEngine() {
		require.NoError(model.t, recovered.Err)
		shard := &modelShard{id: recovered.ShardID, span: recovered.Span, tree: recovered.Tree, durableCount: int(binary.BigEndian.Uint64(recovered.Metadata))}
		for _, previous := range previousShards {
			require.False(model.t, previous.span.Overlaps(shard.span) && shard.durableCount < previous.durableCount, "shard %d lost a checkpoint", shard.id)
		}
		model.checkLogPrefix(shard)
		shard.applyEntries(model.log[shard.durableCount:])
		model.shards = append(model.shards, shard)
	}
	slices.SortFunc(model.shards, func(left, right *modelShard) int { return bytes.Compare(left.span.Start, right.span.Start) })
	var end []byte
	for _, shard := range model.shards {
		require.Equal(model.t, string(end), string(shard.span.Start), "the shards do not partition the keys")
		end = shard.span.End
	}
	require.Empty(model.t, end)
	require.GreaterOrEqual(model.t, len(model.shards), len(previousShards))
	return nil
}

func (model *model) checkLogPrefix(shard *modelShard) {
	prefix := referenceMap{versions: map[string][]table.Entry{}}
	for _, entry := range model.log[:shard.durableCount] {
		for _, version := range entry.versions {
			prefix.versions[string(version.Key)] = append(prefix.versions[string(version.Key)], version)
		}
		prefix.tombstones = append(prefix.tombstones, entry.tombstones...)
	}
	view := shard.tree.AcquireView()
	defer view.Release()
	model.checkScan(view, keyspan.Span{}, model.clock, prefix.scanRows(shard.span, model.clock))
}

func (model *model) checkScan(view *View, span keyspan.Span, readTimestamp hlc.Timestamp, expected []row) {
	for _, reverse := range []bool{false, true} {
		expected, limit := slices.Clone(expected), model.random.IntN(2)*model.random.IntN(80)
		if reverse {
			slices.Reverse(expected)
		}
		model.checkRecentScan(view, span, readTimestamp, reverse, expected)
		if limit > 0 {
			expected = expected[:min(limit, len(expected))]
		}
		actual, err := scanRows(view, span, readTimestamp, reverse, limit)
		require.NoError(model.t, err)
		if !slices.Equal(expected, actual) {
			require.Equal(model.t, expected, actual, "scan of %v at %d, reverse %t", span, readTimestamp, reverse)
		}
	}
}

// checkRecentScan takes all rows of span, in scan order.
func (model *model) checkRecentScan(view *View, span keyspan.Span, readTimestamp hlc.Timestamp, reverse bool, rows []row) {
	if len(rows) == 0 {
		return
	}
	var actual []row
	var err error
	writtenAfter := rows[len(rows)/2].Timestamp
	for unread := &span; unread != nil; require.NoError(model.t, err) {
		unread, err = view.ScanRecentPage(*unread, writtenAfter, readTimestamp, reverse,
			func(key, value []byte, timestamp hlc.Timestamp) bool {
				actual = append(actual, row{string(key), string(value), timestamp})
				return true
			})
	}
	expected := slices.DeleteFunc(slices.Clone(rows), func(candidate row) bool { return candidate.Timestamp <= writtenAfter })
	if !slices.Equal(expected, actual) {
		require.Equal(model.t, expected, actual, "scan of %v at %d after %d, reverse %t", span, readTimestamp, writtenAfter, reverse)
	}
}

func (model *model) checkReads(shard *modelShard) error {
	view := shard.tree.AcquireView()
	defer view.Release()
	require.LessOrEqual(model.t, view.GetGCThreshold(), model.gcThreshold)
	readTimestamp, span := model.drawTimestamp(view.GetGCThreshold()), model.drawSpan()
	model.checkScan(view, span, readTimestamp, model.reference.scanRows(span.Intersect(shard.span), readTimestamp))
	for range 10 {
		key := model.drawKey()
		if entry := model.log; len(entry) > 0 && model.random.IntN(2) == 0 {
			for _, version := range entry[model.random.IntN(len(entry))].versions {
				key = version.Key
			}
		}
		var expected, actual row
		if version := model.reference.getVisibleVersion(string(key), readTimestamp); version != nil && shard.span.ContainsKey(key) {
			expected = row{"found", string(version.Value), version.GetOrigin()}
		}
		value, timestamp, found, err := view.Get(key, readTimestamp)
		require.NoError(model.t, err)
		if found {
			actual = row{"found", string(value), timestamp}
		}
		require.Equal(model.t, expected, actual, "get of %q at %d", key, readTimestamp)
	}
	return nil
}

// stepView holds a view, or checks and releases the oldest one.
func (model *model) stepView(shard *modelShard) error {
	if len(model.views) < 2 {
		model.views = append(model.views, heldView{shard.tree.AcquireView(), model.gcThreshold, model.reference.scanRows(shard.span, model.gcThreshold)})
		return nil
	}
	model.releaseOldestView()
	return nil
}

func (model *model) releaseOldestView() {
	held := model.views[0]
	model.checkScan(held.view, keyspan.Span{}, held.readTimestamp, held.expected)
	held.view.Release()
	model.views = model.views[1:]
}

// checkErasure verifies the engine's watermark against the entries of every file.
func (model *model) checkErasure() {
	watermark := model.engine.GetErasedThrough()
	require.LessOrEqual(model.t, watermark, model.gcThreshold)
	store := table.NewStore(table.Options{FS: model.fs, Directory: testDirectory, BlockCacheBytes: 1 << 10, MaxOpenFiles: 1})
	defer store.Close()
	names, err := model.fs.List(testDirectory)
	require.NoError(model.t, err)
	for _, name := range names {
		number, isTable := table.ParseFileName(name)
		if !isTable {
			continue
		}
		stored, err := store.OpenTable(number)
		require.NoError(model.t, err)
		var cursor table.Cursor
		cursor.Open(stored, keyspan.Span{}, table.ModeBulk)
		for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
			if entry.Timestamp <= watermark {
				visible := model.reference.getVisibleVersion(string(entry.Key), watermark)
				if (visible == nil || visible.CompareVersions(entry) != 0) && !model.isKeptByLoad(entry, watermark) {
					model.t.Fatalf("%s holds %q at %d, which is garbage at the watermark %d", name, entry.Key, entry.Timestamp, watermark)
				}
			}
		}
		require.NoError(model.t, cursor.GetError())
		cursor.Close()
	}
}

func (model *model) reclaimFiles() error {
	model.engine.LimitSpares(1<<20, model.gcThreshold*hlc.Timestamp(model.random.IntN(4)/3))
	if err := model.engine.Reclaim(model.gcThreshold); err != nil {
		return err
	}
	model.checkErasure()
	return nil
}

// runOperation runs a random operation, and returns its name and its error.
func (model *model) runOperation() (string, error) {
	shard := model.drawShard()
	if model.loads != nil {
		model.stepLoads(shard)
	}
	operations := []struct {
		name   string
		weight int
		run    func() error
	}{
		{"write", 40, model.writeEntry},
		{"threshold", 5, model.advanceThreshold},
		{"checkpoint", 20, func() error { return model.stepCheckpoint(shard) }},
		{"compaction", 12, func() error { return model.stepCompaction(shard) }},
		{"split", 1, func() error { return model.splitShard(shard) }},
		{"snapshot", 1, func() error { return model.installSnapshot(shard) }},
		{"restart", 1, model.restartEngine},
		{"read", 14, func() error { return model.checkReads(shard) }},
		{"view", 2, func() error { return model.stepView(shard) }},
		{"reclaim", 4, model.reclaimFiles},
	}
	draw := model.random.IntN(100)
	for _, operation := range operations {
		if draw -= operation.weight; draw < 0 {
			model.operationCounts[operation.name]++
			return operation.name, operation.run()
		}
	}
	panic(fmt.Sprintf("the weights sum to %d less than 100", draw+1))
}

// finishRun collects all garbage, and checks that only the visible rows remain on disk.
func (model *model) finishRun() {
	model.engine.LimitSpares(0, 0)
	for len(model.views) > 0 {
		model.releaseOldestView()
	}
	if model.loads != nil {
		model.finishLoads()
	}
	model.gcThreshold = model.clock
	for _, shard := range model.shards {
		shard.checkpoint = nil
		require.NoError(model.t, shard.tree.BeginCheckpoint(model.encodeMetadata(), model.clock, model.clock).Publish())
		if compaction := shard.tree.PlanCompaction(PlanOptions{EraseThrough: model.clock}); compaction != nil {
			require.NoError(model.t, compaction.Run())
		}
		require.NoError(model.t, shard.tree.BeginCheckpoint(model.encodeMetadata(), model.clock, model.clock).Publish())
		view := shard.tree.AcquireView()
		model.checkScan(view, keyspan.Span{}, model.clock, model.reference.scanRows(shard.span, model.clock))
		view.Release()
	}
	require.NoError(model.t, model.reclaimFiles())
	require.Equal(model.t, model.clock, model.engine.GetErasedThrough())
	stats := model.engine.GetStats()
	require.Zero(model.t, stats.BufferBytes)
	require.Zero(model.t, stats.TombstoneCount)
	require.LessOrEqual(model.t, len(model.fs.ListFiles()), int(stats.TableCount)+1)
	require.NoError(model.t, model.engine.Close())
}
