package env

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlignedDelayEndsAtAMultipleOfThePeriod(t *testing.T) {
	const period = 100 * time.Millisecond
	// A timer that fires slightly early or late skips no period and repeats none.
	for offsetMs, expectedMs := range map[int64]int64{0: 100, 3: 97, 49: 51, 50: 150, 99: 101} {
		require.Equal(t, expectedMs, GetAlignedDelay(time.UnixMilli(1_800_000_000_000+offsetMs), period).Milliseconds(), "offset %d ms", offsetMs)
	}
}
