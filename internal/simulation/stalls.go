package simulation

import (
	"fmt"
	"slices"
	"time"
)

// maxStallRecoveryTime covers the failure detection and two elections at the timeouts that follow the longest stall.
const maxStallRecoveryTime = 90 * time.Second

// KnownStallError reports a run that made no progress because of a known limit of availability.
// Every safety check applied until the run ended.
type KnownStallError struct {
	// Cause names the limit. docs/simulation.md lists them.
	Cause   string
	Problem error
}

func (stall *KnownStallError) Error() string {
	return fmt.Sprintf("%s: %v", stall.Cause, stall.Problem)
}

// reportStall ends a run in which findProblem has failed for progressTimeout.
func (cluster *cluster) reportStall(findProblem func() error) {
	problem, replicas := findProblem(), cluster.describeReplicas()
	switch {
	case slices.Contains(cluster.lastingFaults, FaultPartition):
		problem = &KnownStallError{"lasting partial partition", problem}
	case cluster.skippedTime > 0 && cluster.waitUntil(func() bool { return findProblem() == nil }, maxStallRecoveryTime):
		problem = &KnownStallError{"timeouts raised by a stall", problem}
	}
	cluster.reportFailure("no progress: %w\n%s", problem, replicas)
}
