package simulation

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// runShortHistoryScenario is runNamedScenario with a history of one second, and any leaders.
func runShortHistoryScenario(t *testing.T, script func(scenario *scenario, gateway *machine)) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { shortenHistory(parameters); parameters.shardCount = 2 })
	script(scenario, scenario.machines[4])
	require.NoError(t, scenario.finish().Err)
}

// makeBatch returns a write with a new request ID that puts one value on each of two shards.
func (scenario *scenario) makeBatch(name string, purgedIndexes ...int) *pb.WriteRequest {
	write := scenario.makePurge(name, purgedIndexes...)
	write.Mutations = []*pb.Mutation{{Key: makeKey(2), Value: []byte("home")}, {Key: makeKey(9), Value: []byte("participant")}}
	if len(purgedIndexes) == 0 {
		write.Purge = nil
	}
	return write
}

func replaceValue(write *pb.WriteRequest, mutationIndex int) *pb.WriteRequest {
	write = proto.CloneOf(write)
	write.Mutations[mutationIndex].Value = []byte("other")
	return write
}

func (scenario *scenario) eraseKeys(gateway *machine, keyIndexes ...int) {
	response := scenario.serveWrite(gateway, scenario.makePurge("", keyIndexes...))
	require.Nil(scenario.t, response.Error)
	scenario.waitUntilErased(hlc.Timestamp(response.Write.CommitTimestamp))
}

func TestRequestIDWithOtherValuesIsRefusedAfterTheHistory(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		for _, write := range []*pb.WriteRequest{scenario.makeBatch(""), scenario.makeBatch("", 1), scenario.makeBatch("job", 1)} {
			expected := scenario.serveWrite(gateway, write).Write.CommitTimestamp
			scenario.eraseKeys(gateway, 3, 8)
			for index := range write.Mutations {
				require.ErrorContains(t, scenario.serveWrite(gateway, replaceValue(write, index)).Error, "other values")
			}
			require.Equal(t, expected, scenario.serveWrite(gateway, write).Write.GetCommitTimestamp())
			scenario.eraseKeys(gateway, 2, 9)
			require.Equal(t, expected, scenario.serveWrite(gateway, write).Write.GetCommitTimestamp())
			require.False(t, scenario.hasRow(gateway, 2))
		}
	})
}

func TestNameKeepsNoHashOfErasedValues(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		first := scenario.makeBatch("job", 1)
		require.Nil(t, scenario.serveWrite(gateway, first).Error)
		for range 2 { // Within the history, and after it.
			for index := range first.Mutations {
				require.ErrorContains(t, scenario.serveWrite(gateway, replaceValue(scenario.makeBatch("job", 1), index)).Error, "choose another name")
			}
			require.True(t, scenario.serveWrite(gateway, scenario.makeBatch("job", 1)).Write.GetAlreadyRun())
			scenario.eraseKeys(gateway, 3, 8)
		}
		scenario.eraseKeys(gateway, 2, 9)
		encoded, err := (&pb.WriteRequest{RangeDeletes: first.RangeDeletes, Mutations: first.Mutations}).MarshalVT()
		require.NoError(t, err)
		hash := sha256.Sum256(encoded)
		require.Zero(t, gateway.countValue(hash[:]))
		for _, guess := range []*pb.WriteRequest{scenario.makeBatch("job", 1), replaceValue(scenario.makeBatch("job", 1), 0)} {
			require.True(t, scenario.serveWrite(gateway, guess).Write.GetAlreadyRun())
		}
		require.False(t, scenario.hasRow(gateway, 2))
	})
}

func TestPreconditionWaitsForAPreparedWriteWithTheSameID(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		batch, home := scenario.makeBatch(""), scenario.machines[1]
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetOrder() != nil })
		gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: batch}, func(*pb.Response) {}) })
		require.True(scenario.t, scenario.runUntil(func() bool { return home.node.Coordinator.GetStats().CommitCount > 0 }, time.Second))
		scenario.world.Schedule(100*time.Millisecond, func() { scenario.world.SetFilter(nil) })
		insert := &pb.WriteRequest{
			Id: batch.Id, Mutations: []*pb.Mutation{{Key: makeKey(9)}}, Precondition: &pb.Precondition{Key: makeKey(9), IfAbsent: true},
		}
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.serveWrite(gateway, insert).Error.GetCode())
	})
}

func TestWritesWithOneIDOnDifferentHomeShardsAreBothStored(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		id := scenario.makeBatch("").Id
		for _, keyIndex := range []int{2, 9} {
			write := &pb.WriteRequest{Id: id, Mutations: []*pb.Mutation{{Key: makeKey(keyIndex)}}}
			expected := scenario.serveWrite(gateway, write).Write.CommitTimestamp
			require.True(scenario.t, scenario.hasRow(gateway, keyIndex))
			require.Equal(scenario.t, expected, scenario.serveWrite(gateway, write).Write.GetCommitTimestamp())
		}
	})
}

// Format version 1 stored a result under the caller's client ID, which the server now binds to the user.
func TestRetryFindsTheResultOfItsUnboundID(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		for _, write := range []*pb.WriteRequest{scenario.makeBatch(""), scenario.makeBatch("", 1)} {
			expected := scenario.serveWrite(gateway, write).Write.CommitTimestamp
			require.Nil(scenario.t, scenario.serveWrite(gateway, scenario.makePurge("", 2)).Error)
			scenario.powerOffAll()
			scenario.runFor(3 * time.Second)
			write.Id.UnboundClientId, write.Id.ClientId = write.Id.ClientId, write.Id.ClientId+1
			require.Equal(scenario.t, expected, scenario.serveWrite(gateway, write).Write.GetCommitTimestamp())
			require.False(scenario.t, scenario.hasRow(gateway, 2))
			write.Id.Timestamp, write.RangeDeletes, write.Purge = write.Id.Timestamp+1, nil, nil // Another user has the same client ID and sequence.
			require.Greater(scenario.t, scenario.serveWrite(gateway, write).Write.GetCommitTimestamp(), expected)
		}
	})
}

func TestRetryIsRefusedAfterItsUnboundResultWasEvicted(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		write := scenario.makeBatch("")
		require.Nil(scenario.t, scenario.serveWrite(gateway, write).Error)
		scenario.runFor(time.Second)
		for _, machine := range scenario.machines {
			machine.setClockOffset(24 * time.Hour)
		}
		scenario.powerOffAll()
		scenario.runFor(3 * time.Second)
		scenario.correctClocks()
		scenario.runFor(time.Second)
		write.Id.UnboundClientId, write.Id.ClientId = write.Id.ClientId, write.Id.ClientId+1
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, scenario.serveWrite(gateway, write).Error.GetCode())
	})
}
