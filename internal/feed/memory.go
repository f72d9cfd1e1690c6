package feed

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A stalled consumer keeps its bytes, so every limit follows from the memory that is still free. Catch-ups leave a quarter of
// MaxBufferedBytes to the recent feeds. A feed within its share of the free memory neither waits nor is evicted, and the others
// take turns. A response above a quarter may never fit, so each memoryClass can hold one outside the budget.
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

// memoryClass is the state of either the recent feeds or the catch-ups. Neither class waits behind the other.
type memoryClass struct {
	// limitBytes is the total of both classes up to which this one is admitted.
	limitBytes int
	waiters    []memoryWaiter
	// oversizedBytes of oversizedFeed are outside the budget until that feed has released pendingBytes.
	oversizedFeed                *Feed
	oversizedBytes, pendingBytes int
}

func (feed *Feed) getMemoryClass() *memoryClass {
	if feed.isRecent {
		return &feed.service.recentClass
	}
	return &feed.service.catchUpClass
}

func (service *Service) getUsedBytes() int {
	return service.stats.BufferedBytes - service.recentClass.oversizedBytes - service.catchUpClass.oversizedBytes
}

func (feed *Feed) getShareBytes() int {
	return max(0, feed.getMemoryClass().limitBytes-feed.service.getUsedBytes()) / 4 / len(feed.service.feeds)
}

// isSmallCatchUp reports whether the feed is a catch-up, and byteCount is within the share that it would have if all memory were free.
// Such feeds together hold at most a quarter of their class's limit, so they starve no waiter, and their eviction is never needed.
func (feed *Feed) isSmallCatchUp(byteCount int) bool {
	return !feed.isRecent && byteCount <= feed.service.catchUpClass.limitBytes/4/len(feed.service.feeds)
}

// releaseBytes subtracts byteCount from the feed's buffered bytes.
func (feed *Feed) releaseBytes(byteCount int) {
	feed.addBufferedBytes(-byteCount)
	for _, class := range []*memoryClass{&feed.service.recentClass, &feed.service.catchUpClass} {
		if class.oversizedFeed != feed {
			continue
		}
		if class.pendingBytes -= byteCount; class.pendingBytes <= 0 {
			class.oversizedFeed, class.oversizedBytes = nil, 0
		}
	}
}

// reservePage returns the size limit of a poll. The caller releases it when the poll ends.
func (feed *Feed) reservePage() (maxBytes int, release func()) {
	service, shareBytes := feed.service, feed.getShareBytes()
	baseBytes := min(minPageBytes, 1+shareBytes/2)
	availableBytes := max(
		(service.options.MaxBufferedBytes/4-service.getUsedBytes()-service.reservedBytes)/2,
		(shareBytes-feed.bufferedBytes-feed.reservedBytes)/2)
	extraBytes := max(0, min(feed.pageBytes, availableBytes)-baseBytes)
	addReservedBytes := func(delta int) {
		feed.reservedBytes += delta
		service.reservedBytes += delta
	}
	addReservedBytes(extraBytes)
	return baseBytes + extraBytes, func() { addReservedBytes(-extraBytes) }
}

// getRequiredBytes returns the free memory that a response above a share needs. A catch-up leaves some for smaller responses.
func (service *Service) getRequiredBytes(class *memoryClass, byteCount int) int {
	if class == &service.recentClass {
		return byteCount
	}
	return byteCount + min(byteCount, service.options.MaxBufferedBytes/16)
}

func (service *Service) isOversized(byteCount int) bool {
	return byteCount > service.options.MaxBufferedBytes/4
}

