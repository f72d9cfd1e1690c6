package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

func TestNeighborsCloseTheRing(t *testing.T) {
	require.Equal(t, [2]identity.NodeID{4, 2}, FindNeighbors(3, []identity.NodeID{1, 2, 4, 5}))
	require.Equal(t, [2]identity.NodeID{2, 9}, FindNeighbors(1, []identity.NodeID{9, 2, 4, 5}))
	require.Equal(t, [2]identity.NodeID{1, 5}, FindNeighbors(9, []identity.NodeID{1, 2, 4, 5}))
	require.Zero(t, FindNeighbors(1, nil))
}

func TestBatchHoldsNewEntriesUpToItsLimits(t *testing.T) {
	var batch Batch
	require.Equal(t, SendNow, batch.Decide(true, 9, 11, 10), "the follower is catching up")
	require.Equal(t, Hold, batch.Decide(true, 10, 11, 10))
	require.Equal(t, Hold, batch.Decide(true, 10, 9+maxHeldEntryCount, 50))
	require.Equal(t, SendLazily, batch.Decide(true, 10, 10+maxHeldEntryCount, 50))
	batch.Release()
	require.Equal(t, SendNow, batch.Decide(true, 200, 200, 200), "an append without entries")
	batch.AddEntry(maxHeldBytes)
	require.Equal(t, SendLazily, batch.Decide(true, 200, 201, 200))
	batch.Release()
	require.Equal(t, Hold, batch.Decide(true, 201, 202, 201))
	require.True(t, batch.IsKeepingUp(200))
	require.False(t, batch.IsKeepingUp(199))
	require.Equal(t, SendNow, batch.Decide(false, 201, 202, 201))
	require.False(t, batch.IsHeld() || batch.IsLazy())
}

func TestPeerIsSlowByItsMeanAndRecovers(t *testing.T) {
	latencies := NewLatencies()
	recordRounds := func(count int, secondLatency time.Duration) {
		for range count {
			latencies.RecordLatency(1, time.Millisecond)
			latencies.RecordLatency(2, secondLatency)
		}
	}
	recordRounds(1000, time.Millisecond)
	recordRounds(1, time.Minute)
	require.False(t, latencies.IsSlow(2))
	recordRounds(1000, time.Second)
	require.True(t, latencies.IsSlow(2) && !latencies.IsSlow(1))
	recordRounds(50, time.Millisecond)
	require.False(t, latencies.IsSlow(2))
	latencies.RecordOverdue(2, time.Second)
	require.True(t, latencies.IsSlow(2))
}

func TestHedgeTimesOneEntryUntilItCommits(t *testing.T) {
	var hedge Hedge
	require.Zero(t, hedge.MeasureDelay(4, 5, 100))
	require.EqualValues(t, 30, hedge.MeasureDelay(4, 9, 130))
	require.Zero(t, hedge.MeasureDelay(5, 9, 140))
	hedge.Start(200)
	require.True(t, hedge.IsActive(199+hedgeDuration) && !hedge.IsActive(200+hedgeDuration))
}

func TestBacklogReadsTakeAQuarterOfTheTime(t *testing.T) {
	var limiter BacklogLimiter
	readCount := 0
	for now := time.Minute; now < time.Minute+time.Second; now += limiter.GetDelay(now) {
		limiter.RecordRead(now, now+time.Millisecond, 1)
		now, readCount = now+time.Millisecond, readCount+1
	}
	require.InDelta(t, 250, readCount, 5)
	limiter.RecordRead(time.Hour, 2*time.Hour, 1)
	require.Zero(t, limiter.GetDelay(2*time.Hour))
}
