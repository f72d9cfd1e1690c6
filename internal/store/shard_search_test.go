package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestShardSearchMatchesTheComparisonOfKeys(t *testing.T) {
	pieces := rapid.SampledFrom([][]byte{{0}, {1}, {255}, []byte("seven b")})
	keys := rapid.Map(rapid.SliceOfN(pieces, 0, 5), func(parts [][]byte) []byte { return bytes.Join(parts, nil) })
	var search shardSearch
	rapid.Check(t, func(t *rapid.T) {
		var shards shardList
		for _, start := range slices.SortedFunc(slices.Values(rapid.SliceOfN(keys, 0, 12).Draw(t, "starts")), bytes.Compare) {
			shards = append(shards, &localShard{span: keyspan.Span{Start: start, End: keys.Draw(t, "end")}})
		}
		for _, key := range rapid.SliceOfN(keys, 100, 100).Draw(t, "keys") {
			require.Same(t, shards.findShard(key), search.findShard(shards, key))
		}
	})
}
