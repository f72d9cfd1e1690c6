// Package lsm stores the versions and range tombstones of a node's replicas, in one size-tiered
// log-structured merge tree each. It has no write-ahead log: the caller replays its own log from
// the last published checkpoint.
package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/membudget"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
	"github.com/wilvane/tidemark/internal/watermark"
)

var (
	// ErrCorruption matches the errors that report damaged or missing data.
	ErrCorruption = table.ErrCorruption
	// ErrClosed matches the errors of operations on a closed tree.
	ErrClosed = errors.New("tree is closed")
)

const (
	defaultBlockCacheBytes = 8 << 20
	defaultVisibilityBytes = 64 << 20
	defaultMaxOpenFiles    = 4096
)

// Options configures an Engine. Only FS and Directory are required.
type Options struct {
	FS env.FS
	// Directory belongs to the engine alone. Open creates it.
	Directory       string
	BlockCacheBytes int64
	// Ownership says whose manifest Open accepts. The manifest names each table by its random ID.
	Ownership identity.Ownership
	// MustExist makes a directory without a manifest corrupt, even if it has no table.
	MustExist bool
	// DefersRemoval makes Open remove no table. The caller checks that the manifest is current, and then
	// calls RemoveObsoleteFiles: a truncated or old manifest is valid, but lacks the newest tables.
	DefersRemoval bool
	// SuspectTableNumbers makes Open verify every block of the trees that include one of those tables.
	SuspectTableNumbers []uint64
	// VisibilityBytes bounds the visibility indexes of all trees, which take their memory from the block cache.
	VisibilityBytes int64
	// SubmitTask runs an update of a visibility index in the background, and must not block. Without it, the
	// call that makes an update necessary runs it.
	SubmitTask func(task func())
	// PageWorkLimit bounds the work of View.ScanPage that yields no row, in steps of a merge.
	PageWorkLimit int
	// MinRevisedBytes is the size from which an erasure may replace single blocks of a table.
	MinRevisedBytes int64
	// MaxTableBytes bounds a table's file, unless the versions of one key exceed it. It needs EnableBoundedTables.
	MaxTableBytes int64
	// MaxOpenFiles bounds the tables that are open and not being read or written.
	MaxOpenFiles int
	Logger       *slog.Logger
	// Random is used only during Open. The default is the runtime's generator.
	Random *rand.Rand
	// PaceFlush and PaceCompaction run after each large write of such a task, and may block.
	PaceFlush, PaceCompaction func(byteCount int)
	// CheckTableWrite, if set, runs before each write to a table, and may refuse it with syscall.ENOSPC.
	CheckTableWrite func(byteCount int, isFlush bool) error
	// InspectMetadata lets a tree with a low GC threshold lower only the watermarks of its own keys.
	InspectMetadata manifest.MetadataInspector
}

// Engine owns the trees of one node. It is safe for concurrent use, but the calls that create,
// replace or remove the tree of one shard must not overlap.
type Engine struct {
	options          Options
	manifest         *manifest.Manifest
	tables           *table.Store
	files            fileSet
	kept             keptFiles
	staged           stagedSet
	visibilityBudget *membudget.Budget
	// tableSalt makes the IDs of new tables differ from those of every earlier Open.
	tableSalt uint64
	lastRunID atomic.Uint64
	usesZstd  atomic.Bool
	// These decide getMaxTableBytes.
	boundsTables         atomic.Bool
	compactionSpaceBytes atomic.Int64
	// unpacedTrimBytes is the cost of the holes since the last paceTrims.
	unpacedTrimBytes atomic.Int64

	mutex sync.Mutex
	// trees holds each shard's latest tree, open or closed.
	trees map[identity.ShardID]*Tree

	bufferBytes                                                         atomic.Int64
	flushedBytes, compactedBytes                                        atomic.Int64
	checkpointCount, compactionCount, copiedBlockCount, reusedFileCount atomic.Int64
	limitedPageCount, indexedPageCount, indexingWork, revisionCount     atomic.Int64
}

