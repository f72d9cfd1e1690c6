package liveness

import (
	"cmp"
	"time"

	"github.com/wilvane/tidemark/internal/transport"
)

const (
	// lossPenalty converts a loss rate to a mean delay: a call needs two of the leader's packets, and TCP may wait 200 ms for each.
	// Round trips do not show mild loss, because a connection with steady traffic repairs it within milliseconds.
	lossPenalty = 400 * time.Millisecond
	// priorSegmentCount keeps one retransmission on an idle connection from counting as a high rate.
	priorSegmentCount = 50
)

// lossMeter follows the retransmissions to one peer.
type lossMeter struct {
	lastCounts transport.SegmentCounts
	// These decay over estimatorWindow.
	sentCount, lostCount float64
}

func (meter *lossMeter) addSample(counts transport.SegmentCounts) {
	const retainedShare = 1 - float64(HeartbeatInterval)/float64(estimatorWindow)
	// A new connection restarts the counts.
	if last := meter.lastCounts; last.Sent != 0 && counts.Sent >= last.Sent && counts.Retransmitted >= last.Retransmitted {
		meter.sentCount = meter.sentCount*retainedShare + float64(counts.Sent-last.Sent)
		meter.lostCount = meter.lostCount*retainedShare + float64(counts.Retransmitted-last.Retransmitted)
	}
	meter.lastCounts = counts
}

func (meter *lossMeter) getDelay() time.Duration {
	return time.Duration(float64(lossPenalty) * meter.lostCount / (meter.sentCount + priorSegmentCount))
}

// GetRoundTrip returns the recent time in which this node's loop gets answers from half of its live peers.
func (monitor *Monitor) GetRoundTrip() time.Duration { return monitor.stats.RoundTrip }

// GetLinkDelay returns the median of the live peers' shortest recent round trips, which hardly includes the wait for any loop.
func (monitor *Monitor) GetLinkDelay() time.Duration {
	return monitor.findMedian(0, func(state *peer) (time.Duration, bool) { return state.minRoundTrip, state.isLive })
}

// recordMinRoundTrip lets the minimum rise by a sixteenth with each sample.
func (state *peer) recordMinRoundTrip(roundTrip time.Duration) {
	const growthDivisor, minGrowth = 16, 100 * time.Microsecond
	state.minRoundTrip = min(roundTrip, cmp.Or(state.minRoundTrip, roundTrip)+state.minRoundTrip/growthDivisor+minGrowth)
}

// estimateRoundTrip samples each peer's round trip, and returns that of the median link.
func (monitor *Monitor) estimateRoundTrip() estimate {
	now := monitor.getActiveTime()
	for _, state := range monitor.sortedPeers {
		state.report.stall = decayStall(state.report.stall)
		if state.isLive {
			// Each side holds a confirmation for up to one interval. One that is older is lost or still under way.
			// The limit keeps a silence from raising the timeout that ends it without bound.
			state.roundTrip.addSample(max(state.roundTripSample, min(now-state.confirmedAt-2*HeartbeatInterval, Timeout)))
		}
		state.roundTripSample = 0
	}
	return monitor.findMedianLink(func(state *peer) estimate { return state.roundTrip.estimate })
}

// estimateLossDelay samples the loss in both directions of each link, and returns the delay on the median link.
func (monitor *Monitor) estimateLossDelay() estimate {
	for _, state := range monitor.sortedPeers {
		if !state.isLive {
			state.loss, state.lossDelay = lossMeter{}, estimator{}
			continue
		}
		state.loss.addSample(monitor.options.Transport.GetSegmentCounts(state.node))
		state.lossDelay.addSample(state.loss.getDelay() + state.inboundLossDelay)
	}
	return monitor.findMedianLink(func(state *peer) estimate { return state.lossDelay.estimate })
}

// findMedianLink returns the lower median of the live peers' estimates. A slow peer therefore raises only its own result.
func (monitor *Monitor) findMedianLink(getEstimate func(*peer) estimate) estimate {
	return estimate{
		current:   monitor.findMedian(0, func(state *peer) (time.Duration, bool) { return getEstimate(state).current, state.isLive }),
		sustained: monitor.findMedian(0, func(state *peer) (time.Duration, bool) { return getEstimate(state).sustained, state.isLive }),
		recent:    monitor.findMedian(0, func(state *peer) (time.Duration, bool) { return getEstimate(state).recent, state.isLive }),
	}
}
