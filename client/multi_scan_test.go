package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
)

func TestMultiScanEqualsSeparateScans(t *testing.T) {
	db, keys := dialUntilCleanup(t), makeKeys("m/", 600)
	putKeys(t, db, keys, []byte("value"))
	// There are more spans than a node reads at once. They overlap, cross shards, and are not in order.
	spans := []client.Span{client.NewPrefixSpan([]byte("m/")), client.NewPrefixSpan([]byte("absent/"))}
	for index := len(keys) - 5; index >= 0; index -= 2 {
		spans = append(spans, client.Span{Start: keys[index], End: keys[index+1+index%4]})
	}
	for _, options := range []client.MultiScanOptions{{Limit: 2}, {Limit: 300, Reverse: true, KeysOnly: true}, {Limit: 3, Unordered: true}} {
		pages, err := db.MultiScan(t.Context(), spans, options)
		require.NoError(t, err)
		require.Len(t, pages, len(spans))
		for index, page := range pages {
			require.True(t, options.Unordered || page.ReadTimestamp == pages[0].ReadTimestamp)
			expected, err := db.ScanPage(t.Context(), spans[index], client.ScanOptions{
				Timestamp: page.ReadTimestamp, Limit: options.Limit, Reverse: options.Reverse, KeysOnly: options.KeysOnly,
			})
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected.Rows, page.Rows, func(left, right client.Row) bool {
				return string(left.Key) == string(right.Key) && string(left.Value) == string(right.Value) && left.Timestamp == right.Timestamp
			}), "span %d with %+v", index, options)
			require.Equal(t, expected.HasMore, page.HasMore)
		}
		require.Len(t, pages[0].Rows, options.Limit)
	}
}

func TestMultiScanRefusesTooManyRowsAndBytes(t *testing.T) {
	db, key := dialUntilCleanup(t), []byte("large/1")
	putKeys(t, db, [][]byte{key}, make([]byte, 1<<20))
	spans := slices.Repeat([]client.Span{client.NewPrefixSpan([]byte("large/"))}, 20)
	for limit, expected := range map[int]string{0: "limit is 0", 5001: "expected 1 to 5000 for 20 spans", 1: "request fewer spans"} {
		_, err := db.MultiScan(t.Context(), spans, client.MultiScanOptions{Limit: limit})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
	pages, err := db.MultiScan(t.Context(), spans[:15], client.MultiScanOptions{Limit: 1}) // The refused call holds no memory.
	require.NoError(t, err)
	require.Len(t, pages[14].Rows[0].Value, 1<<20)
}

// The remaining spans have as many bytes as the rows, which alone would fit.
func TestMultiScanCountsItsRemainingSpans(t *testing.T) {
	db, prefix := dialUntilCleanup(t), "long/"+strings.Repeat("k", 8000)
	putKeys(t, db, makeKeys(prefix, 2), make([]byte, 8000))
	spans := slices.Repeat([]client.Span{client.NewPrefixSpan([]byte(prefix))}, 600)
	_, err := db.MultiScan(t.Context(), spans, client.MultiScanOptions{Limit: 1})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "request fewer spans")
}

func TestUnorderedMultiGetHasEveryAcknowledgedWrite(t *testing.T) {
	db, keys := dialUntilCleanup(t), makeKeys("m/", 100)
	for _, value := range []string{"first", "second"} {
		commitTimestamp := putKeys(t, db, keys[1:], []byte(value))
		results, err := db.MultiGet(t.Context(), keys, client.MultiGetOptions{Unordered: true})
		require.NoError(t, err)
		require.False(t, results[0].Found)
		for _, result := range results[1:] {
			require.Equal(t, value, string(result.Row.Value))
			require.GreaterOrEqual(t, result.ReadTimestamp, commitTimestamp)
		}
	}
}
