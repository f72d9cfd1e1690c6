package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
)

func TestAnswerToAJoinDoesNotGrowWithEachRecovery(t *testing.T) {
	t.Parallel()
	const boundBytes = 4000
	scenario := startScenario(t, 1, nil)
	requireCall(scenario, func(gateway *node.Node, done func(*pb.PreSplitResponse, *pb.Error)) {
		gateway.Directory.PreSplit([][]byte{bytes.Repeat([]byte("k"), boundBytes)}, nil, done)
	})
	scenario.runFor(time.Second) // PreSplit returns before the shard has split.
	measureAnswerAfterRecoveries := func(recoveryCount int) int {
		for range recoveryCount {
			scenario.recoverAmong(scenario.machines)
			scenario.runFor(5 * time.Second)
			scenario.finishRecovery()
			scenario.requireProgress(scenario.findProblem)
			require.NoError(t, scenario.failure)
		}
		return requireCall(scenario, func(gateway *node.Node, done func(*directory.Registration, *pb.Error)) {
			gateway.Directory.Register("token", "new-node", "", gateway.Directory.GetClusterVersion(), done)
		}).SizeVT()
	}
	scenario.recoverAmong(scenario.machines)
	firstBytes := measureAnswerAfterRecoveries(1)
	assert.Less(t, measureAnswerAfterRecoveries(5), firstBytes+boundBytes)
}

func copyDisks(machines []*machine) (disks []*memfs.FS) {
	for _, copied := range machines {
		disks = append(disks, copied.copyDisk())
	}
	return disks
}

// recoverOnOldDisks restarts machines on disks, and founds a successor with every machine.
func (scenario *scenario) recoverOnOldDisks(machines []*machine, disks []*memfs.FS) {
	for index, restored := range machines {
		restored.powerOff(time.Millisecond)
		restored.disk, restored.isRolledBack = disks[index], true
	}
	clear(scenario.observed.descriptors)
	scenario.runFor(time.Second)
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(20 * time.Second)
}

func configureSevenMachinesThatGiveUpEntries(parameters *parameters) {
	configureThreeVotersOnSevenMachines(parameters)
	parameters.shardCount, parameters.givesUpEntries = 1, true
}

func TestRecoveredShardDoesNotWaitForADecommissionedVoter(t *testing.T) {
	t.Parallel()
	tryPutAfterRecovery := func(decommissionsVoter bool) *pb.Error {
		scenario := startScenario(t, 1, configureSevenMachinesThatGiveUpEntries)
		scenario.assignVoters(identity.DirectoryShardID, 0, 1, 2)
		scenario.assignVoters(firstShard, 3, 4, 5)
		scenario.servePut(scenario.machines[0], 1)
		scenario.runFor(time.Second)
		former, damaged := scenario.machines[3], scenario.machines[4:]
		oldDisks := copyDisks(damaged)
		scenario.assignVoters(firstShard, 4, 5, 6)
		if decommissionsVoter {
			scenario.requestNodeState(former, pb.NodeState_NODE_STATE_DECOMMISSIONING)
			require.True(t, scenario.waitUntil(func() bool { return scenario.machines[0].node.Directory.GetNode(former.id).IsErased }, time.Minute))
		}
		scenario.recoverOnOldDisks(damaged, oldDisks)
		return scenario.serveWrite(scenario.machines[0], scenario.makePut(1)).Error
	}
	require.Nil(t, tryPutAfterRecovery(false))
	assert.Nil(t, tryPutAfterRecovery(true))
}

func TestRecoveryUsesTheBallastOfAFullDisk(t *testing.T) {
	t.Parallel()
	isMemberAfterRecovery := func(freePercent uint64) bool {
		scenario := startScenario(t, 1, nil)
		full := scenario.machines[2]
		scenario.putKey(1, 1)
		scenario.machines[4].powerOff(forever)
		for _, rebooted := range scenario.machines[:4] {
			rebooted.powerOff(time.Millisecond)
		}
		scenario.runFor(5 * time.Second)
		scenario.writeFiller(full, freePercent)
		usage, err := full.disk.GetDiskUsage(dataDirectory)
		require.NoError(t, err)
		require.Positive(t, usage.BallastBytes)
		operator := scenario.newOperator(scenario.machines, func(delay time.Duration) bool {
			scenario.runFor(delay)
			return true
		})
		survey, err := operator.SurveyCluster()
		require.NoError(t, err)
		_, err = operator.FoundSuccessor(survey, 7)
		scenario.runFor(5 * time.Second)
		return err == nil && full.node != nil && full.recovery.GetClusterID() == 7
	}
	require.True(t, isMemberAfterRecovery(1))
	assert.True(t, isMemberAfterRecovery(0))
}

// The successor has three healthy members. The fourth sends 18 kB per second, which suffices for a few shards.
func TestSuccessorElectsLeadersDespiteAMemberWithASlowLink(t *testing.T) {
	t.Parallel()
	electsInTime := func(seed uint64, shardCount int) bool {
		scenario := startScenario(t, seed, func(parameters *parameters) { parameters.shardCount, parameters.keyCount = shardCount, 80 })
		members := scenario.machines[:4]
		scenario.machines[4].process.Pause()
		members[1].limitBandwidth(18_000)
		scenario.runFor(time.Second)
		scenario.recoverAmong(members)
		return scenario.waitUntil(func() bool {
			return !slices.ContainsFunc(scenario.listShards(), func(shard *shardReplicas) bool {
				return !slices.ContainsFunc(members, func(member *machine) bool { return shard.infos[member.id].IsLeader })
			})
		}, servingTimeout)
	}
	require.True(t, electsInTime(1, 2))
	for seed := range uint64(8) {
		assert.True(t, electsInTime(seed, 24), "seed %d", seed)
	}
}
