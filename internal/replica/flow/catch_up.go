package flow

import "time"

const (
	// The rate changes once in each catchUpPeriod. An append may precede its turn by catchUpBurstTime.
	catchUpPeriod, catchUpBurstTime = 100 * time.Millisecond, 8 * time.Millisecond
	// The rate is at least minCatchUpRate bytes per second.
	minCatchUpRate = 2 << 20
	// The usual latency follows the mean within usualLatencyTime, and within catchUpLatencyTime up to idleCatchUpTime after a send.
	usualLatencyTime, catchUpLatencyTime, idleCatchUpTime = 2 * time.Second, 30 * time.Second, time.Second
	proposalRateTime                                      = time.Second

	// minCatchUpFactor times the rate of the node's proposals exceeds what two lagging followers of each shard need to keep their distance.
	minCatchUpFactor = 3
	// Commits are delayed if their mean latency exceeds delayedFactor times the usual one by delayedMargin.
	delayedFactor, delayedMargin     = 1.1, 2 * time.Millisecond
	catchUpIncrease, catchUpDecrease = 1.2, 0.6
)

// CatchUpPacer limits the bytes that a node's leaders send to lagging followers, so that the latency of their commits stays near
// the usual one. That covers every resource that both use: workers, links, the kernel and the followers. See journal/zone-return.md.
type CatchUpPacer struct {
	// rate and proposalRate are in bytes per second. A rate of zero is unlimited.
	rate, proposalRate         float64
	usualLatency               time.Duration
	nextSendTime, lastSendTime time.Duration
	period                     catchUpSample
}

// catchUpSample holds the sums since startTime.
type catchUpSample struct {
	startTime, totalLatency               time.Duration
	commitCount, proposedBytes, sentBytes int
}

// RecordProposal counts an entry of any of the node's leaders.
func (pacer *CatchUpPacer) RecordProposal(byteCount int) { pacer.period.proposedBytes += byteCount }

// RecordCommit takes the latency of an acknowledgement that a commit has waited for.
func (pacer *CatchUpPacer) RecordCommit(now, latency time.Duration) {
	pacer.period.totalLatency += latency
	pacer.period.commitCount++
	pacer.updateRate(now)
}

// GetDelay returns zero if an append may be sent now, and otherwise the time until the next check.
func (pacer *CatchUpPacer) GetDelay(now time.Duration) time.Duration {
	pacer.updateRate(now)
	return min(max(pacer.nextSendTime-now, 0), catchUpPeriod)
}

// RecordSend charges an append to a lagging follower.
func (pacer *CatchUpPacer) RecordSend(now time.Duration, byteCount int) {
	pacer.lastSendTime = now
	if pacer.period.sentBytes += byteCount; pacer.rate > 0 {
		pacer.nextSendTime = max(pacer.nextSendTime, now-catchUpBurstTime) + time.Duration(float64(byteCount)/pacer.rate*float64(time.Second))
	}
}

func (pacer *CatchUpPacer) updateRate(now time.Duration) {
	period, elapsed := pacer.period, now-pacer.period.startTime
	if elapsed < catchUpPeriod {
		return
	}
	pacer.period = catchUpSample{startTime: now}
	pacer.proposalRate = (pacer.proposalRate*proposalRateTime.Seconds() + float64(period.proposedBytes)) / (proposalRateTime + elapsed).Seconds()
	if period.commitCount == 0 && period.proposedBytes == 0 {
		pacer.rate, pacer.nextSendTime = 0, 0
		return
	}
	latency, sentRate := catchUpPeriod, float64(period.sentBytes)/elapsed.Seconds()
	if period.commitCount > 0 {
		latency = period.totalLatency / time.Duration(period.commitCount)
	}
	if pacer.usualLatency == 0 {
		pacer.usualLatency = latency
	}
	if pacer.rate == 0 {
		pacer.rate = sentRate
	}
	averagingTime := catchUpLatencyTime
	switch {
	case max(pacer.lastSendTime, pacer.nextSendTime) < now-idleCatchUpTime:
		pacer.rate, averagingTime = 0, usualLatencyTime
	case latency > time.Duration(delayedFactor*float64(pacer.usualLatency))+delayedMargin:
		pacer.rate *= catchUpDecrease
	case sentRate > pacer.rate/2:
		pacer.rate *= catchUpIncrease
	}
	pacer.rate = max(pacer.rate, minCatchUpFactor*pacer.proposalRate, minCatchUpRate)
	// The bound keeps one stall from raising the usual latency for seconds.
	pacer.usualLatency += (min(latency, 2*pacer.usualLatency+delayedMargin) - pacer.usualLatency) / (averagingTime / catchUpPeriod)
}
