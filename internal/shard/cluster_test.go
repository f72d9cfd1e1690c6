package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	testNodeID   = 1
	firstShardID = 2
)

// testNode holds one replica of every shard.
type testNode struct {
	t               testing.TB
	files           *memfs.FS
	engine          *lsm.Engine
	machines        map[uint64]*Machine
	blockCacheBytes int64
	// unpublished is a checkpoint that has begun, or nil.
	unpublished *Checkpoint
}

func newTestNode(t testing.TB, seed uint64) *testNode {
	node := &testNode{t: t, blockCacheBytes: 1 << 20, files: memfs.New(rand.New(rand.NewPCG(seed, 0)))}
	node.openEngine()
	machines, err := Create(node.engine, testNodeID, []*pb.ShardDescriptor{{
		Id: firstShardID, Generation: 1, NextReplicaSequence: 2, Replicas: []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, testNodeID))}},
	}}, version.LatestClusterVersion)
	require.NoError(t, err)
	node.machines[firstShardID] = machines[0]
	t.Cleanup(func() { _ = node.engine.Close() })
	return node
}

func (node *testNode) openEngine() {
	engine, recovered, err := lsm.Open(lsm.Options{FS: node.files, Directory: "/data", BlockCacheBytes: node.blockCacheBytes})
	require.NoError(node.t, err)
	node.engine, node.machines, node.unpublished = engine, map[uint64]*Machine{}, nil
	for _, shard := range recovered {
		require.NoError(node.t, shard.Err)
		node.machines[uint64(shard.ShardID)], err = Open(shard.Tree, shard.Metadata)
		require.NoError(node.t, err)
	}
}

func (node *testNode) crashAndReopen() {
	node.files.Crash()
	_ = node.engine.Close() // Fails on the files that the crash invalidated.
	node.openEngine()
}

func (node *testNode) publishCheckpoint() {
	if node.unpublished != nil {
		require.NoError(node.t, node.unpublished.Publish())
		node.unpublished = nil
	}
}

func (node *testNode) writeCheckpoint(shardID uint64) {
	node.publishCheckpoint()
	require.NoError(node.t, node.machines[shardID].BeginCheckpoint().Publish())
}

// compactShard runs up to limit compactions, and asks them to erase everything that they may.
func (node *testNode) compactShard(shardID uint64, limit int) {
	tree := node.machines[shardID].GetTree()
	threshold := tree.GetStats().GCThreshold
	for range limit {
		if compaction := tree.PlanCompaction(lsm.PlanOptions{EraseThrough: threshold}); compaction != nil {
			require.NoError(node.t, compaction.Run())
		}
	}
	require.NoError(node.t, node.engine.Reclaim(threshold))
}

func (node *testNode) installSnapshot(source *testNode, shardID uint64) {
	tree := source.machines[shardID].GetTree()
	reader := tree.OpenSnapshot()
	defer reader.Close()
	writer := node.engine.NewSnapshotWriter(lsm.TreeSpec{
		ShardID: identity.ShardID(shardID), ReplicaID: tree.GetReplicaID(), Span: reader.GetSpan(), Metadata: reader.JoinMetadata(),
	})
	for isLast := false; !isLast; {
		var chunk []byte
		var err error
		chunk, isLast, err = reader.ReadChunk(4096)
		require.NoError(node.t, err)
		require.NoError(node.t, writer.WriteChunk(chunk))
	}
	installed, err := writer.Install()
	require.NoError(node.t, err)
	node.machines[shardID], err = Open(installed, reader.JoinMetadata())
	require.NoError(node.t, err)
}

// applyLog applies the entries of log that the shard lacks, in batches as large as Apply permits,
// and returns the results of the last one.
func (node *testNode) applyLog(shardID uint64, log []raft.Entry, needsResults bool) (results []Result) {
	changesDescriptor := func(entry raft.Entry) bool {
		header, err := ReadEntryHeader(entry)
		require.NoError(node.t, err)
		return header.ChangesDescriptor
	}
	machine := node.machines[shardID]
	for entries := log[machine.GetState().AppliedIndex-InitialIndex:]; len(entries) > 0; {
		count := slices.IndexFunc(entries, changesDescriptor)
		if count < 0 {
			count = len(entries)
		} else if count == 0 {
			count = 1
			node.publishCheckpoint()
		}
		outcome, err := machine.Apply(entries[:count], needsResults)
		require.NoError(node.t, err)
		for _, child := range outcome.Children {
			node.machines[child.GetState().Descriptor.Id] = child
		}
		if entries = entries[count:]; needsResults {
			results = outcome.Results[count-1]
		}
	}
	return results
}

// testCluster applies the same logs to nodes that flush, compact and restart on different schedules,
// and requires that they all give the same answers.
type testCluster struct {
	t      testing.TB
	random *rand.Rand
	logs   map[uint64][]raft.Entry
	// buffering never flushes. compacting flushes and compacts after each entry. restarting crashes
	// after each entry, and replays from an occasional checkpoint. flushing has a checkpoint in flight
	// while it applies and compacts. receiving installs snapshots. lagging applies only before a read.
	buffering, compacting, restarting, flushing, receiving, lagging *testNode
}

