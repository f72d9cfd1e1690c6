// Command postgres-comparison runs Tidemark's workload on a new PostgreSQL primary with four standbys,
// and prints the JSON report of "tidemark workload run".
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/wilvane/tidemark/internal/workload"
)

const (
	defaultWorkerCount = 4
	preloadRate        = 100_000
)

func main() {
	log.SetFlags(0)
	if err := runComparison(); err != nil {
		log.Fatal(err)
	}
}

func newConfig() workload.Config {
	config := workload.NewConfig()
	// PostgreSQL cannot read at an earlier timestamp.
	config.AuditInterval = 0
	return config
}

func runComparison() (err error) {
	config, schedule := newConfig(), workload.Schedule{OnProgress: printProgress}
	config.AddTrafficFlags(pflag.CommandLine)
	pflag.DurationVar(&config.Retention, "retention", config.Retention, "expiry removes the rows older than this")
	pflag.IntVar(&config.ValueBytes, "value-size", config.ValueBytes, "the mean size of a message in bytes")
	pflag.DurationVar(&schedule.WarmUp, "warm-up", 5*time.Second, "the time under load before the measurement")
	pflag.DurationVar(&schedule.Duration, "duration", 20*time.Second, "the measured time")
	preload := pflag.Duration("preload", 0, "first fill the channels at 100,000 rows/s for this long")
	cores := pflag.String("cores", "", "the servers' CPUs, such as 0-4 (default: those of this process)")
	workerCount := pflag.Uint8("workers", 0, "the concurrent statements of each type (default: 4)")
	pflag.Parse()
	if err := config.Validate(); err != nil {
		return err
	}
	config.SkipsCheck = max(config.CallerCount, config.Concurrency) != 1
	if _, err := workload.PrepareProcess(); err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	defer cancel()

	cluster, err := startCluster(ctx, *cores)
	defer func() { err = errors.Join(err, cluster.destroyCluster()) }()
	if err != nil {
		return err
	}
	database, err := openDatabase(ctx, cluster, cmp.Or(int(*workerCount), defaultWorkerCount))
	if err != nil {
		return err
	}
	defer database.closeDatabase()
	if *preload > 0 {
		writes := config
		writes.Profile, writes.Rate, writes.SkipsCheck = workload.ProfileIngest, preloadRate, true
		writes.CallerCount, writes.Concurrency, writes.BurstFactor = 0, 4096, 1
		if _, err := workload.Run(ctx, database, writes, workload.Schedule{Duration: *preload, OnProgress: printProgress}); err != nil {
			return fmt.Errorf("preload: %w", err)
		}
	}
	report, err := workload.Run(ctx, database, config, schedule)
	if err != nil {
		return err
	}
	if report.ViolationCount > 0 {
		err = fmt.Errorf("the checker found %d violations; the first is %v", report.ViolationCount, report.Check.Violations[0])
	}
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
}

func printProgress(progress workload.Progress) {
	log.Printf("postgres %4.0fs: %7.0f rows/s, write p99 %6.1f ms, read p99 %6.1f ms, %4.1f rows/read, %d errors", progress.Elapsed.Seconds(),
		progress.RowsPerSecond, progress.WriteP99Ms, progress.ReadP99Ms, progress.RowsPerRead, progress.ErrorCount)
}
