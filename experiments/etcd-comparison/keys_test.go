package main

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/client"
)

func TestEncodingReversesTheOrderAndKeepsSpans(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xfe, 0xff}), 1, 4)
	rapid.Check(t, func(t *rapid.T) {
		key, span := keys.Draw(t, "key"), client.NewSpan(keys.Draw(t, "start"), keys.Draw(t, "end"))
		encoded := encodeKey(key)
		require.Equal(t, key, decodeKey([]byte(encoded)))
		require.Equal(t, bytes.Compare(key, span.End) < 0, encoded > encodeKey(span.End))
		start, end := encodeSpan(span)
		require.Equal(t, bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0, start <= encoded && encoded < end)
	})
}
