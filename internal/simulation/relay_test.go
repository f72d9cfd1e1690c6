package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// transferLeader makes target the leader of shard id.
func (scenario *scenario) transferLeader(id identity.ShardID, target *machine) {
	for node, info := range scenario.findShard(id).infos {
		if leader := scenario.findMachine(node); info.IsLeader && leader != target {
			leader.process.Post(func() { require.Nil(scenario.t, leader.node.Store.TransferLeader(id, target.id)) })
		}
	}
	scenario.runFor(200 * time.Millisecond)
	require.True(scenario.t, scenario.findShard(id).infos[target.id].IsLeader)
}

func (scenario *scenario) countRelays() (count uint64) {
	for _, machine := range scenario.machines {
		count += machine.node.Coordinator.GetStats().RelayCount
	}
	return count
}

func (scenario *scenario) putAcrossShards() {
	write := scenario.makePut(1)
	write.Mutations = append(write.Mutations, scenario.makePut(9).Mutations...)
	require.Nil(scenario.t, scenario.tryWrite(write))
}

// callAcrossShards makes a write, a scan and a purge that each need both shards.
func (scenario *scenario) callAcrossShards() {
	scenario.putAcrossShards()
	require.Nil(scenario.t, scenario.tryScan())
	scenario.purgeAll()
}

// drainOthers leaves no successor to the leaders at the ends of a cut link, so that their calls need a relay for as long as it is cut.
func (scenario *scenario) drainOthers(left, right *machine) {
	for _, machine := range scenario.machines {
		if machine != left && machine != right {
			require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
				machine.process.Post(func() { machine.node.Directory.Drain(true, done) })
			}))
		}
	}
}

// linkCut blocks some traffic between the leaders of a home shard and of a participant.
type linkCut func(scenario *scenario, home, participant identity.NodeID)

func (scenario *scenario) requireRelays(home, participant *machine, cutLink linkCut) {
	scenario.transferLeader(firstShard, home)
	scenario.transferLeader(firstShard+1, participant)
	scenario.drainOthers(home, participant)
	cutLink(scenario, home.id, participant.id)
	scenario.client = scenario.newClient(true, 12*time.Second)
	scenario.callAcrossShards()
	for range 10 {
		scenario.runFor(time.Second)
		startTime := scenario.getTime()
		scenario.putAcrossShards()
		require.Less(scenario.t, scenario.getTime()-startTime, 100*time.Millisecond)
	}
	scenario.callAcrossShards()
	require.True(scenario.t, scenario.findShard(firstShard).infos[home.id].IsLeader)
	require.True(scenario.t, scenario.findShard(firstShard + 1).infos[participant.id].IsLeader)

	// Calls are direct again once the link is back.
	scenario.world.Heal()
	scenario.world.SetFilter(nil)
	for range 3 {
		scenario.runFor(time.Second)
		scenario.callAcrossShards()
	}
	expectedCount := scenario.countRelays()
	scenario.putAcrossShards()
	require.Positive(scenario.t, expectedCount)
	require.Equal(scenario.t, expectedCount, scenario.countRelays())
}

func TestCrossShardWritesCompleteWithoutTheLinkBetweenTheirLeaders(t *testing.T) {
	cuts := map[string]linkCut{
		"both directions": func(scenario *scenario, home, participant identity.NodeID) {
			scenario.world.SetBlocked(home, participant, true)
			scenario.world.SetBlocked(participant, home, true)
		},
		"requests": func(scenario *scenario, home, participant identity.NodeID) {
			scenario.world.SetBlocked(home, participant, true)
		},
		"responses": func(scenario *scenario, home, participant identity.NodeID) {
			scenario.world.SetBlocked(participant, home, true)
		},
		"calls but not heartbeats": func(scenario *scenario, home, participant identity.NodeID) {
			scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, _ []byte) bool {
				return from != home || to != participant || channel != transport.ChannelRPC
			})
		},
	}
	for name, cutLink := range cuts {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
				scenario.requireRelays(scenario.machines[0], scenario.machines[1], cutLink)
			})
		})
		t.Run(name+", no shard in common", func(t *testing.T) {
			runScenario(t, func(parameters *parameters) { parameters.shardCount, parameters.machineCount = 2, 6 }, func(scenario *scenario) {
				removed, sixth := scenario.startMove(), scenario.machines[founderCount]
				scenario.runFor(2 * time.Second)
				require.False(scenario.t, sixth.node.Liveness.IsWatched(removed.id))
				scenario.requireRelays(sixth, removed, cutLink)
			})
		})
	}
}

func TestCrossShardWritesCompleteWhileLeadershipsLeaveACutLink(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
		home, participant := scenario.machines[0], scenario.machines[1]
		scenario.transferLeader(firstShard, home)
		scenario.transferLeader(firstShard+1, participant)
		scenario.cutLink(home, participant)
		scenario.client = scenario.newClient(true, 12*time.Second)
		for range 25 {
			scenario.callAcrossShards()
			scenario.runFor(200 * time.Millisecond)
		}
		require.Zero(scenario.t, home.countDataLeaderships()+participant.countDataLeaderships())
	})
}