// TreeSpec identifies a tree and gives the metadata of its next checkpoint. The engine retains its slices.
type TreeSpec struct {
	ShardID   identity.ShardID
	ReplicaID identity.ReplicaID
	Span      keyspan.Span
	Metadata  []byte
}

func (spec *TreeSpec) makeChange(kind manifestpb.ChangeKind, gcThreshold, deleteThreshold hlc.Timestamp) *manifestpb.Change {
	change := &manifestpb.Change{Kind: kind, Checkpoint: &manifestpb.Checkpoint{
		ShardId: uint64(spec.ShardID), ReplicaId: uint64(spec.ReplicaID), Start: spec.Span.Start, End: spec.Span.End,
		Metadata: spec.Metadata, GcThreshold: uint64(gcThreshold),
	}}
	if deleteThreshold < gcThreshold {
		change.Checkpoint.DeleteThreshold = (*uint64)(&deleteThreshold)
	}
	return change
}

// Recovered is a shard's last published checkpoint.
type Recovered struct {
	ShardID   identity.ShardID
	ReplicaID identity.ReplicaID
	Span      keyspan.Span
	Metadata  []byte
	// Tree is nil if Err, which matches ErrCorruption, is set. The shard's files then remain until
	// RemoveShard or the installation of a snapshot.
	Tree *Tree
	Err  error
}

// Open recovers the trees in options.Directory, and returns them in shard ID order. An error that
// matches ErrCorruption means that the manifest is damaged or missing.
func Open(options Options) (*Engine, []Recovered, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := options.FS.MakeDirectory(options.Directory); err != nil {
		return nil, nil, fmt.Errorf("create directory %s: %w", options.Directory, err)
	}
	drawSalt := rand.Uint64
	if options.Random != nil {
		drawSalt = options.Random.Uint64
	}
	options.PageWorkLimit = cmp.Or(options.PageWorkLimit, defaultPageWorkLimit)
	options.VisibilityBytes = cmp.Or(options.VisibilityBytes, defaultVisibilityBytes)
	options.MinRevisedBytes = cmp.Or(options.MinRevisedBytes, defaultMinRevisedBytes)
	options.MaxTableBytes = cmp.Or(options.MaxTableBytes, defaultMaxTableBytes)
	if options.SubmitTask == nil {
		options.SubmitTask = func(task func()) { task() }
	}
	engine := &Engine{options: options, tableSalt: drawSalt(), trees: map[identity.ShardID]*Tree{}}
	engine.visibilityBudget = membudget.New(options.VisibilityBytes)
	if err := engine.listFiles(); err != nil {
		return nil, nil, err
	}
	var records []*manifestpb.Checkpoint
	var err error
	if engine.manifest, records, err = manifest.Open(options.FS, options.Directory, options.Ownership); err != nil {
		return nil, nil, err
	}
	engine.manifest.SetMetadataInspector(options.InspectMetadata)
	engine.tables = table.NewStore(table.Options{
		FS: options.FS, Directory: options.Directory,
		BlockCacheBytes: cmp.Or(options.BlockCacheBytes, defaultBlockCacheBytes),
		MaxOpenFiles:    cmp.Or(options.MaxOpenFiles, defaultMaxOpenFiles),
	})
	var recovered []Recovered
	for _, record := range records {
		recoverTree := engine.recoverTree
		if engine.hasSuspectTable(record) {
			recoverTree = engine.recoverSuspectTree
		}
		tree, err := recoverTree(record)
		if err != nil && !errors.Is(err, ErrCorruption) {
			return nil, nil, errors.Join(err, engine.Close())
		}
		if tree != nil {
			tree.indexer.finishIndexing()
		}
		recovered = append(recovered, Recovered{
			identity.ShardID(record.ShardId), identity.ReplicaID(record.ReplicaId), getRecordSpan(record), record.Metadata, tree, err,
		})
	}
	if err := engine.recoverStagedTables(); err != nil {
		return nil, nil, errors.Join(err, engine.Close())
	}
	engine.pinKeptFiles()
	if err := engine.startCloning(); err != nil {
		return nil, nil, errors.Join(err, engine.Close())
	}
	if options.DefersRemoval {
		return engine, recovered, nil
	}
	if err := engine.removeObsoleteFiles(); err != nil {
		return nil, nil, errors.Join(err, engine.Close())
	}
	return engine, recovered, nil
}

