package lsm

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// HasChanges reports whether a put, point delete or range delete of span has a commit timestamp in (since, readTimestamp].
// It is also true if since is below the GC threshold, where deletes may have been dropped.
func (view *View) HasChanges(span keyspan.Span, since, readTimestamp hlc.Timestamp) (bool, error) {
	if since < view.GetGCThreshold() || view.tombstones.HasCommitIn(span, since, readTimestamp) {
		return true, nil
	}
	input := view.makeScanInput(span, readTimestamp, false)
	input.tombstones, input.since = nil, since
	merger := openMerger(&input)
	entry := merger.nextEntry()
	for entry != nil && (entry.IsPlaceholder() || entry.Timestamp <= since || entry.Timestamp > readTimestamp) {
		entry = merger.nextEntry()
	}
	return entry != nil, merger.close()
}