// admitChanges reports whether the feed may queue byteCount bytes. isRetry is set if the feed has been refused, and their cursors
// hold its resolved timestamp back. Such a response keeps the feed's turn, so that those of other nodes cannot starve it.
func (feed *Feed) admitChanges(byteCount int, isRetry bool) bool {
	service, class := feed.service, feed.getMemoryClass()
	usedBytes := service.getUsedBytes()
	hasTurn := isRetry || feed.bufferedBytes == 0 && (feed.waitSequence != 0 || len(class.waiters) == 0)
	switch {
	case feed.bufferedBytes+byteCount <= feed.getShareBytes():
	case usedBytes+byteCount <= service.options.MaxBufferedBytes*3/8: // This leaves room for any response that is not oversized.
	case hasTurn && service.isOversized(byteCount) && class.oversizedFeed == nil:
		class.oversizedFeed, class.oversizedBytes, class.pendingBytes = feed, byteCount, feed.bufferedBytes+byteCount
	case (hasTurn || feed.isSmallCatchUp(feed.bufferedBytes+byteCount)) && usedBytes+service.getRequiredBytes(class, byteCount) <= class.limitBytes:
	default:
		return false
	}
	if isRetry {
		feed.waitSequence = 0
	}
	return true
}

// waitForMemory calls retry once byteCount bytes are likely to be admitted.
func (feed *Feed) waitForMemory(byteCount int, isRetry bool, retry func()) {
	service, class := feed.service, feed.getMemoryClass()
	if feed.waitSequence == 0 {
		feed.waitSequence = service.takeSequence()
	}
	if feed.bufferedBytes > 0 && !isRetry { // The next poll follows a send.
		retry()
		return
	}
	class.waiters = append(class.waiters, memoryWaiter{feed, byteCount, retry})
	if len(class.waiters) == 1 {
		service.options.Loop.Schedule(roundInterval/2, func() { service.retryMemoryWaiters(class) })
	}
}

// retryMemoryWaiters gives the free memory to the feeds of class that have waited longest. It is scheduled while there are waiters.
func (service *Service) retryMemoryWaiters(class *memoryClass) {
	service.evictStalledFeeds()
	waiters := slices.DeleteFunc(class.waiters, func(waiter memoryWaiter) bool { return waiter.feed.hasEnded })
	slices.SortStableFunc(waiters, func(left, right memoryWaiter) int {
		return cmp.Compare(left.feed.waitSequence, right.feed.waitSequence)
	})
	freeBytes, hasOversized, isBlocked := class.limitBytes-service.getUsedBytes(), class.oversizedFeed != nil, false
	class.waiters = slices.DeleteFunc(waiters, func(waiter memoryWaiter) bool {
		switch {
		case service.isOversized(waiter.byteCount) && !hasOversized:
			hasOversized = true
		case (!isBlocked || waiter.feed.isSmallCatchUp(waiter.byteCount)) && service.getRequiredBytes(class, waiter.byteCount) <= freeBytes:
			freeBytes -= waiter.byteCount
		default: // Smaller responses must not starve this one. An oversized one does not need their memory.
			isBlocked = isBlocked || !service.isOversized(waiter.byteCount)
			return false
		}
		waiter.retry()
		return true
	})
	if len(class.waiters) > 0 {
		service.options.Loop.Schedule(roundInterval/2, func() { service.retryMemoryWaiters(class) })
	}
}

// evictStalledFeeds ends the feeds above their shares whose sends have timed out, once memory is short. While a recent feed waits for it,
// the other recent ones have only half a round. The oldest feed is never evicted for blocking others, so that it finishes its catch-up.
func (service *Service) evictStalledFeeds() {
	now, limit := service.options.Loop.GetMonotonicTime(), service.options.MaxBufferedBytes
	hasWaiters := len(service.recentClass.waiters)+len(service.catchUpClass.waiters) > 0
	if service.stats.BufferedBytes <= limit/2 && !hasWaiters || now < service.nextEvictionTime {
		return
	}
	service.nextEvictionTime = now + roundInterval/4
	candidates := slices.DeleteFunc(slices.Clone(service.feeds), func(feed *Feed) bool {
		return feed.bufferedBytes <= feed.getShareBytes() || feed.isSmallCatchUp(feed.bufferedBytes)
	})
	slices.SortFunc(candidates, func(left, right *Feed) int { return cmp.Compare(left.startSequence, right.startSequence) })
	for index, feed := range candidates {
		timeout := catchUpSendTimeout
		switch {
		case feed.isRecent && len(service.recentClass.waiters) > 0:
			timeout = roundInterval / 2
		case feed.isRecent:
			timeout = recentSendTimeout
		case index > 0 && index == len(candidates)-1 && hasWaiters:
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
