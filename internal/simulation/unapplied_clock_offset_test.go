package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// The next leader has the offset in its log since the write, and never restarts. It applies that entry only after its election.
func TestUnappliedOffsetOfRightClocksDelaysNoRow(t *testing.T) {
	const keep, outage = 100 * time.Second, 45 * time.Second
	isolated := startIsolatedShard(t, keep)
	isolated.setRetention(1, 2, keep)
	writeTime := isolated.getTime()
	isolated.putKey(1, 1)
	isolated.setDirectoryBlocked(true)
	isolated.killVoters()
	isolated.runFor(10 * time.Second)
	isolated.putKey(isolated.keyIndex+1, 1)
	isolated.runFor(3 * time.Second)

	leader := isolated.findLeadingVoter()
	var followers []*machine
	for _, voter := range isolated.voters {
		if voter != leader {
			followers = append(followers, voter)
		}
	}
	followers[1].kill(outage)
	isolated.putKey(isolated.keyIndex+1, 1)
	leader.powerOff(time.Hour) // The follower has not yet received the commit index.
	isolated.setDirectoryBlocked(false)

	isolated.runFor(writeTime + keep - isolated.getTime())
	require.Empty(t, isolated.history.retention.purges)
	require.Same(t, followers[0], isolated.findLeadingVoter())
	require.Zero(t, isolated.countLoggedOffsets())
	isolated.runFor(keep / 10) // The promised lag.
	assert.Len(knownbug.ExpectFailure(t, "stored-offset-delays-retention"), isolated.history.retention.purges, 1)
	isolated.runFor(keep)
	require.Len(t, isolated.history.retention.purges, 1)
}
