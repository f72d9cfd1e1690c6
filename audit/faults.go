package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// fault is injected into a healthy cluster, and has ended when inject returns. nodes are all nodes in random order.
type fault struct {
	name   string
	inject func(run *auditRun, nodes []*node)
}

var faults = []fault{
	{"kill 2", func(run *auditRun, nodes []*node) { run.restartNodes(false, nodes[:2]...) }},
	{"pause 2", func(run *auditRun, nodes []*node) { run.pauseNodes(nodes[:2]...) }},
	{"old copy behind a pause", (*auditRun).restoreWhileHoldersPause},
	{"isolate 2", func(run *auditRun, nodes []*node) { run.isolateNodes(nodes[:2]...) }},
	{"cut the link between 2 leaders", (*auditRun).cutLeaderLink},
	{"kill all", func(run *auditRun, nodes []*node) { run.restartNodes(false, nodes...) }},
	{"wipe 1", (*auditRun).wipeNode},
	{"pause 4", func(run *auditRun, nodes []*node) { run.pauseNodes(nodes[:4]...) }},
	{"reboot all, 2 with old copies", func(run *auditRun, nodes []*node) { run.restoreOldCopies(nodes[:2], nodes[2:]) }},
	{"reboot 2", func(run *auditRun, nodes []*node) { run.restartNodes(true, nodes[:2]...) }},
	{"2 old copies", func(run *auditRun, nodes []*node) { run.restoreOldCopies(nodes[:2], nil) }},
	{"isolate 3", func(run *auditRun, nodes []*node) { run.isolateNodes(nodes[:3]...) }},
	{"corrupt tables", func(run *auditRun, nodes []*node) { run.corruptFiles(nodes[0], "tables/*.table") }},
	{"moved directory returns", (*auditRun).returnMovedDirectory},
	{"corrupt manifest", func(run *auditRun, nodes []*node) { run.corruptFiles(nodes[0], "tables/MANIFEST") }},
	{"corrupt log", func(run *auditRun, nodes []*node) { run.corruptFiles(nodes[0], "log/*.log") }},
	{"pause a leader during cutoffs", (*auditRun).pauseLeaderDuringCutoffs},
	{"overload", (*auditRun).overloadNodes},
	{"drain a leader", (*auditRun).drainLeader},
	{"interrupt moves", (*auditRun).interruptMoves},
	{"starve a leader", (*auditRun).starveLeader},
}

// shortFaultNames are the faults of -short. None of them checks a duration below recoveryTimeout.
var shortFaultNames = []string{
	"isolate 2", "kill all", "2 old copies", "pause a leader during cutoffs", "overload", "drain a leader", "interrupt moves", "starve a leader",
}

func sleepUpTo(limit time.Duration) { time.Sleep(limit/4 + rand.N(limit*3/4)) }

// injectFaults runs each of faults in turn until deadline, and at least once. It stops if the
// cluster does not recover from one.
func (run *auditRun) injectFaults(faults []fault, deadline time.Time) {
	for index := 0; index < len(faults) || time.Now().Before(deadline); index++ {
		sleepUpTo(2 * time.Second)
		next, nodes := faults[index%len(faults)], slices.Clone(run.nodes)
		rand.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
		run.printProgress("fault: " + next.name)
		next.inject(run, nodes)
		run.countEvents("fault: "+next.name, 1)
		err := run.retryUntilSuccess(recoveryTimeout, run.checkHealth)
		if run.checkPromise(promiseRecovery, err == nil, "%v after the fault %q: %v", recoveryTimeout, next.name, err); err != nil {
			run.hasFailed.Store(true)
			return
		}
	}
}

func (run *auditRun) pauseNodes(nodes ...*node) {
	signalNodes(syscall.SIGSTOP, nodes...)
	reads := run.startStaleReads(nodes)
	signalNodes(syscall.SIGCONT, nodes...)
	reads.Wait()
}

// isolateNodes cuts nodes off from their peers. They are paused at first, so that their leaders
// have had no time to step down when they get the reads.
func (run *auditRun) isolateNodes(nodes ...*node) {
	var nodeIDs []uint32
	for _, isolated := range nodes {
		nodeIDs = append(nodeIDs, isolated.id.Load())
	}
	signalNodes(syscall.SIGSTOP, nodes...)
	run.isolatedIDs.Store(&nodeIDs)
	reads := run.startStaleReads(nodes)
	signalNodes(syscall.SIGCONT, nodes...)
	sleepUpTo(4 * time.Second)
	run.isolatedIDs.Store(nil)
	reads.Wait()
}

// startStaleReads writes through the other nodes, and leaves latest reads and session reads of those keys in the
// sockets of the paused nodes, which do not know that they have lost their leaderships.
func (run *auditRun) startStaleReads(paused []*node) *sync.WaitGroup {
	time.Sleep(time.Second)
	var reads sync.WaitGroup
	for tenant := range tenantCount {
		reads.Go(func() {
			key := makeKey(tenant, rand.IntN(keysPerTenant))
			run.runToEnd(&writeRecord{puts: []string{key}})
			for _, target := range paused {
				reads.Go(func() { _, _ = run.runRead(readRecord{span: makeKeySpan(key), directNode: target}, 1) })
				reads.Go(func() {
					session := run.startSession()
					session.runWrite(&writeRecord{puts: []string{key}})
					session.readSpan(makeKeySpan(key), target)
				})
			}
		})
	}
	time.Sleep(1500*time.Millisecond + rand.N(time.Second))
	return &reads
}

func (run *auditRun) restartNodes(isReboot bool, nodes ...*node) {
	killNodes(nodes...)
	if isReboot {
		requireNoError(run.removeWitnesses(nodes...))
	}
	sleepUpTo(3 * time.Second)
	run.startNodes(nodes...)
}

// changeShards splits a shard or moves a replica. A refusal is expected during a fault.
func (run *auditRun) changeShards() {
	run.shardChanges.Lock()
	defer run.shardChanges.Unlock()
	routes, err := run.pickNode().getRoutes()
	if err != nil || len(routes.Routes) == 0 {
		return
	}
	if len(routes.Routes) < maxShardCount && rand.IntN(3) == 0 {
		if run.runCommand(nil, "shard", "split", makeKey(rand.IntN(tenantCount), rand.IntN(keysPerTenant))) == nil {
			run.countEvents("split commands", 1)
		}
		return
	}
	shard := routes.Routes[rand.IntN(len(routes.Routes))].Shard
	for _, index := range rand.Perm(nodeCount) {
		if target := run.nodes[index]; !target.holdsReplica(shard) {
			run.moveReplica(shard, target)
			return
		}
	}
}
