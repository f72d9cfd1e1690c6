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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// auditRun is one cluster with its record and results.
type auditRun struct {
	*cluster
	*report
	record    *record
	directory string
	duration  time.Duration
	// age is the time between the first rows and the load.
	age         time.Duration
	isShort     bool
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
	age := flag.Duration("age", 0, fmt.Sprintf("how long the first rows age before the load; from %v on, their tables use Zstandard", zstdAge))
	isShort := flag.Bool("short", false, "inject half of the faults once, and check no duration that a busy machine can exceed")
	hasLargeShard := flag.Bool("large-shard", false, "add a shard whose snapshots a follower sends, and disable the balancing that would split it")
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
		cluster: newCluster(*binary, directory, *basePort), report: newReport(), record: &record{startTime: time.Now(), leaderships: map[leadership]bool{}},
		directory: directory, duration: *duration, age: *age, isShort: *isShort,
	}
	run.hasLargeShard = *hasLargeShard
	run.recordHistory()
	run.printProgress("checking the record")
	checkRecord(run.record, run.report)
	var skippedPromises []promise
	requiredEvents := []string{pageHitEvent, sessionReadEvent, tableSnapshotEvent, transferEvent, drainEvent, getBurstEvent(pb.ErrorCode_ERROR_CODE_OVERLOADED)}
	if run.isShort {
		skippedPromises = []promise{promiseLinks}
	}
	if run.hasLargeShard {
		requiredEvents = append(requiredEvents, followerSnapshotEvent)
	}
	if run.age >= zstdAge {
		requiredEvents = append(requiredEvents, zstdErasureEvent)
	}
	if !run.printResults(os.Stdout, skippedPromises, requiredEvents) {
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
	run.auditForeignSession()
	selectedFaults, faultDuration := faults, run.duration
	if run.isShort {
		selectedFaults, faultDuration = slices.DeleteFunc(slices.Clone(faults), func(listed fault) bool { return !slices.Contains(shortFaultNames, listed.name) }), 0
	} else {
		run.auditFutureReads()
	}
	if run.hasLargeShard {
		run.writeBulkRows()
	}

	var load, erasures sync.WaitGroup
	run.writeArchive()
	if run.age > 0 {
		// These values age with the archive, and are erased at times throughout the faults.
		for delay := run.duration; delay > 0; delay -= 15 * time.Second {
			erasures.Go(func() { run.auditErasure(run.age + delay) })
		}
		run.printProgress("waiting for the first rows to age")
		time.Sleep(run.age)
	}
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
	run.injectFaults(selectedFaults, time.Now().Add(faultDuration))
	stopLoad()
	load.Wait()
	run.retries.Wait()
	run.printProgress("waiting for erasure")
	if !run.hasFailed.Load() && !run.isShort {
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
	run.countEvents("writes", len(run.record.writes))
	run.countEvents("reads", len(run.record.reads))
}
