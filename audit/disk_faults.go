package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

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

// drawVoters returns the nodes of a random shard, in the order of nodes.
func drawVoters(nodes []*node) []*node {
	routes, err := nodes[0].getRoutes()
	if err != nil {
		return nodes
	}
	shard := routes.Routes[rand.IntN(len(routes.Routes))].Shard
	voters := slices.DeleteFunc(slices.Clone(nodes), func(candidate *node) bool { return !candidate.holdsReplica(shard) })
	if len(voters) < 5 {
		return nodes
	}
	return voters
}

// restoreWhileHoldersPause rolls a node back to a copy from just before the writes of restoreIntoMajority.
func (run *auditRun) restoreWhileHoldersPause(nodes []*node) {
	voters := drawVoters(nodes)
	run.restoreIntoMajority(voters, func() { run.copyDirectories(voters[0]) }, func() { restoreDirectories(voters[0]) })
}

// returnMovedDirectory continues a node from a copy of its directory without a witness, as on another
// machine. The original then starts again with the witness that matches it.
func (run *auditRun) returnMovedDirectory(nodes []*node) {
	voters := drawVoters(nodes)
	moved, witnessPath := voters[0], run.getWitnessPath(voters[0])
	killNodes(moved)
	witness, err := os.ReadFile(witnessPath)
	requireNoError(errors.Join(err, os.Remove(witnessPath)))
	run.copyDirectories(moved)
	run.startNodes(moved)
	err = run.retryUntilSuccess(recoveryTimeout, run.checkHealth)
	run.checkPromise(promiseRecovery, err == nil, "%v after a directory moved: %v", recoveryTimeout, err)
	run.restoreIntoMajority(voters, func() {}, func() {
		restoreDirectories(moved)
		requireNoError(os.WriteFile(witnessPath, witness, 0o600))
	})
}

// restoreIntoMajority lets three of a shard's voters acknowledge writes, rolls the first back and
// pauses the other two. The three that remain are a majority that lacks the writes, and all restart.
func (run *auditRun) restoreIntoMajority(voters []*node, beforeWrites, restoreFirst func()) {
	lagging, holders := voters[1:3], voters[3:5]
	signalNodes(syscall.SIGSTOP, lagging...)
	beforeWrites()
	time.Sleep(3 * time.Second)
	signalNodes(syscall.SIGSTOP, holders...)
	// A restart drops the messages that wait in the sockets of the paused processes.
	killNodes(voters[:3]...)
	restoreFirst()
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

// corruptFiles stops a node, and inverts one byte in each of its files that match pattern: the
// middle one of those before the trailing zeros.
func (run *auditRun) corruptFiles(damaged *node, pattern string) {
	killNodes(damaged)
	paths, err := filepath.Glob(filepath.Join(damaged.directory, pattern))
	requireNoError(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if requireNoError(err); len(content) > 0 {
			content[len(bytes.TrimRight(content, "\x00"))/2] ^= 0xff
			requireNoError(os.WriteFile(path, content, 0o600))
		}
	}
	run.countEvents("files corrupted", len(paths))
	run.startNodes(damaged)
	// The next fault may damage two other disks, so this one must be found and repaired first.
	err = run.retryUntilSuccess(recoveryTimeout, func() error { return run.runCommand(nil, "verify") })
	run.checkPromise(promiseRecovery, err == nil, "%v", err)
}
