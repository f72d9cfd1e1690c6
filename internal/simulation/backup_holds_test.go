package simulation

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

func (cluster *backupCluster) tryHold(request *pb.CreateHoldRequest) *pb.Error {
	_, refusal := tryCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Hold, *pb.Error)) {
		gateway.Purges.Holds.CreateHold(request, hold.Owner{Principal: "tenant"}, done)
	})
	return refusal
}

func TestHoldWithAFutureTimestampIsRefused(t *testing.T) {
	source := startSource(t)
	now := hlc.FromTime(source.world.GetWallTime())
	request := &pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(1)))}
	for _, request.Timestamp = range []uint64{uint64(now.Add(time.Hour)), math.MaxInt64, math.MaxUint64} {
		for _, request.DurationSeconds = range []uint32{0, 60} {
			require.Contains(t, source.tryHold(request).GetMessage(), "is in the future")
		}
	}
	require.Empty(t, source.listLegalHolds())

	source.world.AdvanceWallTime(time.Minute)
	source.runFor(5 * time.Second)
	request.Timestamp = source.putRow()
	source.world.AdvanceWallTime(-time.Minute)
	require.Nil(t, source.tryHold(request), "the cluster has issued the timestamp")
}

func TestBaseFinishesAlthoughATenantTakesTheNamesOfItsHolds(t *testing.T) {
	source := startSourceWithSlowBases(t)
	name := "tidemark-backup"
	for range 2 {
		require.Nil(t, source.tryHold(&pb.CreateHoldRequest{Name: name, Span: pb.NewSpan(keyspan.FromKey([]byte("~"))), DurationSeconds: 3600}))
		requested := requireCall(source.scenario, requestBackup).RequestedTimestamp
		name = ""
		source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
			isHeld := false
			for _, listed := range source.machines[0].node.Purges.Holds.ListHolds() {
				if listed.Principal == "" {
					name, isHeld = listed.Name, true
				}
			}
			return status.BaseTimestamp >= requested && !isHeld
		})
		require.True(t, strings.HasPrefix(name, "tidemark-backup"), "the base has needed a hold")
	}
	require.Len(t, source.machines[0].node.Purges.Holds.ListHolds(), 2)
}
