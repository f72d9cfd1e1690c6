package simulation

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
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
	for index := range byte(10) { // With fewer rows, the base can finish before a GC threshold advances.
		source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: append(makeKey(0), index), Value: source.drawValue()}}})
	}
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

func TestRepositoryWithTheFutureHoldOfAnEarlierReleaseRestores(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lead       time.Duration
		isReleased bool
	}{
		"one year": {lead: 365 * 24 * time.Hour}, "one hour, released": {lead: time.Hour, isReleased: true},
		"highest value": {}, "highest value, released": {isReleased: true},
	} {
		t.Run(name, func(t *testing.T) {
			source := startSource(t)
			version := source.putRow()
			source.createBackup()
			receipt := source.waitForPurge(source.commitWrite(source.makePurge("", 9)))
			future := uint64(math.MaxUint64)
			if test.lead != 0 {
				future = version + uint64(test.lead)
			}
			opened, err := repository.Open(source.store, nil)
			require.NoError(t, err)
			ledger, err := opened.LoadLedger()
			require.NoError(t, err)
			segment := &backuppb.Segment{Summary: proto.CloneOf(ledger.State.Summary)}
			segment.Summary.HighestTimestamp, segment.Summary.AppendToken = future, 0
			if !test.isReleased {
				held := &pb.Hold{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(1))), Timestamp: future}
				segment.Settings = &backuppb.ClusterSettings{LegalHolds: []*pb.Hold{held}}
			}
			require.NoError(t, ledger.AppendSegment(segment, 1, 1000))

			target := source
			for range 2 { // The second restore reads what the first has written.
				target = target.startTarget()
				require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{TakeOver: true}))
				require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
				require.Equal(t, version, target.readRow(0))
				require.Equal(t, test.isReleased, len(target.listLegalHolds()) == 0)
				commit := target.commitWrite(target.makePut(9)).CommitTimestamp
				require.Greater(t, commit, receipt.CommitTimestamp)
				require.Less(t, commit, uint64(hlc.FromTime(target.world.GetWallTime().Add(time.Second))))
				target.createBackup()
			}
		})
	}
}

func TestHoldThatRacesWithARestoreLosesNoHoldOfTheBackup(t *testing.T) {
	source := startSource(t)
	version := source.putRow()
	source.holdRow()
	receipt := source.purgeRow()
	source.createBackup()
	completedCount, cancelledCount := 0, 0
	for step := range 40 {
		target := startBackupCluster(t, uint64(2+step), source.store.Files, source.world.GetWallTime())
		holdFailure, delay := pb.NewInvalidError("the call has not ended"), time.Duration(step*step)*100*time.Microsecond
		target.world.Schedule(delay, func() {
			request := &pb.CreateHoldRequest{Name: "new", Span: pb.NewSpan(keyspan.FromKey(makeKey(9)))}
			target.runOnAnyNode(func(gateway *node.Node) {
				gateway.Purges.Holds.CreateHold(request, hold.Owner{}, func(_ *pb.Hold, failure *pb.Error) { holdFailure = failure })
			})
		})
		isRestored := target.tryRestore(&pb.RestoreClusterRequest{}) == nil && target.waitForRestore().State == pb.RestoreState_RESTORE_STATE_COMPLETE
		target.runFor(time.Second)
		var names []string
		for _, listed := range target.listLegalHolds() {
			names = append(names, listed.Name)
		}
		if holdFailure == nil {
			require.Contains(t, names, "new", "delay %s", delay)
		}
		if isRestored {
			completedCount++
			require.Contains(t, names, "case", "delay %s", delay)
			require.Equal(t, version, target.readRow(receipt.CommitTimestamp-1))
		} else {
			cancelledCount++
			require.Equal(t, []string{"new"}, names, "delay %s", delay)
			target.putRow()
		}
	}
	require.Positive(t, completedCount)
	require.Positive(t, cancelledCount)
}
