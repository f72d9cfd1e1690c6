package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// countBoundOfHeldBackup holds the prefix of a row, releases it and purges it, with one base during or after the hold.
// It returns the occurrences of the prefix in the nodes' files, two erasure deadlines after the purge is erased.
func countBoundOfHeldBackup(t *testing.T, isBaseHeld bool) int {
	source := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(Options{Seed: 1})}}
	source.store = source.useRepository(map[string][]byte{})
	source.parameters = getScenarioParameters()
	configureAutomaticMerges(&source.parameters)
	source.startMachines()
	source.requireProgress(source.findProblem)
	source.runFor(time.Second)
	source.client = source.newClient(true, 3*time.Second)

	prefix := append(makeKey(3), "/customer-name"...)
	span := keyspan.FromPrefix(append(bytes.Clone(prefix), '/'))
	source.scenario.putRow(append(bytes.Clone(span.Start), "row"...))
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.createHold("case", span, 0, done) }))
	source.runFor(2 * source.erasureDeadline)
	if isBaseHeld {
		source.createBackup()
	}
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
	source.runFor(2 * source.erasureDeadline)
	if !isBaseHeld {
		source.createBackup()
	}
	receipt := source.purgeKeys(3, 4)
	require.True(t, source.waitUntil(func() bool { return source.isErased(receipt) }, 3*source.erasureDeadline))
	source.runFor(2 * source.erasureDeadline)
	require.False(t, source.hasBound(span.Start) || source.hasBound(span.End))
	require.NoError(t, source.failure)
	return source.countKey(prefix)
}

func TestBaseWithHeldHistoryKeepsNoPurgedBoundOnTheNodes(t *testing.T) {
	t.Parallel()
	require.Zero(t, countBoundOfHeldBackup(t, false), "a base after the release")
	prefixCount := countBoundOfHeldBackup(t, true)
	assert.Zero(t, prefixCount)
}
