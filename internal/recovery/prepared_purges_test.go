package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
			return history.FindGivingUp(&pb.Purge{Id: "0-" + shardpb.GetIDSuffix(id), CommitTimestamp: commit, Spans: part.RangeDeletes}) != nil
		}
		require.Equal(t, test.isGivenUp, isGivenUp(preparedID, 500), name)
		require.False(t, isGivenUp(otherID, keptCommit), name)
		require.True(t, isGivenUp(otherID, keptCommit+1), name)
	}
}

// The home shard is the only one in which the purge deletes. Its log has the write, and later entries.
func TestRecoveryKeepsATwoPhasePurgeOnlyWithItsDecision(t *testing.T) {
	const lastTimestamp, commitBelowLog, commitAboveLog = 1000, 900, 1100
	id, spans := &pb.RequestId{Sequence: 1}, []*pb.Span{{Start: []byte("a"), End: []byte("b")}}
	descriptor := &pb.ShardDescriptor{Id: 2, End: []byte("m")}
	decide := &shardpb.Command{Kind: &shardpb.Command_Decide{Decide: &shardpb.Decide{Id: id, Commit: true}}}
	for name, test := range map[string]struct {
		write *pb.WriteRequest
		// commit is the purge's timestamp if its entries are those of the log.
		commit        uint64
		needsDecision bool
	}{
		"local preconditions": {&pb.WriteRequest{Preconditions: []*pb.Precondition{{Key: []byte("c")}, {Key: []byte("d")}}}, lastTimestamp, false},
		"remote precondition": {&pb.WriteRequest{Preconditions: []*pb.Precondition{{Key: []byte("c")}, {Key: []byte("x")}}}, commitBelowLog, true},
		"remote add": {&pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: []byte("c")}, {Key: []byte("x"), Computation: &pb.Computation{Add: new(int64)}},
		}}, commitBelowLog, true},
		"remote put": {&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("c")}, {Key: []byte("x")}}}, commitAboveLog, true},
		"seal":       {&pb.WriteRequest{Purge: &pb.PurgeOptions{Seal: true}}, commitAboveLog, true},
	} {
		test.write.Id, test.write.RangeDeletes = id, spans
		for _, isCommitted := range []bool{false, true} {
			for _, hasDecision := range []bool{false, test.needsDecision} {
				tracker := newPurgeTracker(&shard.State{Descriptor: descriptor})
				tracker.observeEntry([]*shardpb.Command{{Kind: &shardpb.Command_Write{Write: test.write}}}, 800, isCommitted)
				if hasDecision {
					tracker.observeEntry([]*shardpb.Command{decide}, lastTimestamp-1, isCommitted)
				}
				tracker.observeEntry(nil, lastTimestamp, isCommitted)
				home := &source{plan: &recoverypb.ShardPlan{Shard: descriptor}, contents: tracker.getContents()}
				recordKeptPurges([]*source{home})
				history := History{{StartTimestamp: 2000, Shards: []*recoverypb.ShardPlan{{Shard: &pb.ShardDescriptor{Id: 1}}, home.plan}}}
				commit := test.commit
				if hasDecision {
					commit = min(commit, lastTimestamp-1)
				}
				givingUp := history.FindGivingUp(&pb.Purge{Id: "0-" + shardpb.GetIDSuffix(id), CommitTimestamp: commit, Spans: spans})
				assert.Equal(t, test.needsDecision && !hasDecision, givingUp != nil, "%s: committed %t, decided %t", name, isCommitted, hasDecision)
			}
		}
	}
}

// A log without a checkpoint does not show which keys are in other shards.
func TestLogWithoutASpanKeepsNoUndecidedPurge(t *testing.T) {
	id := &pb.RequestId{Sequence: 1}
	write := &pb.WriteRequest{
		Id: id, RangeDeletes: []*pb.Span{{Start: []byte("a"), End: []byte("b")}}, Preconditions: []*pb.Precondition{{Key: []byte("c")}, {Key: []byte("x")}},
	}
	tracker := newPurgeTracker(new(shard.State))
	tracker.observeEntry([]*shardpb.Command{{Kind: &shardpb.Command_Write{Write: write}}}, 800, false)
	assert.Empty(t, tracker.getContents().UncommittedPurges)
	assert.Equal(t, []string{shardpb.GetIDSuffix(id)}, tracker.getContents().PreparedPurges)
}

// The participant has lost the resolution. The home key's newest log has finished the purge, so it would answer that it has aborted.
func TestPurgeIsPendingOnlyInTheLogThatKeepsItsHomeKey(t *testing.T) {
	id, spans := &pb.RequestId{Sequence: 1}, []*pb.Span{{Start: []byte("h"), End: []byte("x")}}
	write := &shardpb.Command{Kind: &shardpb.Command_Write{Write: &pb.WriteRequest{Id: id, RangeDeletes: spans}}}
	decide := &shardpb.Command{Kind: &shardpb.Command_Decide{Decide: &shardpb.Decide{Id: id, Commit: true}}}
	prepare := &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: write.GetWrite()}}}
	makeSource := func(shardID uint64, start, end string, generation uint64, commands ...*shardpb.Command) *source {
		descriptor := &pb.ShardDescriptor{Id: shardID, Start: []byte(start), End: []byte(end)}
		tracker := newPurgeTracker(&shard.State{Descriptor: descriptor})
		tracker.observeEntry(commands, 1000, true)
		return &source{plan: &recoverypb.ShardPlan{Shard: descriptor}, contents: tracker.getContents(), generation: generation}
	}
	splitParent := makeSource(2, "", "m", 2, write, decide)
	splitParent.plan.Shard.End = []byte("g")
	for name, test := range map[string]struct {
		homes  []*source
		isKept bool
	}{
		"a newer shard has other keys":   {[]*source{makeSource(2, "", "m", 1, write, decide), makeSource(4, "k", "m", 2)}, true},
		"a newer shard has the home key": {[]*source{makeSource(2, "", "m", 1, write, decide), makeSource(4, "g", "m", 2)}, false},
		"a merge has replaced the log":   {[]*source{makeSource(2, "", "m", 2), makeSource(4, "g", "m", 1, write, decide)}, false},
		"a logged split has moved it":    {[]*source{splitParent, makeSource(4, "g", "m", 2)}, false},
	} {
		participant := makeSource(3, "m", "", 1, prepare)
		recordKeptPurges(append(test.homes, participant))
		assert.Equal(t, test.isKept, len(participant.plan.UnresolvedPurges) == 0, name)
	}
}
