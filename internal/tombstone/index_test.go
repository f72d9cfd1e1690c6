package tombstone

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const maxTestTimestamp = 40

// keyGenerator draws keys that are prefixes of each other, end in zeros and share long prefixes.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	prefix := rapid.SampledFrom([]string{"", "", "tenant/0001/channel/", "tenant/0001/channel/00000000/", "tenant/0002"}).Draw(t, "prefix")
	return append([]byte(prefix), rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), 0, 3).Draw(t, "suffix")...)
})

var spanGenerator = rapid.Custom(func(t *rapid.T) keyspan.Span {
	span := keyspan.Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
	if span.IsEmpty() {
		span.Start, span.End = span.End, span.Start
	}
	return span
})

var tombstoneGenerator = rapid.Custom(func(t *rapid.T) Tombstone {
	commit := rapid.Uint64Range(2, maxTestTimestamp).Draw(t, "commit")
	return Tombstone{
		ID:   RequestID{ClientID: 1, Sequence: rapid.Uint64Range(1, 3).Draw(t, "sequence")},
		Span: spanGenerator.Draw(t, "span"), RuleVersion: CurrentRuleVersion,
		Commit: hlc.Timestamp(commit), Cutoff: hlc.Timestamp(rapid.Uint64Range(1, commit-1).Draw(t, "cutoff")),
	}
})

func drawTombstones(t *rapid.T) []Tombstone {
	count := rapid.IntRange(0, 300).Draw(t, "count")
	return rapid.SliceOfN(tombstoneGenerator, count, count).Draw(t, "tombstones")
}

func drawTimestamp(t *rapid.T) hlc.Timestamp {
	return hlc.Timestamp(rapid.Uint64Range(0, maxTestTimestamp+10).Draw(t, "readTimestamp"))
}

// findCutoffLinear is the rule, evaluated without an index.
func findCutoffLinear(tombstones []Tombstone, key []byte, readTimestamp hlc.Timestamp) (cutoff hlc.Timestamp) {
	for _, tombstone := range tombstones {
		if tombstone.Commit <= readTimestamp && tombstone.Span.ContainsKey(key) {
			cutoff = max(cutoff, tombstone.Cutoff)
		}
	}
	return cutoff
}

// listDistinguishingKeys returns a key of every interval into which the tombstones divide span.
func listDistinguishingKeys(tombstones []Tombstone, span keyspan.Span) [][]byte {
	keys := [][]byte{span.Start}
	for _, tombstone := range tombstones {
		keys = append(keys, tombstone.Span.Start, tombstone.Span.End)
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return !span.ContainsKey(key) })
	slices.SortFunc(keys, slices.Compare)
	return slices.CompactFunc(keys, slices.Equal)
}

func requireMatchesRule(t *rapid.T, index *Index, tombstones []Tombstone) {
	readTimestamp := drawTimestamp(t)
	cursor := index.NewCursor(readTimestamp)
	ascending := listDistinguishingKeys(tombstones, keyspan.Span{})
	descending := slices.Clone(ascending)
	slices.Reverse(descending)
	for _, key := range slices.Concat(ascending, descending, rapid.SliceOfN(keyGenerator, 20, 20).Draw(t, "keys")) {
		require.Equal(t, findCutoffLinear(tombstones, key, readTimestamp), cursor.Seek(key), "cutoff of %q", key)
	}
	for _, key := range rapid.SliceOfN(keyGenerator, 5, 5).Draw(t, "intervalKeys") {
		cutoff := cursor.Seek(key)
		require.True(t, cursor.GetInterval().ContainsKey(key), "%q is outside %s", key, cursor.GetInterval())
		for _, other := range listDistinguishingKeys(tombstones, cursor.GetInterval()) {
			require.Equal(t, cutoff, findCutoffLinear(tombstones, other, readTimestamp), "%q in %s", other, cursor.GetInterval())
		}
	}
	if span := spanGenerator.Draw(t, "minimumSpan"); !span.IsEmpty() {
		expected := hlc.MaxTimestamp
		for _, key := range listDistinguishingKeys(tombstones, span) {
			expected = min(expected, findCutoffLinear(tombstones, key, readTimestamp))
		}
		require.Equal(t, expected, index.GetMinCutoff(span, readTimestamp), "minimum over %s", span)
	}
}

// insertInBatches returns the index after each batch, with the number of tombstones that it holds.
func insertInBatches(t *rapid.T, tombstones []Tombstone) (indexes []*Index, counts []int) {
	indexes, counts = []*Index{nil}, []int{0}
	for count := 0; count < len(tombstones); {
		end := min(len(tombstones), count+rapid.IntRange(1, 60).Draw(t, "batchLength"))
		indexes, counts = append(indexes, indexes[len(indexes)-1].Insert(tombstones[count:end])), append(counts, end)
		count = end
	}
	return indexes, counts
}

func TestEveryVersionOfTheIndexMatchesTheRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tombstones := drawTombstones(t)
		if rapid.Bool().Draw(t, "isInCommitOrder") {
			slices.SortFunc(tombstones, func(first, second Tombstone) int { return compareTombstones(&first, &second) })
		}
		indexes, counts := insertInBatches(t, tombstones)
		earlier := rapid.IntRange(0, len(indexes)-1).Draw(t, "earlier")
		requireMatchesRule(t, indexes[earlier], tombstones[:counts[earlier]])
		requireMatchesRule(t, indexes[len(indexes)-1], tombstones)
	})
}

