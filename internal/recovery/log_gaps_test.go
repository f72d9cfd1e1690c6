package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestRecoveryGivesUpThePurgesInAnUnappliedLogGap(t *testing.T) {
	start := uint64(hlc.MinValidTimestamp.Add(time.Hour))
	resolvedID, abortedID, otherID := &pb.RequestId{Sequence: 1}, &pb.RequestId{Sequence: 2}, &pb.RequestId{Sequence: 3}
	spans, descriptor := []*pb.Span{{Start: []byte("n")}}, &pb.ShardDescriptor{Id: 2}
	makePrepare := func(id *pb.RequestId) *shardpb.Command {
		return &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: &pb.WriteRequest{Id: id, RangeDeletes: spans}}}}
	}
	makeResolve := func(id *pb.RequestId, commit uint64) *shardpb.Command {
		return &shardpb.Command{Kind: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Id: id, CommitTimestamp: commit}}}
	}
	rejoin := &shardpb.Command{Kind: &shardpb.Command_Rejoin{Rejoin: new(shardpb.Rejoin)}}
	tracker := newPurgeTracker(&shard.State{Descriptor: descriptor})
	tracker.observeEntry([]*shardpb.Command{makePrepare(resolvedID), makePrepare(abortedID)}, start-100, true)
	tracker.observeEntry(nil, start-2, true)
	tracker.observeEntry([]*shardpb.Command{rejoin}, start-1, true)
	tracker.observeEntry([]*shardpb.Command{rejoin}, start, true)
	tracker.observeEntry([]*shardpb.Command{makeResolve(resolvedID, start+50), makeResolve(abortedID, 0)}, start+101, true)
	tracker.observeEntry(nil, start+200, true)
	contents := tracker.getContents()
	history := History{{StartTimestamp: start + 300, Shards: []*recoverypb.ShardPlan{
		{Shard: &pb.ShardDescriptor{Id: 1}}, {Shard: descriptor, KeptThrough: contents.CommittedTimestamp, LogGaps: contents.LogGaps},
	}}}
	for name, test := range map[string]struct {
		id        *pb.RequestId
		commit    uint64
		isGivenUp bool
	}{
		"before the gap":                {otherID, start - 2, false},
		"in the gap":                    {otherID, start + 50, true},
		"the first entry after the gap": {otherID, start + 100, false},
		"resolved after the gap":        {resolvedID, start + 50, false},
		"its resolution was in the gap": {abortedID, start - 50, true},
	} {
		purge := &pb.Purge{Id: "0-" + shardpb.GetIDSuffix(test.id), CommitTimestamp: test.commit, Spans: spans}
		assert.Equal(t, test.isGivenUp, history.FindGivingUp(purge) != nil, name)
		isInWindow := false
		for _, window := range history.ListPurgeWindows() {
			isInWindow = isInWindow || window.After < test.commit && test.commit <= window.Through
		}
		assert.True(t, isInWindow || !test.isGivenUp, name)
	}
}
