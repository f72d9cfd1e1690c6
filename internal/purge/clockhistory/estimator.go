package clockhistory

import (
	"bytes"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	exchangeInterval = time.Second
	// reportWindow is the time in which a connected node reports at least once.
	reportWindow = 2 * exchangeInterval
	// storeInterval bounds the elapsed time that a reboot of all machines loses, in addition to the outage.
	storeInterval = 10 * time.Second
	maxBootCount  = 16
)

// snapshot is one value of the setting, with what the node can prove about its age.
type snapshot struct {
	stored *purgepb.ClockHistory
	// origin is a lower bound of this value's elapsed time at the node's monotonic time zero. It applies to no other value.
	origin time.Duration
}

// decodeSetting treats an invalid value as an unset one, which the next write replaces.
func decodeSetting(value []byte) *purgepb.ClockHistory {
	stored := new(purgepb.ClockHistory)
	if stored.UnmarshalVT(value) != nil {
		return new(purgepb.ClockHistory)
	}
	return stored
}

func (snapshot *snapshot) findBoot(bootID uint64) (index int) {
	return slices.IndexFunc(snapshot.stored.GetBoots(), func(boot *purgepb.BootOrigin) bool { return boot.BootId == bootID })
}

// raiseOrigin uses a lower bound of a machine's uptime at the node's monotonic time zero.
func (snapshot *snapshot) raiseOrigin(boot env.MachineBoot) {
	if index := snapshot.findBoot(boot.ID); index >= 0 {
		snapshot.origin = max(snapshot.origin, time.Duration(snapshot.stored.Boots[index].ElapsedTime)+boot.StartUptime)
	}
}

// getHistory returns the observations in the node's monotonic time. Those that were current at the write last until endTime.
func (snapshot *snapshot) getHistory(endTime time.Duration) history {
	stored := decodeHistory(snapshot.stored)
	offset, isFound := stored.findLowestOffset(time.Duration(snapshot.stored.GetElapsedTime()) - reportWindow)
	if endTime += snapshot.origin; isFound {
		stored = stored.addObservations(endTime, observation{offset, endTime})
	}
	return stored.shiftTime(-snapshot.origin)
}

// reportedBoot has a machine's uptime at the node's monotonic time zero, or more, and the monotonic time of that report.
type reportedBoot struct {
	env.MachineBoot
	reportTime time.Duration
}

// suspension is a possible stop of the node's monotonic clock, which makes all earlier offsets too low by its length.
type suspension struct {
	// withheld has those that the setting already had. They are discarded if the reference reaches expectedOffset before deadline.
	withheld                 history
	expectedOffset, deadline time.Duration
}

// estimator is a node's knowledge of the ages of timestamps. It does no I/O, and each parameter now is the monotonic time.
//
// Invariant: an observation ages only by what a monotonic clock has measured since it was made. The node's own observations
// therefore stay in its monotonic time, and a machine's uptime ages only the snapshot that names its boot.
type estimator struct {
	boot env.MachineBoot
	// local has the node's observations, and those that it has received as the directory's leader.
	local history
	// lastOffset is that of the last sample, or zero if there is none.
	lastOffset time.Duration

	// latest is the node's copy of the setting, and inherited the last one that this process has not written.
	latest, inherited         snapshot
	latestValue, writtenValue []byte
	// firstWriteTime is that of the first write after inherited, or zero.
	firstWriteTime time.Duration
	reportedBoots  []reportedBoot
	// localReadings date the offsets of the node's replicas. It has received reportedReadings as the directory's leader.
	localReadings, reportedReadings []uptimeReading

	// leaderOrigin is the leader's elapsed time at monotonic time zero. It was last confirmed at contactTime, unless that is zero.
	leaderOrigin, contactTime time.Duration
	suspension                suspension
}

