package lsm

import (
	"slices"

	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
)

// MetadataSegment is an immutable part of a checkpoint's metadata. The checkpoints and trees that have
// the same pointer share its Data, in memory and on disk.
type MetadataSegment = manifestpb.MetadataSegment

// SetMetadataSegments sets the segments of later checkpoints, and of all parts of a later split. It belongs to the writer.
func (tree *Tree) SetMetadataSegments(segments []*MetadataSegment) { tree.metadataSegments = segments }

// GetMetadataSegments returns the segments that were last set, or else those that the tree was opened with. It belongs to the writer.
func (tree *Tree) GetMetadataSegments() []*MetadataSegment { return tree.metadataSegments }

// JoinMetadata returns the concatenation of the checkpoint's segments and its metadata.
func (reader *SnapshotReader) JoinMetadata() []byte {
	var parts [][]byte
	for _, segment := range reader.checkpoint.segments {
		parts = append(parts, segment.Data)
	}
	return slices.Concat(append(parts, reader.GetMetadata())...)
}
