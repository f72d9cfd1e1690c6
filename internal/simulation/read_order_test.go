package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// moveShardAhead gives key's shard a timestamp that leads the clocks, as wrong clocks would, and returns it.
func (scenario *scenario) moveShardAhead(leader *machine, key int, lead time.Duration) hlc.Timestamp {
	ahead := hlc.FromTime(scenario.world.GetWallTime().Add(lead))
	leader.process.Post(func() { leader.node.Store.Timestamps.ObserveIssuedTimestamp(ahead) })
	read := &pb.Request{Get: &pb.GetRequest{Key: makeKey(key), ReadTimestamp: uint64(ahead)}}
	require.Nil(scenario.t, scenario.serveOnGateway(leader, read).Error)
	return ahead
}

// readAcrossTwoPuts returns the result of read, which overlaps a put on each of two shards. The first shard reports its timestamp
// before both puts, and the second one after them. The second leader stamps its put before it hears that the first shard is ahead.
func (scenario *scenario) readAcrossTwoPuts(gateway *machine, read *pb.Request) *pb.ScanPage {
	t, firstLeader, secondLeader := scenario.t, scenario.machines[1], scenario.machines[2]
	scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
		switch {
		case to != secondLeader.id:
			return 0, false
		case decodeShardRequest(channel, payload).GetGetReadTimestamp():
			return 100 * time.Millisecond, false
		}
		return 30 * time.Millisecond, false
	})
	var response *pb.Response
	gateway.process.Post(func() { gateway.node.Serve(read, func(result *pb.Response) { response = result }) })
	scenario.runFor(10 * time.Millisecond)
	scenario.moveShardAhead(firstLeader, 1, maxClockOffset*9/10)
	earlierCommit := scenario.servePut(firstLeader, 1)
	laterCommit := scenario.servePut(secondLeader, 9)
	require.Less(t, laterCommit, earlierCommit)
	require.True(t, scenario.runUntil(func() bool { return response != nil }, time.Second))
	require.Nil(t, response.Error)
	require.GreaterOrEqual(t, response.Scan.ReadTimestamp, laterCommit)
	return response.Scan
}

func TestStrictReadThatHasALaterPutHasTheEarlierOne(t *testing.T) {
	scan := newFullScan(0)
	scan.Scan.Strict = true
	multiGet := &pb.Request{MultiGet: &pb.MultiGetRequest{Keys: [][]byte{makeKey(1), makeKey(9)}, Strict: true}}
	for name, read := range map[string]*pb.Request{"scan": scan, "multi-get": multiGet} {
		t.Run(name, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				require.EqualValues(scenario.t, 2, scenario.readAcrossTwoPuts(gateway, proto.CloneOf(read)).RowCount)
			})
		})
	}
}

func TestLatestReadThatHasALaterPutHasTheEarlierOne(t *testing.T) {
	for name, read := range listLatestReads() {
		t.Run(name, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				require.EqualValues(scenario.t, 2, scenario.readAcrossTwoPuts(gateway, proto.CloneOf(read)).RowCount)
			})
		})
	}
}

// Another read suspends commits instead.
func TestStrictReadFailsOnlyWhileItsOwnKeysChange(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, leader, isWriting := scenario.t, scenario.machines[1], true
		scenario.world.AddInterceptor(func(from, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if from == gateway.id && decodeShardRequest(channel, payload).GetCheckUnchanged() != nil {
				return 50 * time.Millisecond, false
			}
			return 0, false
		})
		var sendPuts func()
		sendPuts = func() {
			put := &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1)}}}}
			leader.process.Post(func() { leader.node.Serve(put, func(*pb.Response) {}) })
			if isWriting {
				scenario.world.Schedule(10*time.Millisecond, sendPuts)
			}
		}
		sendPuts()
		countSuspensions := func(keys ...[]byte) uint64 {
			previous := gateway.node.Coordinator.GetStats().SuspendingReadCount
			require.Nil(t, scenario.serveOnGateway(gateway, &pb.Request{MultiGet: &pb.MultiGetRequest{Keys: keys}}).Error)
			return gateway.node.Coordinator.GetStats().SuspendingReadCount - previous
		}
		require.Zero(t, countSuspensions(makeKey(0), makeKey(2), makeKey(9)))
		require.EqualValues(t, 1, countSuspensions(makeKey(1), makeKey(9)))
		require.Zero(t, countSuspensions(makeKey(0), makeKey(1)), "one shard")
		readKeys := func(keys ...[]byte) *pb.Error {
			return scenario.serveOnGateway(gateway, &pb.Request{MultiGet: &pb.MultiGetRequest{Keys: keys, Strict: true}}).Error
		}
		require.Nil(t, readKeys(makeKey(0), makeKey(2), makeKey(9)))
		require.Equal(t, pb.ErrorCode_ERROR_CODE_CONFLICT, readKeys(makeKey(1), makeKey(9)).GetCode())
		require.Nil(t, readKeys(makeKey(0), makeKey(1)), "one shard")
		isWriting = false
		require.Nil(t, readKeys(makeKey(1), makeKey(9)))
	})
}

