package simulation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

func (scenario *scenario) serveSystemRequest(gateway *machine, request *pb.Request) (response *pb.Response, _ error) {
	if failure := scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() {
			gateway.node.Purges.Receipts.ServeSystem(request, func(result *pb.Response) { response = result; done(result.Error) })
		})
	}); failure != nil {
		return nil, failure
	}
	return response, nil
}

func (scenario *scenario) newCatalogOn(gateway *machine) *receipt.Catalog {
	var mutex sync.Mutex
	return &receipt.Catalog{ServeSystem: func(_ context.Context, request *pb.Request) (*pb.Response, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return scenario.serveSystemRequest(gateway, request)
	}}
}

// findReceiptAt returns the published receipt with the commit timestamp commit, or nil.
func (scenario *scenario) findReceiptAt(commit uint64) *pb.Purge {
	request := &pb.ListPurgesRequest{CommittedAfter: commit - 1, PageToken: fmt.Sprintf("%016x", commit+1)}
	page, err := scenario.newCatalog().List(scenario.t.Context(), request)
	require.NoError(scenario.t, err)
	if len(page.Purges) == 0 {
		return nil
	}
	return page.Purges[0]
}

func (scenario *scenario) listReceiptNames(gateway *machine, request *pb.ListPurgesRequest) (names []string, expiredThrough uint64) {
	page, err := scenario.newCatalogOn(gateway).List(scenario.t.Context(), request)
	require.NoError(scenario.t, err)
	for _, receipt := range page.Purges {
		names = append(names, receipt.Name)
	}
	return names, page.ExpiredThrough
}

func TestLegalHoldKeepsOnlyTheReceiptsThatItDelays(t *testing.T) {
	const retention = time.Minute
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.PurgeSettings, *pb.Error)) {
			service.ChangeSettings(&pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: uint64(retention.Seconds())}, "", done)
		})
		require.Nil(t, failure)
		hold := &pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(1))), Timestamp: scenario.servePut(gateway, 1)}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(hold, done) }))
		runPurge := func(write *pb.WriteRequest) *pb.Purge {
			return &pb.Purge{Spans: write.RangeDeletes, CommitTimestamp: scenario.serveWrite(gateway, write).Write.CommitTimestamp}
		}
		held, unheld := runPurge(scenario.makePurge("held", 1, 8)), runPurge(scenario.makePurge("unheld", 9))
		requireNames := func(expected ...string) (expiredThrough uint64) {
			names, expiredThrough := scenario.listReceiptNames(gateway, &pb.ListPurgesRequest{})
			require.Equal(t, expected, names)
			return expiredThrough
		}
		scenario.requireErasure(unheld)
		scenario.runFor(retention - time.Second)
		requireNames("unheld", "held")
		scenario.powerOffAll() // The running time must survive, although no complete mark has been written.
		scenario.runFor(retention / 2)
		require.GreaterOrEqual(t, requireNames("held"), unheld.CommitTimestamp)
		require.True(t, scenario.serveWrite(gateway, scenario.makePurge("held", 1, 8)).Write.AlreadyRun)
		require.False(t, scenario.serveWrite(gateway, scenario.makePurge("unheld", 9)).Write.AlreadyRun)

		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold(hold.Name, done) }))
		scenario.requireErasure(held)
		scenario.runFor(retention - time.Second)
		require.True(t, scenario.serveWrite(gateway, scenario.makePurge("held", 1, 8)).Write.AlreadyRun)
		scenario.runFor(retention / 2)
		requireNames()
	})
}

func TestSearchFindsAReceiptThatIsAheadOfTheDirectory(t *testing.T) {
	t.Parallel()
	aheadCount := 0
	script := func(scenario *scenario) {
		gateway := scenario.machines[4]
		for _, machine := range scenario.machines {
			machine.setClockOffset(time.Hour)
		}
		scenario.runFor(3700 * time.Millisecond)
		// The shard stays ahead of the clocks, and of the directory by the time since the latter's last write.
		require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1), Delete: true}}}).Error)
		scenario.correctClocks()
		scenario.runFor(5 * time.Second)
		write := scenario.makePurge("", 1)
		write.Cutoff = write.Id.Timestamp - uint64(time.Hour)
		result := scenario.serveWrite(gateway, write).Write
		scenario.runFor(time.Second)
		get := &pb.GetRequest{Key: receipt.MakePartKey(result.PurgeId + "/0000")}
		stored, err := scenario.serveSystemRequest(gateway, &pb.Request{Get: get})
		require.NoError(t, err)
		if stored.Get.Row.Timestamp < result.CommitTimestamp {
			aheadCount++
		}
		search := &pb.ListPurgesRequest{Span: write.RangeDeletes[0], CommittedAfter: result.CommitTimestamp - 1}
		names, _ := scenario.listReceiptNames(gateway, search)
		require.Len(t, names, 1)
	}
	for seed := range uint64(8) {
		runScript(t, seed, nil, script)
	}
	require.Positive(t, aheadCount)
}
