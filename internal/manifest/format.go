package manifest

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/version/schema"
)

// The file is a sequence of frames, each written by one write and one sync:
//
//	magic (4) | version (4) | offset (8) | payload length (8) | payload CRC-32C (4) | header CRC-32C (4) | Edit
//
// From version 2 on, the payload's checksum is seeded with the header checksum of the previous frame. So a frame
// of an earlier file, which a lost write can expose at the same offset, is not taken for this file's.
const (
	frameMagic       = "TMMF"
	formatVersion    = 2
	frameHeaderBytes = 32
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	editSchema    = schema.New(new(manifestpb.Edit).ProtoReflect().Descriptor(), version.GatedFields)
)

// framePosition is where a frame starts. The zero value is the start of the file.
type framePosition struct {
	offset int64
	// previousChecksum is the header checksum of the frame that ends there.
	previousChecksum uint32
}

// skipFrame returns the position after frame, which starts at position.
func (position framePosition) skipFrame(frame []byte) framePosition {
	return framePosition{position.offset + int64(len(frame)), binary.LittleEndian.Uint32(frame[28:])}
}

func encodeFrame(changes []*manifestpb.Change, position framePosition) ([]byte, error) {
	return encodeEdit(&manifestpb.Edit{Changes: changes}, position)
}

