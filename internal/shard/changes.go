package shard

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// HasChanges is lsm.View.HasChanges for any of spans, which lie in hull.
func (machine *Machine) HasChanges(hull keyspan.Span, spans []keyspan.Span, since, readTimestamp hlc.Timestamp) (bool, error) {
	state := machine.GetState()
	view, failure := machine.acquireViewForState(state, hull, readTimestamp)
	if failure != nil {
		return false, failure
	}
	defer view.Release()
	if since < state.getHistoryStart(view) {
		return true, nil
	}
	for _, span := range spans {
		hasChanges, err := view.HasChanges(span, since, readTimestamp)
		if hasChanges || err != nil {
			return hasChanges, err
		}
	}
	return false, nil
}