func TestOrderAndRepetitionDoNotMatter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tombstones := drawTombstones(t)
		indexes, _ := insertInBatches(t, rapid.Permutation(slices.Concat(tombstones, tombstones)).Draw(t, "shuffled"))
		expected := AppendEncoded(nil, slices.Collect(new(Index).Insert(tombstones).All()))
		require.Equal(t, expected, AppendEncoded(nil, slices.Collect(indexes[len(indexes)-1].All())))
		requireMatchesRule(t, indexes[len(indexes)-1], tombstones)
	})
}

func TestFilterKeepsTheSelectedTombstones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tombstones, threshold := drawTombstones(t), drawTimestamp(t)
		isKept := func(tombstone Tombstone) bool { return tombstone.Commit > threshold || tombstone.Cutoff%2 == 0 }
		actual := new(Index).Insert(tombstones).Filter(isKept)
		expected := slices.DeleteFunc(tombstones, func(tombstone Tombstone) bool { return !isKept(tombstone) })
		require.Equal(t, new(Index).Insert(expected).GetCount(), actual.GetCount())
		requireMatchesRule(t, actual, expected)
	})
}

func TestDeferredMergeKeepsConcurrentInserts(t *testing.T) {
	tombstones := generateTombstones("shuffled-cutoffs", 40_000)
	base := new(Index).Insert(tombstones[:20_000]).Insert(tombstones[20_000:29_000])
	require.True(t, base.HasDeferredMerge())
	adopt := base.MergeDeferred()
	// The larger insert does the merge itself, so the background result is outdated.
	for _, count := range []int{29_100, 40_000} {
		index := adopt(base.Insert(tombstones[29_000:count]))
		require.False(t, index.HasDeferredMerge())
		require.Equal(t, tombstones[:count], slices.Collect(index.All()))
		for _, checked := range []*Index{base, index} {
			cursor := checked.NewCursor(firstCommit + 25_000)
			for row := 0; row < benchmarkRowCount; row += 997 {
				require.Equal(t, findCutoffLinear(tombstones, makeRowKey(row), firstCommit+25_000), cursor.Seek(makeRowKey(row)))
			}
		}
	}
}

func TestClipKeepsOnlyTheSpan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tombstones, span := drawTombstones(t), spanGenerator.Draw(t, "span")
		clipped := new(Index).Insert(tombstones).Clip(span)
		for index := range tombstones {
			tombstones[index].Span = tombstones[index].Span.Intersect(span)
		}
		requireMatchesRule(t, clipped, tombstones)
	})
}

func TestVersionAtTheCutoffIsCovered(t *testing.T) {
	require.True(t, CoversVersion(10, 9))
	require.True(t, CoversVersion(10, 10))
	require.False(t, CoversVersion(10, 11))
}

func TestSeekDoesNotAllocate(t *testing.T) {
	index := new(Index).Insert(generateTombstones("random", 1000))
	key := makeRowKey(777)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		cursor := index.NewCursor(firstCommit + 700)
		cursor.Seek(key)
	}))
}

// The property tests have few distinct keys. This one reaches every tier and four levels.
func TestLargeIndexMatchesTheRuleInLinearMemory(t *testing.T) {
	const count = 9000
	for _, shape := range overlapShapes {
		tombstones, random := generateTombstones(shape, count), rand.New(rand.NewPCG(5, 6))
		index := new(Index).Insert(tombstones[:8300]).Insert(tombstones[8300:8900]).Insert(tombstones[8900:8990]).Insert(tombstones[8990:])
		updateCount := 0
		for _, level := range index.levels[:4] {
			for _, node := range slices.Concat(level.tree.tiers...) {
				updateCount += len(node.updates)
			}
		}
		require.LessOrEqual(t, updateCount, 5*count, shape)
		for range 40 {
			readTimestamp := firstCommit + hlc.Timestamp(random.IntN(count*5/4))
			cursor, row := index.NewCursor(readTimestamp), random.IntN(benchmarkRowCount)
			unpositioned := cursor
			for range 50 {
				row = max(0, row+random.IntN(200)-100)
				key := makeRowKey(row)
				expected := findCutoffLinear(tombstones, key, readTimestamp)
				require.Equal(t, expected, cursor.Seek(key), "%s: row %d at %d", shape, row, readTimestamp)
				require.True(t, cursor.IsCovered(key, expected))
				require.False(t, cursor.IsCovered(key, expected+1))
				require.Equal(t, expected != 0, unpositioned.IsCovered(key, max(expected, 1)))
				require.False(t, unpositioned.IsCovered(key, expected+1))
				restricted := index.NewCursor(readTimestamp)
				restricted.Restrict(keyspan.Span{Start: makeRowKey(max(0, row-random.IntN(2000))), End: makeRowKey(row + 1)}, expected+hlc.Timestamp(random.IntN(2*count)))
				require.True(t, restricted.IsCovered(key, expected))
			}
		}
	}
}
