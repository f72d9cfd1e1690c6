package flow

import "time"

const (
	// rareStepInterval is the mean interval below which most ticks have a step, so that one batch per tick costs less than their own syncs.
	rareStepInterval = 6 * time.Millisecond
	// A burst of maxRareStepBurst steps is still rare. StepRate forgets a high rate within twice as many intervals.
	maxRareStepBurst = 5
)

// StepRate tells rare steps of cross-shard writes from frequent ones. The zero value is ready. See journal/one-round-commit.md.
type StepRate struct {
	// endTime is when the recorded steps would end if each took rareStepInterval.
	endTime time.Duration
}

// RecordStep counts a step at the monotonic time now.
func (rate *StepRate) RecordStep(now time.Duration) (isRare bool) {
	const maxRareBacklog = maxRareStepBurst * rareStepInterval
	rate.endTime = min(max(rate.endTime, now)+rareStepInterval, now+2*maxRareBacklog)
	return rate.endTime-now <= maxRareBacklog
}
