package simulation

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

// One seed in routeTreeSeedDivisor has a deep tree, through which nearly every change of the directory travels in several pages.
// Its sweeps are delegated shard by shard.
const (
	routeTreeStream, routeTreeSeedDivisor = 64, 3
	smallFeedFanOut, smallFeedPageCost    = 2, 3
)

// directoryWrite identifies a write by the sequence of its cluster record.
type directoryWrite struct {
	clusterID identity.ClusterID
	sequence  uint64
}

// recordSequences describes a copy.
type recordSequences struct {
	sequences            map[catalog.Key]uint64
	mayKeepReplacedShard bool
}

// mayKeepRecord reports whether key is that of a shard which a committed merge has replaced, and whose bound erasure cannot miss:
// holder then delays the erasure, or a later split has the same bound.
func (cluster *cluster) mayKeepRecord(holder *recordSequences, key catalog.Key) bool {
	for _, source := range cluster.observed.descriptors {
		if catalog.GetShardKey(source.GetShardID()) != key {
			continue
		}
		for _, target := range cluster.observed.descriptors {
			if target.HasReplaced(source) && (holder.mayKeepReplacedShard || bytes.Equal(target.Start, source.Start)) {
				return true
			}
		}
	}
	return false
}

// observeRecords checks that all copies have the same records when they accept one cluster record, apart from later settings.
func (cluster *cluster) observeRecords(observed *machine) {
	id, agent := observed.id, observed.node.Directory
	oldDisks := slices.DeleteFunc(slices.Clone(cluster.machines), func(other *machine) bool { return !other.isRolledBack })
	if len(oldDisks) > cluster.getReplicationFactor()/2 { // The directory may have lost writes that some copies have.
		cluster.observed.completeCopies = nil
	}
	agent.OnClusterRecord = func(clusterID identity.ClusterID, records *catalog.Copy) {
		if cluster.observed.completeCopies == nil || !version.RouteTree.IsEnabled(records.GetCluster().GetVersion()) {
			return
		}
		write, actual := directoryWrite{clusterID, records.GetCompleteSequence()}, &recordSequences{map[catalog.Key]uint64{}, records.MayKeepReplacedShard()}
		for record := range records.SnapshotRecords() {
			if record.Sequence != 0 { // It is not a founding record.
				actual.sequences[catalog.GetKey(record)] = record.Sequence
			}
		}
		expected := cluster.observed.completeCopies[write]
		if expected == nil {
			cluster.observed.completeCopies[write] = actual
			return
		}
		for _, copies := range [][2]*recordSequences{{expected, actual}, {actual, expected}} {
			for key, sequence := range copies[0].sequences {
				if other := copies[1].sequences[key]; sequence <= write.sequence && other < sequence && (other != 0 || !cluster.mayKeepRecord(copies[0], key)) {
					cluster.reportFailure("node %d and an earlier node have cluster record %d, but only one has record %d", id, write.sequence, sequence)
					return
				}
			}
		}
	}
}
