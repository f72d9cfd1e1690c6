package client

import (
	"bytes"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Timestamp is a uint64 hybrid logical clock value in Unix nanoseconds. Zero means none.
// Its method ToTime returns a time.Time, and Add takes a time.Duration.
type Timestamp = hlc.Timestamp

// NewTimestamp converts a wall time. A time before 1970, such as the zero time.Time, gives a
// timestamp that calls refuse; it never gives zero, which would select the default cutoff. Any
// other time before 1971 gives the start of 1971, which is below every row's timestamp.
func NewTimestamp(wallTime time.Time) Timestamp {
	switch seconds := wallTime.Unix(); {
	case seconds <= 0:
		return 1
	case seconds >= int64(hlc.MaxTimestamp/1e9):
		return hlc.MaxTimestamp
	default:
		return max(Timestamp(seconds)*1e9+Timestamp(wallTime.Nanosecond()), hlc.MinOrigin)
	}
}

// Span is the key range [Start, End). An empty bound is refused unless its flag is set, so that
// an unset variable cannot select every key.
type Span struct {
	Start, End                   []byte
	UnboundedStart, UnboundedEnd bool
}

// NewSpan returns the span [start, end).
func NewSpan(start, end []byte) Span { return Span{Start: start, End: end} }

// NewPrefixSpan returns the span of the keys that begin with prefix, which it copies. Calls refuse
// the span of an empty prefix.
func NewPrefixSpan(prefix []byte) Span {
	span := keyspan.FromPrefix(bytes.Clone(prefix))
	return Span{Start: span.Start, End: span.End, UnboundedEnd: len(prefix) > 0 && span.IsUnbounded()}
}

func (span Span) toProto() *pb.Span {
	return &pb.Span{Start: span.Start, End: span.End, UnboundedStart: span.UnboundedStart, UnboundedEnd: span.UnboundedEnd}
}

// convertSpan clones the bounds of span.
func convertSpan(span *pb.Span) Span {
	return Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End), UnboundedStart: span.UnboundedStart, UnboundedEnd: span.UnboundedEnd}
}

// Row is the visible version of a key.
type Row struct {
	Key, Value []byte
	// Timestamp is the commit timestamp of the write that stored the version.
	Timestamp Timestamp
}
