package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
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
	assert.Zero(t, prefixCount)
}

// One hold is released, the directory's leader changes, and the other hold stays. No receipt is looked up before that.
func TestReleaseOfAHoldChangesNoErasureTimeOrExpiryOfOtherReceipts(t *testing.T) {
	const retention = 2 * time.Minute
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		scenario.setReceiptRetention(gateway, uint64(retention.Seconds()))
		for index, name := range []string{"kept", "released"} {
			hold := &pb.CreateHoldRequest{Name: name, Span: pb.NewSpan(keyspan.FromKey(makeKey(index))), Timestamp: scenario.servePut(gateway, index)}
			require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(hold, done) }))
		}
		for index, name := range []string{"kept", "released", "unheld"} {
			require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge(name, index)).Error)
		}
		scenario.runFor(retention / 2)
		releaseTime := hlc.FromTime(scenario.world.GetWallTime())
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("released", done) }))
		scenario.transferLeader(identity.DirectoryShardID, scenario.machines[1])
		scenario.runFor(retention / 4)

		catalog := scenario.newCatalog()
		page, err := catalog.List(t.Context(), &pb.ListPurgesRequest{})
		require.NoError(t, err)
		require.Len(t, page.Purges, 3)
		progress, failure := scenario.getErasureProgress(gateway)
		require.Nil(t, failure)
		unheldTime, err := catalog.RecordErasureTime(t.Context(), page.Purges[0], progress)
		require.NoError(t, err)
		assert.Less(t, unheldTime, hlc.Timestamp(page.Purges[0].CommitTimestamp).Add(scenario.erasureDeadline))
		releasedTime, err := catalog.RecordErasureTime(t.Context(), page.Purges[1], progress)
		require.NoError(t, err)
		assert.Greater(t, releasedTime, releaseTime)
		assert.Less(t, releasedTime, releaseTime.Add(scenario.erasureDeadline))

		requireNamesAt := func(timestamp hlc.Timestamp, expected ...string) {
			scenario.runFor(timestamp.ToTime().Sub(scenario.world.GetWallTime()))
			names, _ := scenario.listReceiptNames(gateway, &pb.ListPurgesRequest{})
			require.Equal(t, expected, names)
		}
		requireNamesAt(unheldTime.Add(retention-time.Second), "unheld", "released", "kept")
		requireNamesAt(unheldTime.Add(retention+scenario.erasureDeadline), "released", "kept")
		requireNamesAt(releasedTime.Add(retention-time.Second), "released", "kept")
		requireNamesAt(releasedTime.Add(retention+scenario.erasureDeadline), "kept")
		assert.Zero(t, scenario.countSystemRows(gateway, "purge/confirmed/"))
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("kept", done) }))
	})
}

func (scenario *scenario) countSystemRows(gateway *machine, prefix string) (rowCount int) {
	for span := pb.NewSpan(keyspan.FromPrefix([]byte(prefix))); span != nil; {
		response, err := scenario.serveSystemRequest(gateway, &pb.Request{Scan: &pb.ScanRequest{Span: span}})
		require.NoError(scenario.t, err)
		var page pb.ScanResponse
		require.NoError(scenario.t, page.UnmarshalVT(response.Scan.EncodedRows))
		rowCount, span = rowCount+len(page.Rows), response.Scan.RemainingSpan
	}
	return rowCount
}

// The purges exceed the preconditions of one write. One confirmed row has no receipt, as after a lookup that overlapped an expiry.
func TestConfirmedRowsLeaveWithTheirReceiptsUnderAHold(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		const purgeCount = 17 * pb.MaxPreconditionCount
		hold := &pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(1))), Timestamp: scenario.servePut(gateway, 1)}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(hold, done) }))
		orphan := &pb.Mutation{Key: fmt.Appendf(nil, "purge/confirmed/%016x-00000000", hold.Timestamp+1)}
		scenario.runFor(time.Second)
		_, err := scenario.serveSystemRequest(gateway, &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{orphan}}})
		require.NoError(t, err)
		absent := scenario.machines[3]
		absent.powerOff(2 * scenario.erasureDeadline) // All purges are then erased at once.
		for range purgeCount {
			require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("", 9)).Error)
		}
		scenario.runFor(4 * scenario.erasureDeadline)
		require.Equal(t, purgeCount+1, scenario.countSystemRows(gateway, "purge/confirmed/"))
		scenario.setReceiptRetention(gateway, 1)
		scenario.runFor(scenario.erasureDeadline)
		assert.Zero(t, scenario.countSystemRows(gateway, "purge/confirmed/"))
		assert.Zero(t, scenario.countSystemRows(gateway, "purge/by-id/"))
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold(hold.Name, done) }))
	})
}
