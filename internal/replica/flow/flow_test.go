package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

func sortNodes(own identity.NodeID, voterCounts map[identity.NodeID]int) (sorted []identity.NodeID) {
	peers, voters := NewPeers(own), []*Peer{}
	for node, count := range voterCounts {
		voters = append(voters, &Peer{Node: node})
		peers.CountVoter(voters[len(voters)-1], count)
	}
	SortByPreference(&peers, voters, func(peer *Peer) *Peer { return peer })
	for _, voter := range voters {
		sorted = append(sorted, voter.Node)
	}
	return sorted
}

func TestNeighborsCloseTheRing(t *testing.T) {
	require.Equal(t, []identity.NodeID{4, 2, 5, 1}, sortNodes(3, map[identity.NodeID]int{1: 7, 2: 7, 4: 7, 5: 7}))
	require.Equal(t, []identity.NodeID{2, 9, 4, 5}, sortNodes(1, map[identity.NodeID]int{9: 7, 2: 7, 4: 7, 5: 7}))
	require.Equal(t, []identity.NodeID{1, 5, 2, 4}, sortNodes(9, map[identity.NodeID]int{1: 7, 2: 7, 4: 7, 5: 7}))
	require.Empty(t, sortNodes(1, nil))
}

func TestNeighborsAreThePeersOfMostLeaderships(t *testing.T) {
	require.Equal(t, []identity.NodeID{8, 17, 2, 4}, sortNodes(3, map[identity.NodeID]int{2: 40, 4: 9, 8: 75, 17: 74}))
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
	peers, first, second := NewPeers(3), &Peer{Node: 1}, &Peer{Node: 2}
	recordRounds := func(count int, secondLatency time.Duration) {
		for range count {
			peers.RecordLatency(first, time.Millisecond)
			peers.RecordLatency(second, secondLatency)
		}
	}
	recordRounds(1000, time.Millisecond)
	recordRounds(1, time.Minute)
	require.False(t, peers.IsSlow(second))
	recordRounds(1000, time.Second)
	require.True(t, peers.IsSlow(second) && !peers.IsSlow(first))
	recordRounds(50, time.Millisecond)
	require.False(t, peers.IsSlow(second))
	peers.RecordOverdue(second, time.Second)
	require.True(t, peers.IsSlow(second))
}

func TestHedgeTimesOneEntryUntilItCommits(t *testing.T) {
	var hedge Hedge
	require.Zero(t, hedge.MeasureDelay(4, 5, 100))
	require.EqualValues(t, 30, hedge.MeasureDelay(4, 9, 130))
	require.Zero(t, hedge.MeasureDelay(5, 9, 140))
	hedge.Start(200)
	require.True(t, hedge.IsActive(199+hedgeDuration) && !hedge.IsActive(200+hedgeDuration))
}

func TestBacklogReadsTakeAQuarterOfTheTimeOrLessOfABusyLoop(t *testing.T) {
	for utilization, expectedCount := range map[float64]int{0: 250, 0.65: 150, 1: 100} {
		var limiter BacklogLimiter
		readCount := 0
		for now := time.Minute; now < time.Minute+time.Second; now += limiter.GetDelay(now) {
			limiter.RecordRead(now, now+time.Millisecond, 1, utilization)
			now, readCount = now+time.Millisecond, readCount+1
		}
		require.InDelta(t, expectedCount, readCount, 5)
	}
	var limiter BacklogLimiter
	limiter.RecordRead(time.Hour, 2*time.Hour, 1, 0)
	require.Zero(t, limiter.GetDelay(2*time.Hour))
}
