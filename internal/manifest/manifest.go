// Package manifest keeps the last checkpoint of every replica on a node, in one append-only,
// group-committed file.
package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	// FileName is the manifest's name in its directory.
	FileName          = "MANIFEST"
	temporaryFileName = "MANIFEST.tmp"

	// The file is rewritten once it exceeds minRewriteBytes, and rewriteRatio times both its
	// size after the last rewrite and its live metadata segments.
	minRewriteBytes = 4 << 20
	rewriteRatio    = 4
)

// ErrFailed matches the errors of a manifest whose durable contents are unknown. It accepts no
// more commits, and no table may be removed until it has been opened again.
var ErrFailed = errors.New("manifest has failed")

// Manifest is safe for concurrent use.
type Manifest struct {
	fs        env.FS
	directory string
	ownership identity.Ownership
	inspector MetadataInspector

	// fileMutex is held during I/O. It guards the fields below, and is taken before stateMutex.
	fileMutex    sync.Mutex
	file         env.File
	end          framePosition
	rewriteBytes int64
	segments     segmentNumbers
	failure      error

	// stateMutex guards the fields below. Changing any but waiting needs fileMutex too.
	stateMutex      sync.Mutex
	waiting         *commitGroup
	checkpoints     checkpointSet
	watermarks      watermark.Index[uint64]
	removals        removalSet
	referenceCounts map[table.Number]int
	superseded      supersededSet
}

// commitGroup is the set of commits that share one frame.
type commitGroup struct {
	changes []*manifestpb.Change
	isDone  bool
	err     error
}

// Open reads the manifest in directory, or creates an empty one, and returns its checkpoints
// in shard ID order. They are durable on return, and must not be modified.
func Open(fileSystem env.FS, directory string, ownership identity.Ownership) (*Manifest, []*manifestpb.Checkpoint, error) {
	removals, path := removalSet{}, filepath.Join(directory, FileName)
	checkpoints, contents, err := readFile(fileSystem, path, removals)
	if err == nil {
		err := cmp.Or(ownership.CheckOwner(contents.owner), ownership.CheckSuccessor(contents.successorID))
		for _, checkpoint := range checkpoints {
			err = cmp.Or(err, ownership.CheckReplica(identity.ReplicaID(checkpoint.ReplicaId)))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("refuse %s: %w", path, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	manifest := &Manifest{
		fs: fileSystem, directory: directory, ownership: ownership,
		checkpoints: checkpointSet{}, removals: removals, referenceCounts: map[table.Number]int{},
	}
	for _, checkpoint := range checkpoints {
		manifest.checkpoints[checkpoint.ShardId] = checkpoint
		manifest.countReferences(checkpoint, 1)
		manifest.indexWatermark(checkpoint.ShardId)
	}
	// Rewriting drops a torn frame, and makes an intact but unsynced one durable.
	err = manifest.Rewrite()
	namesOwner := contents.owner == ownership.Owner && contents.successorID == ownership.SuccessorID // Only a rewrite changes those.
	if errors.Is(err, syscall.ENOSPC) && contents.lastFrame != nil && namesOwner {
		err = manifest.continueFile(contents)
	}
	if err != nil {
		return nil, nil, err
	}
	return manifest, checkpoints, nil
}

// continueFile prepares the existing file for appends, on a disk without room for a second copy. The age of its
// superseded checkpoints is unknown, so they hold back every watermark until the next rewrite.
func (manifest *Manifest) continueFile(contents fileContents) error {
	file, err := manifest.fs.Open(filepath.Join(manifest.directory, FileName))
	if err != nil {
		return fmt.Errorf("open manifest: %w", err)
	}
	// After a failed sync, the page cache can hold a frame that the disk never gets. The first was synced before the file had its name.
	if offset := contents.end.offset - int64(len(contents.lastFrame)); offset > 0 {
		_, err = file.WriteAt(contents.lastFrame, offset)
	}
	if err == nil {
		err = errors.Join(file.Truncate(contents.end.offset), file.Sync(), manifest.fs.SyncDirectory(manifest.directory))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("continue manifest: %w", err), file.Close())
	}
	manifest.file, manifest.end, manifest.segments = file, contents.end, contents.segments.getNumbers()
	manifest.rewriteBytes = rewriteRatio * manifest.end.offset
	manifest.writeSeal()
	return nil
}

// ReadFile returns the checkpoints in the manifest at path without modifying it.
func ReadFile(fileSystem env.FS, path string) ([]*manifestpb.Checkpoint, error) {
	checkpoints, _, err := readFile(fileSystem, path, removalSet{})
	return checkpoints, err
}

func readFile(fileSystem env.FS, path string, removals removalSet) (_ []*manifestpb.Checkpoint, contents fileContents, _ error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, contents, fmt.Errorf("open manifest: %w", err)
	}
	defer func() { _ = file.Close() }()
	size, err := file.GetSize()
	if err != nil {
		return nil, contents, fmt.Errorf("read manifest: %w", err)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, size), data); err != nil {
		return nil, contents, fmt.Errorf("read manifest: %w", err)
	}
	checkpoints, err := decodeFile(data, removals, &contents)
	return checkpoints, contents, err
}

