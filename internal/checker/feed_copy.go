package checker

import (
	"fmt"
	"maps"
	"slices"
)

// Change is an event of a change feed, other than a resolved timestamp.
type Change struct {
	Timestamp, Origin uint64
	// Mutation is unset for a range delete, which has a Span and a Cutoff.
	Mutation Mutation
	Span     Span
	Cutoff   uint64
}

// FeedCopy is the copy of a span that a consumer of its feed keeps. It applies changes in their order of arrival, so it also
// depends on the order that a feed promises. Its reads are judged as any others.
type FeedCopy struct {
	span     Span
	rows     map[string]Change
	resolved uint64
	// pending has the changes above resolved.
	pending []Change
}

// NewFeedCopy starts from a complete, forward scan.
func NewFeedCopy(scan Read) *FeedCopy {
	feedCopy := &FeedCopy{span: scan.Span, rows: map[string]Change{}, resolved: scan.Timestamp}
	for _, row := range scan.Rows {
		feedCopy.rows[row.Key] = Change{Timestamp: scan.Timestamp, Origin: row.Timestamp, Mutation: Mutation{Value: row.Value}}
	}
	return feedCopy
}

// Restart drops the unresolved changes, as a crash does, and returns the timestamp to resume from.
func (feedCopy *FeedCopy) Restart() uint64 {
	feedCopy.pending = nil
	return feedCopy.resolved
}

// AddChange fails if change is not above the resolved timestamp.
func (feedCopy *FeedCopy) AddChange(change Change) error {
	if change.Timestamp <= feedCopy.resolved {
		return fmt.Errorf("change %+v follows resolved timestamp %d", change, feedCopy.resolved)
	}
	feedCopy.pending = append(feedCopy.pending, change)
	return nil
}

// ApplyChanges applies the changes through resolved, and fails if that is below the previous one.
func (feedCopy *FeedCopy) ApplyChanges(resolved uint64) error {
	if resolved < feedCopy.resolved {
		return fmt.Errorf("resolved timestamp %d follows %d", resolved, feedCopy.resolved)
	}
	feedCopy.resolved = resolved
	feedCopy.pending = slices.DeleteFunc(feedCopy.pending, func(change Change) bool {
		switch key := change.Mutation.Key; {
		case change.Timestamp > resolved:
			return false
		case key == "":
			maps.DeleteFunc(feedCopy.rows, func(key string, row Change) bool {
				return change.Span.containsKey(key) && row.Timestamp < change.Timestamp && row.Origin <= change.Cutoff
			})
		case change.Mutation.IsDelete:
			delete(feedCopy.rows, key)
		default:
			feedCopy.rows[key] = change
		}
		return true
	})
	return nil
}

// MakeRead returns the copy as a scan at the resolved timestamp, without its times.
func (feedCopy *FeedCopy) MakeRead() Read {
	var rows []Row
	for _, key := range slices.Sorted(maps.Keys(feedCopy.rows)) {
		rows = append(rows, Row{Key: key, Value: feedCopy.rows[key].Mutation.Value, Timestamp: feedCopy.rows[key].Origin})
	}
	return Read{Span: feedCopy.span, Timestamp: feedCopy.resolved, Rows: rows}
}
