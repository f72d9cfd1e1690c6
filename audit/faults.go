package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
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
	{"kill all", func(run *auditRun, nodes []*node) { run.restartNodes(false, nodes...) }},
	{"wipe 1", (*auditRun).wipeNode},
	{"pause 4", func(run *auditRun, nodes []*node) { run.pauseNodes(nodes[:4]...) }},
	{"reboot all, 2 with old copies", func(run *auditRun, nodes []*node) { run.restoreOldCopies(nodes[:2], nodes[2:]) }},
	{"reboot 2", func(run *auditRun, nodes []*node) { run.restartNodes(true, nodes[:2]...) }},
	{"2 old copies", func(run *auditRun, nodes []*node) { run.restoreOldCopies(nodes[:2], nil) }},
	{"isolate 3", func(run *auditRun, nodes []*node) { run.isolateNodes(nodes[:3]...) }},
	{"corrupt 1", (*auditRun).corruptTables},
}

func sleepUpTo(limit time.Duration) { time.Sleep(limit/4 + rand.N(limit*3/4)) }

// injectFaults runs each fault in turn until deadline, and at least once. It stops if the
// cluster does not recover from one.
func (run *auditRun) injectFaults(deadline time.Time) {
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

// startStaleReads writes through the other nodes, and leaves latest reads of those keys in the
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

// copyDirectories saves what a crash would leave of each node's data directory.
func (run *auditRun) copyDirectories(nodes ...*node) {
	signalNodes(syscall.SIGSTOP, nodes...)
	time.Sleep(100 * time.Millisecond)
	for _, copied := range nodes {
		// A system call in progress may still remove a file.
		requireNoError(run.retryUntilSuccess(10*time.Second, func() error {
			return errors.Join(os.RemoveAll(copied.directory+".copy"), os.CopyFS(copied.directory+".copy", os.DirFS(copied.directory)))
		}))
	}
	signalNodes(syscall.SIGCONT, nodes...)
}

func restoreDirectories(nodes ...*node) {
	for _, restored := range nodes {
		restored.restoreTime.Store(time.Now().UnixNano())
		requireNoError(errors.Join(os.RemoveAll(restored.directory), os.Rename(restored.directory+".copy", restored.directory)))
	}
}

// restoreOldCopies rolls restored back by a few seconds. The nodes in rebooted lose power at the same time.
func (run *auditRun) restoreOldCopies(restored, rebooted []*node) {
	run.copyDirectories(restored...)
	sleepUpTo(6 * time.Second)
	stopped := slices.Concat(restored, rebooted)
	killNodes(stopped...)
	restoreDirectories(restored...)
	if len(rebooted) > 0 {
		requireNoError(run.removeWitnesses(stopped...))
	}
	run.startNodes(stopped...)
}

// restoreWhileHoldersPause lets three of a shard's voters acknowledge writes, rolls one of them back
// and pauses the other two. The three that remain are a majority that lacks the writes.
func (run *auditRun) restoreWhileHoldersPause(nodes []*node) {
	routes, err := nodes[0].getRoutes()
	if err != nil {
		return
	}
	var voters []*node
	replicas := routes.Routes[rand.IntN(len(routes.Routes))].Shard.Replicas
	for _, candidate := range nodes {
		for _, replica := range replicas {
			if uint32(replica.Id) == candidate.id.Load() {
				voters = append(voters, candidate)
			}
		}
	}
	if len(voters) < 5 {
		voters = nodes
	}
	restored, lagging, holders := voters[0], voters[1:3], voters[3:5]
	signalNodes(syscall.SIGSTOP, lagging...)
	run.copyDirectories(restored)
	time.Sleep(3 * time.Second)
	signalNodes(syscall.SIGSTOP, holders...)
	// A restart drops the messages that wait in the sockets of the paused processes.
	killNodes(voters[:3]...)
	restoreDirectories(restored)
	run.startNodes(voters[:3]...)
	time.Sleep(4 * time.Second)
	signalNodes(syscall.SIGCONT, holders...)
}

// wipeNode follows "A lost disk" in docs/runbook.md.
func (run *auditRun) wipeNode(nodes []*node) {
	wiped := nodes[0]
	killNodes(wiped)
	requireNoError(errors.Join(os.RemoveAll(wiped.directory), run.removeWitnesses(wiped)))
	run.startNodes(wiped)
	err := run.retryUntilSuccess(recoveryTimeout, func() error {
		return run.runCommand(nil, "node", "declare-destroyed", fmt.Sprint(wiped.id.Load()), "--yes")
	})
	run.checkPromise(promiseRecovery, err == nil, "%v", err)
}

// corruptTables inverts one byte in the middle of each table of a stopped node.
func (run *auditRun) corruptTables(nodes []*node) {
	killNodes(nodes[0])
	tables, err := fs.Glob(os.DirFS(nodes[0].directory), "tables/*.table")
	requireNoError(err)
	for _, name := range tables {
		path := nodes[0].directory + "/" + name
		content, err := os.ReadFile(path)
		if requireNoError(err); len(content) > 0 {
			content[len(content)/2] ^= 0xff
			requireNoError(os.WriteFile(path, content, 0o600))
		}
	}
	run.countEvents("tables corrupted", len(tables))
	run.startNodes(nodes[0])
	// The next fault may damage two other disks, so this one must be found and repaired first.
	err = run.retryUntilSuccess(recoveryTimeout, func() error { return run.runCommand(nil, "verify") })
	run.checkPromise(promiseRecovery, err == nil, "%v", err)
}

// changeShards splits a shard or moves a replica. A refusal is expected during a fault.
func (run *auditRun) changeShards() {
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
	source := uint32(shard.Replicas[rand.IntN(len(shard.Replicas))].Id)
	for _, index := range rand.Perm(nodeCount) {
		target, isMember := run.nodes[index].id.Load(), false
		for _, replica := range shard.Replicas {
			isMember = isMember || uint32(replica.Id) == target
		}
		if !isMember {
			if run.runCommand(nil, "shard", "move", fmt.Sprint(shard.Id), "--from", fmt.Sprint(source), "--to", fmt.Sprint(target)) == nil {
				run.countEvents("move commands", 1)
			}
			return
		}
	}
}
