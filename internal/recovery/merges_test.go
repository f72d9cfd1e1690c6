package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestPlanGivesTheSourcesKeysToTheNewerShard(t *testing.T) {
	const targetID, sourceID, frozenGeneration = 2, 3, 8
	replicaID := uint64(identity.MakeReplicaID(1, 1))
	makeShard := func(id uint64, start, end string, generation uint64) *pb.ShardDescriptor {
		return &pb.ShardDescriptor{
			Id: id, Start: []byte(start), End: []byte(end), Generation: generation, Replicas: []*pb.ReplicaDescriptor{{Id: replicaID}},
		}
	}
	// No step is known to be committed.
	makeLog := func(descriptor *pb.ShardDescriptor, steps ...*shardpb.MergeStep) *Log {
		log := &Log{
			ShardId: descriptor.Id, ReplicaId: replicaID, IsUsable: true, Shard: descriptor, TermStarts: []*recoverypb.Position{initialEntry},
			CommitIndex: shard.InitialIndex, LastIndex: shard.InitialIndex, Contents: &recoverypb.Contents{},
		}
		for _, step := range steps {
			log.LastIndex++
			command := &shardpb.Command{Kind: &shardpb.Command_MergeStep{MergeStep: step}}
			log.Changes = append(log.Changes, &recoverypb.Change{Index: log.LastIndex, Command: command, Contents: &recoverypb.Contents{}})
		}
		return log
	}
	target, frozen := makeShard(targetID, "", "m", 2), makeShard(sourceID, "m", "", frozenGeneration)
	merged := makeShard(targetID, "", "", frozenGeneration+1)
	merged.MergeGeneration = merged.Generation
	finish := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_FINISH, Generation: target.Generation, Source: frozen}
	unfreeze := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_UNFREEZE, Generation: frozenGeneration}
	for name, test := range map[string]struct {
		logs   []*Log
		routes []*pb.ShardDescriptor
		// expected has the ID, span and last index of each data shard.
		expected []string
	}{
		"no FINISH":             {[]*Log{makeLog(target), makeLog(frozen)}, nil, []string{"2 -m 10", "3 m- 10"}},
		"FINISH":                {[]*Log{makeLog(target, finish), makeLog(frozen)}, nil, []string{"2 - 11"}},
		"FINISH, lost FREEZE":   {[]*Log{makeLog(target, finish), makeLog(makeShard(sourceID, "m", "", 7))}, nil, []string{"2 - 11"}},
		"FINISH, erased source": {[]*Log{makeLog(target, finish)}, []*pb.ShardDescriptor{merged}, []string{"2 - 11"}},
		"FINISH, UNFREEZE":      {[]*Log{makeLog(target, finish), makeLog(frozen, unfreeze)}, nil, []string{"2 -m 10", "3 m- 11"}},
		"FINISH, later split of the unmerged target": {
			[]*Log{makeLog(target, finish), makeLog(makeShard(4, "g", "m", 4)), makeLog(frozen)}, nil, []string{"2 -g 10", "4 g-m 10", "3 m- 10"},
		},
		"lost FINISH":                {[]*Log{makeLog(target), makeLog(frozen)}, []*pb.ShardDescriptor{merged}, []string{"2 -m 10", "3 m- 10"}},
		"lost FINISH, erased source": {[]*Log{makeLog(target)}, []*pb.ShardDescriptor{merged}, []string{"2 -m 10", "9 m- 0"}},
	} {
		logs := append(test.logs, makeLog(makeShard(uint64(identity.DirectoryShardID), "", "", 1)))
		plan, err := MakePlan([]*Report{{NodeId: 1, ClusterIds: []uint64{1}, NextShardId: 9, Logs: logs, Routes: test.routes}}, 2)
		require.NoError(t, err, name)
		var actual []string
		for _, planned := range plan.ListDataShards() {
			actual = append(actual, fmt.Sprintf("%d %s-%s %d", planned.Shard.Id, planned.Shard.Start, planned.Shard.End, planned.LastEntry.GetIndex()))
		}
		assert.Equal(t, test.expected, actual, name)
	}
}

// The merged shard may have applied a purge below the timestamp of the frozen source's last rejoin.
func TestFrozenSourceHasNoPurgeAboveItsFreeze(t *testing.T) {
	tracker := newPurgeTracker(&shard.State{})
	freeze := &shardpb.Command_MergeStep{MergeStep: &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_FREEZE}}
	tracker.observeEntry([]*shardpb.Command{{Kind: freeze}}, 10, true)
	tracker.observeEntry(nil, 20, true)
	assert.EqualValues(t, 10, tracker.getContents().CommittedTimestamp)
}
