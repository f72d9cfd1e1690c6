package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestRecoveryGivesUpOnlyThePreparedAndLaterPurges(t *testing.T) {
	const keptCommit = 1000
	preparedID, otherID := &pb.RequestId{Sequence: 1}, &pb.RequestId{Sequence: 2}
	part := &pb.WriteRequest{Id: preparedID, RangeDeletes: []*pb.Span{{Start: []byte("n")}}}
	prepare := &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: part}}}
	decide := &shardpb.Command{Kind: &shardpb.Command_Decide{Decide: &shardpb.Decide{Id: preparedID, Commit: true}}}
	resolve := &shardpb.Command{Kind: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Id: preparedID, CommitTimestamp: 500}}}
	makeSource := func(descriptor *pb.ShardDescriptor, commands []*shardpb.Command) *source {
		tracker := newPurgeTracker(&shard.State{Descriptor: descriptor})
		tracker.observeEntry(commands, keptCommit, true)
		return &source{plan: &recoverypb.ShardPlan{Shard: descriptor}, contents: tracker.getContents()}
	}
	for name, test := range map[string]struct {
		home, participant []*shardpb.Command
		isGivenUp         bool
	}{
		"the decision is lost":  {participant: []*shardpb.Command{prepare}, isGivenUp: true},
		"the home will resolve": {home: []*shardpb.Command{decide}, participant: []*shardpb.Command{prepare}},
		"the part is resolved":  {participant: []*shardpb.Command{prepare, resolve}},
	} {
		home := makeSource(&pb.ShardDescriptor{Id: 2, End: []byte("m")}, test.home)
		participant := makeSource(&pb.ShardDescriptor{Id: 3, Start: []byte("m")}, test.participant)
		recordKeptPurges([]*source{home, participant})
		history := History{{StartTimestamp: 2 * keptCommit, Shards: []*recoverypb.ShardPlan{{Shard: &pb.ShardDescriptor{Id: 1}}, home.plan, participant.plan}}}
		isGivenUp := func(id *pb.RequestId, commit uint64) bool {
			return history.FindGivingUp(&pb.Purge{Id: "0-" + getIDSuffix(id), CommitTimestamp: commit, Spans: part.RangeDeletes}) != nil
		}
		require.Equal(t, test.isGivenUp, isGivenUp(preparedID, 500), name)
		require.False(t, isGivenUp(otherID, keptCommit), name)
		require.True(t, isGivenUp(otherID, keptCommit+1), name)
	}
}
