package tidemarkpb

import "github.com/wilvane/tidemark/internal/keyspan"

// NewSpans applies NewSpan to each span.
func NewSpans(spans []keyspan.Span) (messages []*Span) {
	for _, span := range spans {
		messages = append(messages, NewSpan(span))
	}
	return messages
}

// ConvertSpans reverses NewSpans.
func ConvertSpans(messages []*Span) (spans []keyspan.Span) {
	for _, message := range messages {
		spans = append(spans, message.GetKeySpan())
	}
	return spans
}
