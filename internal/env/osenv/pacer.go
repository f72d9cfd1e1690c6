package osenv

import (
	"time"
)

const (
	// pacingPeriod is the time between two decisions.
	pacingPeriod = time.Second
	// probeWindow is the length of each half of a probe. Its first settlingTime is not counted,
	// because a change of mode holds back or releases the requests of a few intervals.
	probeWindow, settlingTime = 40 * time.Millisecond, 12 * time.Millisecond
	// minPacedRequestCount is the number of requests per period below which cycles are not paced.
	minPacedRequestCount = 1000
	// maxThroughputLoss is the share of the request rate that pacing may cost.
	maxThroughputLoss = 0.25
	// A probe that shows a higher loss raises the loss score, and any other lowers it, so that one
	// stall changes nothing. The loop is paced below lossScoreLimit.
	initialLossScore, lossScoreLimit, maxLossScore = 4, 3, 6
	// periodsPerBackoffProbe spaces the probes at maxLossScore.
	periodsPerBackoffProbe = 4
	// periodsPerSteadyProbe spaces the probes at a score of zero. Their unpaced halves multiply the packets.
	periodsPerSteadyProbe = 8
)

// pacingStage is a part of a period.
type pacingStage uint8

const (
	stagePacedProbe pacingStage = iota
	stageUnpacedProbe
	stageSteady
)

// pacer decides whether the loop waits for the cycle interval between cycles. That shares each
// wake-up, socket write and log sync among more requests, and delays each of them.
//
// The delay is harmless to many independent callers, but throttles a few that wait for each
// response. A probe tells them apart: it paces for one window, does not for the next, and compares
// the arrivals. Periods follow the wall clock, so that all nodes on a request's path probe together.
//
//	| paced | unpaced | the probes' decision ...                  |
//	0       40        80                                        1000 ms
type pacer struct {
	period int64
	stage  pacingStage
	// isProbing is set from the start of a period with a probe until the end of the probe.
	isProbing, isSettled, isSteadyPaced bool
	// hasSlowRequests is set while requests take longer than settlingTime. A probe then measures
	// noise, and is not needed: the interval is a small part of their latency.
	hasSlowRequests bool
	lossScore       int

	periodRequestCount, cycleRequestCount int
	// hasConcurrency is set if a cycle of the period had more than one request.
	hasConcurrency bool
	// arrivalCounts holds the requests of each probe stage in this period.
	arrivalCounts [stageSteady]int
}

func (pacer *pacer) countRequests(count int) {
	pacer.periodRequestCount += count
	pacer.cycleRequestCount += count
	pacer.hasConcurrency = pacer.hasConcurrency || pacer.cycleRequestCount > 1
	if pacer.stage != stageSteady && pacer.isSettled {
		pacer.arrivalCounts[pacer.stage] += count
	}
}

// finishCycle reports whether the wait for the next cycle is paced.
func (pacer *pacer) finishCycle(wallTime time.Time) (isPaced bool) {
	pacer.cycleRequestCount = 0
	sinceEpoch := time.Duration(wallTime.UnixNano())
	if period := int64(sinceEpoch / pacingPeriod); period != pacer.period {
		pacer.startPeriod(period)
	}
	pacer.stage, pacer.isSettled = stageSteady, sinceEpoch%pacingPeriod%probeWindow >= settlingTime
	if pacer.isProbing {
		pacer.stage = pacingStage(min(sinceEpoch%pacingPeriod/probeWindow, time.Duration(stageSteady)))
	}
	if pacer.isProbing && pacer.stage == stageSteady {
		pacer.finishProbe()
	}
	return pacer.stage == stagePacedProbe || pacer.stage == stageSteady && pacer.isSteadyPaced
}

func (pacer *pacer) startPeriod(period int64) {
	isLoaded := pacer.periodRequestCount >= minPacedRequestCount && pacer.hasConcurrency
	pacer.period, pacer.periodRequestCount, pacer.hasConcurrency = period, 0, false
	pacer.arrivalCounts = [stageSteady]int{}
	pacer.isProbing = isLoaded && (pacer.lossScore < maxLossScore || period%periodsPerBackoffProbe == 0) &&
		(pacer.lossScore > 0 || period%periodsPerSteadyProbe == 0)
	if !isLoaded {
		pacer.isSteadyPaced, pacer.lossScore = false, initialLossScore
	} else if pacer.hasSlowRequests {
		pacer.isSteadyPaced, pacer.isProbing, pacer.lossScore = true, false, min(pacer.lossScore, lossScoreLimit-1)
	}
}

func (pacer *pacer) finishProbe() {
	paced, unpaced := float64(pacer.arrivalCounts[stagePacedProbe]), float64(pacer.arrivalCounts[stageUnpacedProbe])
	if paced < (1-maxThroughputLoss)*unpaced {
		pacer.lossScore = min(pacer.lossScore+1, maxLossScore)
	} else {
		pacer.lossScore = max(pacer.lossScore-1, 0)
	}
	pacer.isProbing, pacer.isSteadyPaced = false, pacer.lossScore < lossScoreLimit
}
