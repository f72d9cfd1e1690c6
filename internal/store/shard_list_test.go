package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Shard 2 has applied a merge, but not the later split whose children 4 and 6 came by snapshots.
func TestOverlapsIncludeALaggingParentBehindItsChildren(t *testing.T) {
	makeShard := func(id identity.ShardID, start, end string) *localShard {
		return &localShard{id: id, span: keyspan.Span{Start: []byte(start), End: []byte(end)}}
	}
	store := &Store{dataShards: shardList{makeShard(2, "", "t"), makeShard(4, "c", "e"), makeShard(6, "g", "i"), makeShard(3, "t", "")}}
	for bounds, expected := range map[[2]string][]identity.ShardID{
		{"a", "c"}: {2}, {"e", "g"}: {2}, {"i", "t"}: {2}, {"d", "h"}: {2, 4, 6}, {"t", ""}: {3},
	} {
		var actual []identity.ShardID
		for _, local := range store.listOverlaps(&pb.ShardDescriptor{Id: 9, Start: []byte(bounds[0]), End: []byte(bounds[1])}) {
			actual = append(actual, local.id)
		}
		require.Equal(t, expected, actual, "span %q", bounds)
	}
}