// RemoveObsoleteFiles does the removal that Options.DefersRemoval left out of Open.
func (engine *Engine) RemoveObsoleteFiles() error { return engine.removeObsoleteFiles() }

// ReopenTree replaces the shard's tree with one at its last checkpoint, whose metadata it returns.
// The shard must have had a tree since Open.
func (engine *Engine) ReopenTree(shardID identity.ShardID) (_ *Tree, metadata []byte, _ error) {
	engine.retireTree(shardID)
	record := engine.manifest.GetCheckpoint(uint64(shardID))
	tree, err := engine.recoverTree(record)
	return tree, record.Metadata, err
}

func (engine *Engine) listFiles() error {
	names, err := engine.options.FS.List(engine.options.Directory)
	if err != nil {
		return fmt.Errorf("list directory %s: %w", engine.options.Directory, err)
	}
	engine.files.files, engine.files.untrimmed = map[table.Number]*tableFile{}, map[table.Number]bool{}
	engine.files.absent = map[table.Number]hlc.Timestamp{}
	engine.files.released = map[table.Number]bool{}
	for _, name := range names {
		if number, isTable := table.ParseFileName(name); isTable {
			engine.files.indexWatermark(engine.files.addRecoveredFile(number, 0))
		}
	}
	engine.staged.parseMarkers(names)
	engine.kept.isPresent.Store(slices.Contains(names, damagedManifestName))
	if (engine.options.MustExist || len(engine.files.files) > 0 && !engine.HasKeptFiles()) && !slices.Contains(names, manifest.FileName) {
		return fmt.Errorf("%w: directory %s has no %s", ErrCorruption, engine.options.Directory, manifest.FileName)
	}
	return nil
}

// addRecoveredFile returns the file with this number. If the set does not have it yet, it is absent until indexWatermark.
func (set *fileSet) addRecoveredFile(number table.Number, erasedThrough hlc.Timestamp) *tableFile {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.files[number] == nil {
		set.files[number], set.released[number] = &tableFile{number: number, erasedThrough: erasedThrough}, true
		set.lastNumber = max(set.lastNumber, number)
		set.absent[number] = erasedThrough
	}
	return set.files[number]
}

func (set *fileSet) raiseWatermark(file *tableFile, erasedThrough hlc.Timestamp) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	file.erasedThrough = max(file.erasedThrough, erasedThrough)
	set.indexWatermark(file)
}

func (engine *Engine) recoverTree(record *manifestpb.Checkpoint) (*Tree, error) {
	tables, err := engine.openTables(record)
	if err != nil {
		return nil, fmt.Errorf("recover shard %d: %w", record.ShardId, err)
	}
	var tombstones []tombstone.Tombstone
	for _, batch := range record.TombstoneBatches {
		decoded, err := tombstone.Decode(batch.Encoded)
		if err != nil {
			// The checksum matched, so this is an unknown version, which no peer can repair.
			return nil, fmt.Errorf("recover shard %d: %w", record.ShardId, err)
		}
		tombstones = append(tombstones, decoded...)
	}
	// A batch may hold dropped tombstones. They would hide the loaded versions that were since rewritten at their origins.
	tombstones = slices.DeleteFunc(tombstones, func(candidate tombstone.Tombstone) bool {
		return candidate.Commit <= hlc.Timestamp(record.TombstonesDroppedThrough)
	})
	tree := engine.addTree(engine.makeVersion(record, tables, buildIndex(tombstones)))
	tree.shadowSearch.recoverSearched(tables)
	return tree, nil
}

