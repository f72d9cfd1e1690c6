// Package feedpb holds the messages with which a node reads the changes of another's shards.
package feedpb

import "github.com/wilvane/tidemark/internal/keyspan"

// GetKeySpan returns the keys of the cursor.
func (cursor *Cursor) GetKeySpan() keyspan.Span {
	return keyspan.Span{Start: cursor.Start, End: cursor.End}
}

// WithSpan returns a cursor with the same timestamps for the keys of span.
func (cursor *Cursor) WithSpan(span keyspan.Span) *Cursor {
	return &Cursor{Start: span.Start, End: span.End, Timestamp: cursor.Timestamp, LimitTimestamp: cursor.LimitTimestamp}
}
