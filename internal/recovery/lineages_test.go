package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// makeLineageShard returns a shard with voters on nodes 1 to 5.
func makeLineageShard(id uint64, start, end string, generation uint64, lineage ...*pb.ShardRecovery) *pb.ShardDescriptor {
	descriptor := &pb.ShardDescriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: generation, Lineage: lineage}
	for node := range identity.NodeID(5) {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(1, node+1))})
	}
	return descriptor
}

// makeLineageReports gives each of nodes the directory and shards, with logs that are committed up to lastIndex.
func makeLineageReports(nodes []identity.NodeID, lastIndex uint64, shards ...*pb.ShardDescriptor) (reports []*Report) {
	for _, node := range nodes {
		report := &Report{NodeId: uint32(node), ClusterIds: []uint64{7}, Routes: shards}
		for _, descriptor := range append([]*pb.ShardDescriptor{makeLineageShard(1, "", "", 1)}, shards...) {
			report.Logs = append(report.Logs, &Log{
				ShardId: descriptor.Id, ReplicaId: descriptor.FindReplica(node).Id, IsUsable: true, Shard: descriptor,
				TermStarts: []*recoverypb.Position{initialEntry}, CommitIndex: lastIndex, LastIndex: lastIndex,
				Contents: &recoverypb.Contents{HighestTimestamp: 1000, CommittedTimestamp: 1000},
			})
		}
		reports = append(reports, report)
	}
	return reports
}

// requireSingleDataShard checks that one shard has all keys, and that only expectedNodes keep their replicas of it.
func requireSingleDataShard(t *testing.T, reports []*Report, expectedNodes ...identity.NodeID) *Plan {
	t.Helper()
	plan, err := MakePlan(reports, 8)
	require.NoError(t, err)
	require.Len(t, plan.Shards, 2)
	var actualNodes []identity.NodeID
	for _, id := range plan.Shards[1].KeptReplicaIds {
		actualNodes = append(actualNodes, identity.ReplicaID(id).GetNode())
	}
	require.Equal(t, expectedNodes, actualNodes)
	return plan
}

// The given-up shards have longer logs and higher generations, and the child can have a later recovery of its own.
func TestLineageReplacesAGivenUpSplit(t *testing.T) {
	for _, childLineage := range [][]*pb.ShardRecovery{nil, {{Epoch: 9, ShardStart: []byte("m")}}} {
		recovered := makeLineageReports([]identity.NodeID{1, 2, 3}, 20, makeLineageShard(2, "", "", 5, &pb.ShardRecovery{Epoch: 3}))
		givenUp := makeLineageReports([]identity.NodeID{4, 5}, 30,
			makeLineageShard(2, "", "m", 6), makeLineageShard(3, "m", "", 6, childLineage...))
		requireSingleDataShard(t, append(recovered, givenUp...), 1, 2, 3)
	}
}

func TestRecoveryThatIsOnlyInTheLogReplacesAGivenUpSplit(t *testing.T) {
	recovered := makeLineageReports([]identity.NodeID{1, 2, 3}, 20, makeLineageShard(2, "", "", 1))
	command := &shardpb.Command{Kind: &shardpb.Command_Rejoin{Rejoin: &shardpb.Rejoin{Epoch: 3, IsFirstEntry: true}}}
	for _, report := range recovered {
		report.Logs[1].Changes = []*recoverypb.Change{{Index: 19, Command: command, Contents: &recoverypb.Contents{HighestTimestamp: 500}}}
	}
	givenUp := makeLineageReports([]identity.NodeID{4, 5}, 30, makeLineageShard(2, "", "m", 1<<40), makeLineageShard(3, "m", "", 1<<40))
	plan := requireSingleDataShard(t, append(recovered, givenUp...), 1, 2, 3)
	require.EqualValues(t, 500, plan.Shards[1].Shard.Lineage[0].KeptThrough)
}

