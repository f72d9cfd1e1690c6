package fenwick

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const tombstoneCount, keyCount = 100_000, 250_000

// buildIndexes returns both indexes of short tombstones at random keys, which is this one's worst case.
func buildIndexes() (keys [][]byte, fenwick *Index, levels *tombstone.Index) {
	for row := range keyCount + 10 {
		keys = append(keys, fmt.Appendf(nil, "tenant/000042/channel/%04d/message/%010d", row/1000, row))
	}
	random, batch := rand.New(rand.NewPCG(1, 2)), make([]Tombstone, tombstoneCount)
	for position := range batch {
		start, cutoff := random.IntN(keyCount), hlc.Timestamp(position+1)
		batch[position] = Tombstone{Span: keyspan.Span{Start: keys[start], End: keys[start+1+random.IntN(10)]}, Cutoff: cutoff, Commit: cutoff + 1}
	}
	return keys, fenwick.Insert(batch), levels.Insert(batch)
}

func TestIndexesAgree(t *testing.T) {
	keys, fenwick, levels := buildIndexes()
	for _, readTimestamp := range []hlc.Timestamp{1, 777, tombstoneCount / 3, hlc.MaxTimestamp} {
		actualCursor, expectedCursor := fenwick.NewCursor(readTimestamp), levels.NewCursor(readTimestamp)
		for _, key := range keys {
			if actual, expected := actualCursor.Seek(key), expectedCursor.Seek(key); actual != expected {
				t.Fatalf("cutoff of %s at %d is %d, expected %d", key, readTimestamp, actual, expected)
			}
		}
	}
}

func BenchmarkHistoricalSeek(b *testing.B) {
	keys, fenwick, levels := buildIndexes()
	b.Run("fenwick", func(b *testing.B) {
		for b.Loop() {
			cursor := fenwick.NewCursor(rand.N[hlc.Timestamp](tombstoneCount))
			cursor.Seek(keys[rand.N(keyCount)])
		}
	})
	b.Run("levels", func(b *testing.B) {
		for b.Loop() {
			cursor := levels.NewCursor(rand.N[hlc.Timestamp](tombstoneCount))
			cursor.Seek(keys[rand.N(keyCount)])
		}
	})
}
