package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// The predecessor may have committed a write at any timestamp above the result, even below later entries that the successor keeps.
func TestDataShardIsResolvedBelowEachWriteThatThePredecessorMayHaveCommitted(t *testing.T) {
	id := &pb.RequestId{Sequence: 1}
	local := &pb.WriteRequest{Id: id, Mutations: []*pb.Mutation{{Key: []byte("a")}}}
	verified := &pb.WriteRequest{Id: id, Mutations: local.Mutations, Preconditions: []*pb.Precondition{{Key: []byte("x")}}}
	prepare := &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: local}}}
	resolve := &shardpb.Command{Kind: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Id: id, CommitTimestamp: 250}}}
	makeMergeStep := func(step *shardpb.MergeStep) *shardpb.Command {
		return &shardpb.Command{Kind: &shardpb.Command_MergeStep{MergeStep: step}}
	}
	finishMerge := makeMergeStep(&shardpb.MergeStep{
		Kind: shardpb.MergeStep_KIND_FINISH, Source: &pb.ShardDescriptor{Start: []byte("m")},
		SourceMetadata: shardpb.MustMarshal(&shardpb.Metadata{
			FormatVersion: 1, ClusterVersion: version.LatestClusterVersion, Merge: &shardpb.Merge{FreezeTimestamp: 150},
		}),
	})
	for name, test := range map[string]struct {
		// The entries have the timestamps 200, 300 and 400. The last is not committed.
		commands [3]*shardpb.Command
		expected uint64
	}{
		"local write":            {[3]*shardpb.Command{{Kind: &shardpb.Command_Write{Write: local}}}, 300},
		"remote precondition":    {[3]*shardpb.Command{{Kind: &shardpb.Command_Write{Write: verified}}}, 100},
		"prepared part":          {[3]*shardpb.Command{prepare}, 100},
		"committed resolution":   {[3]*shardpb.Command{prepare, resolve}, 300},
		"uncommitted resolution": {[3]*shardpb.Command{prepare, nil, resolve}, 100},
		"frozen source":          {[3]*shardpb.Command{makeMergeStep(&shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_FREEZE})}, 200},
		"committed merge":        {[3]*shardpb.Command{finishMerge}, 300},
		"uncommitted merge":      {[3]*shardpb.Command{nil, nil, finishMerge}, 150},
	} {
		descriptor := &pb.ShardDescriptor{Id: 2, End: []byte("m")}
		tracker := newPurgeTracker(&shard.State{Descriptor: descriptor, HighestTimestamp: 100})
		for index, command := range test.commands {
			var commands []*shardpb.Command
			if command != nil {
				commands = append(commands, command)
			}
			tracker.observeEntry(commands, uint64(200+100*index), index < 2)
		}
		planned := &recoverypb.ShardPlan{Shard: descriptor}
		recordSystemWrites(new(Plan), []*source{{plan: planned, contents: tracker.getContents()}})
		assert.Equal(t, test.expected, planned.ResolvedThrough, name)
	}
}

// The checkpoint follows the Finish of the purge, and precedes a retry that a new leader has logged before it applied that Finish.
func TestRetryOfAFinishedPurgeIsNotUnresolved(t *testing.T) {
	retry := &pb.WriteRequest{
		Id: &pb.RequestId{Sequence: 1}, RangeDeletes: []*pb.Span{{Start: []byte("a"), End: []byte("b")}},
		Preconditions: []*pb.Precondition{{Key: []byte("c")}, {Key: []byte("x")}},
	}
	for _, hasResult := range []bool{false, true} {
		tracker := newPurgeTracker(&shard.State{Descriptor: &pb.ShardDescriptor{Id: 2, End: []byte("m")}, HighestTimestamp: 100})
		tracker.hasResult = func(*pb.WriteRequest) bool { return hasResult }
		tracker.observeEntry([]*shardpb.Command{{Kind: &shardpb.Command_Write{Write: retry}}}, 200, true)
		contents := tracker.getContents()
		assert.Equal(t, hasResult, len(contents.PreparedPurges) == 0)
		assert.Equal(t, hasResult, contents.ResolvedTimestamp == 200)
	}
}
