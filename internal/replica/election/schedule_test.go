package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getAction(schedule Schedule, view View) Action {
	action, _ := schedule.HandleTimer(view)
	return action
}

func TestCandidateRepeatsItsRequestsUntilItLosesOrTimesOut(t *testing.T) {
	var schedule Schedule
	action, _ := schedule.HandleTimer(View{Now: time.Second})
	require.Equal(t, Campaign, action)
	require.Equal(t, RepeatRequests, getAction(schedule, View{Now: time.Second + baseTimeout - 1, IsCampaigning: true}))
	require.Equal(t, Campaign, getAction(schedule, View{Now: time.Second + baseTimeout, IsCampaigning: true}))
	require.Equal(t, Campaign, getAction(schedule, View{Now: time.Second + 1, IsCandidateLive: true}))
}

func TestVoterWaitsForALiveCandidateByTheCurrentLatency(t *testing.T) {
	var schedule Schedule
	schedule.Yield(2, 7, false, 0)
	for view, expected := range map[View]Action{
		{Now: baseTimeout - 1, IsCandidateLive: true}:                            Wait,
		{Now: baseTimeout - 1}:                                                   Campaign,
		{Now: baseTimeout, IsCandidateLive: true}:                                Campaign,
		{Now: 4 * time.Second, IsCandidateLive: true, SyncDuration: time.Second}: Wait,
		{Now: 4 * time.Second, IsCandidateLive: true, RoundTrip: time.Second}:    Wait,
		{Now: 8*baseTimeout - 1, IsCandidateLive: true, FailedTermCount: 3}:      Wait,
		{Now: maxTimeout, IsCandidateLive: true, FailedTermCount: 1000}:          Campaign,
	} {
		require.Equal(t, expected, getAction(schedule, view), "%+v", view)
	}
}

func TestEachPhaseOfATermGetsOneTimeout(t *testing.T) {
	var schedule Schedule
	require.True(t, schedule.Yield(2, 7, false, 0))
	require.False(t, schedule.Yield(2, 7, false, 0))
	require.True(t, schedule.Yield(3, 7, true, 0))
	require.False(t, schedule.Yield(2, 7, true, 0))
	require.EqualValues(t, 3, schedule.GetCandidate())
	require.True(t, schedule.Yield(2, 8, false, 0))
	schedule.Stop()
	require.True(t, schedule.Yield(2, 8, false, 0), "the leader of term 7 came back, and failed again")
}

func TestTimersBackOffToABound(t *testing.T) {
	for view, expected := range map[View]time.Duration{
		{}:                                 minInterval,
		{RoundTrip: 30 * time.Millisecond}: 30 * time.Millisecond,
		{Now: 800 * time.Millisecond}:      100 * time.Millisecond,
		{Now: time.Hour, Jitter: 0.5}:      maxInterval * 3 / 2,
	} {
		_, actual := new(Schedule).HandleTimer(view)
		require.Equal(t, expected, actual, "%+v", view)
	}
}
