package shard

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// maxPreparedBoundsCount bounds the work of updatePreparedBounds during a backlog of prepared writes.
const maxPreparedBoundsCount = 2048

// keyPrefix is a key's first 16 bytes, padded with zeros. A key with a lower prefix is the lower key.
type keyPrefix struct{ high, low uint64 }

var maxKeyPrefix = keyPrefix{math.MaxUint64, math.MaxUint64}

func makeKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (prefix keyPrefix) isBelow(other keyPrefix) bool {
	return prefix.high < other.high || prefix.high == other.high && prefix.low < other.low
}

// prefixRange includes both of its bounds.
type prefixRange struct{ first, last keyPrefix }

func makePrefixRange(span keyspan.Span) prefixRange {
	if span.IsUnbounded() {
		return prefixRange{makeKeyPrefix(span.Start), maxKeyPrefix}
	}
	return prefixRange{makeKeyPrefix(span.Start), makeKeyPrefix(span.End)}
}

// preparedBounds has the prefixes of all keys of a prepared write, so that most reads follow none of its pointers.
type preparedBounds struct {
	prefixRange
	prepared *PreparedWrite
	marks    *partMarks
}

func makePreparedBounds(prepared *PreparedWrite, marks *partMarks) preparedBounds {
	mutations := prepared.GetPart().GetMutations() // SortPart has sorted them.
	if len(mutations) == 0 || len(prepared.GetPart().GetRangeDeletes()) > 0 || prepared.Part.Plan != nil {
		return preparedBounds{prefixRange{last: maxKeyPrefix}, prepared, marks}
	}
	return preparedBounds{prefixRange{makeKeyPrefix(mutations[0].Key), makeKeyPrefix(mutations[len(mutations)-1].Key)}, prepared, marks}
}

func (bounds preparedBounds) describesWrite(prepared *PreparedWrite) bool {
	return bounds.prepared == prepared
}

// updatePreparedBounds replaces preparedBounds if Prepared has changed. state is not published.
func (state *State) updatePreparedBounds() {
	described := state.Prepared[:min(len(state.Prepared), maxPreparedBoundsCount)]
	previous := state.preparedBounds
	if slices.EqualFunc(previous, described, preparedBounds.describesWrite) {
		return
	}
	state.preparedBounds = slices.Grow([]preparedBounds(nil), len(described))
	for _, prepared := range described {
		for len(previous) > 0 && previous[0].prepared != prepared && previous[0].prepared.GetRequestID().Compare(prepared.GetRequestID()) < 0 {
			previous = previous[1:]
		}
		var bounds preparedBounds
		switch {
		case len(previous) > 0 && previous[0].prepared == prepared:
			bounds, previous = previous[0], previous[1:]
		case len(previous) > 0 && previous[0].prepared.Timestamp == prepared.Timestamp &&
			previous[0].prepared.GetRequestID() == prepared.GetRequestID():
			bounds = makePreparedBounds(prepared, previous[0].marks)
		default:
			bounds = makePreparedBounds(prepared, new(partMarks))
		}
		state.preparedBounds = append(state.preparedBounds, bounds)
	}
}

// isPreparedOutside is true only if Prepared[index] has no key with a prefix in prefixes.
func (state *State) isPreparedOutside(index int, prefixes prefixRange) bool {
	if index >= len(state.preparedBounds) {
		return false
	}
	bounds := &state.preparedBounds[index]
	return bounds.prepared == state.Prepared[index] && (bounds.last.isBelow(prefixes.first) || prefixes.last.isBelow(bounds.first))
}
