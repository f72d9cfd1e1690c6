package clockhistory

import (
	"time"

	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A node's observations end with its process. A leader that cannot rely on the directory having them therefore logs its offset
// in each shard that it writes to. The replicas of that shard add the offset to their nodes' observations, and its leader
// removes it once the directory has it.

type loggedOffsetKey struct {
	isElapsedTime bool
	bootID        uint64
	offset, time  int64
}

// importedOffset is a logged offset in the node's monotonic time, and the last time at which the node has added it.
type importedOffset struct {
	observation
	importTime time.Duration
}

// RenewLease is the argument of replica.Host.SetClockOffsetSource.
func (tracker *Tracker) RenewLease(lease *replica.ClockOffsetLease) *shardpb.ClockOffset {
	now := tracker.options.Loop.GetMonotonicTime()
	offset, hasReported := tracker.measureOffset(now), tracker.reportTime != 0
	if hasReported && now-tracker.reportTime <= reportWindow && offset >= tracker.storedOffset-minStoredStep ||
		now < lease.EndTime && offset >= lease.Offset-minStoredStep {
		return nil
	}
	*lease = replica.ClockOffsetLease{Offset: offset, EndTime: now + shardpb.ClockOffsetLease}
	logged, origin := new(shardpb.ClockOffset), -now
	if boot := tracker.estimator.boot; hasReported {
		logged.IsElapsedTime, origin = true, tracker.estimator.leaderOrigin
	} else if boot.ID != 0 {
		logged.BootId, origin = boot.ID, boot.StartUptime
	}
	logged.Offset, logged.Time = int64(offset-origin), int64(now+origin)
	return logged
}

// ImportLoggedOffsets adds the offsets of replicas to the node's observations, and removes those that the
// directory has stored. It is called periodically with all replicas.
func (tracker *Tracker) ImportLoggedOffsets(replicas []*replica.Replica) {
	now, previous := tracker.options.Loop.GetMonotonicTime(), tracker.imported
	wasDeferred := tracker.deferred
	tracker.imported, tracker.deferred = map[loggedOffsetKey]importedOffset{}, map[loggedOffsetKey]bool{}
	var offsets []*shardpb.ClockOffset
	for _, local := range replicas {
		offsets = append(offsets, local.GetState().ClockOffsets...)
	}
	tracker.estimator.observeLoggedOffsets(offsets, now)
	for _, local := range replicas {
		var stored []*shardpb.ClockOffset
		for _, logged := range local.GetState().ClockOffsets {
			key := makeLoggedOffsetKey(logged)
			imported, isImported := previous[key]
			if !isImported {
				// A follower imports only what it can date, because its state may be old.
				if !logged.IsElapsedTime && !local.IsReadyLeader() && !wasDeferred[key] {
					continue
				}
				needsSetting := logged.IsElapsedTime || logged.BootId != 0 && logged.BootId != tracker.estimator.boot.ID
				if needsSetting && !tracker.hasElapsedTime(now) {
					tracker.deferred[key] = true
					continue
				}
				imported.observation = tracker.estimator.convertLoggedOffset(logged, now)
			}
			if !isImported || imported.importTime < imported.endTime { // An end in the future would hide the higher offsets of other nodes.
				tracker.estimator.local = tracker.estimator.local.addObservations(now, observation{imported.offset, min(imported.endTime, now)})
				imported.importTime = now
			}
			tracker.imported[key] = imported
			if tracker.reportTime > imported.importTime && // The lease, on which a later write would rely, has then ended too.
				tracker.estimator.isStored(imported.observation, now) {
				stored = append(stored, logged)
			}
		}
		if len(stored) > 0 {
			local.RemoveClockOffsets(stored)
		}
	}
}

// HasImportedOffsets reports whether GetSteps accounts for every write in the log of the shard that leader leads.
func (tracker *Tracker) HasImportedOffsets(leader *replica.Replica) bool {
	for _, logged := range leader.GetState().ClockOffsets {
		if _, isImported := tracker.imported[makeLoggedOffsetKey(logged)]; !isImported {
			return false
		}
	}
	return leader.IsReadyLeader()
}

func makeLoggedOffsetKey(logged *shardpb.ClockOffset) loggedOffsetKey {
	return loggedOffsetKey{logged.IsElapsedTime, logged.BootId, logged.Offset, logged.Time}
}

// hasElapsedTime waits for the first reports after a start, which can prove an outage or date an offset. An earlier import would be safe, but
// would delay retention by that outage.
func (tracker *Tracker) hasElapsedTime(now time.Duration) bool {
	return tracker.isLoaded && now-tracker.loadTime >= reportWindow
}

// convertLoggedOffset returns an observation that lasts until the end of the lease.
func (estimator *estimator) convertLoggedOffset(logged *shardpb.ClockOffset, now time.Duration) observation {
	logTime := estimator.findLogTime(logged, now)
	return observation{time.Duration(logged.Offset+logged.Time) - logTime, logTime + shardpb.ClockOffsetLease}
}

// getStoredSnapshot returns the setting with the leader's origin, so that the delay with which the node has received it lowers no offset.
func (estimator *estimator) getStoredSnapshot() *snapshot {
	return &snapshot{estimator.latest.stored, max(estimator.latest.origin, estimator.leaderOrigin)}
}

// isStored reports whether the setting has an offset as low as that of added, which has lasted as long, less a report's latency.
func (estimator *estimator) isStored(added observation, now time.Duration) bool {
	offset, isFound := estimator.getStoredSnapshot().getHistory(now).findLowestOffset(added.endTime - exchangeInterval)
	return isFound && offset <= added.offset+minStoredStep
}
