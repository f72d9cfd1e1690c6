package version

import "fmt"

// CheckOption refuses an option of a request unless clusterVersion has gate, because a node of an earlier release would ignore it.
// alternative, unless it is empty, says how to proceed without an upgrade.
func (gate Gate) CheckOption(clusterVersion uint32, option, alternative string) error {
	if gate.IsEnabled(clusterVersion) {
		return nil
	} else if alternative != "" {
		alternative += ", or "
	}
	return fmt.Errorf("%s needs cluster version %d, but the cluster has %d; %supgrade every node and run 'tidemark upgrade finalize'",
		option, gate, clusterVersion, alternative)
}
