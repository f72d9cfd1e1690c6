package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sharedLink carries proposals and a catch-up. Its latency is that of a queue with random arrivals.
type sharedLink struct {
	pacer                            CatchUpPacer
	now                              time.Duration
	capacity, proposalRate, sentRate float64
}

// runFor returns the mean rate of the catch-up and the mean latency of the commits.
func (link *sharedLink) runFor(duration time.Duration, hasBacklog bool) (catchUpRate float64, meanLatency time.Duration) {
	const step, appendBytes, idleLatency = time.Millisecond, 64 << 10, 10 * time.Millisecond
	for range duration / step {
		link.now += step
		sentBytes := 0
		for ; hasBacklog && sentBytes < 16*appendBytes && link.pacer.GetDelay(link.now) == 0; sentBytes += appendBytes {
			link.pacer.RecordSend(link.now, appendBytes)
		}
		link.sentRate += (float64(sentBytes)/step.Seconds() - link.sentRate) / 30
		latency := time.Duration(float64(idleLatency) / max(1-(link.sentRate+link.proposalRate)/link.capacity, 0.01))
		if link.proposalRate > 0 {
			link.pacer.RecordProposal(int(link.proposalRate * step.Seconds()))
			link.pacer.RecordCommit(link.now, latency)
		}
		catchUpRate, meanLatency = catchUpRate+float64(sentBytes)/duration.Seconds(), meanLatency+latency/(duration/step)
	}
	return catchUpRate, meanLatency
}

func TestCatchUpTakesTheCapacityThatLeavesCommitsTheirLatency(t *testing.T) {
	for _, capacity := range []float64{50e6, 200e6, 1e9} {
		link := sharedLink{capacity: capacity, proposalRate: 1e6}
		_, usualLatency := link.runFor(10*time.Second, false)
		for range 2 { // Each catch-up starts slowly.
			rate, _ := link.runFor(200*time.Millisecond, true)
			require.Less(t, rate, 8e6)
			rate, latency := link.runFor(10*time.Second, true)
			require.Greater(t, rate, capacity/8)
			require.Less(t, latency, usualLatency*3/2)
			link.runFor(10*time.Second, false)
		}
	}
}

func TestCatchUpOutpacesTheProposalsWhateverTheLatency(t *testing.T) {
	link := sharedLink{capacity: 1e9, proposalRate: 10e6}
	link.runFor(10*time.Second, false)
	link.capacity = 20e6
	rate, _ := link.runFor(5*time.Second, true)
	require.InEpsilon(t, minCatchUpFactor*link.proposalRate, rate, 0.05)
}

func TestCatchUpIsUnlimitedWithoutCommits(t *testing.T) {
	link := sharedLink{capacity: 1e9, proposalRate: 1e6}
	link.runFor(10*time.Second, false)
	link.proposalRate = 0
	rate, _ := link.runFor(time.Second, true)
	require.Greater(t, rate, 700e6)
}

func TestStallDoesNotRaiseTheUsualLatency(t *testing.T) {
	link := sharedLink{capacity: 50e6, proposalRate: 1e6}
	_, usualLatency := link.runFor(10*time.Second, false)
	link.now += 10 * time.Second
	link.pacer.RecordCommit(link.now, 10*time.Second)
	_, latency := link.runFor(10*time.Second, true)
	require.Less(t, latency, usualLatency*3/2)
}
