package lsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// Most blocks are clean, and the others have one reason each not to be copied, at any position.
func TestCompactionThatCopiesBlocksKeepsExactlyTheNeededVersions(t *testing.T) {
	const keyCount, gcThreshold = 3000, 55
	makeKey := func(index int) string { return fmt.Sprintf("key%05d", index) }
	for seed := range uint64(30) {
		shard, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var entries []table.Entry
		addEntry := func(index int, timestamp hlc.Timestamp, isDelete bool) {
			entry := table.Entry{Key: []byte(makeKey(index)), Timestamp: timestamp, IsDelete: isDelete}
			if !isDelete {
				entry.Value = bytes.Repeat([]byte{byte(index)}, random.IntN(1200))
			}
			entries = append(entries, entry)
			shard.addEntry(&entry)
		}
		for _, timestamps := range [][]hlc.Timestamp{{10, 20, 30, 60, 70}, {15, 40, 80}} {
			for index := range keyCount {
				for _, timestamp := range timestamps {
					if timestamp == 10 || random.IntN(150) == 0 {
						addEntry(index, timestamp, timestamp != 10 && random.IntN(3) == 0)
					}
				}
			}
			shard.publishCheckpoint(0)
		}
		cutoffs := map[string]hlc.Timestamp{}
		for range 20 {
			index := random.IntN(keyCount)
			cutoffs[makeKey(index)] = 25
			shard.deleteRange(makeKey(index), makeKey(index+1), 25)
		}
		shard.publishCheckpoint(gcThreshold)
		span := makeSpan("", makeKey(keyCount/2+random.IntN(keyCount/2)))
		shard.splitAt(string(span.End), gcThreshold)
		shard.compactTables()
		require.Greater(t, shard.engine.GetStats().CopiedBlockCount, int64(20))

		slices.SortFunc(entries, func(left, right table.Entry) int { return left.Compare(&right) })
		var expected, actual []string
		for index, entry := range entries {
			isShadowed := index > 0 && bytes.Equal(entries[index-1].Key, entry.Key) && entries[index-1].Timestamp <= gcThreshold
			isGarbage := isShadowed || entry.IsDelete || tombstone.CoversVersion(cutoffs[string(entry.Key)], entry.Timestamp)
			if span.ContainsKey(entry.Key) && (entry.Timestamp > gcThreshold || !isGarbage) {
				expected = append(expected, string(entry.AppendRecord(nil)))
			}
		}
		shard.restartEngine()
		output := shard.peekView().tables[0].file.Table
		var cursor, getCursor table.Cursor
		cursor.Open(output, keyspan.Span{}, table.ModeForward)
		for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
			actual = append(actual, string(entry.AppendRecord(nil)))
			getCursor.Open(output, keyspan.FromKey(entry.Key), table.ModeGet)
			require.NotNil(t, getCursor.Next(), "the index or filter of seed %d lacks %s", seed, entry.Key)
			getCursor.Close()
		}
		require.NoError(t, cursor.GetError())
		require.True(t, slices.Equal(expected, actual), "seed %d: %d entries, expected %d", seed, len(actual), len(expected))
		require.EqualValues(t, len(expected), output.EntryCount)
	}
}
