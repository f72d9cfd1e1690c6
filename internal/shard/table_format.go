package shard

import "github.com/wilvane/tidemark/internal/version"

// selectTableFormat enables what the shard's cluster version permits. Every node of the cluster can then read it.
func (machine *Machine) selectTableFormat() {
	if version.IndexedOrigins.IsEnabled(machine.state.ClusterVersion) {
		machine.tree.EnableIndexedOrigins()
	}
}
