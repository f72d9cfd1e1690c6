// Command sync-interference measures how table I/O delays the log syncs of five nodes on one disk.
//
//	go run . -dir DIRECTORY -modes none,sync16m,sync16m+unlink
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	nodeCount   = 5
	batchBytes  = 56 << 10
	batchPeriod = 1500 * time.Microsecond
	chunkBytes  = 512 << 10
)

var (
	directory  = flag.String("dir", ".", "directory on the disk to measure")
	modes      = flag.String("modes", "none", "comma-separated modes, each a +-separated list of options")
	duration   = flag.Duration("duration", 5*time.Second, "length of each mode")
	logMiB     = flag.Int64("log-mib", 64, "size of the file that each log overwrites in a cycle")
	tableMiB   = flag.Int("table-mib", 128, "size of a table")
	averageMiB = flag.Int("average-mib", 50, "table MiB that each node writes per second on average")
	burstMiB   = flag.Int("burst-mib", 400, "table MiB per second that a writer can produce")
	stepMiB    = flag.Int("step-mib", 2, "size of a truncation step")
	stepPause  = flag.Duration("step-pause", 5*time.Millisecond, "pause after a truncation step")
	content    = make([]byte, chunkBytes)
)

func require[Value any](value Value, err error) Value {
	requireNoError(err)
	return value
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func syncLog(file *os.File, deadline time.Time) (latencies []time.Duration) {
	for offset := int64(0); time.Now().Before(deadline); offset = (offset + batchBytes) % (*logMiB<<20 - batchBytes) {
		startTime := time.Now()
		require(file.WriteAt(content[:batchBytes], offset))
		requireNoError(unix.Fdatasync(int(file.Fd())))
		// A write that arrives during a slow sync waits for its remainder, so it counts once per period.
		for latency := time.Since(startTime); latency > 0; latency -= batchPeriod {
			latencies = append(latencies, latency)
		}
		time.Sleep(batchPeriod - time.Since(startTime))
	}
	return latencies
}

func writeTable(path string, options []string) {
	file := require(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	descriptor, startTime := int(file.Fd()), time.Now()
	rate := *burstMiB << 20
	if slices.Contains(options, "paced") {
		rate = *averageMiB * 3 / 2 << 20
	}
	for end := chunkBytes; end <= *tableMiB<<20; end += chunkBytes {
		require(file.WriteAt(content, int64(end-chunkBytes)))
		switch {
		case slices.Contains(options, "sync16m") && end%(16<<20) == 0, slices.Contains(options, "sync1m") && end%(1<<20) == 0:
			requireNoError(unix.Fdatasync(descriptor))
		case slices.Contains(options, "writeback"):
			requireNoError(unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE))
		}
		time.Sleep(time.Duration(end)*time.Second/time.Duration(rate) - time.Since(startTime))
	}
	requireNoError(unix.Fdatasync(descriptor))
	requireNoError(file.Close())
}

func writeTables(prefix string, options []string, deadline time.Time) {
	period := time.Duration(*tableMiB) * time.Second / time.Duration(*averageMiB)
	time.Sleep(rand.N(period))
	for number := 0; time.Now().Before(deadline); number++ {
		startTime, path := time.Now(), fmt.Sprintf("%s-%d", prefix, number)
		if slices.Contains(options, "reuse") {
			path = prefix + "-reused"
		}
		writeTable(path, options)
		for size := int64(*tableMiB << 20); size > 0 && slices.Contains(options, "truncate"); time.Sleep(*stepPause) {
			size -= int64(*stepMiB << 20)
			requireNoError(os.Truncate(path, max(size, 0)))
		}
		if slices.Contains(options, "unlink") {
			requireNoError(os.Remove(path))
		}
		time.Sleep(min(period-time.Since(startTime), time.Until(deadline)))
	}
}

func main() {
	flag.Parse()
	for index := range content {
		content[index] = byte(rand.Uint32())
	}
	root := require(os.MkdirTemp(*directory, "sync-interference"))
	defer func() { requireNoError(os.RemoveAll(root)) }()
	var logs [nodeCount]*os.File
	for node := range logs {
		logs[node] = require(os.Create(filepath.Join(root, fmt.Sprint("log", node))))
		for range *logMiB << 20 / chunkBytes {
			require(logs[node].Write(content))
		}
		requireNoError(logs[node].Sync())
		writeTable(filepath.Join(root, fmt.Sprint(node, "-reused")), nil)
	}
	for round, mode := range strings.Split(*modes, ",") {
		var group sync.WaitGroup
		var latencies [nodeCount][]time.Duration
		deadline, options := time.Now().Add(*duration), strings.Split(mode, "+")
		for node := range logs {
			group.Go(func() { latencies[node] = syncLog(logs[node], deadline) })
			prefix := filepath.Join(root, fmt.Sprint(node))
			if !slices.Contains(options, "reuse") {
				prefix += fmt.Sprint("-", round)
			}
			if mode != "none" {
				group.Go(func() { writeTables(prefix, options, deadline) })
			}
		}
		group.Wait()
		all := slices.Sorted(slices.Values(slices.Concat(latencies[:]...)))
		getMs := func(quantile float64) float64 { return all[int(quantile*float64(len(all)-1))].Seconds() * 1000 }
		fmt.Printf("%-28s p50 %5.1f  p90 %6.1f  p99 %6.1f  max %6.1f ms\n", mode, getMs(0.5), getMs(0.9), getMs(0.99), getMs(1))
	}
}
