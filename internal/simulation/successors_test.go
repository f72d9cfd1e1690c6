package simulation

import (
	"flag"
	"strconv"
	"testing"
	"time"
)

var interruptedRecoveryCount = flag.Uint64("interrupted-recoveries", 30, "the number of seeds of TestInterruptedRecoveriesLoseNothing")

// One voter is gone after a power loss. The command is killed and repeated under load, while its nodes crash, also within file operations.
func TestInterruptedRecoveriesLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *interruptedRecoveryCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runScript(t, seed, func(parameters *parameters) {
				configureReturnAfterRecovery(seed)(parameters)
				parameters.givesUpEntries, parameters.faults = false, []Fault{FaultKill, FaultPowerLoss, FaultCrashInIO}
				parameters.faultInterval, parameters.maxFaultDuration = 400*time.Millisecond, 200*time.Millisecond
				parameters.loadDuration = 6 * time.Second
			}, func(scenario *scenario) {
				scenario.world.Schedule(time.Second, func() {
					scenario.powerOffAll()
					drawElement(scenario.random, scenario.machines[:founderCount]...).scheduleStart(forever)
					scenario.allowRecovery()
				})
				scenario.returnUnderLoad(nil)
			})
		})
	}
}
