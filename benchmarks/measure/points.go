package main

import (
	"maps"
	"slices"
	"time"
)

// point is a cluster and its load.
type point struct {
	nodeCount, shardsPerNode, clientCount int
	// processCount is the number of generators that one command runs, or zero for one.
	processCount int
	// ratePerNode is in rows per second. Zero selects a closed loop, with concurrency calls in flight.
	ratePerNode, concurrency   int
	nodeMemoryMiB              int64
	preload, warmUp, duration  time.Duration
	serverFlags, workloadFlags string
	// isAged fills the tables far beyond the nodes' memory, and limits their use of the kernel's page cache.
	isAged bool
	// tenantsPerNode, unless it is zero, gives the tenants cloned tables, and replaces their number in workloadFlags.
	tenantsPerNode int
	// hasOneLeader transfers every leadership to one node.
	hasOneLeader bool
}

const shortHistoryFlags = "--history=30s --erasure-deadline=2m"

var points = map[string]point{
	// The warm-up outlasts the retention, the history and the erasure deadline.
	"peak": {
		nodeCount: 5, shardsPerNode: 2, clientCount: 24, ratePerNode: 50_000, warmUp: 150 * time.Second, duration: time.Minute,
		serverFlags: shortHistoryFlags, workloadFlags: "--tenants=6000 --retention=60s",
	},
	"fleet-rate": newFleetPoint(20, fleetRatePerNode, 256, ""),
	// The fivefold peak of that rate. With more nodes, the generator and the servers need over 32 cores.
	"fleet-peak": newFleetPoint(9, 5*fleetRatePerNode, 1024, ""),
	// The peak begins 5 s after the warm-up, and leaves 15 s of the run for the recovery.
	"fleet-burst": newFleetPoint(9, fleetRatePerNode, 512, "--burst-factor=5 --burst-duration=10s --burst-period=30s"),
	"aged":        newAgePoint(true),
	"young":       newAgePoint(false),
	"cloned":      newClonedPoint(),
	"light":       newShortPoint(200, 2000, ""),
	"saturated":   newSaturatedPoint(2, false),
	"one-leader":  newSaturatedPoint(1, true),
	"callers":     newShortPoint(1, 0, "--callers=16"),
	// A burst reaches 80% of the rate of peak.
	"bursts": newShortPoint(200, 8000, "--burst-factor=5"),
}

// fleetRatePerNode and the 8 shards of a fleet point are a node's share of 470,000 rows/s and 960 shards of 5 GiB on 120 nodes.
const fleetRatePerNode = 3917

// newFleetPoint needs so little memory that the rows of a run fill the write buffers four times, which makes the nodes compact.
// See journal/operating-points.md.
func newFleetPoint(nodeCount, ratePerNode int, nodeMemoryMiB int64, workloadFlags string) point {
	return point{
		nodeCount: nodeCount, shardsPerNode: 8, clientCount: 200, ratePerNode: ratePerNode, nodeMemoryMiB: nodeMemoryMiB,
		preload: 20 * time.Second, warmUp: 15 * time.Second, duration: 30 * time.Second, workloadFlags: "--tenants=6000 " + workloadFlags,
	}
}

// newSaturatedPoint keeps enough calls in flight that the nodes limit the throughput, and not the latency.
func newSaturatedPoint(processCount int, hasOneLeader bool) point {
	saturated := newShortPoint(24, 0, "")
	saturated.concurrency, saturated.processCount, saturated.hasOneLeader = 8192, processCount, hasOneLeader
	if hasOneLeader {
		saturated.serverFlags = "--disable-balancing"
	}
	return saturated
}

// newAgePoint gives each node the rows and the tenants that the replicas of a fleet's node have.
func newAgePoint(isAged bool) point {
	return point{
		nodeCount: 5, shardsPerNode: 2, clientCount: 200, ratePerNode: 3917, nodeMemoryMiB: 1536, isAged: isAged,
		preload: 20 * time.Second, warmUp: 30 * time.Second, duration: time.Minute,
		workloadFlags: "--tenants=2500 --older-page-share=0.25 --retention=2160h --expiry-share=0.999",
	}
}

// newClonedPoint has a node's share of the fleet's rate and size. Its preload fills the write buffers, so that they flush.
func newClonedPoint() point {
	cloned := newAgePoint(false)
	cloned.shardsPerNode, cloned.tenantsPerNode, cloned.nodeMemoryMiB, cloned.preload = 8, 320, 8192, 35*time.Second
	cloned.serverFlags = "--split-size=1TiB"
	return cloned
}

func newShortPoint(clientCount, ratePerNode int, workloadFlags string) point {
	return point{
		nodeCount: 5, shardsPerNode: 2, clientCount: clientCount, ratePerNode: ratePerNode,
		preload: 5 * time.Second, warmUp: 5 * time.Second, duration: 20 * time.Second, workloadFlags: "--tenants=1000 " + workloadFlags,
	}
}

// shapes holds flags of "workload run", which override those of the point.
var shapes = map[string]string{
	"messaging":      "",
	"3-reads":        "--reads-per-write=3",
	"7-reads":        "--reads-per-write=7",
	"gets":           "--get-share=1 --one-row-calls",
	"older-pages":    "--page-rows=100 --older-page-share=0.5",
	"sessions":       "--sessions=1000",
	"one-row":        "--one-row-calls",
	"long-keys":      "--key-padding=200",
	"random-keys":    "--random-keys",
	"incompressible": "--incompressible",
	"cold-channels":  "--tenants=60000 --skew=0",
	"hot-channel":    "--hot-channel-share=0.3",
	"small-deletes":  "--tenants=10 --rows-per-range-delete=20 --small-range-delete-share=1",
}

func listNames[Value any](values map[string]Value) []string { return slices.Sorted(maps.Keys(values)) }
