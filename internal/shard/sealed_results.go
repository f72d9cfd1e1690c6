package shard

import (
	"maps"
	"slices"

	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// maxSegmentClientCount bounds the work of encoding or rewriting one segment.
	maxSegmentClientCount = 4096
	// maxGroupSegmentCount bounds the index that a shard copies after a split. It fills a map of 2^17 slots.
	maxGroupSegmentCount = 24
	// sealedClientIndexBytes is the memory of a sealed record's ID, offset and entry in slotIndexes.
	sealedClientIndexBytes = 36
)

// sealedResults holds the records of inactive clients in immutable segments, which checkpoints and the
// parts of a split share. A client has at most one live record, and that is its newest.
// The layout differs between replicas, and no answer depends on it.
type sealedResults struct {
	// groups are in order of age, oldest first.
	groups []segmentGroup
	// unpublishedBytes is the size of the segments that were encoded or expired after the last checkpoint began.
	// The tree holds the expired ones until the next checkpoint.
	unpublishedBytes int64
}

// segmentGroup is a sequence of segments with one index.
type segmentGroup struct {
	slots []segmentSlot
	// slotIndexes maps a client ID to the last slot that has had a record of it.
	slotIndexes map[uint64]uint8
	// If isShared is set, another shard reads slotIndexes too.
	isShared bool
}

// segmentSlot is one shard's use of a segment. The zero value is a removed segment.
type segmentSlot struct {
	*resultSegment
	// supersededBits marks the records that are not live.
	supersededBits [maxSegmentClientCount / 64]uint64
	liveCount      int
	// isInherited is set if the memory of the segment counts for the parent of a split.
	isInherited bool
}

func (slot *segmentSlot) isLive(position int) bool {
	return slot.supersededBits[position/64]&(1<<(position%64)) == 0
}

func (slot *segmentSlot) supersedeRecord(position int) {
	slot.supersededBits[position/64] |= 1 << (position % 64)
	if slot.liveCount--; slot.liveCount == 0 {
		*slot = segmentSlot{}
	}
}

// listClients yields a copy of each live record, in order of client ID.
func (slot *segmentSlot) listClients(yield func(uint64, *clientResults) bool) {
	for position, clientID := range slot.clientIDs {
		if slot.isLive(position) && !yield(clientID, slot.decodeClient(position)) {
			return
		}
	}
}

// findRecord locates the client's live record. slot is nil if there is none.
func (sealed *sealedResults) findRecord(clientID uint64) (slot *segmentSlot, position int) {
	for _, group := range slices.Backward(sealed.groups) {
		index, isFound := group.slotIndexes[clientID]
		if !isFound {
			continue
		}
		if slot = &group.slots[index]; slot.liveCount > 0 {
			if position, isFound = slices.BinarySearch(slot.clientIDs, clientID); isFound && slot.isLive(position) {
				return slot, position
			}
		}
		break
	}
	return nil, 0
}

func (sealed *sealedResults) supersedeClient(clientID uint64) {
	if slot, position := sealed.findRecord(clientID); slot != nil {
		slot.supersedeRecord(position)
	}
}

// addSegment appends a segment whose clients have no live record.
func (sealed *sealedResults) addSegment(segment *resultSegment) {
	sealed.removeEmptyGroups()
	if len(sealed.groups) == 0 || len(sealed.groups[len(sealed.groups)-1].slots) == maxGroupSegmentCount {
		sealed.groups = append(sealed.groups, segmentGroup{slotIndexes: map[uint64]uint8{}})
	}
	group := &sealed.groups[len(sealed.groups)-1]
	if group.isShared {
		group.slotIndexes, group.isShared = maps.Clone(group.slotIndexes), false
	}
	for _, clientID := range segment.clientIDs {
		group.slotIndexes[clientID] = uint8(len(group.slots))
	}
	group.slots = append(group.slots, segmentSlot{resultSegment: segment, liveCount: len(segment.clientIDs)})
}

func (sealed *sealedResults) encodeSegment(records []*shardpb.ClientResults) *resultSegment {
	segment := encodeResultSegment(records)
	sealed.unpublishedBytes += int64(len(segment.stored.Data))
	return segment
}

// rewriteSlot replaces a segment with its live records as update leaves them, except those for which it returns false.
func (sealed *sealedResults) rewriteSlot(slot *segmentSlot, update func(clientID uint64, client *clientResults) (isRetained bool)) {
	var records []*shardpb.ClientResults
	for clientID, client := range slot.listClients {
		if update(clientID, client) {
			records = append(records, client.exportRecord(clientID))
		}
	}
	if *slot = (segmentSlot{liveCount: len(records)}); len(records) > 0 {
		slot.resultSegment = sealed.encodeSegment(records)
	}
}

func (sealed *sealedResults) removeEmptyGroups() {
	sealed.groups = slices.DeleteFunc(sealed.groups, func(group segmentGroup) bool {
		return !slices.ContainsFunc(group.slots, func(slot segmentSlot) bool { return slot.liveCount > 0 })
	})
}

// shrinkIndexes rebuilds each index of which over half belongs to removed segments, because a map does not shrink.
func (sealed *sealedResults) shrinkIndexes() {
	for groupIndex := range sealed.groups {
		group, recordCount := &sealed.groups[groupIndex], 0
		for _, slot := range group.slots {
			if slot.liveCount > 0 {
				recordCount += len(slot.clientIDs)
			}
		}
		if len(group.slotIndexes) <= 2*recordCount {
			continue
		}
		group.slotIndexes, group.isShared = make(map[uint64]uint8, recordCount), false
		for slotIndex, slot := range group.slots {
			if slot.liveCount > 0 {
				for _, clientID := range slot.clientIDs {
					group.slotIndexes[clientID] = uint8(slotIndex)
				}
			}
		}
	}
}

// listSlots yields the slots that have a segment, newest first.
func (sealed *sealedResults) listSlots(yield func(*segmentSlot) bool) {
	for _, group := range slices.Backward(sealed.groups) {
		for index := len(group.slots) - 1; index >= 0; index-- {
			if slot := &group.slots[index]; slot.liveCount > 0 && !yield(slot) {
				return
			}
		}
	}
}

// listStoredSegments returns the segments of a checkpoint, oldest first.
func (sealed *sealedResults) listStoredSegments() (segments []*lsm.MetadataSegment) {
	for slot := range sealed.listSlots {
		segments = append(segments, slot.stored)
	}
	slices.Reverse(segments)
	return segments
}

// importSegments reverses listStoredSegments.
func (sealed *sealedResults) importSegments(segments []*lsm.MetadataSegment) error {
	for _, stored := range segments {
		segment, err := decodeResultSegment(stored)
		if err != nil {
			return err
		}
		for _, clientID := range segment.clientIDs {
			sealed.supersedeClient(clientID)
		}
		sealed.addSegment(segment)
	}
	return nil
}

// shareSegments returns an independent set with the same records. It changes sealed.
func (sealed *sealedResults) shareSegments() (shared sealedResults) {
	for index, group := range sealed.groups {
		sealed.groups[index].isShared = true
		group.slots, group.isShared = slices.Clone(group.slots), true
		for slotIndex := range group.slots {
			group.slots[slotIndex].isInherited = true
		}
		shared.groups = append(shared.groups, group)
	}
	return shared
}

func (sealed *sealedResults) getMemoryBytes() (memoryBytes int64) {
	for slot := range sealed.listSlots {
		if !slot.isInherited {
			memoryBytes += slot.getMemoryBytes()
		}
	}
	return memoryBytes
}
