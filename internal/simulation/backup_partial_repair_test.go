package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// All nodes have noticed that their change files fail, and the span needs a catch-up, when one follower can write again.
func TestBackupResumesWhenOneFollowerCanWriteAgain(t *testing.T) {
	t.Parallel()
	for offset := 1; offset < founderCount; offset++ {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			source := startScheduledSource(t, time.Minute, 0, 0)
			stores := source.restartWithSeparateStores()
			for _, running := range source.machines {
				running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: time.Millisecond})
			}
			source.runFor(time.Second)
			for _, running := range source.machines {
				stores[running].refusesWrite = func(name string) bool { return strings.Contains(name, "-changes/") }
			}
			source.putKeys(1)
			source.runFor(2250 * time.Millisecond)
			leaderIndex := slices.Index(source.machines, source.findLeadingMachine(firstShard))
			stores[source.machines[(leaderIndex+offset)%founderCount]].refusesWrite = nil
			source.runFor(maxBackupLag / 2)
			var highestLag time.Duration
			for range 400 { // The stored failures expire twice.
				highestLag = max(highestLag, source.getBackupLag(keyspan.Span{End: []byte{0}}))
				source.runFor(20 * time.Millisecond)
			}
			assert.Less(t, highestLag, maxBackupLag)
			source.putKeys(2)
			source.requireRestorableRows()
		})
	}
}
