// Package session tracks what a session has received, so that its reads never return anything older.
// The Go client and the simulation share it. journal/session-reads.md has the design.
package session

import (
	"encoding/base64"
	"fmt"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// MaxSegmentCount and maxBoundBytes limit a token in memory.
	MaxSegmentCount, maxBoundBytes = 2048, 128
	// MaxEncodedBytes limits the result of Encode, so that it fits in an HTTP cookie.
	MaxEncodedBytes = 3800
)

// segment has the keys from start to the start of the next one.
type segment struct {
	start     string
	timestamp uint64
}

// Token maps each key to the lowest timestamp at which the session may read it. No operation lowers that timestamp, so a token
// stays within its limits by raising some. It is not safe for concurrent use.
type Token struct {
	clusterID       uint64
	maxSegmentCount int
	// segments are sorted, and neighbors have different timestamps. The first has an empty start.
	segments []segment
}

// NewToken returns a token that has received nothing. maxSegmentCount is positive.
func NewToken(clusterID uint64, maxSegmentCount int) *Token {
	return &Token{clusterID: clusterID, maxSegmentCount: maxSegmentCount, segments: []segment{{}}}
}

// GetClusterID returns the cluster that has issued the timestamps.
func (token *Token) GetClusterID() uint64 { return token.clusterID }

// findSegments returns the range of the segments that overlap span, which is not empty.
func (token *Token) findSegments(span keyspan.Span) (firstIndex, endIndex int) {
	segments := token.segments
	firstIndex = sort.Search(len(segments), func(index int) bool { return segments[index].start > string(span.Start) }) - 1
	endIndex = firstIndex + 1
	for endIndex < len(segments) && (span.IsUnbounded() || segments[endIndex].start < string(span.End)) {
		endIndex++
	}
	return firstIndex, endIndex
}

// GetMinTimestamp returns the highest timestamp of the keys of span.
func (token *Token) GetMinTimestamp(span keyspan.Span) (minTimestamp uint64) {
	firstIndex, endIndex := token.findSegments(span)
	for _, overlapping := range token.segments[firstIndex:endIndex] {
		minTimestamp = max(minTimestamp, overlapping.timestamp)
	}
	return minTimestamp
}

// RaiseSpan records that the session has received a state of span with timestamp.
func (token *Token) RaiseSpan(span keyspan.Span, timestamp uint64) {
	span = span.ExtendToPrefixes(maxBoundBytes)
	firstIndex, endIndex := token.findSegments(span)
	segments := token.segments
	if span.IsEmpty() || !slices.ContainsFunc(segments[firstIndex:endIndex], func(old segment) bool { return old.timestamp < timestamp }) {
		return
	}
	if !span.IsUnbounded() && (endIndex == len(segments) || segments[endIndex].start != string(span.End)) {
		segments = slices.Insert(segments, endIndex, segment{string(span.End), segments[endIndex-1].timestamp})
	}
	if segments[firstIndex].start != string(span.Start) {
		segments = slices.Insert(segments, firstIndex+1, segment{string(span.Start), segments[firstIndex].timestamp})
		firstIndex, endIndex = firstIndex+1, endIndex+1
	}
	for index := firstIndex; index < endIndex; index++ {
		segments[index].timestamp = max(segments[index].timestamp, timestamp)
	}
	firstIndex, endIndex = max(firstIndex-1, 0), min(endIndex+1, len(segments))
	token.segments = slices.Delete(segments, firstIndex+len(joinSegments(segments[firstIndex:endIndex])), endIndex)
	for len(token.segments) > token.maxSegmentCount {
		token.segments = coarsenSegments(token.segments)
	}
}

func joinSegments(segments []segment) []segment {
	return slices.CompactFunc(segments, func(left, right segment) bool { return left.timestamp == right.timestamp })
}

// coarsenSegments raises the older half of the distinct timestamps to their median. Most replicas have long applied that one.
func coarsenSegments(segments []segment) []segment {
	timestamps := make([]uint64, len(segments))
	for index := range segments {
		timestamps[index] = segments[index].timestamp
	}
	slices.Sort(timestamps)
	timestamps = slices.Compact(timestamps)
	for index := range segments {
		segments[index].timestamp = max(segments[index].timestamp, timestamps[len(timestamps)/2])
	}
	return joinSegments(segments)
}

// Merge raises the token to other, which has the same cluster.
func (token *Token) Merge(other *Token) {
	for index, added := range other.segments {
		span := keyspan.Span{Start: []byte(added.start)}
		if index+1 < len(other.segments) {
			span.End = []byte(other.segments[index+1].start)
		}
		token.RaiseSpan(span, added.timestamp)
	}
}

// Encode returns a pb.SessionToken of at most MaxEncodedBytes, which is coarser than the token if necessary.
func (token *Token) Encode() string {
	for segments := slices.Clone(token.segments); ; segments = coarsenSegments(segments) {
		message := &pb.SessionToken{ClusterId: token.clusterID}
		for _, added := range segments {
			message.Segments = append(message.Segments, &pb.SessionToken_Segment{Start: []byte(added.start), MinTimestamp: added.timestamp})
		}
		if base64.RawURLEncoding.EncodedLen(message.SizeVT()) <= MaxEncodedBytes {
			encoded, _ := message.MarshalVT() // Encoding into an exactly sized buffer cannot fail.
			return base64.RawURLEncoding.EncodeToString(encoded)
		}
	}
}

// DecodeToken is the inverse of Encode. The result is only for Merge and GetClusterID.
func DecodeToken(text string) (*Token, error) {
	if len(text) > MaxEncodedBytes {
		return nil, fmt.Errorf("the session token has %d bytes, expected at most %d", len(text), MaxEncodedBytes)
	}
	var message pb.SessionToken
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		err = message.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the session token: %w", err)
	}
	if message.ClusterId == 0 || len(message.Segments) == 0 {
		return nil, fmt.Errorf("the session token has cluster ID %d and %d segments, expected neither to be 0", message.ClusterId, len(message.Segments))
	}
	token := &Token{clusterID: message.ClusterId}
	for index, decoded := range message.Segments {
		start := string(decoded.Start)
		if index == 0 && start != "" || index > 0 && start <= token.segments[index-1].start {
			return nil, fmt.Errorf("segment %d of the session token starts at %.64q, expected ascending keys after an empty one", index, start)
		}
		token.segments = append(token.segments, segment{start, decoded.MinTimestamp})
	}
	return token, nil
}
