package simulation

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// runFaultPhase injects faults and operator actions for loadDuration. The caller starts the load.
func (cluster *cluster) runFaultPhase() {
	cluster.scheduleRepeated(cluster.faultInterval, func() { cluster.injectFault(cluster.drawTarget()) })
	cluster.scheduleRepeated(cluster.readBurstInterval, func() { cluster.sendReadBurst(cluster.drawKey()) })
	cluster.scheduleOperatorAction()
	cluster.scheduleMerges()
	cluster.splitSystemShards(drawElement(cluster.random, 0, 0, 2, 4))
	if cluster.silencesNewShards {
		firstNewShard := identity.DirectoryShardID + 1 + identity.ShardID(cluster.shardCount)
		cluster.dropReplicaMessages(cluster.loadDuration, firstNewShard, func(identity.NodeID) bool { return true })
	}
	cluster.scheduleEnd(cluster.loadDuration, cluster.world.AddInterceptor(cluster.checkAppend))
	cluster.scheduleEnd(cluster.loadDuration, cluster.world.AddInterceptor(cluster.recordVote))
	if cluster.repeatsRecovery {
		cluster.world.Schedule(cluster.loadDuration/4, cluster.repeatRecovery)
	}
	if cluster.damagesFinalDisks {
		cluster.prepareFinalDamage()
	}
	if cluster.hasFaultyMinority {
		cluster.runWithFaultyMinority()
	} else {
		cluster.runFor(cluster.loadDuration)
	}
	if cluster.damagesFinalDisks {
		cluster.damageFinalDisks()
	}
	cluster.endFaults()
}

// prepareFinalDamage copies the disks at a random time. In half of the runs one node also lags, and restarts
// just before the damage, while messages of the nodes that will be lost are still in flight.
func (cluster *cluster) prepareFinalDamage() {
	random, duration := cluster.random, cluster.loadDuration
	cluster.world.Schedule(time.Duration(random.Int64N(int64(duration))), func() {
		for _, machine := range cluster.listRunning() {
			machine.backup = machine.copyDisk()
		}
	})
	if cluster.hasVoterWithoutEntries {
		cluster.withholdEntries(drawElement(random, cluster.machines[:cluster.getReplicationFactor()]...))
		return
	}
	if random.IntN(2) == 0 {
		return
	}
	lagging, lagDuration := drawElement(random, cluster.machines[:cluster.getReplicationFactor()]...), drawDuration(random, duration/8, duration)
	restartLead := drawDuration(random, time.Millisecond, 30*time.Millisecond)
	cluster.world.Schedule(duration-lagDuration, func() {
		deliveryProbability := drawElement(random, 0.05, 0.3)
		cluster.scheduleEnd(lagDuration, cluster.world.AddInterceptor(
			func(_, to identity.NodeID, channel transport.Channel, _ []byte) (time.Duration, bool) {
				if to != lagging.id || channel != transport.ChannelReplica {
					return 0, false
				}
				delay := cluster.faultsEnd - cluster.getTime() + drawDuration(random, time.Millisecond, time.Second)
				return delay, random.Float64() >= deliveryProbability
			}))
	})
	cluster.world.Schedule(duration-restartLead, func() { lagging.stopRandomly(0) })
}

// withholdEntries drops the entries that are sent to target until the faults end, and restarts it once. It is then admitted,
// but not verified. Some of its other messages arrive up to 2 s after the faults end, when their senders may be lost.
func (cluster *cluster) withholdEntries(target *machine) {
	random, duration := cluster.random, cluster.loadDuration
	cluster.scheduleEnd(duration, cluster.world.AddInterceptor(
		func(_, to identity.NodeID, channel transport.Channel, payload []byte) (delay time.Duration, isDropped bool) {
			if to != target.id || channel != transport.ChannelReplica {
				return 0, false
			}
			if random.IntN(4) == 0 {
				delay = cluster.faultsEnd - cluster.getTime() + drawDuration(random, 10*time.Millisecond, 2*time.Second)
			}
			_, appendTerm, _ := replica.InspectAppend(payload)
			return delay, appendTerm != 0
		}))
	cluster.world.Schedule(drawDuration(random, duration/4, duration*3/4), func() { target.stopRandomly(0) })
}

