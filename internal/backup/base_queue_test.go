package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

func TestNewPlanKeepsTheTurnOfEachKey(t *testing.T) {
	parseSpans := func(text string) (spans []keyspan.Span) { // "ab" is the span from "a" to "b".
		for _, bounds := range strings.Fields(text) {
			spans = append(spans, keyspan.Span{Start: []byte(bounds[:1]), End: []byte(bounds[1:])})
		}
		return spans
	}
	makeRequest := func(span keyspan.Span) *backuppb.WorkRequest {
		return &backuppb.WorkRequest{WriteBase: &backuppb.Run{Span: pb.NewSpan(span)}}
	}
	for name, test := range map[string]struct{ previous, due, unread, expected string }{
		"the first plan":          {"", "ab bc cd", "", "ab bc cd"},
		"a span is due again":     {"bc cd", "ab bc cd", "", "bc cd ab"},
		"a request has failed":    {"bc cd ab", "ab bc cd", "", "bc cd ab"},
		"a split":                 {"ce ac", "ab bc cd de", "", "cd de ab bc"},
		"a merge":                 {"cd ab bc", "ab bd", "", "bd ab"},
		"unavailable shards":      {"bc ab", "ab bc cd", "ac", "cd bc ab"},
		"a shard answers again":   {"bc ab", "ab bc cd", "bc", "ab cd bc"},
		"a span is no longer due": {"cd bc ab", "ab cd", "", "cd ab"},
	} {
		t.Run(name, func(t *testing.T) {
			var previous []*workItem
			var requests []*backuppb.WorkRequest
			for _, span := range parseSpans(test.previous) {
				previous = append(previous, &workItem{request: makeRequest(span)})
			}
			for _, span := range parseSpans(test.due) {
				requests = append(requests, makeRequest(span))
			}
			var actual []keyspan.Span
			for _, item := range orderBaseRequests(requests, previous, parseSpans(test.unread)) {
				actual = append(actual, item.request.WriteBase.Span.GetKeySpan())
			}
			require.Equal(t, parseSpans(test.expected), actual)
		})
	}
}

func TestEachPartOfADueSpanStartsWithItsOldestBase(t *testing.T) {
	makeSpan := func(start, end byte) keyspan.Span { return keyspan.Span{Start: []byte{start}, End: []byte{end}} }
	var regions []watermark.Span
	for index, timestamp := range []hlc.Timestamp{9, 0, 5, 5, 7, 2, 3, 1} {
		regions = append(regions, watermark.Span{Span: makeSpan(byte(10*index), byte(10*index+10)), Timestamp: timestamp})
	}
	require.Equal(t, []keyspan.Span{makeSpan(5, 10), makeSpan(10, 50), makeSpan(50, 70)}, divideByBaseAge(makeSpan(5, 70), regions))
	require.Equal(t, []keyspan.Span{makeSpan(10, 45)}, divideByBaseAge(makeSpan(10, 45), regions))
}

func TestRequestsAreSortedByTheirNewestBase(t *testing.T) {
	makeSpan := func(bounds string) keyspan.Span {
		return keyspan.Span{Start: []byte(bounds[:1]), End: []byte(bounds[1:])}
	}
	regions := []watermark.Span{
		{Span: makeSpan("ab")}, {Span: makeSpan("bc"), Timestamp: 3}, {Span: makeSpan("ce"), Timestamp: 2}, {Span: makeSpan("fg")},
	}
	var requests []*backuppb.WorkRequest
	for _, bounds := range []string{"ac", "cd", "de", "fg"} {
		requests = append(requests, &backuppb.WorkRequest{WriteBase: &backuppb.Run{Span: pb.NewSpan(makeSpan(bounds))}})
	}
	expected := []*backuppb.WorkRequest{requests[3], requests[1], requests[2], requests[0]}
	sortByBaseAge(requests, regions)
	require.Equal(t, expected, requests)
}
