package access

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
)

const (
	// refreshTimeout is how long a request waits for one read of the directory. retryDelay follows a failed read.
	refreshTimeout, retryDelay = time.Second, 100 * time.Millisecond
	// readGapPerNode keeps the directory at or below 10,000 reads per second, however many requests the nodes deny.
	readGapPerNode = 100 * time.Microsecond
)

// refresher lets all of a node's requests share one read of the roles at a time.
type refresher struct {
	loop         env.Loop
	syncRoles    func(done func(*pb.Error))
	getNodeCount func() int

	// isBusy is set during a read and the delay after it.
	isBusy bool
	// currentWaiters arrived before the read in progress began, and nextWaiters afterwards.
	currentWaiters, nextWaiters []func(*pb.Error)
	// failure is set from a failed or overdue read until the next successful one. Meanwhile, no request waits.
	failure *pb.Error
}

// refreshRoles succeeds once the node has roles that were current after the call began.
func (refresher *refresher) refreshRoles(done func(*pb.Error)) {
	if refresher.failure != nil {
		done(refresher.failure)
		return
	}
	refresher.nextWaiters = append(refresher.nextWaiters, done)
	refresher.requestRead()
}

func (refresher *refresher) requestRead() {
	if refresher.isBusy {
		return
	}
	refresher.isBusy, refresher.currentWaiters, refresher.nextWaiters = true, refresher.nextWaiters, nil
	timer := refresher.loop.Schedule(refreshTimeout, func() {
		refresher.notifyWaiters(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the directory did not answer within %v", refreshTimeout))
	})
	refresher.syncRoles(func(failure *pb.Error) {
		timer.Cancel()
		delay := retryDelay
		if failure == nil {
			delay = time.Duration(refresher.getNodeCount()) * readGapPerNode
		}
		refresher.loop.Schedule(delay, func() {
			refresher.isBusy = false
			if failure != nil || len(refresher.nextWaiters) > 0 {
				refresher.requestRead()
			}
		})
		refresher.notifyWaiters(failure)
	})
}

func (refresher *refresher) notifyWaiters(failure *pb.Error) {
	waiters := refresher.currentWaiters
	refresher.failure, refresher.currentWaiters = failure, nil
	if failure != nil {
		waiters, refresher.nextWaiters = append(waiters, refresher.nextWaiters...), nil
	}
	for _, done := range waiters {
		done(failure)
	}
}
