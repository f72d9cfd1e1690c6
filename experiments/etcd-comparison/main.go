// Command etcd-comparison runs the same workload and checker on five etcd members and on five
// Tidemark nodes, alternately. Both servers are processes of this executable.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

const (
	nodeCount       = 5
	nodeMemoryBytes = 2 << 30
	shardCount      = 10
	history         = 30 * time.Second
	defaultRuns     = "etcd:256,etcd-batched:256,tidemark:2048,etcd@5000,tidemark@5000"
)

type options struct {
	config           workload.Config
	schedule         workload.Schedule
	basePort         int
	batchSize        int
	extraEtcdThreads int
}

func main() {
	switch arguments := os.Args[1:]; {
	case len(arguments) > 0 && arguments[0] == "etcd":
		etcdmain.Main(arguments)
	case len(arguments) > 0 && (arguments[0] == "start" || arguments[0] == "workload"):
		os.Exit(cli.Run(arguments, os.Stdin, os.Stdout, os.Stderr))
	default:
		if err := runComparison(); err != nil {
			log.Fatal(err)
		}
	}
}

func runComparison() error {
	options := options{config: workload.NewConfig()}
	config := &options.config
	// etcd has no delete with a cutoff, and audits would use its slow descending ranges.
	config.Retention, config.TieShare, config.AuditInterval = 24*time.Hour, 0, 0
	runs := flag.String("runs", defaultRuns,
		"the runs of each round, each SYSTEM:CALLS_IN_FLIGHT or SYSTEM@ROWS_PER_SECOND, of etcd, etcd-batched or tidemark")
	roundCount := flag.Int("rounds", 3, "the number of rounds")
	flag.StringVar(&config.Profile, "profile", config.Profile, "messaging or ingest")
	flag.IntVar(&config.TenantCount, "tenants", 100, "the number of tenants")
	flag.Uint64Var(&config.Seed, "seed", 1, "the seed of the first round")
	flag.DurationVar(&options.schedule.WarmUp, "warm-up", 10*time.Second, "the time under load before the measurement")
	flag.DurationVar(&options.schedule.Duration, "duration", 20*time.Second, "the measured time")
	flag.IntVar(&options.basePort, "base-port", 15100, "the first of 10 ports")
	flag.IntVar(&options.batchSize, "batch-size", 64, "the most calls in one transaction of etcd-batched")
	flag.IntVar(&options.extraEtcdThreads, "extra-etcd-threads", 0, "added to each etcd member's share of the cores")
	flag.Parse()
	var err error
	if config.CheckerCommand, err = workload.PrepareProcess("workload", "check"); err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	defer cancel()

	fmt.Printf("%-18s %9s %6s %11s %12s %11s %9s %6s %10s\n",
		"run", "rows/s", "cores", "rows/s/core", "write_p99_ms", "read_p99_ms", "rows/read", "errors", "violations")
	for range *roundCount {
		for run := range strings.SplitSeq(*runs, ",") {
			report, err := measureRun(ctx, run, options)
			if err != nil {
				return fmt.Errorf("%s: %w", run, err)
			}
			fmt.Printf("%-18s %9.0f %6.2f %11.0f %12.1f %11.1f %9.1f %6d %10d\n", run, report.RowsPerSecond, report.ServerCores,
				report.RowsPerCoreSecond, report.WriteP99Ms, report.ReadP99Ms, report.RowsPerRead, report.ErrorCount, report.ViolationCount)
			if report.ViolationCount > 0 {
				return fmt.Errorf("%s: %v", run, report.Check.Violations[0])
			}
		}
		config.Seed++
	}
	return nil
}

// measureRun measures a new cluster.
func measureRun(ctx context.Context, run string, options options) (*workload.Report, error) {
	system, load, hasRate := strings.Cut(run, "@")
	var err error
	if hasRate {
		options.config.Rate, err = strconv.ParseFloat(load, 64)
	} else {
		system, load, _ = strings.Cut(run, ":")
		options.config.Concurrency, err = strconv.Atoi(load)
	}
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "etcd-comparison-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	switch system {
	case "tidemark":
		return runTidemark(ctx, directory, options)
	case "etcd":
		options.batchSize = 1
	case "etcd-batched":
	default:
		return nil, errors.New("unknown system, expected etcd, etcd-batched or tidemark")
	}
	cluster, err := startEtcd(ctx, directory, options)
	defer cluster.stop()
	if err != nil {
		return nil, err
	}
	workerContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	return workload.Run(ctx, newEtcdDatabase(workerContext, cluster, options.batchSize), options.config, options.schedule)
}

func runTidemark(ctx context.Context, directory string, options options) (_ *workload.Report, err error) {
	cluster, err := local.Start(ctx, local.Options{
		Directory: directory, NodeCount: nodeCount, BasePort: options.basePort, MemoryBytes: nodeCount * nodeMemoryBytes,
		SplitKeys: workload.GetSplitKeys(options.config, shardCount), Settings: []string{"--history=" + history.String()},
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Destroy()) }()
	clusterClient, err := client.Dial(ctx, client.Options{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		return nil, err
	}
	defer clusterClient.Close()
	connection, err := cluster.Nodes[0].Dial()
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return workload.Run(ctx, workload.NewClusterDatabase(clusterClient, connection), options.config, options.schedule)
}
