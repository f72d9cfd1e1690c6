package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// delayedCreationStore calls beforeCreation before it creates a segment.
type delayedCreationStore struct {
	*objectstore.Memory
	beforeCreation func()
}

func (store *delayedCreationStore) CreateFile(name string, data []byte) error {
	if strings.HasPrefix(name, "segments/") {
		store.beforeCreation()
	}
	return store.Memory.CreateFile(name, data)
}

// The idle writer runs for six ledger intervals during each of the target's first maxAttemptCount appends. It can skip three in a row.
func TestSlowTakeOverFencesAnIdleRunningWriter(t *testing.T) {
	const maxAttemptCount = 30
	t.Parallel()
	source := startLongHistorySource(t)
	attemptCount := 0
	target := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(Options{Seed: source.firstClusterID, Log: getEventWriter()})}}
	target.store = target.useRepository(source.store.Files)
	store := &delayedCreationStore{Memory: target.store, beforeCreation: func() {
		if attemptCount < maxAttemptCount && source.readWriterID() == source.firstClusterID {
			attemptCount++
			source.runFor(6 * source.backupTuning.LedgerInterval)
		}
	}}
	target.parameters, target.backupTuning = getScenarioParameters(), source.backupTuning
	target.backupTuning.OpenStore = func(context.Context, string) (objectstore.Store, error) { return store, nil }
	target.world.AdvanceWallTime(max(source.world.GetWallTime().Sub(target.world.GetWallTime()), 0))
	target.startMachines()
	target.requireProgress(target.findProblem)
	target.runFor(time.Second)
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{TakeOver: true}))
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
	assert.Less(knownbug.ExpectFailure(t, "slow-take-over-never-fences"), attemptCount, maxAttemptCount)
}
