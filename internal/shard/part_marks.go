package shard

import (
	"slices"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// partMarks holds what a leader has learned about a prepared part without logging it. Both facts are permanent, so
// all States with the part share them. A replica that lacks them makes its reads wait for the part's resolution.
type partMarks struct {
	// isOrdered is set once every participant stamps above the write's commit timestamp.
	isOrdered atomic.Bool
	// commitBound is below the write's commit timestamp.
	commitBound atomic.Uint64
}

// getMarks returns those of Prepared[index], or nil if it has none.
func (state *State) getMarks(index int) *partMarks {
	if index < len(state.preparedBounds) && state.preparedBounds[index].describesWrite(state.Prepared[index]) {
		return state.preparedBounds[index].marks
	}
	return nil
}

func (state *State) findMarks(id tombstone.RequestID) *partMarks {
	if index, isFound := slices.BinarySearchFunc(state.preparedIDs, id, tombstone.RequestID.Compare); isFound {
		return state.getMarks(index)
	}
	return nil
}

// MarkOrdered lets reads see the installed part of the write id. Every participant must stamp above its commit timestamp.
func (state *State) MarkOrdered(id tombstone.RequestID) {
	if marks := state.findMarks(id); marks != nil {
		marks.isOrdered.Store(true)
	}
}

// MarkCommitBound records that the write id cannot commit at or below timestamp. Only one goroutine calls it.
func (state *State) MarkCommitBound(id tombstone.RequestID, timestamp hlc.Timestamp) {
	if marks := state.findMarks(id); marks != nil {
		marks.commitBound.Store(max(marks.commitBound.Load(), uint64(timestamp)))
	}
}
