package coordinator_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// claimName claims the name of write, and returns write as the next step of that run.
func (cluster *testCluster) claimName(write *pb.WriteRequest) *pb.WriteRequest {
	write.Purge.RunId = write.Id.ClientId
	claim := proto.CloneOf(write)
	claim.Id, claim.Purge.ClaimsOnly, write.Purge.KeepsClaim = nil, true, true
	cluster.requireSuccess(cluster.nodes[0], &pb.Request{Write: claim})
	return write
}

// writeTiedBatch commits a named batch that puts the key z, and gives z another value at the same timestamp, as a
// write of format version 3 with otherClientID could. The cluster has the boundary m.
func (cluster *testCluster) writeTiedBatch(name string, otherClientID uint64) (write *pb.WriteRequest, commit uint64) {
	leader, shardID := cluster.findLeader("z")
	proposeCommand := func(command *shardpb.Command) {
		var result *shard.Result
		leader.process.Post(func() { leader.Store.Propose(shardID, command, func(applied shard.Result) { result = &applied }) })
		cluster.waitUntil(func() bool { return result != nil })
		require.Nil(cluster.t, result.Error)
	}
	now := uint64(hlc.FromTime(cluster.world.GetWallTime()))
	other := &pb.WriteRequest{
		Id: &pb.RequestId{ClientId: otherClientID, Sequence: 1, Timestamp: now}, Mutations: []*pb.Mutation{{Key: []byte("z"), Value: []byte("tied")}},
	}
	proposeCommand(&shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: &shardpb.Prepare{Part: other, HomeKey: []byte("b"), PendingTimestamp: now}}})
	write = &pb.WriteRequest{
		Id:           &pb.RequestId{ClientId: 1, Sequence: now, Timestamp: now},
		RangeDeletes: []*pb.Span{{Start: []byte("a"), End: []byte("b")}}, Cutoff: now, Purge: &pb.PurgeOptions{Name: name},
		Mutations: []*pb.Mutation{{Key: []byte("z"), Value: []byte(name)}},
	}
	commit = cluster.requireSuccess(leader, &pb.Request{Write: proto.CloneOf(cluster.claimName(write))}).Write.CommitTimestamp
	proposeCommand(&shardpb.Command{Kind: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Id: other.Id, CommitTimestamp: commit}}})
	return write, commit
}

func TestBatchThatLostATieKeepsItsResult(t *testing.T) {
	for otherClientID, expectedValue := range map[uint64]string{math.MaxUint64: "tied", 0: "batch"} {
		cluster := startCluster(t, 1, "m")
		write, commit := cluster.writeTiedBatch("batch", otherClientID)
		row := cluster.requireSuccess(cluster.nodes[0], &pb.Request{Get: &pb.GetRequest{Key: []byte("z")}}).Get.Row
		require.Equal(t, []any{expectedValue, commit}, []any{string(row.Value), row.Timestamp})

		retry := cluster.requireSuccess(cluster.nodes[1], &pb.Request{Write: proto.CloneOf(write)})
		require.Equal(t, commit, retry.Write.CommitTimestamp)

		write.Id.ClientId = 10
		rerun := cluster.requireSuccess(cluster.nodes[2], &pb.Request{Write: proto.CloneOf(write)})
		require.Equal(t, commit, rerun.Write.CommitTimestamp)
		require.True(t, rerun.Write.AlreadyRun)

		if expectedValue == "batch" {
			write.Id.ClientId, write.Mutations[0].Value = 20, []byte("other")
			require.ErrorContains(t, cluster.startRequest(cluster.nodes[3], &pb.Request{Write: write})().Error, "a value differs")
		}
	}
}

// advanceShards logs a cutoff in the near future on the shards of keys, whose next timestamps are then equal.
func (cluster *testCluster) advanceShards(keys ...string) {
	cutoff := uint64(hlc.FromTime(cluster.world.GetWallTime().Add(300 * time.Millisecond)))
	for _, key := range keys {
		spans := []*pb.Span{{Start: []byte(key), End: []byte(key + "0")}}
		cluster.requireSuccess(cluster.nodes[0], &pb.Request{Write: &pb.WriteRequest{RangeDeletes: spans, Cutoff: cutoff}})
	}
}