func buildIndex(tombstones []tombstone.Tombstone) *tombstone.Index {
	return (*tombstone.Index)(nil).Insert(tombstones)
}

func (engine *Engine) commitChanges(changes ...*manifestpb.Change) error {
	err := engine.manifest.Commit(changes...)
	if errors.Is(err, manifest.ErrFailed) {
		engine.files.freezeFiles()
	}
	return err
}

func (engine *Engine) checkShardsAreNew(specs []TreeSpec) error {
	for _, spec := range specs {
		if spec.ShardID == 0 || engine.manifest.GetCheckpoint(uint64(spec.ShardID)) != nil {
			return fmt.Errorf("cannot create shard %d: the ID is zero or in use", spec.ShardID)
		}
	}
	return nil
}

// CreateTrees creates empty trees in one durable commit. It fails if one of the shards exists.
func (engine *Engine) CreateTrees(specs []TreeSpec) ([]*Tree, error) {
	if err := engine.checkShardsAreNew(specs); err != nil {
		return nil, err
	}
	var staged []stagedVersion
	for _, spec := range specs {
		staged = append(staged, engine.stageVersion(nil, spec.makeChange(manifestpb.ChangeKind_CHANGE_KIND_REPLACE, 0, 0), nil, nil))
	}
	if err := engine.commitVersions(staged...); err != nil {
		return nil, err
	}
	var trees []*Tree
	for _, each := range staged {
		trees = append(trees, engine.addTree(each.version))
	}
	return trees, nil
}

// retireTree closes the shard's tree, if any. On return, none of its commits is in progress.
func (engine *Engine) retireTree(shardID identity.ShardID) {
	engine.mutex.Lock()
	tree := engine.trees[shardID]
	delete(engine.trees, shardID)
	engine.mutex.Unlock()
	if tree != nil {
		tree.commitMutex.Lock()
		defer tree.commitMutex.Unlock()
		tree.Close()
	}
}

// RemoveShard closes the shard's tree and durably removes its checkpoint, if it has them.
func (engine *Engine) RemoveShard(shardID identity.ShardID) error {
	return engine.removeCheckpoint(shardID, engine.manifest.GetCheckpoint(uint64(shardID)).GetReplicaId())
}

// DiscardShard is RemoveShard for a replica that has not left its shard, and so may be created again.
func (engine *Engine) DiscardShard(shardID identity.ShardID) error {
	return engine.removeCheckpoint(shardID, 0)
}

func (engine *Engine) removeCheckpoint(shardID identity.ShardID, removedReplicaID uint64) error {
	engine.retireTree(shardID)
	if engine.manifest.GetCheckpoint(uint64(shardID)) == nil {
		return nil
	}
	defer engine.tryRemoveObsoleteFiles()
	return engine.commitChanges(&manifestpb.Change{
		Kind: manifestpb.ChangeKind_CHANGE_KIND_REMOVE, Checkpoint: &manifestpb.Checkpoint{ShardId: uint64(shardID), ReplicaId: removedReplicaID},
	})
}

// IsRemoved reports whether RemoveShard has ever removed this replica, or a later one of its shard.
func (engine *Engine) IsRemoved(shardID identity.ShardID, replicaID identity.ReplicaID) bool {
	return uint64(replicaID) <= engine.manifest.GetRemovedReplicaID(uint64(shardID))
}

// GetErasedThrough returns a timestamp at which no version in any of the engine's files is hidden
// or shadowed, or hlc.MaxTimestamp if it holds no shard. It does no I/O.
func (engine *Engine) GetErasedThrough() hlc.Timestamp {
	builder := watermark.NewBuilder(0)
	engine.AddWatermarks(builder)
	return builder.BuildMap().Base
}

