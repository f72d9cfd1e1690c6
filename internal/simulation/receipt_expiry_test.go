package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func (scenario *scenario) getDirectoryRow(gateway *machine, key string) *pb.Row {
	response, err := scenario.serveSystemRequest(gateway, &pb.Request{Get: &pb.GetRequest{Key: []byte(key)}})
	require.NoError(scenario.t, err)
	return response.Get.Row
}

// expireReceiptsUnderHold holds key 1 at timestamp, and runs until the receipts have expired through it.
func (scenario *scenario) expireReceiptsUnderHold(gateway *machine, timestamp uint64, runPurges func()) {
	t := scenario.t
	hold := &pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(1))), Timestamp: timestamp}
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(hold, done) }))
	runPurges()
	_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.PurgeSettings, *pb.Error)) {
		service.ChangeSettings(&pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: 5}, "", done)
	})
	require.Nil(t, failure)
	scenario.runFor(2 * scenario.erasureDeadline)
	expiredThrough, isValid := shardpb.ParsePurgeID(string(scenario.getDirectoryRow(gateway, "purge/expired").Value[:16]) + "-00000000")
	require.True(t, isValid)
	require.EqualValues(t, timestamp, expiredThrough)
}

func TestHoldKeepsTheClaimOfAPurgeThatWasInProgress(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		scenario.transferLeader(firstShard, scenario.machines[1])
		write := scenario.makePurge("job", 1)
		scenario.interruptAfterClaim(gateway, write)
		claimTimestamp := scenario.getDirectoryRow(gateway, string(receipt.ClaimRow.MakeKey("job"))).Timestamp
		holdTimestamp := scenario.servePut(gateway, 1)
		require.Less(t, claimTimestamp, holdTimestamp)
		scenario.expireReceiptsUnderHold(gateway, holdTimestamp, func() {
			require.Nil(t, scenario.serveWrite(gateway, write).Error)
		})
		other := scenario.makePurge("job", 1)
		other.Mutations = []*pb.Mutation{{Key: makeKey(2)}}
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, scenario.serveWrite(gateway, other).Error.GetCode())
		require.True(t, scenario.serveWrite(gateway, scenario.makePurge("job", 1)).Write.GetAlreadyRun())
	})
}

func TestHoldKeepsAReceiptThatIsAheadOfTheDirectory(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		holdTimestamp := scenario.servePut(gateway, 1)
		// These are the rows that a directory whose clock is behind stores for a purge above the hold.
		ahead := &shardpb.Receipt{
			Id: &pb.RequestId{ClientId: 1, Sequence: 1}, Name: "job", Spans: scenario.makePurge("", 1).RangeDeletes,
			Cutoff: holdTimestamp, CommitTimestamp: holdTimestamp + uint64(2*time.Second),
		}
		encoded, err := ahead.MarshalVT()
		require.NoError(t, err)
		span, err := ahead.Spans[0].MarshalVT()
		require.NoError(t, err)
		part := ahead.GetPurgeID() + "/0000"
		stored, err := scenario.serveSystemRequest(gateway, &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: receipt.MakePartKey(part), Value: encoded},
			{Key: []byte("purge/early/" + part), Value: span},
			{Key: receipt.NameRow.MakeKey("job"), Value: []byte(ahead.GetPurgeID())},
		}}})
		require.NoError(t, err)
		scenario.runFor(time.Second)
		holdTimestamp = scenario.servePut(gateway, 1)
		require.Less(t, stored.Write.CommitTimestamp, holdTimestamp)
		require.Less(t, holdTimestamp, ahead.CommitTimestamp)

		scenario.expireReceiptsUnderHold(gateway, holdTimestamp, func() {})
		require.True(t, scenario.serveWrite(gateway, scenario.makePurge("job", 1)).Write.GetAlreadyRun())
		require.True(t, scenario.hasRow(gateway, 1))
		names, _ := scenario.listReceiptNames(gateway, &pb.ListPurgesRequest{Span: ahead.Spans[0]})
		require.Equal(t, []string{"job"}, names)

		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
		scenario.runFor(2 * scenario.erasureDeadline)
		require.Nil(t, scenario.getDirectoryRow(gateway, string(receipt.NameRow.MakeKey("job"))))
	})
}

// Release 0.1.0 wrote no early rows.
func TestHoldKeepsAReceiptOfFormatVersion1ThatIsFarAhead(t *testing.T) {
	for name, hasLaterPurge := range map[string]bool{"last purge": false, "later purge": true} {
		t.Run(name, func(t *testing.T) {
			runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
				cutoff := scenario.servePut(gateway, 1)
				receipt := &shardpb.Receipt{
					Id: &pb.RequestId{ClientId: 1, Sequence: 1}, Name: "job", Spans: scenario.makePurge("", 1).RangeDeletes,
					Cutoff: cutoff, CommitTimestamp: cutoff + uint64(time.Hour),
				}
				encoded, err := receipt.MarshalVT()
				require.NoError(t, err)
				_, err = scenario.serveSystemRequest(gateway, &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{
					{Key: []byte("purge/receipt/" + receipt.GetPurgeID() + "/0000"), Value: encoded},
					{Key: []byte("purge/name/job"), Value: []byte(receipt.GetPurgeID())},
				}}})
				require.NoError(t, err)
				if hasLaterPurge {
					require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("", 2)).Error)
				}
				scenario.runFor(time.Second)
				require.Equal(t, hasLaterPurge, scenario.getDirectoryRow(gateway, "purge-unchecked-through") != nil)
				scenario.expireReceiptsUnderHold(gateway, scenario.servePut(gateway, 1), func() {})
				require.NotNil(t, scenario.getDirectoryRow(gateway, "purge/name/job"))
			})
		})
	}
}

// Earlier releases did not write a claim again with its receipt.
func TestHoldKeepsAClaimThatIsOlderThanItsReceipt(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		putRow := func(key string, value []byte) {
			_, err := scenario.serveSystemRequest(gateway, &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(key), Value: value}}}})
			require.NoError(t, err)
		}
		putRow("purge/claim/job", []byte("claim"))
		scenario.runFor(time.Second)
		holdTimestamp := scenario.servePut(gateway, 1)
		scenario.expireReceiptsUnderHold(gateway, holdTimestamp, func() {
			receipt := &shardpb.Receipt{
				Id: &pb.RequestId{ClientId: 1, Sequence: 1}, Name: "job", Spans: scenario.makePurge("", 1).RangeDeletes,
				Cutoff: holdTimestamp, CommitTimestamp: scenario.servePut(gateway, 1),
			}
			encoded, err := receipt.MarshalVT()
			require.NoError(t, err)
			scenario.runFor(time.Second)
			putRow("purge/receipt/"+receipt.GetPurgeID()+"/0000", encoded)
		})
		require.NotNil(t, scenario.getDirectoryRow(gateway, "purge/claim/job"))
	})
}