// Commit applies changes atomically and durably, and retains them. After an error that does not
// match ErrFailed they have no effect. The changes of one shard must be committed one at a time.
func (manifest *Manifest) Commit(changes ...*manifestpb.Change) error {
	manifest.stateMutex.Lock()
	if manifest.waiting == nil {
		manifest.waiting = &commitGroup{}
	}
	group := manifest.waiting
	group.changes = append(group.changes, changes...)
	manifest.stateMutex.Unlock()

	manifest.fileMutex.Lock()
	defer manifest.fileMutex.Unlock()
	if group.isDone {
		return group.err
	}
	manifest.stateMutex.Lock()
	manifest.waiting = nil
	manifest.stateMutex.Unlock()
	group.isDone, group.err = true, manifest.appendFrame(group.changes)
	if group.err == nil {
		manifest.applyChanges(group.changes)
	}
	return group.err
}

func (manifest *Manifest) appendFrame(changes []*manifestpb.Change) error {
	if manifest.failure != nil {
		return manifest.failure
	}
	if manifest.isRewriteDue() {
		// On a full disk, appending may still succeed and free space.
		if err := manifest.rewriteFile(); errors.Is(err, ErrFailed) {
			return err
		}
	}
	changes, addedSegments := manifest.segments.encodeReferences(changes)
	frame, err := encodeFrame(changes, manifest.end)
	if err != nil {
		return err
	}
	if _, err := manifest.file.WriteAt(frame, manifest.end.offset); err != nil {
		if undoErr := errors.Join(manifest.file.Truncate(manifest.end.offset), manifest.file.Sync()); undoErr != nil {
			return manifest.recordFailure(undoErr)
		}
		return fmt.Errorf("append to manifest: %w", err)
	}
	if err := manifest.file.Sync(); err != nil {
		return manifest.recordFailure(err)
	}
	manifest.end = manifest.end.skipFrame(frame)
	maps.Copy(manifest.segments, addedSegments)
	manifest.writeSeal()
	return nil
}

// writeSeal writes an empty frame, which the next commit overwrites. It proves that the last one was synced. Without it,
// later damage would pass for a torn write, and silently undo the commit. Only a power failure can
// lose it, and after that the node's replicas are unverified anyway.
func (manifest *Manifest) writeSeal() {
	if seal, err := encodeFrame(nil, manifest.end); err == nil {
		_, _ = manifest.file.WriteAt(seal, manifest.end.offset) // The commit is durable, even on a full disk.
	}
}

// isRewriteDue ignores minRewriteBytes on a disk that has less space than that.
func (manifest *Manifest) isRewriteDue() bool {
	size := manifest.end.offset
	if size <= max(manifest.rewriteBytes, env.DirectBlockBytes) {
		return false
	}
	if size <= minRewriteBytes {
		usage, err := manifest.fs.GetDiskUsage(manifest.directory)
		if err != nil || usage.AvailableBytes >= minRewriteBytes {
			return false
		}
	}
	return size > rewriteRatio*manifest.checkpoints.sumSegmentBytes()
}

// recordFailure hides the cause from errors.Is, so that callers do not retry after ENOSPC.
func (manifest *Manifest) recordFailure(cause error) error {
	manifest.failure = fmt.Errorf("%w: %s", ErrFailed, cause.Error())
	return manifest.failure
}

func (manifest *Manifest) applyChanges(changes []*manifestpb.Change) {
	manifest.stateMutex.Lock()
	defer manifest.stateMutex.Unlock()
	for _, change := range changes {
		shardID := change.Checkpoint.ShardId
		previous := manifest.checkpoints[shardID]
		if err := manifest.checkpoints.applyChange(change); err != nil {
			panic(err)
		}
		manifest.removals.applyChange(change)
		manifest.countReferences(manifest.checkpoints[shardID], 1)
		manifest.countReferences(previous, -1)
		manifest.indexWatermark(shardID)
		if previous != nil && change.Kind != manifestpb.ChangeKind_CHANGE_KIND_COMPACT {
			manifest.addSuperseded(previous)
		}
	}
}

