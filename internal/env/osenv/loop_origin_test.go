package osenv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopRefusesAStartTimeWithoutAMonotonicReading(t *testing.T) {
	now := time.Now()
	addYears := func(year int) time.Time {
		return now.Add(time.Date(year, time.December, 30, 0, 0, 0, 0, time.UTC).Sub(now))
	}
	require.Contains(t, addYears(2156).String(), " m=+")
	require.NotContains(t, addYears(2157).String(), " m=+")
	_, err := newLoopAt(addYears(2157))
	require.ErrorContains(t, err, "the year 2157")
}
