package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

var testReplicaID = identity.MakeReplicaID(1, testNodeID)

// splittingShard applies one command at a time to a node's first shard.
type splittingShard struct {
	*Machine
	node        *testNode
	lastShardID uint64
}

func newSplittingShard(t *testing.T) *splittingShard {
	node := newTestNode(t, 0)
	return &splittingShard{node.machines[firstShardID], node, firstShardID}
}

func (shard *splittingShard) makeNextEntry(command *shardpb.Command) []raft.Entry {
	var builder EntryBuilder
	builder.AddCommand(command)
	state := shard.GetState()
	return []raft.Entry{makeEntry(int(state.AppliedIndex-InitialIndex), builder.Finish(state.HighestTimestamp+1))}
}

func (shard *splittingShard) commitCommand(command *shardpb.Command) Outcome {
	outcome, err := shard.Apply(shard.makeNextEntry(command), true)
	require.NoError(shard.node.t, err)
	require.Nil(shard.node.t, outcome.Results[0][0].Error)
	return outcome
}

func (shard *splittingShard) splitAt(keys ...string) (children []*pb.ShardDescriptor) {
	split := &shardpb.Split{Generation: shard.GetState().Descriptor.Generation}
	for _, key := range keys {
		shard.lastShardID++
		split.Keys, split.ShardIds = append(split.Keys, []byte(key)), append(split.ShardIds, shard.lastShardID)
	}
	for _, child := range shard.commitCommand(&shardpb.Command{Kind: &shardpb.Command_Split{Split: split}}).Children {
		children = append(children, child.GetState().Descriptor)
	}
	return children
}

func (shard *splittingShard) finishSplit(index uint64) {
	shard.commitCommand(&shardpb.Command{Kind: &shardpb.Command_FinishSplit{FinishSplit: &shardpb.FinishSplit{Index: index}}})
}

func (shard *splittingShard) makeFinishSplit(statuses ...ChildStatus) *shardpb.Command {
	return shard.GetState().MakeFinishSplit(testReplicaID, func(key []byte) ChildStatus {
		for _, status := range statuses {
			if status.Descriptor.GetKeySpan().ContainsKey(key) {
				return status
			}
		}
		return ChildStatus{}
	})
}

func makeMovedDescriptor(descriptor *pb.ShardDescriptor) *pb.ShardDescriptor {
	moved := (&State{Descriptor: descriptor}).makeNextDescriptor()
	moved.Replicas = []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(2, testNodeID+1))}}
	return moved
}

func TestSplitFinishesOnceEveryChildHasCommitted(t *testing.T) {
	shard := newSplittingShard(t)
	original := ChildStatus{Descriptor: makeMovedDescriptor(shard.GetState().Descriptor)}
	children := shard.splitAt("m", "t")
	first, second := ChildStatus{children[0], InitialIndex + 1}, ChildStatus{children[1], InitialIndex + 1}
	require.Nil(t, shard.makeFinishSplit(original))
	require.Nil(t, shard.makeFinishSplit(first))
	require.Nil(t, shard.makeFinishSplit(second))
	require.Nil(t, shard.makeFinishSplit(first, ChildStatus{children[1], InitialIndex}))
	require.NotNil(t, shard.makeFinishSplit(first, ChildStatus{Descriptor: makeMovedDescriptor(children[1])}))
	require.NotNil(t, shard.GetState().CheckDescriptorChange())

	finish := shard.makeFinishSplit(first, second)
	shard.commitCommand(finish)
	require.Nil(t, shard.GetState().CheckDescriptorChange())

	third := ChildStatus{shard.splitAt("c")[0], InitialIndex + 1}
	shard.commitCommand(finish)
	require.NotNil(t, shard.GetState().CheckDescriptorChange(), "a duplicate finished a later split")
	require.NotNil(t, shard.makeFinishSplit(third))
}

// Logs that were written before FinishSplit existed have such sequences.
func TestDescriptorChangesReplayWithoutFinishSplit(t *testing.T) {
	shard := newSplittingShard(t)
	first, second := ChildStatus{shard.splitAt("t")[0], InitialIndex + 1}, ChildStatus{shard.splitAt("m")[0], InitialIndex + 1}
	descriptor := shard.GetState().Descriptor
	change := &shardpb.ChangeReplicas{Generation: descriptor.Generation, Replicas: descriptor.Replicas}
	shard.commitCommand(&shardpb.Command{Kind: &shardpb.Command_ChangeReplicas{ChangeReplicas: change}})
	shard.node.crashAndReopen()
	shard.Machine = shard.node.machines[firstShardID]

	getLoggedTerm := func(index uint64) uint64 { return map[uint64]uint64{InitialIndex + 1: InitialTerm + 1}[index] }
	require.Equal(t, uint64(InitialIndex+1), shard.GetState().FindUnappliedSplit(InitialIndex, getLoggedTerm).GetIndex())
	require.Nil(t, shard.makeFinishSplit(second))
	shard.commitCommand(shard.makeFinishSplit(first, second))
	require.Empty(t, shard.GetState().PendingSplits)
}