func (manifest *Manifest) countReferences(checkpoint *manifestpb.Checkpoint, delta int) {
	for _, reference := range checkpoint.GetTables() {
		number := table.Number(reference.Number)
		if manifest.referenceCounts[number] += delta; manifest.referenceCounts[number] == 0 {
			delete(manifest.referenceCounts, number)
		}
	}
}

// Rewrite replaces the file with one that holds only the removals and the current checkpoints.
func (manifest *Manifest) Rewrite() error {
	manifest.fileMutex.Lock()
	defer manifest.fileMutex.Unlock()
	if manifest.failure != nil {
		return manifest.failure
	}
	return manifest.rewriteFile()
}

// IsFileMissing reports whether the file was removed. The commits to it would then end with the process.
func (manifest *Manifest) IsFileMissing() bool {
	file, err := manifest.fs.Open(filepath.Join(manifest.directory, FileName))
	if err == nil {
		_ = file.Close() // The handle was not used.
	}
	return errors.Is(err, fs.ErrNotExist)
}

func (manifest *Manifest) rewriteFile() error {
	changes := manifest.removals.listChanges()
	for _, checkpoint := range manifest.checkpoints.listCheckpoints() {
		changes = append(changes, &manifestpb.Change{Kind: manifestpb.ChangeKind_CHANGE_KIND_REPLACE, Checkpoint: checkpoint})
	}
	changes, segments := segmentNumbers{}.encodeReferences(changes)
	owner := manifest.ownership
	edit := &manifestpb.Edit{
		Changes: changes, ClusterId: uint64(owner.ClusterID), NodeId: uint32(owner.NodeID), SuccessorId: uint64(owner.SuccessorID),
	}
	frame, err := encodeEdit(edit, framePosition{})
	if err != nil {
		return err
	}
	temporaryPath := filepath.Join(manifest.directory, temporaryFileName)
	file, err := manifest.fs.Create(temporaryPath)
	if err != nil {
		return fmt.Errorf("rewrite manifest: %w", err)
	}
	if _, err = file.WriteAt(frame, 0); err == nil {
		err = file.Sync()
	}
	if err != nil {
		// A file that remains is overwritten by the rewrite that next raises the watermark.
		_, _ = file.Close(), manifest.fs.Remove(temporaryPath)
		return fmt.Errorf("rewrite manifest: %w", err)
	}
	if manifest.file != nil {
		_ = manifest.file.Close() // Every write to it was synced.
	}
	manifest.file, manifest.end, manifest.segments = file, framePosition{}.skipFrame(frame), segments
	manifest.rewriteBytes = rewriteRatio * manifest.end.offset
	if err = manifest.fs.Rename(temporaryPath, filepath.Join(manifest.directory, FileName)); err == nil {
		err = manifest.fs.SyncDirectory(manifest.directory)
	}
	if err != nil {
		return manifest.recordFailure(err)
	}
	manifest.stateMutex.Lock()
	defer manifest.stateMutex.Unlock()
	manifest.superseded = supersededSet{erasedThrough: hlc.MaxTimestamp, oldestTimestamp: hlc.MaxTimestamp}
	return nil
}

// GetCheckpoint returns the shard's checkpoint, or nil. It must not be modified.
func (manifest *Manifest) GetCheckpoint(shardID uint64) *manifestpb.Checkpoint {
	manifest.stateMutex.Lock()
	defer manifest.stateMutex.Unlock()
	return manifest.checkpoints[shardID]
}

// GetRemovedReplicaID returns the highest ID among the shard's removed replicas, or zero.
func (manifest *Manifest) GetRemovedReplicaID(shardID uint64) uint64 {
	manifest.stateMutex.Lock()
	defer manifest.stateMutex.Unlock()
	return manifest.removals[shardID]
}

// IsReferenced reports whether a checkpoint includes the table.
func (manifest *Manifest) IsReferenced(number table.Number) bool {
	return manifest.GetReferenceCount(number) > 0
}

// GetReferenceCount returns the number of checkpoints that include the table.
func (manifest *Manifest) GetReferenceCount(number table.Number) int {
	manifest.stateMutex.Lock()
	defer manifest.stateMutex.Unlock()
	return manifest.referenceCounts[number]
}

// Close closes the file. Later commits fail.
func (manifest *Manifest) Close() error {
	manifest.fileMutex.Lock()
	defer manifest.fileMutex.Unlock()
	if manifest.file == nil {
		return nil
	}
	file := manifest.file
	manifest.file, manifest.failure = nil, fmt.Errorf("%w: it is closed", ErrFailed)
	return file.Close()
}
