package rowblock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzVisitRecords(f *testing.F) {
	block := AppendRecord(nil, &Record{Key: []byte("a"), Value: []byte("b"), Origin: 1, Commit: 2})
	require.Equal(f, "\x01\x00\x01\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00\x80\x01\x00\x00\x00\x00\x00\x00\x00ab", string(block))
	f.Add(AppendRecord(block, &Record{Kind: Delete, Key: []byte("a"), Origin: 3, Commit: 3}))
	f.Fuzz(func(t *testing.T, block []byte) {
		_ = VisitRecords(block, func(expected *Record) {
			require.NoError(t, VisitRecords(AppendRecord(nil, expected), func(actual *Record) { require.Equal(t, expected, actual) }))
		})
	})
}