func encodeEdit(edit *manifestpb.Edit, position framePosition) ([]byte, error) {
	frame := make([]byte, frameHeaderBytes+edit.SizeVT())
	payload := frame[frameHeaderBytes:]
	if _, err := edit.MarshalToSizedBufferVT(payload); err != nil {
		return nil, fmt.Errorf("encode manifest edit: %w", err)
	}
	header := binary.LittleEndian.AppendUint32(append(frame[:0], frameMagic...), formatVersion)
	header = binary.LittleEndian.AppendUint64(header, uint64(position.offset))
	header = binary.LittleEndian.AppendUint64(header, uint64(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, crc32.Update(position.previousChecksum, checksumTable, payload))
	binary.LittleEndian.PutUint32(frame[len(header):], crc32.Checksum(header, checksumTable))
	return frame, nil
}

func hasHeaderAt(data []byte, offset int) bool {
	header := data[offset:]
	return len(header) >= frameHeaderBytes && string(header[:4]) == frameMagic &&
		binary.LittleEndian.Uint64(header[8:]) == uint64(offset) &&
		binary.LittleEndian.Uint32(header[28:]) == crc32.Checksum(header[:28], checksumTable)
}

// getFrameAt returns the frame whose valid header is at position, and whether its payload is intact.
func getFrameAt(data []byte, position framePosition) ([]byte, bool) {
	frame := data[position.offset:]
	length := binary.LittleEndian.Uint64(frame[16:])
	if length > uint64(len(frame)-frameHeaderBytes) {
		return nil, false
	}
	frame = frame[:frameHeaderBytes+length]
	return frame, crc32.Update(position.previousChecksum, checksumTable, frame[frameHeaderBytes:]) == binary.LittleEndian.Uint32(frame[24:])
}

// fileContents is what a manifest file holds besides its checkpoints.
type fileContents struct {
	owner       identity.Owner
	successorID identity.ClusterID
	segments    segmentList
	// lastFrame is the last frame that is not empty, or the first. It ends at end.
	lastFrame []byte
	end       framePosition
}

// decodeFile returns the checkpoints in the contents of a manifest file, ordered by shard ID, and
// fills removals and contents. It ignores a damaged last frame, which is a commit that a crash interrupted.
func decodeFile(data []byte, removals removalSet, contents *fileContents) ([]*manifestpb.Checkpoint, error) {
	checkpoints := checkpointSet{}
	var position framePosition
	for hasHeaderAt(data, int(position.offset)) {
		version := binary.LittleEndian.Uint32(data[position.offset+4:])
		if version == 1 {
			position.previousChecksum = 0
		} else if version != formatVersion {
			return nil, fmt.Errorf("read manifest: format version %d is not supported: expected 1 to %d", version, formatVersion)
		}
		frame, isIntact := getFrameAt(data, position)
		if !isIntact {
			break
		}
		if err := checkpoints.applyPayload(frame[frameHeaderBytes:], removals, contents); err != nil {
			// The checksum matched, so this is no damage, and the node must not discard its tables for it.
			return nil, fmt.Errorf("read manifest: frame at offset %d: %w", position.offset, err)
		}
		if position = position.skipFrame(frame); len(frame) > frameHeaderBytes || contents.lastFrame == nil {
			contents.lastFrame, contents.end = frame, position
		}
	}
	offset := int(position.offset)
	// The first frame is synced before the file gets its name, and each frame before the next starts.
	isCorrupt := offset == 0
	for later := offset + 1; later < len(data) && !isCorrupt; later++ {
		isCorrupt = hasHeaderAt(data, later)
	}
	if isCorrupt {
		return nil, fmt.Errorf("read manifest: %w: checksum mismatch in the frame at offset %d", table.ErrCorruption, offset)
	}
	return checkpoints.listCheckpoints(), nil
}

// removalSet maps shard IDs to the highest replica ID that was removed. It only grows.
type removalSet map[uint64]uint64

func (set removalSet) applyChange(change *manifestpb.Change) {
	if removed := change.Checkpoint; change.Kind == manifestpb.ChangeKind_CHANGE_KIND_REMOVE && removed.ReplicaId > set[removed.ShardId] {
		set[removed.ShardId] = removed.ReplicaId
	}
}

// listChanges returns the changes that record the set in an empty manifest.
func (set removalSet) listChanges() (changes []*manifestpb.Change) {
	for _, shardID := range slices.Sorted(maps.Keys(set)) {
		changes = append(changes, &manifestpb.Change{
			Kind: manifestpb.ChangeKind_CHANGE_KIND_REMOVE, Checkpoint: &manifestpb.Checkpoint{ShardId: shardID, ReplicaId: set[shardID]},
		})
	}
	return changes
}

// checkpointSet maps shard IDs to immutable checkpoints.
type checkpointSet map[uint64]*manifestpb.Checkpoint

func (set checkpointSet) listCheckpoints() []*manifestpb.Checkpoint {
	var checkpoints []*manifestpb.Checkpoint
	for _, shardID := range slices.Sorted(maps.Keys(set)) {
		checkpoints = append(checkpoints, set[shardID])
	}
	return checkpoints
}

func (set checkpointSet) applyPayload(payload []byte, removals removalSet, contents *fileContents) error {
	if err := editSchema.CheckFields(payload, version.LatestClusterVersion); err != nil {
		return err
	}
	var edit manifestpb.Edit
	if err := edit.UnmarshalVT(payload); err != nil {
		return err
	}
	if edit.NodeId != 0 {
		contents.owner = identity.Owner{ClusterID: identity.ClusterID(edit.ClusterId), NodeID: identity.NodeID(edit.NodeId)}
		contents.successorID = identity.ClusterID(edit.SuccessorId)
	}
	for _, change := range edit.Changes {
		if err := contents.segments.resolveReferences(change.GetCheckpoint()); err != nil {
			return err
		}
		if err := set.applyChange(change); err != nil {
			return err
		}
		removals.applyChange(change)
	}
	return nil
}

func (set checkpointSet) applyChange(change *manifestpb.Change) error {
	shardID := change.GetCheckpoint().GetShardId()
	previous := set[shardID]
	switch kind := change.Kind; {
	case shardID == 0:
		return fmt.Errorf("change %v has no shard ID", kind)
	case kind == manifestpb.ChangeKind_CHANGE_KIND_REMOVE:
		delete(set, shardID)
	case kind == manifestpb.ChangeKind_CHANGE_KIND_REPLACE,
		previous != nil && (kind == manifestpb.ChangeKind_CHANGE_KIND_ADVANCE || kind == manifestpb.ChangeKind_CHANGE_KIND_COMPACT):
		set[shardID] = MergeChange(previous, change)
	default:
		return fmt.Errorf("change %v does not apply to shard %d", kind, shardID)
	}
	return nil
}

// MergeChange returns the checkpoint that results from applying change, which is no removal, to previous.
func MergeChange(previous *manifestpb.Checkpoint, change *manifestpb.Change) *manifestpb.Checkpoint {
	update, base := change.Checkpoint, change.Checkpoint
	if change.Kind == manifestpb.ChangeKind_CHANGE_KIND_COMPACT {
		base = previous
	}
	var batches []*manifestpb.TombstoneBatch
	if change.Kind != manifestpb.ChangeKind_CHANGE_KIND_REPLACE {
		batches = previous.TombstoneBatches
	}
	return &manifestpb.Checkpoint{
		ShardId: base.ShardId, ReplicaId: base.ReplicaId, Start: base.Start, End: base.End,
		Metadata: base.Metadata, MetadataSegments: base.MetadataSegments, GcThreshold: base.GcThreshold, DeleteThreshold: base.DeleteThreshold,
		Tables: update.Tables, ErasedThrough: update.ErasedThrough, ShadowedFrom: update.ShadowedFrom,
		TombstonesDroppedThrough: update.TombstonesDroppedThrough,
		TombstoneBatches: slices.DeleteFunc(slices.Concat(batches, update.TombstoneBatches), func(batch *manifestpb.TombstoneBatch) bool {
			return batch.MaxCommit <= update.TombstonesDroppedThrough
		}),
	}
}