// addSample records that the node issues no timestamp below offset+now. Zero means that it issues none.
func (estimator *estimator) addSample(offset, now time.Duration) {
	suspension := &estimator.suspension
	for _, next := range []time.Duration{estimator.lastOffset, offset} { // The previous one may have lasted until now.
		switch {
		case next == 0:
		case len(suspension.withheld) > 0 && (next-suspension.withheld.getLastOffset()).Abs() <= 2*offsetTolerance:
			suspension.withheld = suspension.withheld.addObservations(now, observation{next, now})
		default:
			estimator.local = estimator.local.addObservations(now, observation{next, now})
		}
	}
	estimator.lastOffset = offset
	if now >= suspension.deadline {
		estimator.local, suspension.withheld = estimator.local.addObservations(now, suspension.withheld...), nil
	} else if (offset - suspension.expectedOffset).Abs() <= exchangeInterval {
		suspension.withheld = nil
	}
}

// getHistory returns all known observations in the node's monotonic time. It needs a sample.
func (estimator *estimator) getHistory(now time.Duration) history {
	added := slices.Concat(estimator.local, estimator.suspension.withheld, history{{estimator.lastOffset, now}})
	return estimator.latest.getHistory(now).addObservations(now, added...)
}

// observeSetting is called with values of the setting, at any time after their write.
func (estimator *estimator) observeSetting(value []byte, now time.Duration) {
	if estimator.latest.stored != nil && bytes.Equal(value, estimator.latestValue) {
		return
	}
	stored := decodeSetting(value)
	next := snapshot{stored, time.Duration(stored.ElapsedTime) - now}
	next.raiseOrigin(estimator.boot)
	if len(value) == 0 || !bytes.Equal(value, estimator.writtenValue) {
		estimator.setLeaderOrigin(max(estimator.leaderOrigin, next.origin), now)
		estimator.inherited, estimator.writtenValue, estimator.firstWriteTime = next, nil, 0
	}
	estimator.latest, estimator.latestValue = next, value
}

// setLeaderOrigin takes a rise for a possible suspension. An offset that has outlasted the last contact with the leader
// may be that of a write after it, and is always reported.
func (estimator *estimator) setLeaderOrigin(origin, now time.Duration) {
	if rise := origin - estimator.leaderOrigin; len(estimator.suspension.withheld) > 0 {
		estimator.suspension.expectedOffset += rise
	} else if estimator.contactTime != 0 && rise > reportWindow {
		stored := estimator.latest.getHistory(now)
		var withheld, remaining history
		for _, next := range estimator.local {
			offset, isFound := stored.findLowestOffset(next.endTime)
			if isFound && (offset-next.offset).Abs() <= 2*offsetTolerance && next.endTime <= estimator.contactTime+reportWindow {
				withheld = append(withheld, next)
			} else {
				remaining = append(remaining, next)
			}
		}
		estimator.local, estimator.suspension = remaining, suspension{withheld, withheld.getLastOffset() + rise, now + reportWindow}
	}
	estimator.leaderOrigin = origin
}

// newRequest returns the node's report to the leader, in that one's elapsed time.
func (estimator *estimator) newRequest(now time.Duration) *purgepb.ClockHistory {
	origin := estimator.leaderOrigin
	request := encodeHistory(estimator.local.shiftTime(origin), origin+now)
	request.UptimeReadings = encodeReadings(estimator.localReadings, origin)
	if estimator.boot.ID != 0 {
		request.Boots = []*purgepb.BootOrigin{{BootId: estimator.boot.ID, ElapsedTime: int64(origin - estimator.boot.StartUptime)}}
	}
	return request
}

// handleRequest adds a report. Its sender repeats one that was delayed, or that has too low an elapsed time.
func (estimator *estimator) handleRequest(request *purgepb.ClockHistory, now time.Duration) (response *purgepb.ClockHistory) {
	origin, senderOrigin := estimator.inherited.origin, time.Duration(request.ElapsedTime)-now
	if senderOrigin >= origin-exchangeInterval {
		// A node of release 0.10.0 returns the leader's observations, which would otherwise lose a round trip in each exchange.
		shift := min(max(origin, senderOrigin), senderOrigin+offsetTolerance)
		estimator.local = estimator.local.addObservations(now, decodeHistory(request).shiftTime(-shift)...)
	}
	estimator.reportedReadings = selectNewestReadings(mergeReadings(estimator.reportedReadings, decodeReadings(request, senderOrigin)))
	isInSync := (senderOrigin - origin).Abs() <= exchangeInterval
	for _, sent := range request.Boots {
		bootTime := time.Duration(sent.ElapsedTime)
		estimator.inherited.raiseOrigin(env.MachineBoot{ID: sent.BootId, StartUptime: senderOrigin - bootTime})
		if isInSync {
			others := slices.DeleteFunc(estimator.reportedBoots, func(other reportedBoot) bool { return other.ID == sent.BootId })
			others = append(others, reportedBoot{env.MachineBoot{ID: sent.BootId, StartUptime: max(origin, senderOrigin) - bootTime}, now})
			estimator.reportedBoots = others[max(0, len(others)-(maxBootCount-1)):]
		}
	}
	if isInSync {
		estimator.leaderOrigin, estimator.contactTime = estimator.inherited.origin, now
	}
	return estimator.encodeState(now)
}