// scheduleRepeated runs callback at random intervals, until the faults end.
func (cluster *cluster) scheduleRepeated(meanInterval time.Duration, callback func()) {
	cluster.world.Schedule(drawInterval(cluster.random, meanInterval), func() {
		if cluster.isFaultPhase() {
			callback()
			cluster.scheduleRepeated(meanInterval, callback)
		}
	})
}

// runExtraRounds repeats the fault phase after each complete recovery. The fault model counts only
// disks that are not yet repaired, so each round may damage others.
func (cluster *cluster) runExtraRounds() {
	for range cluster.extraRoundCount {
		if !cluster.waitUntil(func() bool { return cluster.findProblem() == nil }, 5*time.Second) {
			return
		}
		for id := range cluster.damaged {
			// Corruption can stay undetected.
			if damaged := cluster.findMachine(id); damaged == nil || !damaged.isCorrupt {
				delete(cluster.damaged, id)
				cluster.everDamaged[id] = true
			}
		}
		cluster.printEvent("faults start again")
		cluster.counts["extra rounds of faults"]++
		cluster.faultsEnd = cluster.getTime() + cluster.loadDuration
		cluster.scheduleCalls()
		cluster.runFaultPhase()
	}
}

// runWithFaultyMinority gives two nodes one lasting fault each, and requires a purge and a scan of
// every shard to succeed before those faults end.
func (cluster *cluster) runWithFaultyMinority() {
	var repairs []func()
	for _, index := range cluster.random.Perm(cluster.machineCount)[:2] {
		fault := drawElement(cluster.random,
			FaultKill, FaultPowerLoss, FaultPause, FaultIsolation, FaultClockJump, FaultSlowDisk, FaultPartition, faultDegradation)
		cluster.world.Schedule(drawDuration(cluster.random, time.Millisecond, cluster.loadDuration), func() {
			if target := cluster.machines[index]; target.node != nil {
				repairs = append(repairs, injectLastingFault(target, fault))
			}
		})
	}
	cluster.runFor(cluster.loadDuration)
	client := cluster.newClient(false, 10*time.Second)
	cluster.requireServingShards()
	cluster.requireSuccess("a purge with two faulty nodes", func(done func(*pb.Error)) {
		client.runWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{})}}, cutoffFromClient, done)
	})
	cluster.requireSuccess("a scan with two faulty nodes", func(done func(*pb.Error)) { client.runRead(newFullScan(0), done) })
	for _, repair := range repairs {
		repair()
	}
}

// injectLastingFault starts a fault that affects only target, until repair is called.
func injectLastingFault(target *machine, fault Fault) (repair func()) {
	cluster := target.cluster
	cluster.printEvent("FAULT %s on node %d, lasting", fault, target.id)
	switch fault {
	case faultDegradation:
		return drawElement(cluster.random, listDegradations()...).start(target)
	case FaultPause:
		target.process.Pause()
		return target.process.Resume
	case FaultClockJump:
		target.setClockOffset(drawDuration(cluster.random, 50*time.Millisecond, time.Hour) *
			drawElement[time.Duration](cluster.random, -1, 1))
		return target.resetClock
	case FaultSlowDisk:
		target.setSyncDuration(drawDuration(cluster.random, 100*time.Millisecond, 20*time.Second))
		return func() { target.setSyncDuration(0) }
	case FaultIsolation, FaultPartition:
		direction := cluster.random.IntN(3)
		for _, peer := range cluster.machines {
			for index, link := range [][2]*machine{{target, peer}, {peer, target}} {
				if fault == FaultIsolation && index != direction || fault == FaultPartition && cluster.random.IntN(3) == 0 {
					cluster.printEvent("  blocked %d -> %d", link[0].id, link[1].id)
					cluster.world.SetBlocked(link[0].id, link[1].id, true)
				}
			}
		}
		return cluster.world.Heal
	default:
		getInjectors()[fault](target, time.Hour)
		return func() {} // endFaults restarts it.
	}
}