// The nodes of the later write hear nothing from the first leader, nor from those that do, before it arrives.
func TestWriteCommitsAboveItsAfterTimestamp(t *testing.T) {
	for name, machineIndex := range map[string]int{"on the leader": 2, "forwarded": 4} {
		for _, lead := range []time.Duration{maxClockOffset * 9 / 10, 15 * time.Minute, 24 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", lead), func(t *testing.T) {
				runNamedScenario(t, func(scenario *scenario, _ *machine) {
					t, firstLeader, target := scenario.t, scenario.machines[1], scenario.machines[machineIndex]
					isDelayed := func(node identity.NodeID) bool { return node == target.id || node == scenario.machines[2].id }
					scenario.servePut(target, 9)
					scenario.world.AddInterceptor(func(from, to identity.NodeID, _ transport.Channel, _ []byte) (time.Duration, bool) {
						if isDelayed(to) && !isDelayed(from) {
							return 50 * time.Millisecond, false
						}
						return 0, false
					})
					ahead := scenario.moveShardAhead(firstLeader, 1, lead)
					earlierCommit := scenario.servePut(firstLeader, 1)
					put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(9)}}, AfterTimestamp: earlierCommit}
					require.Greater(t, scenario.serveWrite(target, put).Write.GetCommitTimestamp(), earlierCommit)

					put.AfterTimestamp = uint64(hlc.MaxTimestamp)
					require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, scenario.serveWrite(target, put).Error.GetCode())
					require.Less(t, scenario.servePut(target, 9), uint64(ahead.Add(maxClockOffset)))
				})
			})
		}
	}
}

// Polls are 100 ms apart, so one for each write would take ten seconds.
func TestOrderedWritesAheadOfTheClocksNeedFewPolls(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		previous, startTime := uint64(scenario.moveShardAhead(scenario.machines[1], 1, 5*time.Minute)), scenario.getTime()
		for index := range 200 {
			put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1 + index%2*8)}}, AfterTimestamp: previous}
			commit := scenario.serveWrite(gateway, put).Write.GetCommitTimestamp()
			require.Greater(scenario.t, commit, previous)
			previous = commit
		}
		require.Less(scenario.t, scenario.getTime()-startTime, 5*time.Second)
	})
}

func TestAfterTimestampsCannotKeepAShardAheadOfTheClocks(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		highest := scenario.moveShardAhead(scenario.machines[1], 1, 3*time.Second)
		for endTime := scenario.getTime() + 10*time.Second; scenario.getTime() < endTime; {
			put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1)}}, AfterTimestamp: uint64(highest.Add(100 * time.Millisecond))}
			highest = max(highest, hlc.Timestamp(scenario.serveWrite(gateway, put).Write.GetCommitTimestamp()))
		}
		require.Less(scenario.t, highest, hlc.FromTime(scenario.world.GetWallTime().Add(2*maxClockOffset)))
	})
}

// An idle shard cannot know the timestamps of the others, so a snapshot of several spans must ask all of them.
func TestTimestampOfAllSpansShowsAPurgeBesideAnIdleSpan(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t := scenario.t
		scenario.servePut(gateway, 1)
		purge := &pb.WriteRequest{RangeDeletes: []*pb.Span{{Start: makeKey(9), End: makeKey(10)}}, Cutoff: scenario.servePut(gateway, 9)}
		require.Nil(t, scenario.serveWrite(gateway, purge).Error)
		timestamp := scenario.serveOnGateway(gateway, newCutoffRequest()).GetTimestamp.GetTimestamp()
		require.NotZero(t, timestamp)
		require.EqualValues(t, 1, scenario.serveOnGateway(gateway, newFullScan(timestamp)).Scan.GetRowCount())
	})
}
