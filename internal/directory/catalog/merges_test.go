package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// Shard 3 is merged into shard 2 at generation 3, and shard 2 then splits off shard 4.
func TestCopyThatSkipsAMergeKnowsThatItMayKeepTheSource(t *testing.T) {
	records := New()
	for index, step := range []struct {
		descriptor *pb.ShardDescriptor
		expected   bool
	}{
		{&pb.ShardDescriptor{Id: 2, End: []byte("purged"), Generation: 2}, false},
		{&pb.ShardDescriptor{Id: 3, Start: []byte("purged"), Generation: 2}, false},
		{&pb.ShardDescriptor{Id: 2, End: []byte("k"), Generation: 4, MergeGeneration: 3}, true},
		{&pb.ShardDescriptor{Id: 4, Start: []byte("k"), Generation: 4, MergeGeneration: 3}, false},
	} {
		records.Put(&directorypb.Record{Sequence: uint64(index + 1), Shard: step.descriptor})
		require.Equal(t, step.expected, records.MayKeepReplacedShard(), "step %d", index)
	}
	require.Nil(t, records.GetShard(3))
}
