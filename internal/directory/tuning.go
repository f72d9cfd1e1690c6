package directory

import (
	"cmp"
	"time"

	"github.com/wilvane/tidemark/internal/version"
)

// Defaults of Tuning.
const (
	DefaultRepairDelay = 5 * time.Minute
	// At defaultDedicatedLeaderNodeCount, the service answers half of its highest rate of periodic reports.
	defaultDedicatedLeaderNodeCount = 250
	// defaultBusyRequestRate is a small part of what one core serves. See journal/merges.md.
	defaultBusyRequestRate = 300
	defaultFeedFanOut      = 8
	// A page of defaultFeedPageCost has about 250 records or 1,000 hints, which a node applies in 2 ms.
	defaultFeedPageCost = 1024
)

// Tuning holds the settings of placement. A zero field takes its default. Every node should have
// the same values, apart from Capacity.
type Tuning struct {
	// Capacity is the node's rate of work, in the same unit on all nodes. Its shares of replicas and leaderships follow it.
	Capacity float64
	// RepairDelay is how long a node is unreachable before its replicas are rebuilt elsewhere.
	RepairDelay time.Duration
	// SplitBytes is the size above which a shard splits. Its default follows the disks.
	SplitBytes uint64
	// DisableBalancing turns off splits by load, and moves and leadership transfers that only
	// improve balance. Repair, decommissioning, splits by size and commands still work.
	DisableBalancing bool
	// DisableMerges turns off the merges that no command asks for. Only tests of a fixed layout set it.
	DisableMerges bool
	// BusyRequestRate is the rate of the shards that a node leads below which none splits by load.
	BusyRequestRate float64
	// DedicatedLeaderNodeCount is the cluster size from which the directory's leader leads no data shard.
	DedicatedLeaderNodeCount int
	// FeedFanOut is the number of nodes to which one relays the directory's records, and FeedPageCost limits a page of them.
	// Only tests set them, to give a small cluster a deep tree.
	FeedFanOut, FeedPageCost int
	// SweepPartSize is as in coordinator.Options.
	SweepPartSize int
	// MaxVersion lowers the highest cluster version that the node supports, to test clusters of mixed versions.
	MaxVersion uint32
}

// GetMinVersion returns the cluster version to which the node raises an older cluster. Only the simulation has a MaxVersion
// below version.BaselineClusterVersion, to write the disks of an old release.
func (tuning Tuning) GetMinVersion() uint32 {
	return min(tuning.GetMaxVersion(), version.BaselineClusterVersion)
}

// GetMaxVersion returns the highest cluster version that the node supports.
func (tuning Tuning) GetMaxVersion() uint32 {
	return cmp.Or(tuning.MaxVersion, version.LatestClusterVersion)
}

func (tuning Tuning) applyDefaults() Tuning {
	tuning.Capacity = cmp.Or(tuning.Capacity, 1)
	tuning.RepairDelay = cmp.Or(tuning.RepairDelay, DefaultRepairDelay)
	tuning.BusyRequestRate = cmp.Or(tuning.BusyRequestRate, defaultBusyRequestRate)
	tuning.DedicatedLeaderNodeCount = cmp.Or(tuning.DedicatedLeaderNodeCount, defaultDedicatedLeaderNodeCount)
	tuning.FeedFanOut, tuning.FeedPageCost = cmp.Or(tuning.FeedFanOut, defaultFeedFanOut), cmp.Or(tuning.FeedPageCost, defaultFeedPageCost)
	tuning.MaxVersion = tuning.GetMaxVersion()
	return tuning
}
