package simulation

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func (isolated *isolatedShard) findLeadingVoter() *machine {
	index := slices.IndexFunc(isolated.voters, func(voter *machine) bool { return voter.process != nil && voter.countDataLeaderships() > 0 })
	require.GreaterOrEqual(isolated.t, index, 0)
	return isolated.voters[index]
}

func (isolated *isolatedShard) moveLeadership() {
	next := (slices.Index(isolated.voters, isolated.findLeadingVoter()) + 1) % len(isolated.voters)
	isolated.transferLeader(firstShard+1, isolated.voters[next])
	isolated.runFor(time.Second)
}

// stopLeaderAfterItsReport makes the followers miss the time in which the directory is reachable and the offset cannot be removed.
func (isolated *isolatedShard) stopLeaderAfterItsReport(duration time.Duration) {
	leader := isolated.findLeadingVoter()
	for _, voter := range isolated.voters {
		if voter != leader {
			voter.kill(duration + 15*time.Second)
		}
	}
	isolated.setDirectoryBlocked(false)
	isolated.runFor(duration)
	leader.powerOff(time.Hour)
	isolated.runFor(20 * time.Second)
}

// moveLeadershipAfterBoots writes until bootCount boots have logged an offset, and moves the leadership after duration.
// It returns the voter that has rebooted and the others.
func (isolated *isolatedShard) moveLeadershipAfterBoots(bootCount int, duration time.Duration) (rebooted *machine, others []*machine) {
	for range 2 {
		isolated.moveLeadership()
		isolated.putKey(isolated.keyIndex+1, 1)
	}
	for range bootCount - len(isolated.voters) {
		leader := isolated.findLeadingVoter()
		leader.powerOff(time.Second)
		isolated.runFor(5 * time.Second)
		isolated.transferLeader(firstShard+1, leader)
		isolated.putKey(isolated.keyIndex+1, 1)
	}
	rebooted = isolated.findLeadingVoter()
	isolated.runFor(duration)
	isolated.moveLeadership()
	return rebooted, slices.DeleteFunc(slices.Clone(isolated.voters), func(voter *machine) bool { return voter == rebooted })
}

// reportFirst lets voters reach the directory before the remaining ones.
func (isolated *isolatedShard) reportFirst(voters ...*machine) {
	isolated.setLinksBlocked(voters, isolated.machines[:3], false)
	isolated.runFor(10 * time.Second)
}

func TestLoggedOffsetOfRightClocksDelaysNoRow(t *testing.T) {
	t.Parallel()
	const defaultKeep, interval, bug = 100 * time.Second, 45 * time.Second, "stored-offset-delays-retention"
	for name, test := range map[string]struct {
		inject  func(*isolatedShard)
		openBug string
		keep    time.Duration
	}{
		"two failovers": {inject: func(isolated *isolatedShard) {
			isolated.moveLeadership()
			isolated.runFor(interval)
			isolated.moveLeadership()
		}},
		"failover after a report": {inject: func(isolated *isolatedShard) { isolated.stopLeaderAfterItsReport(interval) }},
		"all voters reboot before a report": {openBug: bug, inject: func(isolated *isolatedShard) {
			isolated.runFor(interval)
			isolated.rebootVoters()
		}},
		"5 boots": {inject: func(isolated *isolatedShard) { isolated.moveLeadershipAfterBoots(5, interval) }},
		"5 boots, and the rebooted voter reports last": {inject: func(isolated *isolatedShard) {
			_, others := isolated.moveLeadershipAfterBoots(5, interval)
			isolated.reportFirst(others...)
		}},
		"5 boots, and the rebooted voter reports first": {openBug: bug, inject: func(isolated *isolatedShard) {
			rebooted, _ := isolated.moveLeadershipAfterBoots(5, interval)
			isolated.reportFirst(rebooted)
		}},
		"33 boots": {openBug: bug, keep: 5 * time.Minute, inject: func(isolated *isolatedShard) {
			_, others := isolated.moveLeadershipAfterBoots(33, interval)
			isolated.reportFirst(others...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			keep := cmp.Or(test.keep, defaultKeep)
			isolated := startIsolatedShard(t, keep)
			isolated.setRetention(1, 2, keep)
			writeTime := isolated.getTime()
			isolated.putKey(1, 1)
			isolated.setDirectoryBlocked(true)
			isolated.killVoters()
			isolated.runFor(10 * time.Second)
			isolated.putKey(isolated.keyIndex+1, 1)
			require.Positive(t, isolated.countLoggedOffsets())
			isolated.runFor(time.Second)
			test.inject(isolated)
			isolated.setDirectoryBlocked(false)
			isolated.runFor(writeTime + keep - isolated.getTime())
			require.Empty(t, isolated.history.retention.purges)
			require.Zero(t, isolated.countLoggedOffsets())
			isolated.runFor(keep / 10) // The promised lag.
			var reporter assert.TestingT = t
			if test.openBug != "" {
				reporter = knownbug.ExpectFailure(t, test.openBug)
			}
			assert.Len(reporter, isolated.history.retention.purges, 1)
			isolated.runFor(keep)
			require.Len(t, isolated.history.retention.purges, 1)
		})
	}
}
