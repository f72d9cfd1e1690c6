package simulation

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
)

// countPurgedPrefix makes createBounds split the shards at the prefix of a row, and purges it.
// It returns the occurrences of the row's prefix in the nodes' files, two erasure deadlines after the purge is erased.
func countPurgedPrefix(t *testing.T, createBounds func(*scenario, keyspan.Span)) int {
	scenario := startScenario(t, 0, configureAutomaticMerges)
	prefix := append(makeKey(3), "/customer-name"...)
	span := keyspan.FromPrefix(append(bytes.Clone(prefix), '/'))
	scenario.putRow(append(bytes.Clone(span.Start), "row"...))
	createBounds(scenario, span)
	require.NotZero(t, scenario.countKey(prefix))
	receipt := scenario.purgeKeys(3, 4)
	require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, 3*scenario.erasureDeadline))
	scenario.runFor(2 * scenario.erasureDeadline)
	require.False(t, scenario.hasBound(span.Start) || scenario.hasBound(span.End))
	require.NoError(t, scenario.failure)
	return scenario.countKey(prefix)
}

func TestReleasedHoldKeepsNoPurgedPrefix(t *testing.T) {
	t.Parallel()
	require.Zero(t, countPurgedPrefix(t, func(scenario *scenario, span keyspan.Span) {
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(span.Start, done) })
		}))
		scenario.runFor(2 * scenario.erasureDeadline)
	}), "a bound at the prefix without a hold")

	prefixCount := countPurgedPrefix(t, func(scenario *scenario, span keyspan.Span) {
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", span, 0, done) }))
		scenario.runFor(2 * scenario.erasureDeadline)
		require.NotEmpty(t, scenario.machines[0].node.Directory.GetWatermarks().Lagging)
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
	})
	assert.Zero(knownbug.ExpectFailure(t, "released-hold-keeps-key"), prefixCount)
}
