package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
)

func TestLatestScansOfIdleShardsContinueOnFullDisks(t *testing.T) {
	for _, fullCount := range []int{3, 5} {
		t.Run(fmt.Sprint(fullCount), func(t *testing.T) {
			t.Parallel()
			runScript(t, 0, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
				gateway := scenario.separateLeaders()
				fullMachines := scenario.machines[founderCount-fullCount:]
				for _, full := range fullMachines {
					scenario.setFreeDiskPercent(full, 0)
					usage, err := full.disk.GetDiskUsage(dataDirectory)
					require.NoError(t, err)
					full.disk.SetCapacity(int64(usage.TotalBytes) + 128<<10)
				}
				scenario.runFor(3 * time.Second)
				for index := range 1500 {
					require.Nil(t, scenario.serveOnGateway(gateway, newFullScan(0)).Error, "scan %d", index)
					scenario.runFor(250 * time.Millisecond)
				}
				for _, full := range fullMachines {
					full.disk.SetCapacity(memfs.DefaultCapacityBytes)
					require.NoError(t, full.disk.Remove(dataDirectory+"/.filler"))
				}
			})
		})
	}
}
