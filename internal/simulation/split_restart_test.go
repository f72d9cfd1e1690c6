package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

func shrinkLog(parameters *parameters) {
	parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2<<10, 1<<10
}

// missSplit returns a stopped voter that needs snapshots of both parts of a split. Only two other voters run.
func (scenario *scenario) missSplit() (late *machine) {
	voters := scenario.listVoters()
	voters[4].kill(forever)
	scenario.runFor(time.Second)
	scenario.putKey(1, 60) // Truncates the log.
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.splitFirstShard(voters[0], done) }))
	scenario.putKey(9, 1)
	scenario.runFor(time.Second)
	voters[0].kill(forever)
	voters[1].kill(forever)
	scenario.runFor(2 * time.Second)
	return voters[4]
}

// crashAtManifest kills the process at the first matching operation on the manifest, and restarts it.
func (machine *machine) crashAtManifest(expected memfs.Operation, isArmed func() bool) (hasCrashed *bool) {
	hasCrashed = new(bool)
	machine.failOperation(0, func(operation memfs.Operation, path string) bool {
		return operation == expected && strings.Contains(path, "MANIFEST") && machine.node != nil && isArmed()
	}, func() {
		*hasCrashed = true
		machine.kill(time.Millisecond)
	})
	return hasCrashed
}

func (scenario *scenario) requireParentAndChildServe() {
	scenario.putKey(1, 1)
	scenario.putKey(9, 1)
}

func TestNodeThatMissedASplitVotesForItsChild(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		scenario.missSplit().scheduleStart(0)
		scenario.runFor(10 * time.Second)
		scenario.requireParentAndChildServe()
	})
}

func TestNodeThatMissedASplitReceivesItsChildWithoutTheDirectory(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		late := scenario.missSplit()
		scenario.dropShardMessages(identity.DirectoryShardID)
		late.scheduleStart(0)
		scenario.runFor(10 * time.Second)
		scenario.requireParentAndChildServe()
	})
}

func TestNodeThatIsKilledAfterInstallingASkippedChildVotesForIt(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		late := scenario.missSplit()
		hasCrashed := late.crashAtManifest(memfs.OperationSync, func() bool { return late.node.Store.HasShardFiles(childShard) })
		late.scheduleStart(0)
		scenario.runFor(10 * time.Second)
		require.True(scenario.t, *hasCrashed)
		scenario.requireParentAndChildServe()
	})
}

// installOnlyParent starts late, which receives nothing after the snapshot of the parent.
func (scenario *scenario) installOnlyParent(late *machine) {
	hasSkippedSplit := func() bool {
		return late.node != nil && len(late.node.Store.GetRoute(firstShard).GetShard().GetEnd()) > 0
	}
	scenario.world.SetFilter(func(_, to identity.NodeID, _ transport.Channel, _ []byte) bool {
		return to != late.id || !hasSkippedSplit()
	})
	late.scheduleStart(0)
	require.True(scenario.t, scenario.runUntil(hasSkippedSplit, 10*time.Second))
}

func TestNodeThatIsKilledBetweenTheSnapshotsOfASplitVotesForTheChild(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		late := scenario.missSplit()
		scenario.installOnlyParent(late)
		late.kill(time.Millisecond)
		scenario.world.SetFilter(nil)
		scenario.runFor(10 * time.Second)
		scenario.putKey(1, 1)
		assert.NoError(scenario.t, scenario.tryPutUnlessWaiting(9, childShard, unprovenReason))
	})
}

func TestNodeThatIsKilledBetweenTheSnapshotsOfASplitReceivesItsChildWithoutTheDirectory(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		late := scenario.missSplit()
		scenario.installOnlyParent(late)
		late.kill(time.Millisecond)
		scenario.dropShardMessages(identity.DirectoryShardID)
		scenario.runFor(10 * time.Second)
		scenario.requireParentAndChildServe()
	})
}

// The disk may be a backup from between the snapshots. A later restart with the witness must not make it intact again.
func TestNodeThatRebootsBetweenTheSnapshotsOfASplitDoesNotVoteForTheChild(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		late := scenario.missSplit()
		scenario.installOnlyParent(late)
		scenario.world.SetFilter(func(_, to identity.NodeID, _ transport.Channel, _ []byte) bool { return to != late.id })
		late.powerOff(time.Millisecond)
		scenario.runFor(time.Second)
		late.kill(time.Millisecond)
		scenario.world.SetFilter(nil)
		scenario.runFor(10 * time.Second)
		require.NotNil(scenario.t, late.node.Store.GetRoute(childShard))
		require.False(scenario.t, late.isIntact(childShard))
	})
}

func TestNodeThatIsKilledAtTheManifestRecordOfASkippingParentVotesForTheChild(t *testing.T) {
	for name, operation := range map[string]memfs.Operation{"before": memfs.OperationWrite, "after": memfs.OperationSync} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, shrinkLog, func(scenario *scenario) {
				late := scenario.missSplit()
				// The parent is stopped only for its snapshot.
				hasCrashed := late.crashAtManifest(operation, func() bool { return late.node.Store.GetRoute(firstShard) == nil })
				late.scheduleStart(0)
				scenario.runFor(10 * time.Second)
				require.True(scenario.t, *hasCrashed)
				scenario.requireParentAndChildServe()
			})
		})
	}
}

// splitWithCrash splits a shard with three running voters, one of which is killed at operation on its manifest.
func (scenario *scenario) splitWithCrash(operation memfs.Operation) (victim *machine) {
	voters := scenario.listVoters()
	voters[3].kill(forever)
	voters[4].kill(forever)
	scenario.runFor(time.Second)
	hasCrashed := voters[1].crashAtManifest(operation, func() bool { return true })
	scenario.splitFirstShard(voters[0], func(*pb.Error) {})
	scenario.runFor(10 * time.Second)
	require.True(scenario.t, *hasCrashed)
	return voters[1]
}

func TestNodeThatIsKilledAfterASplitsManifestRecordVotesForTheChild(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.splitWithCrash(memfs.OperationSync)
		scenario.requireParentAndChildServe()
	})
}

// The log has the child's group, which the manifest lacks.
func TestNodeThatIsKilledBeforeASplitsManifestRecordRecordsNoLoss(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		victim := scenario.splitWithCrash(memfs.OperationWrite)
		require.Zero(scenario.t, victim.node.Store.GetStats().CorruptReplicas)
		scenario.requireParentAndChildServe()
	})
}

func TestRebootedNodeThatMissedASplitReceivesItsChildWithoutTheDirectory(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		late := scenario.missSplit()
		scenario.dropShardMessages(identity.DirectoryShardID)
		late.powerOff(0)
		for _, machine := range scenario.machines {
			machine.scheduleStart(0)
		}
		scenario.runFor(10 * time.Second)
		require.NotEmpty(scenario.t, late.node.Store.GetRoute(firstShard).GetShard().GetEnd())
		assert.True(scenario.t, late.node.Store.HasShardFiles(childShard))
	})
}
