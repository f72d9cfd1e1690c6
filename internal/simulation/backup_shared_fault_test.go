package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/version"
)

// measureLagOfSharedFault refuses the change files, but not the probes, of the first affectedNodeCount nodes that lead firstShard
// or, with substitutes, write a change file.
// It returns the highest lag of that shard's backup.
func measureLagOfSharedFault(t *testing.T, source *backupCluster, affectedNodeCount int) (highestLag time.Duration) {
	hasSubstitutes := version.SubstituteWriters.IsEnabled(source.machines[0].node.Directory.GetClusterVersion())
	stores := source.restartWithSeparateStores()
	isAffected := map[*machine]bool{}
	for _, running := range source.machines {
		running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: time.Millisecond})
	}
	source.runFor(time.Second)
	for _, running := range source.machines {
		stores[running].refusesWrite = func(name string) bool {
			if len(isAffected) < affectedNodeCount && (running == source.findLeadingMachine(firstShard) || hasSubstitutes && strings.Contains(name, "-changes/")) {
				isAffected[running] = true
			}
			return isAffected[running] && strings.Contains(name, "-changes/")
		}
	}
	span := keyspan.Span{End: []byte{0}}
	for range 200 {
		source.runFor(20 * time.Millisecond)
		highestLag = max(highestLag, source.getBackupLag(span))
	}
	require.Less(t, source.getBackupLag(span), maxBackupLag/3, "a working node must write by now")
	require.Len(t, isAffected, affectedNodeCount)
	require.NoError(t, source.failure)
	return highestLag
}

func TestUploadFaultOfOneNodeThatTheProbeMissesKeepsTheLossBound(t *testing.T) {
	runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
		assert.Less(t, measureLagOfSharedFault(t, source, 1), maxBackupLag)
	})
}

func TestUploadFaultOfThreeNodesThatTheProbeMissesKeepsTheLossBound(t *testing.T) {
	runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
		assert.Less(t, measureLagOfSharedFault(t, source, 3), maxBackupLag)
	})
}

func TestUploadFaultOfFourNodesThatTheProbeMissesKeepsTheLossBound(t *testing.T) {
	runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
		assert.Less(t, measureLagOfSharedFault(t, source, 4), maxBackupLag)
	})
}

// Slow calls make each affected leader need over a round to notice its fault. The first one also leads the directory, and keeps that.
func TestFollowerCoversAShardWhileItsLeadersFailInTurn(t *testing.T) {
	t.Parallel()
	for offset := 1; offset < founderCount; offset++ {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			source := startScheduledSource(t, time.Minute, 0, 0)
			stores := source.restartWithSeparateStores()
			first := source.findLeadingMachine(identity.DirectoryShardID)
			source.transferLeader(firstShard, first)
			working := source.machines[(slices.Index(source.machines, first)+offset)%founderCount]
			for _, running := range source.machines {
				running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: time.Millisecond})
			}
			source.runFor(time.Second)
			for _, running := range source.machines {
				stores[running].refusesWrite = func(name string) bool { return running != working && strings.Contains(name, "-changes/") }
				if running != working && running != first {
					running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Min: 60 * time.Millisecond, Max: 60 * time.Millisecond})
				}
			}
			for index := range 20 {
				source.putKeys(index % source.keyCount)
				source.requireCoverageFor(200*time.Millisecond, keyspan.Span{})
			}
			source.requireRestorableRows()
		})
	}
}
