package feed

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Half of MaxBufferedBytes is available to any feed, and the other half is divided into equal shares. A feed within its share
// neither waits nor is evicted. Only rows that exceed a share can use all of the memory, and their feeds then take turns.
//
// A slow consumer cannot be told from a stalled one, and an evicted feed repeats all changes above its resolved timestamp.
// So the time that a consumer may take for one response depends on that timestamp.
const (
	// recentSendTimeout applies to a feed whose resolved timestamp is recent, and catchUpSendTimeout to the others.
	recentSendTimeout, catchUpSendTimeout = time.Second, 10 * time.Minute
	// blockingSendTimeout applies to the newest of the feeds for whose memory others wait.
	blockingSendTimeout = 30 * time.Second
)

// memoryWaiter stands for a response that was dropped for lack of memory. retry reads it again.
type memoryWaiter struct {
	feed      *Feed
	byteCount int
	retry     func()
}

func (service *Service) getShareBytes() int {
	return service.options.MaxBufferedBytes / 2 / max(1, len(service.feeds))
}

// reservePage returns the size limit of a poll. The caller releases it when the poll ends.
func (feed *Feed) reservePage() (maxBytes int, release func()) {
	service, shareBytes := feed.service, feed.service.getShareBytes()
	baseBytes := min(minPageBytes, 1+shareBytes/2)
	availableBytes := max(
		(service.options.MaxBufferedBytes/2-service.stats.BufferedBytes-service.reservedBytes)/4,
		(shareBytes-feed.bufferedBytes-feed.reservedBytes)/2)
	extraBytes := max(0, min(feed.pageBytes, availableBytes)-baseBytes)
	addReservedBytes := func(delta int) {
		feed.reservedBytes += delta
		service.reservedBytes += delta
	}
	addReservedBytes(extraBytes)
	return baseBytes + extraBytes, func() { addReservedBytes(-extraBytes) }
}

// admitChanges reports whether the feed may queue byteCount bytes.
func (feed *Feed) admitChanges(byteCount int) bool {
	service, limit := feed.service, feed.service.options.MaxBufferedBytes
	if feed.bufferedBytes+byteCount <= service.getShareBytes() {
		return true
	}
	hasTurn := feed.bufferedBytes == 0 && (feed.waitSequence != 0 || len(service.memoryWaiters) == 0)
	if !hasTurn {
		limit /= 2
	}
	if service.stats.BufferedBytes > limit {
		return false
	}
	feed.waitSequence = 0
	return true
}

// waitForMemory calls retry once byteCount bytes are likely to be admitted.
func (feed *Feed) waitForMemory(byteCount int, retry func()) {
	if feed.bufferedBytes > 0 { // The next poll follows a send.
		retry()
		return
	}
	service := feed.service
	if feed.waitSequence == 0 {
		feed.waitSequence = service.takeSequence()
	}
	service.memoryWaiters = append(service.memoryWaiters, memoryWaiter{feed, byteCount, retry})
	if len(service.memoryWaiters) == 1 {
		service.options.Loop.Schedule(roundInterval/2, service.retryMemoryWaiters)
	}
}

// retryMemoryWaiters gives the free memory to the feeds that have waited longest. It is scheduled while there are waiters.
func (service *Service) retryMemoryWaiters() {
	service.evictStalledFeeds()
	waiters := slices.DeleteFunc(service.memoryWaiters, func(waiter memoryWaiter) bool { return waiter.feed.hasEnded })
	slices.SortStableFunc(waiters, func(left, right memoryWaiter) int {
		return cmp.Compare(left.feed.waitSequence, right.feed.waitSequence)
	})
	retryCount := 0
	for freeBytes := service.options.MaxBufferedBytes - service.stats.BufferedBytes; freeBytes >= 0 && retryCount < len(waiters); retryCount++ {
		freeBytes -= waiters[retryCount].byteCount
		waiters[retryCount].retry()
	}
	if service.memoryWaiters = slices.Delete(waiters, 0, retryCount); len(service.memoryWaiters) > 0 {
		service.options.Loop.Schedule(roundInterval/2, service.retryMemoryWaiters)
	}
}

// evictStalledFeeds ends the feeds above their shares whose sends have timed out, once half of the memory is used. When all of it is,
// a recent feed has only half a round. The oldest feed is never evicted for blocking others, so that it finishes its catch-up.
func (service *Service) evictStalledFeeds() {
	now, limit := service.options.Loop.GetMonotonicTime(), service.options.MaxBufferedBytes
	if service.stats.BufferedBytes <= limit/2 || now < service.nextEvictionTime {
		return
	}
	service.nextEvictionTime = now + roundInterval/4
	shareBytes, isFull := service.getShareBytes(), service.stats.BufferedBytes > limit
	candidates := slices.DeleteFunc(slices.Clone(service.feeds), func(feed *Feed) bool { return feed.bufferedBytes <= shareBytes })
	slices.SortFunc(candidates, func(left, right *Feed) int { return cmp.Compare(left.startSequence, right.startSequence) })
	for index, feed := range candidates {
		timeout := catchUpSendTimeout
		switch {
		case feed.isRecent && isFull:
			timeout = roundInterval / 2
		case feed.isRecent:
			timeout = recentSendTimeout
		case index > 0 && index == len(candidates)-1 && service.stats.BufferedBytes > limit && len(service.memoryWaiters) > 0:
			timeout = blockingSendTimeout
		}
		if feed.isSending && now-feed.sendTime >= timeout {
			service.stats.EvictedCount++
			feed.endWithFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
				"the consumer has not taken %d bytes of changes, and the node's feeds are near their limit of %d", feed.bufferedBytes, limit))
		}
	}
}

func (service *Service) takeSequence() uint64 {
	service.lastSequence++
	return service.lastSequence
}
