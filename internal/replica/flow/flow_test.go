package flow

import (
	"math/rand/v2"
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
	var latencies Latencies
	var first, second PeerLatency
	recordRounds := func(count int, secondLatency time.Duration) {
		for range count {
			latencies.RecordLatency(&first, time.Millisecond)
			latencies.RecordLatency(&second, secondLatency)
		}
	}
	recordRounds(1000, time.Millisecond)
	recordRounds(1, time.Minute)
	require.False(t, latencies.IsSlow(&second))
	recordRounds(1000, time.Second)
	require.True(t, latencies.IsSlow(&second) && !latencies.IsSlow(&first))
	recordRounds(50, time.Millisecond)
	require.False(t, latencies.IsSlow(&second))
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	const exchangeCount = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	for name, testCase := range map[string]struct {
		drawLatency   func() float64
		expectedShare float64
	}{
		"narrow":      {func() float64 { return 3 + random.Float64() }, 0},
		"exponential": {func() float64 { return 10 * random.ExpFloat64() }, hedgeBudget},
		"heavy tail":  {func() float64 { return 2 / random.Float64() }, hedgeBudget},
		"rare stalls": {func() float64 { return 3 + 100*float64(random.IntN(100)/99) }, 0.01},
	} {
		var latencies Latencies
		hedgeCount := 0
		for range exchangeCount {
			latency := time.Duration(testCase.drawLatency() * float64(time.Millisecond))
			if latencies.RecordExchange(); latency > latencies.GetHedgeDelay() {
				latencies.RecordHedge()
				hedgeCount++
			}
			latencies.RecordLatency(new(PeerLatency), latency)
		}
		require.InDelta(t, testCase.expectedShare, float64(hedgeCount)/exchangeCount, hedgeBudget/8, name)
	}
}

func TestCommitTimerFindsTheOldestTimedEntry(t *testing.T) {
	var timer CommitTimer
	findUncommitted := func(commitIndex uint64) TimedEntry {
		entry, isFound := timer.FindUncommitted(commitIndex)
		require.True(t, isFound)
		return entry
	}
	for index := uint64(5); index <= 7; index++ {
		timer.RecordProposal(TimedEntry{index, time.Duration(100 * index)}, 4)
	}
	require.Equal(t, TimedEntry{5, 500}, findUncommitted(4))
	require.Equal(t, TimedEntry{7, 700}, findUncommitted(5))
	_, isFound := timer.FindUncommitted(7)
	require.False(t, isFound)
	timer.RecordProposal(TimedEntry{8, 800}, 7)
	require.Equal(t, TimedEntry{8, 800}, findUncommitted(7))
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
