package clockhistory

import (
	"cmp"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const maxReadingCount = 64

// uptimeReading states that a boot had reached uptime by the node's monotonic time readTime. It dates no later uptime,
// because the machine may have been suspended since.
type uptimeReading struct {
	bootID           uint64
	uptime, readTime time.Duration
}

// mergeReadings keeps each boot's highest uptime with its earliest time. The result is sorted by boot.
func mergeReadings(lists ...[]uptimeReading) []uptimeReading {
	sorted := slices.SortedFunc(slices.Values(slices.Concat(lists...)), func(left, right uptimeReading) int {
		return cmp.Or(cmp.Compare(left.bootID, right.bootID), cmp.Compare(right.uptime, left.uptime), cmp.Compare(left.readTime, right.readTime))
	})
	return slices.CompactFunc(sorted, func(left, right uptimeReading) bool { return left.bootID == right.bootID })
}

// selectNewestReadings returns at most maxReadingCount. A missing reading can only make rows count as younger.
func selectNewestReadings(readings []uptimeReading) []uptimeReading {
	slices.SortStableFunc(readings, func(left, right uptimeReading) int { return cmp.Compare(right.readTime, left.readTime) })
	return readings[:min(len(readings), maxReadingCount)]
}

// decodeReadings takes the message's elapsed time at the node's monotonic time zero, or a lower bound of it.
func decodeReadings(message *purgepb.ClockHistory, origin time.Duration) (readings []uptimeReading) {
	for _, next := range message.GetUptimeReadings() {
		readings = append(readings, uptimeReading{next.BootId, time.Duration(next.Uptime), time.Duration(next.ElapsedTime) - origin})
	}
	return readings
}

func encodeReadings(readings []uptimeReading, origin time.Duration) (encoded []*purgepb.UptimeReading) {
	for _, next := range readings {
		encoded = append(encoded, &purgepb.UptimeReading{BootId: next.bootID, Uptime: int64(next.uptime), ElapsedTime: int64(next.readTime + origin)})
	}
	return encoded
}

// observeLoggedOffsets is called with the offsets of all replicas. Each was logged before the node first saw it.
func (estimator *estimator) observeLoggedOffsets(offsets []*shardpb.ClockOffset, now time.Duration) {
	var readings []uptimeReading
	for _, logged := range offsets {
		if logged.BootId != 0 {
			readings = append(readings, uptimeReading{logged.BootId, time.Duration(logged.Time), estimator.findLogTime(logged, now)})
		}
	}
	estimator.localReadings = mergeReadings(readings)
}

// findLogTime returns an upper bound of the monotonic time at which an offset was logged. It is now if nothing dates the offset.
func (estimator *estimator) findLogTime(logged *shardpb.ClockOffset, now time.Duration) time.Duration {
	loggedTime, logTime := time.Duration(logged.Time), now
	if logged.IsElapsedTime {
		return min(now, loggedTime-estimator.leaderOrigin)
	}
	if logged.BootId != 0 && logged.BootId == estimator.boot.ID {
		return min(now, loggedTime-estimator.boot.StartUptime)
	}
	for _, reading := range slices.Concat(estimator.localReadings, decodeReadings(estimator.latest.stored, estimator.latest.origin)) {
		if reading.bootID == logged.BootId && reading.uptime >= loggedTime {
			logTime = min(logTime, reading.readTime-(reading.uptime-loggedTime))
		}
	}
	return logTime
}

// listReadingsToStore returns the inherited snapshot's readings with all later ones.
func (estimator *estimator) listReadingsToStore() []uptimeReading {
	inherited := decodeReadings(estimator.inherited.stored, estimator.inherited.origin)
	return selectNewestReadings(mergeReadings(inherited, estimator.reportedReadings, estimator.localReadings))
}

// hasUnstoredReading is true if the setting lacks a reading, or has it with a time that is later by over reportWindow.
func (estimator *estimator) hasUnstoredReading() bool {
	stored := decodeReadings(estimator.latest.stored, estimator.latest.origin)
	return slices.ContainsFunc(estimator.listReadingsToStore(), func(next uptimeReading) bool {
		return !slices.ContainsFunc(stored, func(other uptimeReading) bool {
			return other.bootID == next.bootID && other.uptime >= next.uptime && other.readTime <= next.readTime+reportWindow
		})
	})
}