func TestEditFailsAfterAConcurrentWriteHasReplacedItsWrite(t *testing.T) {
	cluster := startCluster(t, 1, "m", "t")
	for attempt := range uint64(20) {
		now := uint64(hlc.FromTime(cluster.world.GetWallTime()))
		writes := map[string]*pb.WriteRequest{}
		for index, home := range []string{"a", "m"} {
			writes[home] = cluster.claimName(&pb.WriteRequest{
				Id:           &pb.RequestId{ClientId: uint64(index + 1), Sequence: attempt + 1, Timestamp: now},
				RangeDeletes: []*pb.Span{{Start: []byte(home), End: []byte(home + "0")}}, Cutoff: now,
				Purge: &pb.PurgeOptions{Name: fmt.Sprint(home, attempt)}, Mutations: []*pb.Mutation{{Key: []byte("z"), Value: []byte(home)}},
			})
		}
		cluster.advanceShards("a", "m")
		commits := map[string]uint64{}
		waitByHome := map[string]func() *pb.Response{}
		for _, home := range []string{"a", "m"} {
			waitByHome[home] = cluster.startRequest(cluster.nodes[0], &pb.Request{Write: writes[home]})
		}
		for _, home := range []string{"a", "m"} {
			response := waitByHome[home]()
			require.Nil(t, response.Error)
			commits[home] = response.Write.CommitTimestamp
		}
		row := cluster.requireSuccess(cluster.nodes[0], &pb.Request{Get: &pb.GetRequest{Key: []byte("z")}}).Get.Row
		replacedHome := map[string]string{"a": "m", "m": "a"}[string(row.Value)]
		edit := newPuts("z")
		edit.Write.Precondition = &pb.Precondition{Key: []byte("z"), IfTimestamp: commits[replacedHome]}
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, cluster.startRequest(cluster.nodes[1], edit)().Error.GetCode())
		cluster.world.RunFor(time.Second)
	}
}

// There are enough writes for some to choose the same residue.
func TestConcurrentWritesOfOneKeyHaveDistinctTimestamps(t *testing.T) {
	cluster := startCluster(t, 1, "h", "m", "t")
	cluster.advanceShards("a", "h", "m", "z")
	var waits []func() *pb.Response
	for index := range 1500 {
		keys := [][]string{{"a", "z"}, {"h", "z"}, {"m", "z"}, {"z"}, {"z"}}[index%5]
		waits = append(waits, cluster.startRequest(cluster.nodes[index/5%5], newPuts(keys...)))
		cluster.world.RunFor(10 * time.Microsecond)
	}
	commits := map[uint64]bool{}
	for _, waitForResponse := range waits {
		response := waitForResponse()
		require.Nil(t, response.Error)
		commits[response.Write.CommitTimestamp] = true
	}
	require.Equal(t, len(waits), len(commits))
}

func TestKeysThatASplitTakesFromTheHomeShardAreReserved(t *testing.T) {
	cluster := startCluster(t, 1, "m", "t")
	home, homeID := cluster.findLeader("a")
	participant, _ := cluster.findLeader("z")
	require.NotEqual(t, home.id, participant.id)
	write := newPuts("a", "h", "z")
	write.Write.Id = cluster.newRequestID()
	id, isReserved := shardpb.ConvertRequestID(write.Write.Id), false
	waitForWrite := cluster.startRequest(home, write)
	home.process.Post(func() { home.Store.Split(homeID, [][]byte{[]byte("g")}, []identity.ShardID{1000}, func(*pb.Error) {}) })
	cluster.waitUntil(func() bool {
		for _, replica := range home.Store.AppendReplicas(nil) {
			if state := replica.GetState(); state.Descriptor.GetId() == 1000 && state.FindPrepared(id).GetCommitResidue() != 0 {
				isReserved = true
			}
		}
		return isReserved || home.Coordinator.GetStats().CommitCount > 0
	})
	require.True(t, isReserved)
	require.Nil(t, waitForWrite().Error)
}

func TestPendingSequenceIsRefusedWithAnotherTimestamp(t *testing.T) {
	cluster := startCluster(t, 1, "m")
	home, _ := cluster.findLeader("a")
	first, second := newPuts("a", "z"), newPuts("a", "z")
	first.Write.Id, second.Write.Id = cluster.newRequestID(), cluster.newRequestID()
	second.Write.Id.Timestamp++
	waitForFirst, waitForSecond := cluster.startRequest(home, first), cluster.startRequest(home, second)
	require.ElementsMatch(t, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
		[]pb.ErrorCode{waitForFirst().Error.GetCode(), waitForSecond().Error.GetCode()})
}

func TestRetryWithAnotherHomePositionDoesNotRestoreARow(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		cluster := startCluster(t, 1, "h", "m")
		write := newPuts("a", "h", "z")
		write.Write.Id = cluster.newRequestID()
		cluster.requireSuccess(cluster.nodes[0], proto.CloneOf(write))
		if cluster.world.RunFor(delay); delay > 0 {
			cluster.requireSuccess(cluster.nodes[0], &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("z"), Delete: true}}}})
		}
		expected := cluster.scanTimestamps(cluster.nodes[0])
		write.Write.HomePosition = 3
		require.Equal(t, "z", string(write.Write.GetHomeKey()))
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, cluster.startRequest(cluster.nodes[0], write)().Error.GetCode())
		require.Equal(t, expected, cluster.scanTimestamps(cluster.nodes[0]))
	}
}

// The first home shard has the stored result, and the second knows nothing of it.
func TestRequestIDIsRefusedWithAnotherHomeShard(t *testing.T) {
	cluster := startCluster(t, 1, "m")
	first, second := newPuts("a"), newPuts("z")
	first.Write.Id = cluster.newRequestID()
	second.Write.Id = proto.CloneOf(first.Write.Id)
	cluster.requireSuccess(cluster.nodes[0], first)
	code := cluster.startRequest(cluster.nodes[0], second)().Error.GetCode()
	require.Contains(t, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT}, code)
	assert.Equal(knownbug.ExpectFailure(t, "reused-request-id"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, code)
}
