// Package tombstone defines the visibility rule of range deletes and the index that evaluates it.
//
// A version is hidden from a read at R if and only if some tombstone has its key in Span,
// version origin <= Cutoff and version commit < Commit <= R.
//
// Only a loaded version has an origin below its commit timestamp. For any other, the first inequality implies the second.
package tombstone

import (
	"bytes"
	"cmp"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// CurrentRuleVersion identifies the rule in the package comment. Decode refuses any other version.
const CurrentRuleVersion uint8 = 1

// RequestID identifies one write across all of its attempts.
type RequestID struct {
	ClientID, Sequence uint64
	Timestamp          hlc.Timestamp
}

// Compare orders IDs by client, sequence and timestamp. The zero ID is the lowest.
func (id RequestID) Compare(other RequestID) int {
	switch {
	case id.ClientID != other.ClientID:
		return cmp.Compare(id.ClientID, other.ClientID)
	case id.Sequence != other.Sequence:
		return cmp.Compare(id.Sequence, other.Sequence)
	}
	return cmp.Compare(id.Timestamp, other.Timestamp)
}

// Tombstone is one span of a range delete. Cutoff is below Commit.
type Tombstone struct {
	ID          RequestID
	Span        keyspan.Span
	RuleVersion uint8
	// Cutoff bounds the versions that the tombstone covers.
	Cutoff hlc.Timestamp
	// Commit bounds the reads that observe the tombstone.
	Commit hlc.Timestamp
}

// CoversVersion is the tie rule: a version at the cutoff is visible at the cutoff, so it is covered.
// A zero cutoff covers nothing, because no version has timestamp zero.
func CoversVersion(cutoff, version hlc.Timestamp) bool { return version <= cutoff }

// compareTombstones is a total order whose first criterion is the commit timestamp.
func compareTombstones(first, second *Tombstone) int {
	if first.Commit != second.Commit {
		return cmp.Compare(first.Commit, second.Commit)
	}
	return cmp.Or(
		first.ID.Compare(second.ID),
		bytes.Compare(first.Span.Start, second.Span.Start),
		bytes.Compare(first.Span.End, second.Span.End),
		cmp.Compare(first.Cutoff, second.Cutoff))
}
