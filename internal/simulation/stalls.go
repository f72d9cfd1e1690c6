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

// reportStall ends a run in which problem has lasted for progressTimeout.
func (cluster *cluster) reportStall(problem error) {
	if cause := cluster.findKnownStallCause(); cause != "" {
		problem = &KnownStallError{cause, problem}
	}
	cluster.reportFailure("no progress: %w\n%s", problem, cluster.describeReplicas())
}

// findKnownStallCause returns the known limit whose condition holds now, or "".
func (cluster *cluster) findKnownStallCause() string {
	if slices.Contains(cluster.lastingFaults, FaultPartition) {
		return "lasting partial partition"
	}
	return ""
}
