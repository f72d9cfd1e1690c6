package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

const smallDiskBytes = 32 << 20

// setFreeDiskPercent is writeFiller for a node that has used up its ballast.
func (scenario *scenario) setFreeDiskPercent(target *machine, freePercent uint64) {
	require.NoError(scenario.t, target.disk.ResizeBallast(dataDirectory, 0))
	scenario.writeFiller(target, freePercent)
}

// writeFiller gives the machine a disk of smallDiskBytes, and fills it with another program's file.
func (scenario *scenario) writeFiller(target *machine, freePercent uint64) {
	target.disk.SetCapacity(smallDiskBytes)
	usage, err := target.disk.GetDiskUsage(dataDirectory)
	require.NoError(scenario.t, err)
	file, err := target.disk.Create(dataDirectory + "/.filler")
	require.NoError(scenario.t, err)
	_, err = file.WriteAt(make([]byte, usage.AvailableBytes-smallDiskBytes*freePercent/100), 0)
	require.NoError(scenario.t, err)
	require.NoError(scenario.t, file.Close())
}

func TestRepairAvoidsNodeThatRefusesSnapshots(t *testing.T) {
	for _, freePercent := range []uint64{4, 8} {
		t.Run(fmt.Sprint(freePercent, "% free"), func(t *testing.T) {
			configure := func(parameters *parameters) { parameters.machineCount, parameters.budgets.WriteBufferBytes = 7, 1<<20 }
			for _, fullID := range []identity.NodeID{6, 7} {
				runScript(t, 0, configure, func(scenario *scenario) {
					scenario.putKey(1, 1)
					scenario.setFreeDiskPercent(scenario.findMachine(fullID), freePercent)
					lost := scenario.machines[4]
					lost.powerOff(forever)
					lost.replaceDisk()
					isRepaired := scenario.waitUntil(func() bool { return scenario.findShard(firstShard).findProblem() == nil }, 20*time.Minute)
					require.True(t, isRepaired, "one spare node has an empty disk, but after 20 minutes the replicas are %s",
						describeMembers(scenario.findShard(firstShard).descriptor))
				})
			}
		})
	}
}
