package tombstone

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// loadedVersions holds one version for each key of makeNumberedKey.
type loadedVersions []struct{ origin, commit hlc.Timestamp }

func (versions loadedVersions) getVersion(position int) (key []byte, origin, commit hlc.Timestamp) {
	return makeNumberedKey(position), versions[position].origin, versions[position].commit
}

func TestOnlyLaterTombstonesHideLoadedVersions(t *testing.T) {
	const versionCount, maxTimestamp = 300, 400
	for seed := range uint64(8) {
		random, versions := rand.New(rand.NewPCG(seed, 0)), make(loadedVersions, versionCount)
		drawTimestamp := func(highest hlc.Timestamp) hlc.Timestamp { return hlc.Timestamp(1 + random.IntN(int(highest))) }
		for position := range versions {
			versions[position].commit = drawTimestamp(maxTimestamp)
			versions[position].origin = drawTimestamp(versions[position].commit)
		}
		var index *Index
		hiddenFrom := slices.Repeat([]hlc.Timestamp{hlc.MaxTimestamp}, versionCount)
		for range 30 {
			for range 25 {
				start, cutoff := random.IntN(versionCount), drawTimestamp(maxTimestamp)
				end, commit := start+1+random.IntN(versionCount-start)>>seed, cutoff+drawTimestamp(maxTimestamp+1-cutoff)
				span := keyspan.Span{Start: makeNumberedKey(start), End: makeNumberedKey(end)}
				index = index.Insert([]Tombstone{{Span: span, Cutoff: cutoff, Commit: commit}})
				for position := start; position < end; position++ {
					if versions[position].origin <= cutoff && versions[position].commit < commit {
						hiddenFrom[position] = min(hiddenFrom[position], commit)
					}
				}
			}
			readTimestamp := drawTimestamp(maxTimestamp + 1)
			cursor, hiding := index.NewCursor(readTimestamp), index.NewHidingCursor(0)
			for position, expected := range hiddenFrom {
				key, origin, commit := versions.getVersion(position)
				require.Equal(t, expected, hiding.FindHidingCommit(key, origin, commit))
				if expected > readTimestamp {
					expected = 0
				}
				require.Equal(t, expected != 0, cursor.IsHidden(key, origin, commit))
				require.Equal(t, expected, index.FindHidingCommit(key, origin, commit, readTimestamp))
			}
			checkOverlapping(t, index, random, drawTimestamp(readTimestamp), readTimestamp)
		}
	}
}

func checkOverlapping(t *testing.T, index *Index, random *rand.Rand, committedAfter, readTimestamp hlc.Timestamp) {
	start, end := makeNumberedKey(random.IntN(300)), makeNumberedKey(random.IntN(300))
	for _, span := range []keyspan.Span{{Start: start, End: end}, {Start: start}, {End: end}} {
		var expected []Tombstone
		for candidate := range index.All() {
			if !candidate.Span.Intersect(span).IsEmpty() && committedAfter < candidate.Commit && candidate.Commit <= readTimestamp {
				expected = append(expected, candidate)
			}
		}
		actual := index.ListOverlapping(span, committedAfter, readTimestamp)
		slices.SortFunc(actual, func(left, right Tombstone) int { return compareTombstones(&left, &right) })
		require.Equal(t, expected, actual)
	}
}
