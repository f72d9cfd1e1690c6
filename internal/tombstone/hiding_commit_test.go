package tombstone

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// numberedVersions holds the timestamp of one version for each key of makeNumberedKey.
type numberedVersions []hlc.Timestamp

func makeNumberedKey(number int) []byte { return fmt.Appendf(nil, "%04d", number) }

func TestHidingCursorFindsFirstCoveringCommit(t *testing.T) {
	const versionCount, maxTimestamp = 300, 5000
	for seed := range uint64(8) {
		random, versions := rand.New(rand.NewPCG(seed, 0)), make(numberedVersions, versionCount)
		for position := range versions {
			versions[position] = hlc.Timestamp(1 + random.IntN(maxTimestamp))
		}
		var index *Index
		expected := slices.Repeat([]hlc.Timestamp{hlc.MaxTimestamp}, versionCount)
		for range 40 {
			for range 25 {
				start, cutoff := random.IntN(versionCount), hlc.Timestamp(1+random.IntN(maxTimestamp))
				end, commit := start+1+random.IntN(versionCount-start)>>(seed%4), cutoff+hlc.Timestamp(1+random.IntN(100))
				span := keyspan.Span{Start: makeNumberedKey(start), End: makeNumberedKey(end)}
				index = index.Insert([]Tombstone{{Span: span, Cutoff: cutoff, Commit: commit}})
				for position := start; position < end; position++ {
					if versions[position] <= cutoff {
						expected[position] = min(expected[position], commit)
					}
				}
			}
			cursor := index.NewHidingCursor(0)
			for position, version := range versions {
				require.Equal(t, expected[position], cursor.FindHidingCommit(makeNumberedKey(position), version, version))
			}
		}
	}
}
