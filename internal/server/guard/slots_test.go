package guard

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/virtualtime"
)

// countTurnsBefore queues stalledCount connections of one user, and then one of user. It returns how many of the
// former hold the only slot before the latter does. A stalled connection holds it for SlotInterval.
func countTurnsBefore(t *testing.T, stalledCount int, user string) (turnCount int) {
	virtualtime.RunTest(t, func(t *testing.T) {
		inbound, isLast := newInboundBudget(1), make(chan bool)
		for index := range stalledCount + 1 {
			go func() {
				name := "stalled"
				if index == stalledCount {
					name = user
				}
				assert.NoError(t, inbound.Slots.Acquire(t.Context(), name, 1))
				isLast <- index == stalledCount
			}()
			synctest.Wait()
		}
		for index := range stalledCount + 1 {
			if <-isLast {
				turnCount = index
			}
			inbound.Slots.Release(1)
			synctest.Wait()
		}
	})
	return turnCount
}

func TestUsersTakeTurnsForSlots(t *testing.T) {
	require.Equal(t, 2, countTurnsBefore(t, 20, "other"))
}
