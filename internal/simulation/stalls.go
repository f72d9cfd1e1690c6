package simulation

import (
	"fmt"
	"slices"
)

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
	if slices.Contains(cluster.lastingFaults, FaultPartition) {
		problem = &KnownStallError{"lasting partial partition", problem}
	}
	cluster.reportFailure("no progress: %w\n%s", problem, replicas)
}