func TestConflictingLineages(t *testing.T) {
	makeReports := func(lowerNodes, higherNodes []identity.NodeID, replacedEpochs ...uint64) []*Report {
		return append(
			makeLineageReports(lowerNodes, 20, makeLineageShard(2, "", "", 5, &pb.ShardRecovery{Epoch: 3, ReplacedEpochs: replacedEpochs})),
			makeLineageReports(higherNodes, 30, makeLineageShard(2, "", "", 6, &pb.ShardRecovery{Epoch: 9}))...)
	}
	t.Run("a quorum decides, not the epoch", func(t *testing.T) {
		requireSingleDataShard(t, makeReports([]identity.NodeID{1, 2, 3}, []identity.NodeID{4, 5}), 1, 2, 3)
		requireSingleDataShard(t, makeReports([]identity.NodeID{1, 2}, []identity.NodeID{3, 4, 5}), 3, 4, 5)
	})
	t.Run("a recorded replacement decides", func(t *testing.T) {
		requireSingleDataShard(t, makeReports([]identity.NodeID{1, 2}, []identity.NodeID{4, 5}, 9), 1, 2)
	})
	t.Run("otherwise the plan is refused", func(t *testing.T) {
		_, err := MakePlan(makeReports([]identity.NodeID{1, 2}, []identity.NodeID{4, 5}), 8)
		require.ErrorContains(t, err, "shard 2 on nodes [4 5] and shard 2 on nodes [1 2] continue two recoveries")
	})
}

func TestSuccessorKeepsTheGivenUpPurgesOfALineage(t *testing.T) {
	// The ID that format version 5 stored in the receipts of purges after this recovery.
	const recoveryID = 0x159d4f092d32be35
	recovery := &pb.ShardRecovery{Epoch: 3, KeptThrough: 500, UnresolvedPurges: []string{"prepared"}}
	reports := makeLineageReports([]identity.NodeID{1, 2, 3}, 20, makeLineageShard(2, "", "", 5, recovery))
	history := History{requireSingleDataShard(t, reports, 1, 2, 3)}
	for purge, isGivenUp := range map[*pb.Purge]bool{
		{Id: "0-kept", CommitTimestamp: 500}:                                     false,
		{Id: "0-prepared", CommitTimestamp: 400}:                                 true,
		{Id: "0-lost", CommitTimestamp: 600}:                                     true,
		{Id: "0-later", CommitTimestamp: 600, RecoveryIds: []uint64{recoveryID}}: false,
		{Id: "0-successor", CommitTimestamp: 2000}:                               false,
	} {
		purge.Spans = []*pb.Span{pb.NewSpan(keyspan.Span{})}
		require.Equal(t, isGivenUp, history.FindGivingUp(purge) != nil, purge.Id)
	}
}

// The shards have merged and split again in the successor, which has left both with the empty lineage of the left one.
func TestLineageReplacesNoShardOfASuccessor(t *testing.T) {
	left, right := makeLineageShard(2, "", "m", 8), makeLineageShard(4, "m", "", 8)
	left.MergeGeneration, right.MergeGeneration = 7, 7
	mergedAway := makeLineageShard(3, "m", "", 5, &pb.ShardRecovery{Epoch: 3, ShardStart: []byte("m")})
	reports := append(makeLineageReports([]identity.NodeID{1, 2}, 20, left, right),
		makeLineageReports([]identity.NodeID{4}, 15, makeLineageShard(2, "", "m", 1), mergedAway)...)
	for _, report := range reports {
		report.ClusterIds, report.Plan = []uint64{6, 7}, &Plan{PredecessorId: 6, SuccessorId: 7}
	}
	plan, err := MakePlan(reports, 8)
	require.NoError(t, err)
	require.Len(t, plan.ListDataShards(), 2)
	require.Equal(t, right.Id, plan.ListDataShards()[1].Shard.Id)
}

// The purge names the lineage of the right shard, and the merged shard has that of the left one.
func TestLineageOfALaterPlanGivesUpNoPurge(t *testing.T) {
	lineage := &pb.ShardRecovery{Epoch: 3, KeptThrough: 500}
	makePlan := func(startTimestamp uint64) *Plan {
		return &Plan{StartTimestamp: startTimestamp, Shards: []*recoverypb.ShardPlan{
			{Shard: makeLineageShard(1, "", "", 1)}, {Shard: makeLineageShard(2, "", "", 5, lineage), KeptThrough: startTimestamp - 1},
		}}
	}
	history := History{makePlan(1000), makePlan(3000)}
	spans := []*pb.Span{{Start: []byte("x")}}
	require.Nil(t, history.FindGivingUp(&pb.Purge{Id: "0-successor", CommitTimestamp: 2000, Spans: spans, RecoveryIds: []uint64{1}}))
	require.NotNil(t, history.FindGivingUp(&pb.Purge{Id: "0-lost", CommitTimestamp: 600, Spans: spans}))
}
