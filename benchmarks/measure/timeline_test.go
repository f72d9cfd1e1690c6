package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimelineJoinsTheGeneratorsAndNamesTheFaults(t *testing.T) {
	load := &loadResult{}
	for _, line := range []string{
		"10:00:07Z run    7s:    12,000 rows/s, write p99   20.0 ms, longest   90.0 ms, read p99    8.0 ms, 50.0 rows/read, 1 errors, 0 violations",
		"10:00:07Z run    7s:     1,000 rows/s, write p99   40.0 ms, longest 1200.0 ms, read p99   12.0 ms, 50.0 rows/read, 2 errors, 0 violations",
	} {
		load.Machines = append(load.Machines, generatorMachine{Seconds: parseProgress([]byte(line), faultLead+1100*time.Millisecond)})
	}
	var output strings.Builder
	printTimeline(&output, load, joinFaults([]string{"restart"}))
	require.True(t, strings.HasSuffix(output.String(), "---|\n| 6 | kill all | 13000 | 30 | 1200 | 10 | 3 |\n\n"), output.String())
}
