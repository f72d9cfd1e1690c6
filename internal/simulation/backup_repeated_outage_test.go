package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// A peer answers with a probe that has succeeded before the second outage.
func TestRepeatedOutagesOfTheWholeRepositoryRestrictNoNode(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	setBackupLatency(time.Millisecond, source.machines...)
	restrictedCount := 0
	for outageIndex := range 40 {
		source.failFiles("")
		for range 40 {
			source.runFor(10 * time.Millisecond)
			for _, next := range source.machines {
				if next.hasWriteFault() {
					restrictedCount++
				}
			}
		}
		source.store.InjectError = nil
		source.runFor(time.Duration(20+outageIndex) * time.Millisecond)
	}
	assert.Zero(knownbug.ExpectFailure(t, "cached-probe-restricts-node"), restrictedCount)
}
