package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderIsDueFromItsSilenceUntilItSendsOrIsForgotten(t *testing.T) {
	const minSilence = 3 * time.Millisecond
	var recent RecentLeaders
	require.False(t, recent.HasDueLeader(minSilence, minSilence))
	recent.RecordRequest(1, 0)
	recent.RecordRequest(2, 0)
	require.False(t, recent.HasDueLeader(minSilence-1, minSilence))
	recent.RecordRequest(1, minSilence)
	require.True(t, recent.HasDueLeader(minSilence, minSilence))
	recent.RecordRequest(2, minSilence)
	require.False(t, recent.HasDueLeader(minSilence, minSilence))
	require.False(t, recent.HasDueLeader(time.Second, minSilence))
	recent.RecordRequest(3, time.Second)
	require.Len(t, recent.leaders, 1)
}
