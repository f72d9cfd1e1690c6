package keyspan

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// listKeys returns every key of up to maxLength bytes over a small alphabet with both extremes.
func listKeys(maxLength int) [][]byte {
	keys := [][]byte{{}}
	for index := 0; len(keys[index]) < maxLength; index++ {
		for _, last := range []byte{0, 1, 0xff} {
			keys = append(keys, append(bytes.Clone(keys[index]), last))
		}
	}
	return keys
}

func TestPrefixAndKeySpansHoldExactlyTheirKeys(t *testing.T) {
	for _, prefix := range listKeys(2) {
		for _, key := range listKeys(3) {
			require.Equal(t, bytes.HasPrefix(key, prefix), FromPrefix(prefix).ContainsKey(key), "prefix %q, key %q", prefix, key)
			require.Equal(t, bytes.Equal(key, prefix), FromKey(prefix).ContainsKey(key), "prefix %q, key %q", prefix, key)
		}
	}
}

func TestSpanRelationsMatchTheirKeys(t *testing.T) {
	var spans []Span
	for _, start := range listKeys(1) {
		for _, end := range listKeys(1) {
			if span := (Span{start, end}); !span.IsEmpty() {
				spans = append(spans, span)
			}
		}
	}
	for _, left := range spans {
		for _, right := range spans {
			overlaps, contains := false, true
			for _, key := range listKeys(2) {
				isShared := left.ContainsKey(key) && right.ContainsKey(key)
				overlaps, contains = overlaps || isShared, contains && isShared == right.ContainsKey(key)
				require.Equal(t, isShared, left.Intersect(right).ContainsKey(key), "%s and %s at %q", left, right, key)
			}
			require.Equal(t, overlaps, left.Overlaps(right), "%s and %s", left, right)
			require.Equal(t, contains, left.ContainsSpan(right), "%s and %s", left, right)
		}
	}
}
