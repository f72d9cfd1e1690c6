package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// writeTiedBatches commits two named batches that put the key z at one timestamp. The first has lost the tie.
// The cluster has the boundaries m and t.
func (cluster *testCluster) writeTiedBatches() (loser, winner *pb.WriteRequest, commit uint64) {
	gateway := cluster.nodes[0]
	for attempt := range uint64(20) {
		now := hlc.FromTime(cluster.world.GetWallTime())
		var writes []*pb.WriteRequest
		// A cutoff in the near future gives both home shards the same next timestamp.
		for index, home := range []string{"a", "m"} {
			spans, cutoff := []*pb.Span{{Start: []byte(home), End: []byte(home + "0")}}, uint64(now.Add(300*time.Millisecond))
			cluster.requireSuccess(gateway, &pb.Request{Write: &pb.WriteRequest{RangeDeletes: spans, Cutoff: cutoff}})
			writes = append(writes, &pb.WriteRequest{
				Id:           &pb.RequestId{ClientId: uint64(index + 1), Sequence: attempt + 1, Timestamp: uint64(now)},
				RangeDeletes: spans, Cutoff: uint64(now), Purge: &pb.PurgeOptions{Name: fmt.Sprint(home, attempt)},
				Mutations: []*pb.Mutation{{Key: []byte("z"), Value: []byte(home)}},
			})
		}
		first := cluster.startRequest(gateway, &pb.Request{Write: proto.CloneOf(writes[0])})
		second := cluster.startRequest(gateway, &pb.Request{Write: proto.CloneOf(writes[1])})
		if commit = first().Write.GetCommitTimestamp(); commit != 0 && commit == second().Write.GetCommitTimestamp() {
			// A named batch runs under a derived request ID, so either may win.
			if row := cluster.requireSuccess(gateway, &pb.Request{Get: &pb.GetRequest{Key: []byte("z")}}).Get.Row; string(row.Value) == "a" {
				slices.Reverse(writes)
			}
			return writes[0], writes[1], commit
		}
		cluster.world.RunFor(time.Second)
	}
	require.FailNow(cluster.t, "no two batches have tied")
	return nil, nil, 0
}

func TestBatchThatLostATieKeepsItsResult(t *testing.T) {
	cluster := startCluster(t, 1, "m", "t")
	loser, winner, commit := cluster.writeTiedBatches()
	for index, write := range []*pb.WriteRequest{loser, winner} {
		retry := cluster.requireSuccess(cluster.nodes[1], &pb.Request{Write: proto.CloneOf(write)})
		require.Equal(t, commit, retry.Write.CommitTimestamp)

		write.Id.ClientId = uint64(10 + index)
		rerun := cluster.requireSuccess(cluster.nodes[2], &pb.Request{Write: proto.CloneOf(write)})
		require.Equal(t, commit, rerun.Write.CommitTimestamp)
		require.True(t, rerun.Write.AlreadyRun)
	}
	winner.Id.ClientId, winner.Mutations[0].Value = 20, []byte("other")
	require.ErrorContains(t, cluster.startRequest(cluster.nodes[3], &pb.Request{Write: winner})().Error, "a value differs")
}

func TestEditFailsAfterItsWriteLostATie(t *testing.T) {
	cluster := startCluster(t, 1, "m", "t")
	_, _, commit := cluster.writeTiedBatches()
	edit := newPuts("z")
	edit.Write.Precondition = &pb.Precondition{Key: []byte("z"), IfTimestamp: commit}
	code := cluster.startRequest(cluster.nodes[1], edit)().Error.GetCode()
	require.Contains(t, []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED}, code)
	assert.Equal(knownbug.ExpectFailure(t, "tie-lost-update"), pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, code)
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
