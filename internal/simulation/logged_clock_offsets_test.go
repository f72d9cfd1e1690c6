package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isolatedShard is the second shard of startShardsWithSeparateClocks, with a policy for the key at keyIndex.
type isolatedShard struct {
	*scenario
	voters   []*machine
	keyIndex int
}

func startIsolatedShard(t *testing.T, keep time.Duration) *isolatedShard {
	scenario := startShardsWithSeparateClocks(t)
	isolated := &isolatedShard{scenario: scenario, voters: scenario.machines[3:6]}
	for string(makeKey(isolated.keyIndex)) < string(scenario.findShard(firstShard+1).descriptor.Start) {
		isolated.keyIndex++
	}
	scenario.setRetention(isolated.keyIndex, isolated.keyIndex+1, keep)
	scenario.client.routes.Update(isolated.voters[0].node.Store.GetRoute(firstShard + 1))
	return isolated
}

func (isolated *isolatedShard) setDirectoryBlocked(isBlocked bool) {
	isolated.setLinksBlocked(isolated.voters, isolated.machines[:3], isBlocked)
}

func (isolated *isolatedShard) killVoters() {
	for _, voter := range isolated.voters {
		voter.kill(time.Second)
	}
}

func (isolated *isolatedShard) rebootVoters() {
	for _, voter := range isolated.voters {
		voter.powerOff(time.Second)
	}
}

func (isolated *isolatedShard) countLoggedOffsets() (count int) {
	for _, voter := range isolated.voters {
		if voter.process != nil {
			for _, local := range voter.node.Store.AppendReplicas(nil) {
				count += len(local.GetState().ClockOffsets)
			}
		}
	}
	return count
}

func TestRowThatIsWrittenWithoutTheDirectoryAgesInElapsedTime(t *testing.T) {
	t.Parallel()
	const keep = time.Minute
	type faults []func(*isolatedShard)
	block := func(isolated *isolatedShard) { isolated.setDirectoryBlocked(true) }
	stepBack := func(isolated *isolatedShard) { isolated.stepClocksOfSecondShard(-5 * time.Minute) }
	correctClocks := func(isolated *isolatedShard) { isolated.stepClocksOfSecondShard(0) }
	wait := func(isolated *isolatedShard) { isolated.runFor(keep / 2) }
	kill, reboot := (*isolatedShard).killVoters, (*isolatedShard).rebootVoters
	stopLeader := func(isolated *isolatedShard) {
		for _, voter := range isolated.voters {
			if voter.countDataLeaderships() > 0 {
				voter.powerOff(time.Hour)
			} else {
				voter.kill(time.Second)
			}
		}
	}
	writeOtherKey := func(isolated *isolatedShard) {
		isolated.runFor(3 * time.Second)
		isolated.putKey(isolated.keyIndex+1, 1)
	}
	failOver := func(isolated *isolatedShard) { isolated.runFor(keep / 4); isolated.moveLeadership() }
	reportAndStop := func(isolated *isolatedShard) { isolated.stopLeaderAfterItsReport(keep / 4) }
	for name, test := range map[string]struct{ beforeWrite, afterWrite faults }{
		"right clocks":                    {faults{block, wait}, faults{wait, reboot}},
		"right clocks after a start":      {faults{block, kill, wait}, faults{wait}},
		"reboot":                          {faults{block, stepBack, wait}, faults{reboot}},
		"leader never returns":            {faults{block, stepBack, wait}, faults{stopLeader}},
		"step is reported before the cut": {faults{stepBack, wait, kill, wait, block, wait}, faults{kill}},
		"start without the directory":     {faults{block, kill, stepBack, wait}, faults{kill}},
		"start, and two failovers":        {faults{block, kill, stepBack, wait}, faults{correctClocks, failOver, failOver}},
		"start, report and failover":      {faults{block, kill, stepBack, wait}, faults{reportAndStop}},
		"start, and reboot":               {faults{block, reboot, stepBack, wait}, faults{reboot}},
		"return before the restart":       {faults{block, stepBack, wait}, faults{correctClocks, writeOtherKey, kill, writeOtherKey, reboot}},
	} {
		t.Run(name, func(t *testing.T) {
			isolated := startIsolatedShard(t, keep)
			for _, inject := range test.beforeWrite {
				inject(isolated)
			}
			writeTime := isolated.getTime()
			isolated.putKey(isolated.keyIndex, 1)
			require.Positive(t, isolated.countLoggedOffsets())
			for _, inject := range test.afterWrite {
				inject(isolated)
			}
			correctClocks(isolated)
			isolated.setDirectoryBlocked(false)
			isolated.runFor(writeTime + keep - isolated.getTime())
			require.Empty(t, isolated.history.retention.purges)
			require.Zero(t, isolated.countLoggedOffsets())
			isolated.runFor(2 * maxRetentionLag)
			require.Len(t, isolated.history.retention.purges, 1)
		})
	}
}

func TestShardLogsNoClockOffsetWhileTheDirectoryHasIt(t *testing.T) {
	isolated := startIsolatedShard(t, time.Minute)
	for range 100 {
		isolated.putKey(isolated.keyIndex, 1)
		require.Zero(t, isolated.countLoggedOffsets())
		isolated.runFor(300 * time.Millisecond)
	}
}

// The first voter has the right reference, and hears of the step neither from its peers' clocks nor from the directory.
func TestLeaderWithoutTheDirectoryKnowsTheOffsetsOfItsPredecessor(t *testing.T) {
	const keep = time.Minute
	isolated := startIsolatedShard(t, keep)
	isolated.assignVoters(firstShard, 0, 1, 3)
	isolated.runFor(2 * time.Second)
	isolated.setLinksBlocked(isolated.voters[:1], isolated.machines[:3], true)
	isolated.stepClocksOfSecondShard(-5 * time.Minute)
	isolated.runFor(keep / 2)
	isolated.transferLeader(firstShard+1, isolated.voters[1])
	writeTime := isolated.getTime()
	isolated.putKey(isolated.keyIndex, 1)
	require.Positive(t, isolated.countLoggedOffsets())
	isolated.stepClocksOfSecondShard(0)
	isolated.runFor(time.Second) // A leader that sees its own clock return first hands over.
	isolated.transferLeader(firstShard+1, isolated.voters[1])
	isolated.runFor(keep / 4)
	require.Zero(t, isolated.countLoggedOffsets())
	isolated.transferLeader(firstShard+1, isolated.voters[0])
	isolated.runFor(writeTime + keep - isolated.getTime())
	require.Empty(t, isolated.history.retention.purges)
	isolated.runFor(2 * maxRetentionLag)
	require.Len(t, isolated.history.retention.purges, 1)
}