// AddWatermarks adds those of the engine's files to builder. It does no I/O.
func (engine *Engine) AddWatermarks(builder *watermark.Builder) {
	engine.manifest.AddWatermarks(builder)
	engine.files.addWatermarks(builder)
	if engine.HasKeptFiles() {
		builder.AddSpan(keyspan.Span{}, 0)
	}
}

// Reclaim removes obsolete tables, and rewrites the manifest if its superseded checkpoints are
// older than eraseThrough, or if its file was removed. Call it periodically.
func (engine *Engine) Reclaim(eraseThrough hlc.Timestamp) error {
	if err := engine.removeObsoleteFiles(); err != nil {
		return err
	}
	if engine.manifest.GetSupersededTimestamp() < eraseThrough || engine.manifest.IsFileMissing() {
		return engine.manifest.Rewrite()
	}
	return nil
}

// EngineStats describes an engine.
type EngineStats struct {
	table.Stats
	// BufferBytes is the memory of all write buffers, including those being flushed.
	BufferBytes int64
	// TableBytes, TableCount and RunCount cover the tables of the open trees.
	TableBytes, TableCount, RunCount, TombstoneCount int64
	// FlushedBytes and CompactedBytes count the table bytes written since Open.
	FlushedBytes, CompactedBytes     int64
	CheckpointCount, CompactionCount int64
	// CopiedBlockCount counts the blocks that compactions wrote without encoding them again.
	CopiedBlockCount int64
	// RevisionCount counts the tables in which an erasure has replaced single blocks.
	RevisionCount int64
	// ReusedFileCount counts the tables that overwrote an obsolete one.
	ReusedFileCount int64
	// VisibilityBytes is the memory that Options.VisibilityBytes bounds.
	VisibilityBytes int64
	// LimitedPageCount counts the pages that ended at the work limit, and IndexedPageCount those that used a visibility index.
	LimitedPageCount, IndexedPageCount int64
	// IndexingWork is the work of updating visibility indexes, in steps of a merge.
	IndexingWork int64
}

// GetBufferBytes returns EngineStats.BufferBytes. It is one atomic load.
func (engine *Engine) GetBufferBytes() int64 { return engine.bufferBytes.Load() }

// GetStats returns the engine's counters. It visits every tree, and does no I/O.
func (engine *Engine) GetStats() EngineStats {
	stats := EngineStats{
		Stats: engine.tables.GetStats(), BufferBytes: engine.bufferBytes.Load(),
		FlushedBytes: engine.flushedBytes.Load(), CompactedBytes: engine.compactedBytes.Load(),
		CheckpointCount: engine.checkpointCount.Load(), CompactionCount: engine.compactionCount.Load(), CopiedBlockCount: engine.copiedBlockCount.Load(),
		ReusedFileCount: engine.reusedFileCount.Load(), VisibilityBytes: engine.visibilityBudget.GetUsedBytes(),
		LimitedPageCount: engine.limitedPageCount.Load(), IndexedPageCount: engine.indexedPageCount.Load(),
		IndexingWork: engine.indexingWork.Load(), RevisionCount: engine.revisionCount.Load(),
	}
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	for _, tree := range engine.trees {
		treeStats := tree.GetStats()
		stats.TableBytes += treeStats.TableBytes
		stats.TableCount += int64(treeStats.TableCount)
		stats.RunCount += int64(treeStats.RunCount)
		stats.TombstoneCount += int64(treeStats.TombstoneCount)
	}
	return stats
}

// Close closes every tree and file, without publishing anything.
func (engine *Engine) Close() error {
	engine.files.freezeFiles()
	engine.mutex.Lock()
	for _, tree := range engine.trees {
		tree.Close()
	}
	engine.mutex.Unlock()
	engine.tables.Close()
	return engine.manifest.Close()
}
