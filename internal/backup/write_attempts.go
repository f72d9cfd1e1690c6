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
	// Each of the node's probes since probeTime has succeeded, and a peer's in each check since peerProbeTime. Both are zero otherwise.
	probeTime, peerProbeTime time.Duration
	// failure says that the attempts fail although the probes succeed. Without a leadership the node makes no attempt that could
	// disprove it, so it ends at failureExpiryTime.
	failure           error
	failureExpiryTime time.Duration
}

// trackWrite precedes a write to the attached repository. The caller passes its outcome to finish.
func (service *Service) trackWrite(kind writeKind) (finish func(error)) {
	attempts, startTime := &service.writeMonitor.attempts[kind], service.Loop.GetMonotonicTime()
	if !service.isPending(attempts) {
		attempts.startTime, attempts.err, attempts.probeTime, attempts.peerProbeTime = startTime, nil, 0, 0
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

// isSuspect reports whether attempts are overdue or have failed, which starts the probes.
func (service *Service) isSuspect(attempts writeAttempts) bool {
	return service.isOverdue(&attempts) || attempts.err != nil && service.isPending(&attempts)
}

// isStalled reports whether attempts are overdue, and have failed since the peers began to succeed or have been pending for a whole
// round of change files. No time remains then to wait for a slow probe.
func (service *Service) isStalled(attempts writeAttempts) bool {
	startTime := attempts.startTime
	if attempts.err != nil { // Earlier attempts may have failed in an outage that has ended.
		startTime = attempts.peerProbeTime
	}
	return service.isOverdue(&attempts) && startTime != 0 && (attempts.err != nil && attempts.failedStartTime >= startTime ||
		service.Loop.GetMonotonicTime()-startTime >= changeIntervalCount*service.Tuning.LedgerInterval)
}

// needsRetry reports whether the last attempt has failed before the probes began to succeed, so that only another one can show a fault.
func (attempts *writeAttempts) needsRetry() bool {
	return attempts.err != nil && attempts.runningCount == 0 && attempts.failedStartTime < max(attempts.probeTime, attempts.peerProbeTime)
}

// recordPeerProbe updates peerProbeTime.
func (service *Service) recordPeerProbe(canPeerWrite bool) {
	for kind := range writeKindCount {
		if attempts := &service.writeMonitor.attempts[kind]; canPeerWrite && service.isSuspect(*attempts) {
			attempts.peerProbeTime = cmp.Or(attempts.peerProbeTime, service.Loop.GetMonotonicTime())
		} else {
			attempts.peerProbeTime = 0
		}
	}
}

// compareWithProbe sets the failure of the attempts that have failed again, or had time for that, since the node's probes began to succeed.
// Earlier attempts may have failed in an outage that has ended.
func (service *Service) compareWithProbe(probeError error) {
	now, interval := service.Loop.GetMonotonicTime(), service.Tuning.LedgerInterval
	for kind := range writeKindCount {
		switch attempts := &service.writeMonitor.attempts[kind]; {
		case probeError != nil || !service.isSuspect(*attempts):
			attempts.probeTime = 0
		case attempts.probeTime == 0:
			attempts.probeTime = now
		case service.isOverdue(attempts) && (attempts.failedStartTime >= attempts.probeTime || now-attempts.probeTime >= retryIntervalCount*interval):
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
