package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// A slow call takes up to two ledger intervals, which stand for 4 s.
func TestOccasionalSlowCallsOfAllNodesMoveNoLeadership(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	for _, running := range source.machines {
		running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: time.Millisecond, TailProbability: 0.35, TailMax: 200 * time.Millisecond})
	}
	directoryLeader, shardLeader := source.findLeadingMachine(identity.DirectoryShardID), source.findLeadingMachine(firstShard)
	for range 1200 {
		source.requireCoverageFor(time.Millisecond, keyspan.Span{})
		require.False(t, slices.ContainsFunc(source.machines, (*machine).hasWriteFault))
		require.Equal(t, directoryLeader.id, source.findLeadingMachine(identity.DirectoryShardID).id)
		require.Equal(t, shardLeader.id, source.findLeadingMachine(firstShard).id)
	}
}

// Each probe is late, but succeeds before it would be conclusive.
func TestLeaderHandsOverIfItsFilesAreRefusedAndItsProbesAreSlow(t *testing.T) {
	t.Parallel()
	for text, shardID := range map[string]identity.ShardID{"-changes/": firstShard, "segments/": identity.DirectoryShardID} {
		t.Run(text, func(t *testing.T) {
			source := startScheduledSource(t, time.Minute, 0, 0)
			stores := source.restartWithSeparateStores()
			for _, running := range source.machines {
				running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: time.Millisecond})
			}
			affected := source.findLeadingMachine(shardID)
			affected.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Min: 60 * time.Millisecond, Max: 60 * time.Millisecond})
			stores[affected].refusesWrite = func(name string) bool { return strings.Contains(name, text) }
			for range 200 {
				source.requireCoverageFor(time.Millisecond, keyspan.Span{})
				require.Less(t, source.getLedgerLag(), maxBackupLag)
			}
		})
	}
}
