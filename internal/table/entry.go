// Package table stores immutable sorted runs of versions, one file each.
package table

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// ErrCorruption matches the errors that report a damaged or missing file.
var ErrCorruption = errors.New("stored data is corrupt")

// ErrUnreadable matches the errors of a read that the file system failed.
var ErrUnreadable = errors.New("unreadable")

// Entry is one version of a key.
type Entry struct {
	Key, Value []byte
	// Timestamp is the commit timestamp. It orders the versions of a key, and reads compare with it.
	Timestamp hlc.Timestamp
	// LoadedOrigin is zero except in a loaded version, which is a put. It is at most Timestamp.
	LoadedOrigin hlc.Timestamp
	// ID orders the versions of a key that share a timestamp. Only cross-shard versions, and those with a source, have one.
	ID tombstone.RequestID
	// IsDelete marks a point delete, which has no value.
	IsDelete bool
}

// IsLoaded reports whether the entry is a loaded version.
func (entry *Entry) IsLoaded() bool { return entry.LoadedOrigin != 0 }

// GetOrigin returns the timestamp that reads return, and that cutoffs compare with.
func (entry *Entry) GetOrigin() hlc.Timestamp {
	if entry.IsLoaded() {
		return entry.LoadedOrigin
	}
	return entry.Timestamp
}

// HasID reports whether the entry has a request ID.
func (entry *Entry) HasID() bool { return entry.ID != tombstone.RequestID{} }

// NamedBatchID is the ID of the puts of a named batch within one shard. It has no client, so it loses a tie with a
// cross-shard version, as the zero ID does.
var NamedBatchID = tombstone.RequestID{Sequence: 1}

// MakeSourceID returns the ID that stores a source timestamp. It has no client and no sequence, so it loses a
// tie with a cross-shard version, as the zero ID does.
func MakeSourceID(source hlc.Timestamp) tombstone.RequestID {
	return tombstone.RequestID{Timestamp: source}
}

// GetSourceTimestamp returns the argument of MakeSourceID, or zero for any other ID.
func (entry *Entry) GetSourceTimestamp() hlc.Timestamp {
	if entry.ID != MakeSourceID(entry.ID.Timestamp) {
		return 0
	}
	return entry.ID.Timestamp
}

// Compare defines the order of entries: by ascending key, then newest version first.
func (entry *Entry) Compare(other *Entry) int {
	if order := bytes.Compare(entry.Key, other.Key); order != 0 {
		return order
	}
	return entry.CompareVersions(other)
}

// CompareVersions is Compare for two entries with the same key.
func (entry *Entry) CompareVersions(other *Entry) int {
	if entry.Timestamp != other.Timestamp {
		return cmp.Compare(other.Timestamp, entry.Timestamp)
	}
	return other.ID.Compare(entry.ID)
}
