package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/version"
)

// A release is modelled by the highest cluster version that its nodes support.
const (
	newRelease = version.LatestClusterVersion
	// baselineRelease is the only one that upgrades one node at a time.
	baselineRelease = version.BaselineClusterVersion
	// A node below baselineRelease lacks only its raise, and the shards' behaviors. From lastOldRelease on, that suffices for the load.
	lastOldRelease, oldestRelease = baselineRelease - 1, version.FirstClusterVersion
)

// hasUpgrade selects a quarter of the seeds, independently of their other choices.
func hasUpgrade(seed uint64) bool { return drawFeature(seed, upgradeStream, 4) }

// drawOldRelease returns the release from which a seed upgrades.
func drawOldRelease(seed uint64) uint32 {
	random := rand.New(rand.NewPCG(seed, 4))
	return drawElement(random, baselineRelease, baselineRelease, lastOldRelease, oldestRelease+random.Uint32N(lastOldRelease-oldestRelease))
}

// scheduleRaise stops all machines of an old release at once, and starts them with a later one, which raises the cluster.
func (cluster *cluster) scheduleRaise() {
	var delay time.Duration
	if cluster.firstRelease == lastOldRelease {
		delay = drawDuration(cluster.random, cluster.loadDuration/20, cluster.loadDuration/4)
	}
	raiseCluster := func() {
		cluster.counts["upgrade: raises"]++
		for _, target := range cluster.machines {
			target.installRelease(drawElement[uint32](cluster.random, baselineRelease, newRelease))
		}
		cluster.scheduleUpgrade()
	}
	if delay == 0 {
		raiseCluster()
	} else {
		cluster.world.Schedule(delay, raiseCluster)
	}
}

// scheduleUpgrade upgrades each machine before a random time, and from then on repeats the finalization. Machines return to
// the old release throughout the faults, and most often just as a finalization begins.
func (cluster *cluster) scheduleUpgrade() {
	random, duration := cluster.random, cluster.loadDuration
	finalizationDelay := drawDuration(random, duration/10, duration*3/4)
	for _, target := range cluster.machines {
		cluster.world.Schedule(time.Duration(random.Int64N(int64(finalizationDelay))), func() { target.installRelease(newRelease) })
	}
	cluster.scheduleRepeated(duration, cluster.rollBackMachine)
	cluster.world.Schedule(finalizationDelay, func() {
		cluster.scheduleRepeated(duration/10, func() {
			cluster.runOnAnyNode(cluster.finalizeUpgrade)
			if random.IntN(6) == 0 {
				cluster.world.Schedule(drawDuration(random, time.Millisecond, 50*time.Millisecond), cluster.rollBackMachine)
			}
		})
	})
}

// installRelease restarts the machine with another release. A machine that is down has it from its next start.
func (machine *machine) installRelease(maxVersion uint32) {
	if machine.maxVersion == maxVersion {
		return
	}
	cluster := machine.cluster
	cluster.printEvent("ACTION install a release with cluster version %d on machine %d", maxVersion, machine.index)
	machine.maxVersion = maxVersion
	if machine.node != nil {
		machine.kill(drawDuration(cluster.random, time.Millisecond, 50*time.Millisecond))
	}
}

// rollBackMachine gives a random machine the old release for a part of the fault phase.
func (cluster *cluster) rollBackMachine() {
	target := drawElement(cluster.random, cluster.machines...)
	if target.maxVersion == baselineRelease || !cluster.isFaultPhase() {
		return
	}
	cluster.counts["upgrade: rollbacks"]++
	target.installRelease(baselineRelease)
	duration := drawDuration(cluster.random, cluster.loadDuration/20, cluster.loadDuration/4)
	cluster.scheduleEnd(duration, func() { target.installRelease(newRelease) })
}

func (cluster *cluster) finalizeUpgrade(gateway *node.Node) {
	if gateway.Directory.GetClusterVersion() == newRelease {
		return
	}
	cluster.printEvent("ACTION finalize the upgrade")
	cluster.hasRequestedFinalization = true
	gateway.Directory.FinalizeVersion(newRelease, nil, func(failure *pb.Error) {
		cluster.printEvent("the finalization ended: %v", failure)
		if failure == nil && cluster.isFaultPhase() {
			cluster.counts["upgrade: finalizations under faults"]++
		}
	})
}

// isReleaseRefusal matches the error of version.CheckSupport.
func isReleaseRefusal(err error) bool { return strings.Contains(fmt.Sprint(err), "upgrade the binary") }

// replaceRefusedRelease installs the new release. Only a finalization may refuse the old one, and only at its start: a member
// with an intact disk never runs it in a finalized cluster.
func (machine *machine) replaceRefusedRelease(err error) {
	cluster := machine.cluster
	cluster.printEvent("node %d refuses its release: %v", machine.id, err)
	cluster.counts["upgrade: refused rollbacks"]++
	isDamaged := cluster.damaged[machine.id] || cluster.everDamaged[machine.id]
	if !cluster.hasRequestedFinalization {
		cluster.reportFailure("node %d cannot return to the old release before any finalization: %v", machine.id, err)
	} else if machine.node != nil && !isDamaged && !machine.node.Directory.IsNodeRemoved() {
		cluster.reportFailure("node %d ran the old release after the finalization: %v", machine.id, err)
	}
	machine.maxVersion = newRelease
	machine.kill(restartDelay)
}

// checkUpgrade requires that a finalization succeeds after the faults, and that every replica applies it.
func (cluster *cluster) checkUpgrade() {
	var nextAttemptTime time.Duration
	isDeclared := map[identity.NodeID]bool{}
	cluster.requireProgress(func() error {
		problem := cluster.findOldVersion()
		if problem == nil || cluster.getTime() < nextAttemptTime {
			return problem
		}
		nextAttemptTime = cluster.getTime() + time.Second
		cluster.runOnAnyNode(func(gateway *node.Node) {
			for _, record := range gateway.Directory.ListNodes() {
				// A disk can be lost before its node has learned its ID.
				if id := identity.NodeID(record.Id); cluster.findMachine(id) == nil && !catalog.IsRemoved(record) && !isDeclared[id] {
					isDeclared[id] = true
					cluster.declareDestroyed(id)
				}
			}
			cluster.finalizeUpgrade(gateway)
		})
		return problem
	})
	cluster.counts["checked: upgrades"]++
}

// findOldVersion names a member or replica that is not yet at the new cluster version.
func (cluster *cluster) findOldVersion() error {
	for _, running := range cluster.listRunning() {
		if running.node.Directory.IsNodeRemoved() {
			continue
		}
		if actual := running.node.Directory.GetClusterVersion(); actual != newRelease {
			return fmt.Errorf("node %d has cluster version %d, expected %d", running.id, actual, newRelease)
		}
		for _, local := range running.node.Store.AppendReplicas(nil) {
			if actual := local.GetState().ClusterVersion; actual != newRelease {
				return fmt.Errorf("shard %d on node %d has cluster version %d, expected %d", local.GetShardID(), running.id, actual, newRelease)
			}
		}
	}
	return nil
}

// gateErrorWriter receives the nodes' error logs, and fails the run if a node has proposed something before its gate.
type gateErrorWriter struct{ cluster *cluster }

func (writer gateErrorWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("cluster version lacks")) {
		writer.cluster.reportFailure("untested gate: %s", bytes.TrimSpace(line))
	}
	return len(line), nil
}
