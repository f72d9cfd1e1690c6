package backup

import (
	"cmp"
	"fmt"
	"time"
)

// A probe can succeed while the real files fail, for their size or their names. So a node also watches the outcomes of those.

// writeKind names a series of writes whose success says nothing about the others.
type writeKind int

const (
	ledgerWrite writeKind = iota
	liveChangeWrite
	catchUpChangeWrite
	writeKindCount
)

// retryIntervalCount is the number of ledger intervals within which a failed write is repeated.
const retryIntervalCount = changeIntervalCount + 1

// writeAttempts describes the writes of one kind since the last that succeeded. Its times are monotonic.
type writeAttempts struct {
	runningCount int
	// startTime is that of the first attempt. failedStartTime, endTime and err are those of the last one that failed.
	startTime, failedStartTime, endTime time.Duration
	err                                 error
	// While hasProbed is set, each of the node's probes since probeTime has succeeded.
	hasProbed bool
	probeTime time.Duration
	// failure says that the attempts fail although the probes succeed. Without a leadership the node makes no attempt that could
	// disprove it, so it ends at failureExpiryTime.
	failure           error
	failureExpiryTime time.Duration
}

// trackWrite precedes a write to the attached repository. The caller passes its outcome to finish.
func (service *Service) trackWrite(kind writeKind) (finish func(error)) {
	attempts, startTime := &service.writeMonitor.attempts[kind], service.Loop.GetMonotonicTime()
	if !service.isPending(attempts) {
		attempts.startTime, attempts.err, attempts.hasProbed = startTime, nil, false
	}
	attempts.runningCount++
	return func(err error) {
		attempts.runningCount--
		attempts.failedStartTime, attempts.endTime, attempts.err = startTime, service.Loop.GetMonotonicTime(), err
		if err == nil {
			*attempts = writeAttempts{runningCount: attempts.runningCount, startTime: attempts.endTime}
			service.recordWrite()
		}
	}
}

// isPending reports whether an attempt is running, or has failed and may be repeated.
func (service *Service) isPending(attempts *writeAttempts) bool {
	return attempts.runningCount > 0 ||
		attempts.err != nil && service.Loop.GetMonotonicTime()-attempts.endTime < retryIntervalCount*service.Tuning.LedgerInterval
}

// isOverdue leaves time for a repetition and a handover before the second round of change files after the first attempt.
func (service *Service) isOverdue(attempts *writeAttempts) bool {
	return service.isPending(attempts) && service.Loop.GetMonotonicTime()-attempts.startTime >= service.Tuning.LedgerInterval*3/2
}

// isStalled reports whether attempts are overdue and have failed, or have been pending for a whole round of change files.
// No time remains then to wait for a slow probe.
func (service *Service) isStalled(attempts writeAttempts) bool {
	return service.isOverdue(&attempts) &&
		(attempts.err != nil || service.Loop.GetMonotonicTime()-attempts.startTime >= changeIntervalCount*service.Tuning.LedgerInterval)
}

// compareWithProbe sets the failure of the attempts that have failed again, or had time for that, since the node's probes began to succeed.
// Earlier attempts may have failed in an outage that has ended.
func (service *Service) compareWithProbe(probeError error) {
	now, interval := service.Loop.GetMonotonicTime(), service.Tuning.LedgerInterval
	for kind := range writeKindCount {
		switch attempts := &service.writeMonitor.attempts[kind]; {
		case probeError != nil || !service.isOverdue(attempts):
			attempts.hasProbed = false
		case !attempts.hasProbed:
			attempts.hasProbed, attempts.probeTime = true, now
		case attempts.failedStartTime >= attempts.probeTime || now-attempts.probeTime >= retryIntervalCount*interval:
			unfinished := fmt.Errorf("a write has not finished within %s", retryIntervalCount*interval)
			attempts.failure = addURL(service.attachment.GetStatus().GetRepository().GetUrl(), cmp.Or(attempts.err, unfinished))
			attempts.failureExpiryTime = now + uploadIntervalCount*interval
		}
	}
}

// getFailure returns the failure of attempts, unless it has expired.
func (service *Service) getFailure(attempts *writeAttempts) error {
	if service.Loop.GetMonotonicTime() >= attempts.failureExpiryTime {
		return nil
	}
	return attempts.failure
}

// getAttemptFailure returns the failure of any kind of write.
func (service *Service) getAttemptFailure() (failure error) {
	for kind := range writeKindCount {
		failure = cmp.Or(failure, service.getFailure(&service.writeMonitor.attempts[kind]))
	}
	return failure
}
