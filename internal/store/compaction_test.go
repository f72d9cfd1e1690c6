package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerSharesItsRateAmongTasks(t *testing.T) {
	const cost = 10 * time.Millisecond
	var shared pacer
	require.Zero(t, shared.reserveTime(time.Second, cost), "an idle period is not saved up, and costs nothing")
	require.Equal(t, 7*time.Millisecond, shared.reserveTime(time.Second+3*time.Millisecond, cost))
	require.Equal(t, 17*time.Millisecond, shared.reserveTime(time.Second+3*time.Millisecond, cost))
	require.Zero(t, shared.reserveTime(time.Second+3*time.Millisecond, 0), "an unlimited rate applies at once")
}
