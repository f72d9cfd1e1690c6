package manifest

import (
	"fmt"
	"slices"
	"weak"

	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
)

// segmentNumbers identifies, by address, the metadata segments whose data is in the file. It does not keep them in memory.
type segmentNumbers map[weak.Pointer[manifestpb.MetadataSegment]]uint64

// encodeReferences returns changes as the next frame stores them, and the segments that this frame adds to the file.
func (stored segmentNumbers) encodeReferences(changes []*manifestpb.Change) (_ []*manifestpb.Change, added segmentNumbers) {
	changes, added = slices.Clone(changes), segmentNumbers{}
	for index, change := range changes {
		if len(change.Checkpoint.MetadataSegments) == 0 {
			continue
		}
		copied := MergeChange(nil, &manifestpb.Change{Kind: manifestpb.ChangeKind_CHANGE_KIND_REPLACE, Checkpoint: change.Checkpoint})
		copied.MetadataSegments = nil
		for _, segment := range change.Checkpoint.MetadataSegments {
			address := weak.Make(segment)
			reference := &manifestpb.MetadataSegment{Number: max(stored[address], added[address])}
			if reference.Number == 0 {
				reference.Number, reference.Data = uint64(len(stored)+len(added)+1), segment.Data
				added[address] = reference.Number
			}
			copied.MetadataSegments = append(copied.MetadataSegments, reference)
		}
		changes[index] = &manifestpb.Change{Kind: change.Kind, Checkpoint: copied}
	}
	return changes, added
}

// segmentList holds the segments of a file in order of number.
type segmentList []*manifestpb.MetadataSegment

func (list *segmentList) getNumbers() segmentNumbers {
	numbers := segmentNumbers{}
	for index, segment := range *list {
		numbers[weak.Make(segment)] = uint64(index + 1)
	}
	return numbers
}

// resolveReferences reverses encodeReferences for the file's next checkpoint.
func (list *segmentList) resolveReferences(checkpoint *manifestpb.Checkpoint) error {
	for index, reference := range checkpoint.GetMetadataSegments() {
		if nextNumber := uint64(len(*list) + 1); reference.Number == nextNumber {
			*list = append(*list, &manifestpb.MetadataSegment{Data: reference.Data})
		} else if reference.Number == 0 || reference.Number > nextNumber {
			return fmt.Errorf("shard %d references metadata segment %d, expected 1 to %d", checkpoint.ShardId, reference.Number, nextNumber)
		}
		checkpoint.MetadataSegments[index] = (*list)[reference.Number-1]
	}
	return nil
}

// sumSegmentBytes returns the size of the distinct segments of the checkpoints.
func (set checkpointSet) sumSegmentBytes() (byteCount int64) {
	isCounted := map[*manifestpb.MetadataSegment]bool{}
	for _, checkpoint := range set {
		for _, segment := range checkpoint.MetadataSegments {
			if !isCounted[segment] {
				isCounted[segment], byteCount = true, byteCount+int64(len(segment.Data))
			}
		}
	}
	return byteCount
}