func newTestCluster(t testing.TB, seed uint64) *testCluster {
	return &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), logs: map[uint64][]raft.Entry{},
		buffering: newTestNode(t, seed), compacting: newTestNode(t, seed), restarting: newTestNode(t, seed),
		flushing: newTestNode(t, seed), receiving: newTestNode(t, seed), lagging: newTestNode(t, seed),
	}
}

func (cluster *testCluster) listShardIDs() []uint64 {
	return slices.Sorted(maps.Keys(cluster.buffering.machines))
}

func (cluster *testCluster) getState(shardID uint64) *State {
	return cluster.buffering.machines[shardID].GetState()
}

func (cluster *testCluster) findShard(key []byte) uint64 {
	shardIDs := cluster.listShardIDs()
	return shardIDs[slices.IndexFunc(shardIDs, func(shardID uint64) bool {
		return cluster.getState(shardID).Descriptor.GetKeySpan().ContainsKey(key)
	})]
}

func (cluster *testCluster) applyLogs(node *testNode) {
	for _, shardID := range cluster.listShardIDs() { // A child's ID is above its parent's.
		node.applyLog(shardID, cluster.logs[shardID], false)
	}
}

func makeEntry(index int, data []byte) raft.Entry {
	return raft.Entry{Index: uint64(InitialIndex + 1 + index), Term: InitialTerm + 1, Data: data}
}

// commitCommand logs command, or an empty entry if it is nil, and returns the result on which the nodes agree.
func (cluster *testCluster) commitCommand(shardID uint64, timestamp hlc.Timestamp, command *shardpb.Command) (result Result) {
	var builder EntryBuilder
	if request := command.GetWrite(); request != nil {
		builder.AddWrite(request)
	} else if command != nil {
		builder.AddCommand(command)
	}
	log := append(cluster.logs[shardID], makeEntry(len(cluster.logs[shardID]), builder.Finish(timestamp)))
	cluster.logs[shardID] = log

	for index, node := range []*testNode{cluster.buffering, cluster.compacting, cluster.restarting, cluster.flushing, cluster.receiving} {
		node.machines[shardID].SetActiveClientLimit(index)
		for _, actual := range node.applyLog(shardID, log, true) {
			if index == 0 {
				result = actual
			}
			require.Equal(cluster.t, formatResult(result), formatResult(actual), "result on node %d", index)
		}
	}

	cluster.compacting.writeCheckpoint(shardID)
	cluster.compacting.compactShard(shardID, 4)
	if cluster.random.IntN(3) == 0 {
		cluster.restarting.writeCheckpoint(shardID)
		cluster.restarting.compactShard(shardID, 1)
	}
	cluster.restarting.crashAndReopen()
	cluster.applyLogs(cluster.restarting)
	cluster.flushing.compactShard(shardID, cluster.random.IntN(2))
	if cluster.random.IntN(2) == 0 {
		cluster.flushing.publishCheckpoint()
		cluster.flushing.unpublished = cluster.flushing.machines[shardID].BeginCheckpoint()
	}
	if source := []*testNode{cluster.compacting, cluster.flushing}[cluster.random.IntN(2)]; cluster.random.IntN(2) == 0 {
		cluster.receiving.installSnapshot(source, shardID)
		cluster.applyLogs(cluster.receiving)
	}
	return result
}

// requireAgreement returns what describe returns for every node's replica of the shard.
func (cluster *testCluster) requireAgreement(shardID uint64, describe func(*Machine) string) string {
	cluster.applyLogs(cluster.lagging)
	expected := describe(cluster.buffering.machines[shardID])
	for index, node := range []*testNode{cluster.compacting, cluster.restarting, cluster.flushing, cluster.receiving, cluster.lagging} {
		require.Equal(cluster.t, expected, describe(node.machines[shardID]), "shard %d on node %d", shardID, index+1)
	}
	return expected
}

func (cluster *testCluster) requireEqualMetadata() {
	for _, shardID := range cluster.listShardIDs() {
		cluster.requireAgreement(shardID, encodeUnsealedMetadata)
	}
}

func formatError(failure *pb.Error) string {
	code := failure.Code.String()[len("ERROR_CODE_"):]
	if failure.Timestamp != 0 {
		return fmt.Sprintf("%s %d", code, failure.Timestamp)
	}
	return code
}

func formatResult(result Result) string {
	switch {
	case result.Error != nil:
		return formatError(result.Error)
	case result.IsPending, result.Pending != nil && !result.Pending.IsDecided():
		return "pending"
	case result.Pending.GetError() != nil:
		return formatError(result.Pending.Error)
	case result.Pending != nil:
		result.Write = result.Pending.GetWriteResponse()
	case result.Write == nil:
		return fmt.Sprintf("at %d", result.Timestamp)
	}
	if commit, isPurge := shardpb.ParsePurgeID(result.Write.PurgeId); isPurge {
		return fmt.Sprintf("commit %d cutoff %d", commit, result.Write.Cutoff)
	}
	return fmt.Sprintf("commit %d", result.Write.CommitTimestamp)
}
