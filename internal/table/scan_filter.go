package table

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// ScanFilter is shared by the cursors of one scan. They omit the versions above ReadTimestamp, and after
// EnableVectors also those that are hidden at it.
//
// A cursor that has omitted a leaf yields a placeholder. So no cursor runs far ahead of the others, and
// the scan can end at any placeholder's key.
type ScanFilter struct {
	Tombstones *tombstone.Index
	// MaxCutoff is at least every cutoff within the scan's span. ReadTimestamp is below hlc.MaxTimestamp.
	MaxCutoff, ReadTimestamp hlc.Timestamp
	// ExcessWork estimates the work that the scan's rows do not account for, in steps of a merge.
	ExcessWork int
}

// These convert the work of cursors to steps of a merge, which take about 100 ns.
const (
	// LeafWork is the cost of a leaf in which a cursor omits records.
	LeafWork = 12
	// BytesPerWork is how many bytes of a block are read from its file in one step.
	BytesPerWork = 1 << 10
	// recordsPerWork is how many records a cursor examines in one step.
	recordsPerWork = 8
	// vectorWorkPerRecord is the cost of building a deletion vector.
	vectorWorkPerRecord = 2
)

// MakePlaceholder returns an entry that is no version, and precedes every version of key in the scan's direction.
func MakePlaceholder(key []byte, isReverse bool) Entry {
	if isReverse {
		return Entry{Key: key}
	}
	return Entry{Key: key, Timestamp: hlc.MaxTimestamp}
}

// IsPlaceholder reports whether the entry is a result of MakePlaceholder.
func (entry *Entry) IsPlaceholder() bool {
	return entry.Timestamp == 0 || entry.Timestamp == hlc.MaxTimestamp
}

// UpdateVector is Tombstones.UpdateVector, and counts its work.
func (filter *ScanFilter) UpdateVector(previous *tombstone.DeletionVector, versions tombstone.VersionList) *tombstone.DeletionVector {
	if previous.ReflectsIndex(filter.Tombstones) {
		return previous
	}
	vector := filter.Tombstones.UpdateVector(previous, versions)
	if vector == previous {
		filter.ExcessWork += versions.GetVersionCount() / recordsPerWork
	} else {
		filter.ExcessWork += versions.GetVersionCount() * vectorWorkPerRecord
	}
	return vector
}

// MayHide is false if the scan meets no hidden version in a source whose lowest origin is minOrigin.
func (filter *ScanFilter) MayHide(minOrigin hlc.Timestamp) bool {
	return filter.Tombstones != nil && tombstone.CoversVersion(filter.MaxCutoff, minOrigin)
}

// FindEmptyInterval returns the widest interval around ReadTimestamp for versions, whose deletion vector is hiddenFrom.
func (filter *ScanFilter) FindEmptyInterval(versions tombstone.VersionList, hiddenFrom []hlc.Timestamp) (_ EmptyInterval, isEmpty bool) {
	interval := EmptyInterval{Until: hlc.MaxTimestamp}
	for position := range versions.GetVersionCount() {
		if hiddenFrom != nil && tombstone.IsHiddenAt(hiddenFrom[position], filter.ReadTimestamp) {
			interval.From = max(interval.From, hiddenFrom[position])
		} else if _, _, timestamp := versions.GetVersion(position); timestamp > filter.ReadTimestamp {
			interval.Until = min(interval.Until, timestamp)
		} else {
			return EmptyInterval{}, false
		}
	}
	return interval, true
}

// FindCoveredInterval is FindEmptyInterval for a subtree of which only the bounds are known. It may miss an interval.
func (filter *ScanFilter) FindCoveredInterval(firstKey, lastKey []byte, maxTimestamp hlc.Timestamp) (_ EmptyInterval, isEmpty bool) {
	if maxTimestamp >= filter.ReadTimestamp {
		return EmptyInterval{}, false
	}
	commit, isFound := filter.Tombstones.FindCoveringCommit(firstKey, lastKey, maxTimestamp, filter.ReadTimestamp)
	return EmptyInterval{commit, hlc.MaxTimestamp}, isFound
}