// cutLinkToDirectoryLeader returns the leader, which is the second machine.
func (scenario *scenario) cutLinkToDirectoryLeader(separated *machine) *machine {
	leader := scenario.machines[1]
	scenario.transferLeader(identity.DirectoryShardID, leader)
	scenario.world.SetBlocked(leader.id, separated.id, true)
	scenario.world.SetBlocked(separated.id, leader.id, true)
	return leader
}

func TestErasureIsReportedWithoutALinkToTheDirectoryLeader(t *testing.T) {
	configure := func(parameters *parameters) {
		parameters.machineCount, parameters.historyDuration, parameters.erasureDeadline = 6, 2*time.Second, 10*time.Second
	}
	runScenario(t, configure, func(scenario *scenario) {
		leader := scenario.cutLinkToDirectoryLeader(scenario.machines[founderCount])
		scenario.putKey(1, 1)
		scenario.purgeAll()
		commitTimestamp := hlc.Timestamp(scenario.history.highestTimestamp)
		scenario.runFor(20 * time.Second)
		require.True(scenario.t, scenario.findShard(identity.DirectoryShardID).infos[leader.id].IsLeader)
		for _, machine := range scenario.machines {
			require.GreaterOrEqual(scenario.t, machine.node.Directory.GetErasedThrough(), commitTimestamp, "node %d", machine.id)
		}
	})
}

func TestDirectoryFollowerCallsTheServiceWithoutALinkToItsLeader(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		follower := scenario.machines[0]
		scenario.transferLeader(firstShard, scenario.machines[2])
		leader := scenario.cutLinkToDirectoryLeader(follower)
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			follower.process.Post(func() {
				follower.node.Directory.PreSplit([][]byte{makeKey(5)}, nil, func(_ *pb.PreSplitResponse, failure *pb.Error) { done(failure) })
			})
		}))
		require.True(scenario.t, scenario.findShard(identity.DirectoryShardID).infos[leader.id].IsLeader)
	})
}

func TestWriteWithManyMutationsIsRelayed(t *testing.T) {
	for _, mutationCount := range []int{1024, 1025} {
		t.Run(fmt.Sprint(mutationCount), func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				scenario.putKey(1, 1)
				voters := scenario.listVoters()
				leader, gateway := voters[0], voters[1]
				scenario.world.SetBlocked(leader.id, gateway.id, true)
				scenario.world.SetBlocked(gateway.id, leader.id, true)
				scenario.runFor(2 * time.Second)
				write := &pb.WriteRequest{}
				for index := range mutationCount {
					write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(1), "x%05d", index), Delete: true})
				}
				var response *pb.Response
				gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: write}, func(result *pb.Response) { response = result }) })
				scenario.runFor(20 * time.Second)
				require.NotNil(scenario.t, response)
				require.Nil(scenario.t, response.Error)
			})
		})
	}
}

func TestRaisedTimeoutsDoNotDelayTheRelay(t *testing.T) {
	for _, homePosition := range []uint32{1, 2} {
		t.Run(fmt.Sprint(homePosition), func(t *testing.T) {
			runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
				gateway, other := scenario.machines[0], scenario.machines[1]
				scenario.putAcrossShards()
				for _, gap := range []time.Duration{time.Second, 2 * time.Second} { // Only a series of pauses raises the timeout for long.
					for _, machine := range scenario.machines {
						machine.process.Pause()
					}
					scenario.runFor(5 * time.Second)
					for _, machine := range scenario.machines {
						machine.process.Resume()
					}
					scenario.runFor(gap)
				}
				scenario.transferLeader(firstShard, gateway)
				scenario.transferLeader(firstShard+1, other)
				scenario.putAcrossShards()
				require.Greater(scenario.t, gateway.node.Liveness.GetStats().Timeout, 5*time.Second)
				scenario.world.SetBlocked(gateway.id, other.id, true)
				scenario.world.SetBlocked(other.id, gateway.id, true)
				// The first write is sent before any node can know of the cut, so one attempt times out.
				for _, limit := range []time.Duration{3 * time.Second, 100 * time.Millisecond} {
					write := &pb.WriteRequest{HomePosition: homePosition}
					for _, index := range []int{1, 9} { // The checker does not see this write, so it deletes absent keys.
						write.Mutations = append(write.Mutations, &pb.Mutation{Key: append(makeKey(index), 'x'), Delete: true})
					}
					var response *pb.Response
					gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: write}, func(result *pb.Response) { response = result }) })
					scenario.runFor(limit)
					require.NotNil(scenario.t, response, "no response within %v", limit)
					require.Nil(scenario.t, response.Error)
				}
			})
		})
	}
}
