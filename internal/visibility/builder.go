package visibility

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// maxGroupVersionCount bounds the versions that an update reads again when one of them changes.
const maxGroupVersionCount = 64

// Source reads the stored versions of a tree, hidden or not. After a failed read, the caller discards the builder's result.
type Source interface {
	// OpenVersions returns the versions in span that committed in (after, through], in the order of table.Entry.Compare.
	OpenVersions(span keyspan.Span, after, through hlc.Timestamp) VersionCursor
}

// VersionCursor is a result of Source.OpenVersions.
type VersionCursor interface {
	// Next returns nil at the end. An entry is valid until the next call.
	Next() *table.Entry
	Close()
}

// Builder makes regions from the state of a tree at ValidThrough, which is below hlc.MaxTimestamp.
type Builder struct {
	Source                  Source
	Tombstones              *tombstone.Index
	ValidFrom, ValidThrough hlc.Timestamp
	// A call stops once it has allocated MaxBytes for its result, or twice that within one key.
	MaxBytes int64

	// These count the work of all calls: the versions read, those of them that are visible at ValidThrough, and the groups written.
	VersionCount, VisibleCount, GroupCount int
}

// BuildRegion indexes span, which is not empty. It polls shouldStop. The result ends earlier than span if that has
// returned true, or at MaxBytes.
func (builder *Builder) BuildRegion(span keyspan.Span, shouldStop func() bool) *Region {
	groups := builder.newGrouper(span, builder.ValidFrom, 0)
	versions := builder.Source.OpenVersions(span, 0, builder.ValidThrough)
	defer versions.Close()
	for entry := versions.Next(); entry != nil; entry = versions.Next() {
		if groups.hasVersion && (groups.isFull() || shouldStop()) && !bytes.Equal(entry.Key, groups.key) {
			groups.region.Span.End = bytes.Clone(entry.Key)
			break
		}
		groups.addVersion(entry)
	}
	return groups.finishGroups()
}

// grouper computes the lifetimes of a sorted sequence of versions, and groups adjacent versions whose lifetimes end together.
type grouper struct {
	regionWriter
	builder    *Builder
	tombstones tombstone.HidingCursor

	// If hasVersion is set, the last version has key and lifetime, and is in no group yet.
	hasVersion bool
	key        []byte
	lifetime   interval
	// sharesKey keeps that version in a group of its own. Otherwise the group's bounds could include another version of key.
	sharesKey bool

	// open has openCount versions so far. Its keys are scratch space.
	open      Group
	openCount int
}

// newGrouper takes versions that no tombstone at or below committedAfter hides.
func (builder *Builder) newGrouper(span keyspan.Span, validFrom, committedAfter hlc.Timestamp) *grouper {
	region := &Region{Span: span, ValidFrom: max(validFrom, 1), ValidThrough: builder.ValidThrough}
	tombstones := builder.Tombstones.NewHidingCursor(committedAfter)
	return &grouper{regionWriter: regionWriter{region: region}, builder: builder, tombstones: tombstones}
}

func (groups *grouper) isFull() bool { return groups.newBytes > groups.builder.MaxBytes }

func (groups *grouper) addVersion(entry *table.Entry) {
	region, lifetime := groups.region, interval{entry.Timestamp, hlc.MaxTimestamp}
	isShadowed := groups.hasVersion && bytes.Equal(entry.Key, groups.key)
	if isShadowed {
		groups.sharesKey, lifetime.until = true, groups.lifetime.from
		if groups.newBytes > 2*groups.builder.MaxBytes { // A region cannot end within a key, so it loses that key's older history.
			region.ValidFrom = max(region.ValidFrom, lifetime.until)
		}
	}
	groups.groupLastVersion()
	if entry.IsDelete {
		lifetime.until = lifetime.from
	} else if commit := groups.tombstones.FindHidingCommit(entry.Key, entry.GetOrigin(), entry.Timestamp); commit <= region.ValidThrough {
		lifetime.until = min(lifetime.until, commit)
	}
	groups.hasVersion, groups.sharesKey, groups.key, groups.lifetime = true, isShadowed, append(groups.key[:0], entry.Key...), lifetime
	groups.builder.VersionCount++
	if lifetime.until == hlc.MaxTimestamp {
		groups.builder.VisibleCount++
	}
}

func (groups *grouper) groupLastVersion() {
	if !groups.hasVersion {
		return
	}
	groups.hasVersion = false
	open, lifetime := &groups.open, groups.lifetime
	isNeverVisible := lifetime.until <= max(lifetime.from, groups.region.ValidFrom)
	if isNeverVisible || groups.sharesKey || lifetime.until != open.Until || groups.openCount == maxGroupVersionCount {
		groups.writeOpenGroup()
	}
	if isNeverVisible {
		return
	}
	if groups.openCount == 0 {
		*open = Group{append(open.FirstKey[:0], groups.key...), open.LastKey, lifetime.from, lifetime.from, lifetime.until}
	}
	open.LastKey = append(open.LastKey[:0], groups.key...)
	open.FirstCommit, open.LastCommit = min(open.FirstCommit, lifetime.from), max(open.LastCommit, lifetime.from)
	groups.openCount++
	if groups.sharesKey {
		groups.writeOpenGroup()
	}
}

func (groups *grouper) writeOpenGroup() {
	if groups.openCount == 0 {
		return
	}
	written := groups.open
	written.FirstKey = bytes.Clone(written.FirstKey)
	written.LastKey = written.FirstKey
	if groups.openCount > 1 {
		written.LastKey = bytes.Clone(groups.open.LastKey)
	}
	groups.addGroup(written)
	groups.openCount = 0
}

// endGroup makes the next version, which must have another key, start a new group.
func (groups *grouper) endGroup() {
	groups.groupLastVersion()
	groups.writeOpenGroup()
}

func (groups *grouper) finishGroups() *Region {
	groups.endGroup()
	region := groups.finishRegion()
	groups.builder.GroupCount += groups.newGroupCount
	return region
}
