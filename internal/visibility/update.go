package visibility

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// UpdateRegion brings previous up to date. It reads only the versions above previous.ValidThrough, and the groups that those
// or later tombstones overlap. The source must have dropped no delete above that timestamp. The result is nil at MaxBytes.
// minLoadedOrigin is at most the origin of every loaded version in previous.
func (builder *Builder) UpdateRegion(previous *Region, minLoadedOrigin hlc.Timestamp) *Region {
	since := previous.ValidThrough
	update := regionUpdate{since: since, minLoadedOrigin: minLoadedOrigin}
	update.grouper = builder.newGrouper(previous.Span, max(previous.ValidFrom, builder.ValidFrom), since)
	update.region.segments = make([]segmentReference, 0, len(previous.segments)+1)
	for _, added := range builder.Tombstones.ListOverlapping(previous.Span, since, builder.ValidThrough) {
		update.deletedSpans, update.maxCutoff = append(update.deletedSpans, added.Span), max(update.maxCutoff, added.Cutoff)
	}
	update.deletedSpans = keyspan.Merge(update.deletedSpans)
	update.changes = builder.Source.OpenVersions(previous.Span, since, builder.ValidThrough)
	defer update.changes.Close()
	update.nextChange = update.changes.Next()
	for index := 0; index < len(previous.segments) && !update.isFull(); index++ {
		update.updateSegment(&previous.segments[index])
	}
	for update.nextChange != nil && !update.isFull() {
		update.addChange()
	}
	region := update.finishGroups()
	if update.isFull() {
		return nil
	}
	return region
}

// regionUpdate merges the groups of a region with the versions and tombstones that committed above since.
type regionUpdate struct {
	*grouper
	since, minLoadedOrigin hlc.Timestamp

	changes VersionCursor
	// nextChange is the first version that has not been added, or nil.
	nextChange *table.Entry
	// deletedSpans are sorted and disjoint. Those before the current group are removed.
	deletedSpans []keyspan.Span
	maxCutoff    hlc.Timestamp
}

func (update *regionUpdate) addChange() {
	update.addVersion(update.nextChange)
	update.nextChange = update.changes.Next()
}

func (update *regionUpdate) hasChangeThrough(key []byte) bool {
	return update.nextChange != nil && bytes.Compare(update.nextChange.Key, key) <= 0
}

// mayDelete is false if no new tombstone hides a version in [firstKey, lastKey] that committed at or above firstCommit.
// firstKey does not descend between calls.
func (update *regionUpdate) mayDelete(firstKey, lastKey []byte, firstCommit hlc.Timestamp) bool {
	for len(update.deletedSpans) > 0 && !update.deletedSpans[0].EndsAfter(firstKey) {
		update.deletedSpans = update.deletedSpans[1:]
	}
	return len(update.deletedSpans) > 0 && bytes.Compare(update.deletedSpans[0].Start, lastKey) <= 0 &&
		tombstone.CoversVersion(update.maxCutoff, min(firstCommit, update.minLoadedOrigin))
}

func (update *regionUpdate) updateSegment(previous *segmentReference) {
	update.addChangesBefore(previous.getFirstKey())
	isUnchanged := previous.lastChange <= update.since && previous.minUntil > update.region.ValidFrom &&
		!update.hasChangeThrough(previous.maxKey) &&
		(previous.hull.until != hlc.MaxTimestamp || !update.mayDelete(previous.getFirstKey(), previous.maxKey, previous.hull.from))
	if isUnchanged {
		update.addSegment(previous.segment)
		return
	}
	for index, lifetime := range previous.lifetimes {
		// A late write may have lowered since. The versions of the groups above it are among the changes.
		if lifetime.from <= update.since && !update.isFull() {
			update.updateGroup(previous.getGroup(index))
		}
	}
}

// addChangesBefore ends the last group, so that no group that is still visible contains the FirstKey of a later one.
func (update *regionUpdate) addChangesBefore(key []byte) {
	for update.nextChange != nil && bytes.Compare(update.nextChange.Key, key) < 0 && !update.isFull() {
		update.addChange()
	}
	update.endGroup()
}

func (update *regionUpdate) updateGroup(group Group) {
	update.addChangesBefore(group.FirstKey)
	isUnchanged := group.Until <= update.since || group.Until == hlc.MaxTimestamp && group.LastCommit <= update.since &&
		!update.hasChangeThrough(group.LastKey) && !update.mayDelete(group.FirstKey, group.LastKey, group.FirstCommit)
	if !isUnchanged {
		update.regroupVersions(group)
	} else if group.Until > update.region.ValidFrom {
		update.addGroup(group)
	}
}

// regroupVersions merges the versions of group with the changes in its key range. The results stay within that range,
// because outside it their bounds could include versions that the update does not read.
func (update *regionUpdate) regroupVersions(group Group) {
	span := keyspan.Span{Start: group.FirstKey, End: keyspan.GetSuccessor(group.LastKey)}
	members := update.builder.Source.OpenVersions(span, group.FirstCommit-1, min(group.LastCommit, update.since))
	defer members.Close()
	for member := members.Next(); member != nil; member = members.Next() {
		for update.hasChangeThrough(member.Key) {
			update.addChange()
		}
		update.addVersion(member)
	}
	for update.hasChangeThrough(group.LastKey) {
		update.addChange()
	}
	update.endGroup()
}
