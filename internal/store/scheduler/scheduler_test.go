package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestPacerSharesItsRateAmongTasks(t *testing.T) {
	const cost = 10 * time.Millisecond
	var shared pacer
	require.Zero(t, shared.reserveTime(time.Second, cost), "an idle period is not saved up, and costs nothing")
	require.Equal(t, 7*time.Millisecond, shared.reserveTime(time.Second+3*time.Millisecond, cost))
	require.Equal(t, 17*time.Millisecond, shared.reserveTime(time.Second+3*time.Millisecond, cost))
	require.Zero(t, shared.reserveTime(time.Second+3*time.Millisecond, 0), "an unlimited rate applies at once")
}

func TestShardsRewriteOncePerPeriodAndAtDifferentTimes(t *testing.T) {
	schedule := &ErasureSchedule{NodeID: 1, History: 30 * time.Second, ErasureDeadline: 2 * time.Minute}
	const shardCount, secondCount = 12, 600
	var targets [shardCount]hlc.Timestamp
	stepCount := 0
	for second := range secondCount {
		now, simultaneousCount := hlc.MinValidTimestamp.Add(time.Duration(second)*time.Second), 0
		threshold := now.Add(-schedule.History - schedule.GetGCInterval())
		for index, previous := range targets {
			targets[index] = schedule.getShardTarget(identity.ShardID(index+2), threshold, now)
			require.Greater(t, targets[index], schedule.GetTarget(now))
			require.LessOrEqual(t, targets[index], threshold)
			if second > 0 && targets[index] != previous {
				simultaneousCount++
			}
		}
		require.LessOrEqual(t, simultaneousCount, 1)
		stepCount += simultaneousCount
	}
	require.InDelta(t, shardCount*secondCount/58, stepCount, shardCount)
}

func TestErasureIsImminentOnlyShortlyBeforeTheShardTargetRises(t *testing.T) {
	schedule := &ErasureSchedule{NodeID: 1, History: time.Hour, ErasureDeadline: 24 * time.Hour}
	var previousTarget hlc.Timestamp
	imminentMinuteCount, stepCount := 0, 0
	for minute := range 3 * 24 * 60 {
		now := hlc.MinValidTimestamp.Add(time.Duration(minute) * time.Minute)
		threshold := now.Add(-schedule.History)
		target := schedule.getShardTarget(2, threshold, now)
		if minute > 0 && target != previousTarget {
			require.EqualValues(t, imminentErasureDelay/time.Minute, imminentMinuteCount)
			imminentMinuteCount, stepCount = 0, stepCount+1
		}
		previousTarget = target
		if schedule.isErasureImminent(2, threshold, now) {
			imminentMinuteCount++
		}
		require.False(t, schedule.isErasureImminent(2, threshold, now.Add(24*time.Hour)), "a hold has stopped the GC threshold")
	}
	require.GreaterOrEqual(t, stepCount, 3)
}
