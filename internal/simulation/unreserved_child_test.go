package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
)

// omitReservations makes the process split as releases before format version 3 did: a child that counts as removed gets no reservation.
func (machine *machine) omitReservations() {
	machine.node.Store.SetDescriptorLookup(func(id identity.ShardID) *pb.ShardDescriptor {
		if id != childShard {
			return nil
		}
		return &pb.ShardDescriptor{NextReplicaSequence: math.MaxUint32}
	})
}

func (machine *machine) isIntact(id identity.ShardID) bool {
	for _, running := range machine.node.Store.AppendReplicas(nil) {
		if running.GetShardID() == id {
			return running.GetStatus().IsIntact
		}
	}
	return false
}

func TestNodeThatAnEarlierReleaseLeftInASplitVotesForTheChild(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.listVoters()[1].omitReservations()
		scenario.splitWithCrash(memfs.OperationSync)
		scenario.requireParentAndChildServe()
	})
}

// The disk may be an old copy that has forgotten the child's votes. The parent has rejoined since, which proves nothing for the child.
func TestChildFromASnapshotWithoutALogGroupIsUnproven(t *testing.T) {
	runScenario(t, shrinkLog, func(scenario *scenario) {
		voters := scenario.listVoters()
		late := voters[4]
		late.powerOff(forever)
		scenario.runFor(time.Second)
		scenario.putKey(1, 60) // Truncates the log.
		scenario.dropShardMessages(childShard)
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.splitFirstShard(voters[0], done) }))
		late.scheduleStart(0)
		scenario.stepUntil(func() bool { return late.node != nil && late.isIntact(firstShard) }, "the parent rejoins")
		scenario.runFor(time.Second)
		hasCrashed := late.crashAtManifest(memfs.OperationSync, func() bool { return late.node.Store.HasShardFiles(childShard) })
		scenario.world.SetFilter(nil)
		scenario.stepUntil(func() bool { return *hasCrashed }, "the child's snapshot is installed")
		scenario.dropShardMessages(childShard)
		scenario.runFor(2 * time.Second)
		require.NotNil(scenario.t, late.node.Store.GetRoute(childShard))
		require.True(scenario.t, late.isIntact(firstShard))
		require.False(scenario.t, late.isIntact(childShard))
		scenario.world.SetFilter(nil)
	})
}
