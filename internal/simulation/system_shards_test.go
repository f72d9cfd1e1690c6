package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

func (scenario *scenario) splitAtSystemKeys(gateway *machine, keys ...string) {
	for _, key := range keys {
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() { gateway.node.Directory.SplitSystemShard([]byte(key), done) })
		}))
	}
	scenario.runFor(3 * time.Second)
	require.Len(scenario.t, gateway.node.SystemRoutes.List(keyspan.Span{}), len(keys)+1)
}

// startLostSystemShardScenario gives each kind of row its own system shard, and moves that of lostKey to five other nodes.
// giveUp runs operations, and then recovers that shard without them.
func startLostSystemShardScenario(t *testing.T, lostKey string) (_ *scenario, gateway *machine, giveUp func(operations func())) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		shortenHistory(parameters)
		parameters.machineCount, parameters.givesUpEntries = 2*founderCount, true
	})
	gateway, others := scenario.machines[0], scenario.machines[founderCount:]
	scenario.splitAtSystemKeys(gateway, identity.DirectoryEndKey, "purge/by-id/", "purge/by-name/", "purge/e", "purge/span/")
	getShard := func() *pb.ShardDescriptor { return gateway.node.SystemRoutes.Find([]byte(lostKey)).Shard }
	for index, target := range others {
		scenario.moveReplica(getShard().Id, scenario.machines[index].id, target.id)
		require.True(t, scenario.waitUntil(func() bool { return getShard().FindReplica(scenario.machines[index].id) == nil }, time.Minute))
		scenario.runFor(time.Second)
	}
	return scenario, gateway, func(operations func()) {
		scenario.giveUp(func() { operations(); scenario.runFor(time.Second) }, others[:2], others[2:])
		scenario.runFor(3 * time.Second)
	}
}

func (scenario *scenario) findCutoffs(gateway *machine, keyIndex int) receipt.Cutoffs {
	cutoffs, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(receipt.Cutoffs, *pb.Error)) {
		service.Receipts.FindCutoffs(receipt.CutoffQuery{Keys: [][]byte{makeKey(keyIndex)}, CommittedThrough: hlc.MaxTimestamp}, done)
	})
	require.Nil(scenario.t, failure)
	return cutoffs
}

func TestLookupsFindAReceiptWhoseIndexARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	for _, lostKey := range []string{"purge/span/", "purge/by-name/"} {
		t.Run(lostKey, func(t *testing.T) {
			scenario, gateway, giveUp := startLostSystemShardScenario(t, lostKey)
			var first *pb.WriteResponse
			giveUp(func() { first = scenario.servePurge(gateway, scenario.makePurge("job", 1)) })
			require.EqualValues(t, first.Cutoff, scenario.findCutoffs(gateway, 1).ByKey[0])
			names, _ := scenario.listReceiptNames(gateway, &pb.ListPurgesRequest{Span: makeKeySpan(1, 2)})
			require.Equal(t, []string{"job"}, names)
			rerun := scenario.servePurge(gateway, scenario.makePurge("job", 1))
			require.True(t, rerun.AlreadyRun)
			require.Equal(t, first.PurgeId, rerun.PurgeId)
		})
	}
}

func TestRerunKeepsItsCutoffIfOnlyItsReceiptRowWasGivenUp(t *testing.T) {
	scenario, gateway, giveUp := startLostSystemShardScenario(t, "purge/by-id/")
	var first *pb.WriteResponse
	giveUp(func() { first = scenario.servePurge(gateway, scenario.makePurge("job", 1)) })
	require.Nil(t, scenario.getDirectoryRow(gateway, string(receipt.MakePartKey(first.PurgeId+"/0000"))))
	require.NotNil(t, scenario.getDirectoryRow(gateway, string(receipt.NameRow.MakeKey("job"))))
	scenario.servePut(gateway, 1)
	require.Equal(t, first.Cutoff, scenario.servePurge(gateway, scenario.makePurge("job", 1)).Cutoff)
	require.True(t, scenario.hasRow(gateway, 1))
}

func TestExpiryBoundCoversTheRemovalsThatARecoveryKept(t *testing.T) {
	t.Parallel()
	for _, hasHold := range []bool{false, true} { // Under a hold, receipts expire one by one.
		t.Run(fmt.Sprint("hasHold=", hasHold), func(t *testing.T) {
			scenario, gateway, giveUp := startLostSystemShardScenario(t, "purge/expired")
			hold := &pb.CreateHoldRequest{Name: "case", Span: makeKeySpan(8, 9), Timestamp: scenario.servePut(gateway, 8)}
			if hasHold {
				require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(hold, done) }))
			}
			first := scenario.servePurge(gateway, scenario.makePurge("job", 1))
			scenario.runFor(2 * scenario.erasureDeadline)
			giveUp(func() {
				scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: 1})
				scenario.runFor(5 * time.Second)
				scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: 3600})
				scenario.runFor(2 * scenario.erasureDeadline) // The removal leaves the logs.
			})
			cutoffs := scenario.findCutoffs(gateway, 1)
			require.Zero(t, cutoffs.ByKey[0], "the receipt has expired")
			require.GreaterOrEqual(t, uint64(cutoffs.ExpiredThrough), first.CommitTimestamp)
		})
	}
}

func TestSystemKeysAndUserKeysAreSeparate(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	gateway := scenario.machines[0]
	first := scenario.servePurge(gateway, scenario.makePurge("job", 1))
	scenario.splitAtSystemKeys(gateway, systemSplitKeys...)
	key := receipt.NameRow.MakeKey("job")
	getUserRow := func() *pb.Row {
		row, failure := callPurges(scenario, gateway, func(_ *purge.Service, done func(*pb.Row, *pb.Error)) {
			gateway.node.Serve(&pb.Request{Get: &pb.GetRequest{Key: key}}, func(response *pb.Response) {
				done(response.Get.GetRow(), response.Error)
			})
		})
		require.Nil(t, failure)
		return row
	}
	require.Nil(t, getUserRow())
	require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: []byte("user")}}}).Error)
	require.Equal(t, "user", string(getUserRow().GetValue()))
	everything := scenario.makePurge("")
	everything.RangeDeletes = []*pb.Span{pb.NewSpan(keyspan.Span{})}
	scenario.servePurge(gateway, everything)
	require.Nil(t, getUserRow())
	require.Equal(t, first.PurgeId, string(scenario.getDirectoryRow(gateway, string(key)).GetValue()))
}
