// Command audit checks Tidemark's promises from outside. It runs real nodes under load and faults,
// records what it sends and receives through the gRPC API and the command line, and compares the
// record with a model of its own. It shares no code with the Go client or the other checkers.
// docs/internals/audit.md lists the promises.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// auditRun is one cluster with its record and results.
type auditRun struct {
	*cluster
	*report
	record      *record
	directory   string
	duration    time.Duration
	lastWriteID atomic.Uint64
	// retries are the duplicates and late retries in progress.
	retries sync.WaitGroup
	// shardChanges is held during a split or move command, and by a fault that excludes those.
	shardChanges sync.Mutex
	// erasedValues were reported erased. The record's mutex guards them.
	erasedValues [][]byte
}

func main() {
	binary := flag.String("binary", "", "the tidemark binary to audit (default: build ./cmd/tidemark)")
	duration := flag.Duration("duration", 3*time.Minute, "how long faults are injected; each kind is injected at least once")
	basePort := flag.Int("base-port", 7520, fmt.Sprintf("the first of %d loopback ports", nodeCount))
	flag.Parse()
	// The nodes are killed when the thread that started them ends.
	runtime.LockOSThread()
	directory, err := os.MkdirTemp("", "tidemark-audit-")
	requireNoError(err)
	if *binary == "" {
		*binary = filepath.Join(directory, "tidemark")
		build := exec.Command("go", "build", "-o", *binary, "github.com/wilvane/tidemark/cmd/tidemark")
		build.Stderr = os.Stderr
		requireNoError(build.Run())
	}
	run := &auditRun{
		cluster: newCluster(*binary, directory, *basePort), report: newReport(), record: &record{startTime: time.Now()},
		directory: directory, duration: *duration,
	}
	run.recordHistory()
	run.printProgress("checking the record")
	checkRecord(run.record, run.report)
	if !run.printResults(os.Stdout) {
		fmt.Printf("FAILED. The nodes' files and logs are in %s.\n", directory)
		os.Exit(1)
	}
	requireNoError(os.RemoveAll(directory))
	fmt.Println("PASSED")
}

func (run *auditRun) printProgress(message string) {
	fmt.Fprintf(os.Stderr, "%4.0fs %s\n", run.record.getTime().Seconds(), message)
}

func (run *auditRun) recordHistory() {
	run.startNodes(run.nodes...)
	defer func() {
		killNodes(run.nodes...)
		_ = run.removeWitnesses(run.nodes...) // A node that never started has none.
	}()
	requireNoError(run.retryUntilSuccess(recoveryTimeout, func() error { return run.runCommand(nil, "init") }))
	requireNoError(run.retryUntilSuccess(recoveryTimeout, run.checkHealth))
	run.auditLimits()
	run.auditFutureReads()

	var load, erasures sync.WaitGroup
	ctx, stopLoad := context.WithCancel(context.Background())
	run.startLoad(ctx, &load)
	startRepeating(ctx, &load, 700*time.Millisecond, run.changeShards)
	for _, sampled := range run.nodes {
		startRepeating(ctx, &load, 500*time.Millisecond, run.newCounterSampler(sampled))
	}
	for range 2 {
		startRepeating(ctx, &load, 200*time.Millisecond, run.auditImport)
	}
	startRepeating(ctx, &load, 10*time.Second, func() { erasures.Go(func() { run.auditErasure(5 * time.Second) }) })
	run.injectFaults(time.Now().Add(run.duration))
	stopLoad()
	load.Wait()
	run.retries.Wait()
	if !run.hasFailed.Load() {
		run.printProgress("waiting for erasure")
		elapsed := run.auditErasure(0)
		run.checkPromise(promiseErasure, elapsed <= erasureDeadline, "erasure in a healthy cluster took %v, above the deadline of %v", elapsed, erasureDeadline)
		run.countEvents("seconds until the last erasure report", int(elapsed.Seconds()))
		run.auditRequestIDs()
	}
	erasures.Wait()
	paths := findValues(run.nodes, run.erasedValues...)
	run.checkPromise(promiseErasure, len(paths) == 0, "after the last report, %v hold erased values", paths)
	run.readFinalState()
	run.listReceipts()
	run.checkPromise(promiseRecovery, run.crashCount.Load() == 0, "%d nodes exited by themselves", run.crashCount.Load())
	run.checkPromise(promiseReplicas, run.eventCounts[pageHitEvent] > 0, "no scan was served from a cached page")
	run.countEvents("writes", len(run.record.writes))
	run.countEvents("reads", len(run.record.reads))
}