// handleResponse reads only the elapsed time. The offsets are for nodes of release 0.10.0, which merge them.
func (estimator *estimator) handleResponse(response *purgepb.ClockHistory, sendTime, now time.Duration) {
	if response.ElapsedTime != 0 && now-sendTime <= exchangeInterval {
		estimator.setLeaderOrigin(time.Duration(response.ElapsedTime)-now, now)
		estimator.contactTime = sendTime
	}
}

// encodeState returns the inherited snapshot with all later observations.
func (estimator *estimator) encodeState(now time.Duration) *purgepb.ClockHistory {
	endTime, origin := now, estimator.inherited.origin
	if estimator.firstWriteTime != 0 {
		endTime = estimator.firstWriteTime
	}
	return encodeHistory(estimator.inherited.getHistory(endTime).addObservations(now, estimator.local...).shiftTime(origin), origin+now)
}

// listCurrentBoots omits a silent machine, which may measure an outage that precedes the latest observations.
func (estimator *estimator) listCurrentBoots(now time.Duration) (boots []env.MachineBoot) {
	for _, reported := range estimator.reportedBoots {
		if now-reported.reportTime <= reportWindow && reported.ID != estimator.boot.ID {
			boots = append(boots, reported.MachineBoot)
		}
	}
	if estimator.boot.ID != 0 {
		boots = append(boots, estimator.boot)
	}
	return boots
}

// isWriteDue is true after a step, for a new reading, for a machine that the setting has room for, and once for each storeInterval.
func (estimator *estimator) isWriteDue(now time.Duration) bool {
	if len(estimator.local) == 0 {
		return false
	}
	latest, state := &estimator.latest, estimator.encodeState(now)
	lacksBoot := len(latest.stored.GetBoots()) < maxBootCount &&
		slices.ContainsFunc(estimator.listCurrentBoots(now), func(boot env.MachineBoot) bool { return latest.findBoot(boot.ID) < 0 })
	stored := latest.getHistory(time.Duration(state.ElapsedTime) - latest.origin).shiftTime(latest.origin)
	hasStepped := slices.ContainsFunc(decodeHistory(state), func(next observation) bool {
		offset, isFound := stored.findLowestOffset(next.endTime - reportWindow)
		return !isFound || offset > next.offset+minStoredStep
	})
	currentOffset, _ := decodeHistory(state).findLowestOffset(time.Duration(state.ElapsedTime) - reportWindow)
	return lacksBoot || hasStepped || estimator.hasUnstoredReading() || currentOffset > stored.getLastOffset()+minStoredStep ||
		time.Duration(state.ElapsedTime-latest.stored.GetElapsedTime()) >= storeInterval
}

// newSetting returns the value that may replace old.
func (estimator *estimator) newSetting(old []byte, now time.Duration) []byte {
	estimator.observeSetting(old, now)
	if estimator.firstWriteTime == 0 {
		estimator.firstWriteTime = now
	}
	updated := estimator.encodeState(now)
	updated.UptimeReadings = encodeReadings(estimator.listReadingsToStore(), estimator.inherited.origin)
	for _, boot := range estimator.listCurrentBoots(now) {
		updated.Boots = append(updated.Boots, &purgepb.BootOrigin{BootId: boot.ID, ElapsedTime: int64(estimator.inherited.origin - boot.StartUptime)})
	}
	estimator.writtenValue = shardpb.MustMarshal(updated)
	return estimator.writtenValue
}
