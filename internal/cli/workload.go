package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerCommand(groupRun, func(app *app) *cobra.Command {
		command := &cobra.Command{Use: "workload", Short: "Generate, measure and check the load of a messaging platform"}
		command.AddCommand(newWorkloadRunCommand(app), newWorkloadSplitKeysCommand(app), newWorkloadCheckCommand(app))
		return command
	})
}

func newWorkloadRunCommand(app *app) *cobra.Command {
	config := workload.NewConfig()
	schedule := workload.Schedule{Duration: time.Minute, ReadBackTime: workload.DefaultReadBackTime, OnProgress: app.printWorkloadProgress}
	schedule.OnReadBack = func() {
		app.printProgress("reading the checked tenants back, for at most %v", cmp.Or(schedule.ReadBackTime, workload.DefaultReadBackTime))
	}
	valueBytes := sizeFlag(config.ValueBytes)
	var shardCount, clientCount int
	command := &cobra.Command{
		Use:   "run",
		Short: "Write messages, read history and purge, then report speed and correctness",
		Long: `Write messages, read history and purge, then report speed and correctness.

Every answer for a sample of the tenants, the hottest included, is compared with a model. The exit
code is 7 if one differs. The run touches only tuple keys whose first element begins with "load-",
and leaves its rows in place. Concurrent runs need different values of --generator-index.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.ValueBytes, config.CutoffTimeout = int(valueBytes), app.cutoffTimeout
			if err := errors.Join(config.Validate(), validateShardCount(cmp.Or(shardCount, 1))); err != nil {
				return newInputError("%w", err)
			}
			if schedule.Duration <= 0 {
				return newInputError("--duration is 0, expected a positive duration")
			}
			if clientCount < 1 || clientCount > maxWorkloadClientCount {
				return newInputError("--clients is %d, expected 1 to %d", clientCount, maxWorkloadClientCount)
			}
			database, err := app.openWorkloadDatabase(command.Context(), clientCount)
			if err != nil {
				return err
			}
			if err := app.splitForWorkload(command.Context(), config, shardCount); err != nil {
				return fmt.Errorf("split the workload's keys into shards (--shards 1 skips this): %w", err)
			}
			if config.CheckerCommand, err = workload.PrepareProcess("workload", "check"); err != nil {
				return err
			}
			config.OnViolation = func(violation checker.Violation) { app.printProgress("VIOLATION %v", violation) }
			report, err := workload.Run(command.Context(), database, config, schedule)
			if report == nil {
				return err
			}
			printError := app.printResult(report, func(writer io.Writer) { printWorkloadReport(writer, report) })
			return errors.Join(getViolationError(report.Check), err, printError)
		},
	}
	flags := command.Flags()
	config.AddTrafficFlags(flags)
	flags.StringVar(&app.zone, "zone", "", "the zone whose replicas session reads prefer (default: the leaders)")
	flags.IntVar(&clientCount, "clients", 1, "spread the calls over this many clients, each with its own connections")
	flags.Var((*durationFlag)(&schedule.Duration), "duration", "the measured time")
	flags.Var((*durationFlag)(&schedule.ReadBackTime), "read-back", "the longest time for reading the checked tenants after the load")
	flags.Var((*durationFlag)(&schedule.WarmUp), "warm-up", "the time under load before the measurement")
	flags.Var((*durationFlag)(&config.Retention), "retention", "expiry removes the rows older than this")
	flags.IntVar(&shardCount, "shards", 0, "first split the workload's keys into this many shards (default: 10, if they are in one shard)")
	flags.Var(&valueBytes, "value-size", "the mean size of a message")
	flags.BoolVar(&config.HasFullPosts, "full-posts", false, "give each message a nonce, an author entry, an add to its channel's total and two preconditions")
	flags.BoolVar(&config.HasConditionalEdits, "conditional-edits", false, "give each edit a precondition")
	flags.IntVar(&config.GeneratorCount, "generator-count", config.GeneratorCount, "the number of concurrent runs that divide the tenants")
	flags.IntVar(&config.GeneratorIndex, "generator-index", 0, "this run's index among them, from 0")
	flags.IntVar(&config.FeedPartitionCount, "feed-partitions", 0, "consume the whole change feed in this many parts, over all generators")
	flags.IntVar(&config.ChannelFeedCount, "channel-feeds", 0, "consume the change feeds of this many random channels, over all generators")
	flags.BoolVar(&schedule.SkipsCPU, "skip-cpu", false, "do not read the servers' CPU time, which calls every node")
	flags.Float64Var(&config.MaxCheckedRate, "max-checked-rate", config.MaxCheckedRate, "check fewer tenants above this many rows per second")
	flags.IntVar(&config.MaxCheckedRowCount, "max-checked-rows", config.MaxCheckedRowCount, "check fewer tenants above this many rows in the model")
	return command
}

func (app *app) openWorkloadDatabase(ctx context.Context, clientCount int) (*workload.ClusterDatabase, error) {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return nil, err
	}
	connection, err := app.connect()
	if err != nil {
		return nil, err
	}
	database := workload.NewClusterDatabase(cluster, connection)
	for range clientCount - 1 {
		if cluster, err = app.dialClient(ctx); err != nil {
			return nil, err
		}
		database.AddClient(cluster)
	}
	return database, nil
}

// splitForWorkload creates shardCount shards with equal traffic; zero selects the default.
func (app *app) splitForWorkload(ctx context.Context, config workload.Config, shardCount int) error {
	connection, err := app.connect()
	if err != nil {
		return err
	}
	if shardCount == 0 {
		span := workload.GetSpan()
		requestContext, cancel := app.newRequestContext(ctx)
		defer cancel()
		routes, err := pb.NewKeyValueClient(connection).GetRoutes(requestContext, &pb.GetRoutesRequest{Span: &pb.Span{Start: span.Start, End: span.End}})
		if err != nil || len(routes.Routes) > 1 {
			return err
		}
		shardCount = defaultWorkloadShardCount
	}
	if shardCount == 1 {
		return nil
	}
	return app.waitForPreSplit(ctx, pb.NewFleetClient(connection), &pb.PreSplitRequest{Keys: workload.GetSplitKeys(config, shardCount)})
}

func getViolationError(check workload.Check) error {
	if check.ViolationCount == 0 {
		return nil
	}
	return newExitError(exitCheckFailed, "the checker found %s; the first is %v", formatCount(check.ViolationCount, "violation"), check.Violations[0])
}

func formatRate(rate float64) string { return humanize.Comma(int64(rate + 0.5)) }

func (app *app) printWorkloadProgress(progress workload.Progress) {
	phase := "run"
	if progress.IsWarmUp {
		phase = "warm-up"
	}
	app.printProgress("%s %s %4.0fs: %9s rows/s, write p99 %6.1f ms, longest %6.1f ms, read p99 %6.1f ms, %4.1f rows/read, %d errors, %d violations",
		time.Now().UTC().Format(time.TimeOnly+"Z"), phase, progress.Elapsed.Seconds(), formatRate(progress.RowsPerSecond),
		progress.WriteP99Ms, progress.LongestWriteMs, progress.ReadP99Ms, progress.RowsPerRead, progress.ErrorCount, progress.ViolationCount)
}

func printWorkloadReport(writer io.Writer, report *workload.Report) {
	printRow(writer, "OPERATION", "CALLS", "ERRORS", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS")
	for _, latency := range report.Operations {
		fmt.Fprintf(writer, "%s\t%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n", latency.Operation, humanize.Comma(latency.Count),
			latency.ErrorCount, latency.P50Ms, latency.P99Ms, latency.P999Ms, latency.MaxMs)
	}
	fmt.Fprintf(writer, "\nThroughput:\t%s rows/s and %s calls/s for %.1f s\n",
		formatRate(report.RowsPerSecond), formatRate(report.CallsPerSecond), report.Seconds)
	fmt.Fprintf(writer, "Server CPU:\t%.2f cores, %.1f µs per row, %.1f µs per call, %s rows/s per core\n",
		report.ServerCores, report.CPUMicrosecondsPerRow, report.CPUMicrosecondsPerCall, formatRate(report.RowsPerCoreSecond))
	fmt.Fprintf(writer, "Longest write:\t%.1f ms\n", report.LongestWriteMs)
	if report.GetLatency("read").Count > 0 {
		note := ""
		if report.RowsPerRead < workload.MinWarmRowsPerRead {
			note = fmt.Sprintf(" (a benchmark of 50-row pages needs %d: raise --warm-up, or lower --tenants)", workload.MinWarmRowsPerRead)
		}
		fmt.Fprintf(writer, "Rows per read:\t%.1f%s\n", report.RowsPerRead, note)
	}
	if report.Feed != nil {
		fmt.Fprintf(writer, "Feeds:\t%s\n", report.Feed)
	}
	if report.ErrorCount > 0 {
		fmt.Fprintf(writer, "Errors:\t%d, of which %d have an unknown outcome and %d are cutoff timeouts; last: %s\n",
			report.ErrorCount, report.UnknownOutcomeCount, report.CutoffTimeoutCount, report.LastError)
	}
	if !report.IsReadBackComplete {
		fmt.Fprintln(writer, "Read back:\tonly part of the checked tenants' rows")
	}
	printWorkloadCheck(writer, report.Check)
}

func printWorkloadCheck(writer io.Writer, check workload.Check) {
	fmt.Fprintf(writer, "Checked:\t%s, %s and %s, in %s of %s\n", formatCount(check.WriteCount, "write"),
		formatCount(check.RangeDeleteCount, "range delete"), formatCount(check.ReadCount, "read"),
		humanize.Comma(int64(check.CheckedTenantCount)), formatCount(check.TenantCount, "tenant"))
	fmt.Fprintf(writer, "Violations:\t%d\n", check.ViolationCount)
	for _, violation := range check.Violations {
		fmt.Fprintf(writer, "\t%v\n", violation)
	}
}

func newWorkloadCheckCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use: "check", Short: "Be the checker of a 'workload run'", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return workload.ServeChecker(app.rawStdin, app.stdout) },
	}
}

func newWorkloadSplitKeysCommand(app *app) *cobra.Command {
	config := workload.NewConfig()
	var shardCount int
	command := &cobra.Command{
		Use:   "split-keys",
		Short: "Print shard boundaries that divide the workload's traffic evenly, for --split-keys-file",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := errors.Join(config.Validate(), validateShardCount(shardCount)); err != nil {
				return newInputError("%w", err)
			}
			lines := []string{}
			for _, key := range workload.GetSplitKeys(config, shardCount) {
				lines = append(lines, hex.EncodeToString(key))
			}
			return app.printResult(map[string]any{"keys": lines}, func(writer io.Writer) {
				for _, line := range lines {
					printRow(writer, line)
				}
			})
		},
	}
	config.AddPopulationFlags(command.Flags())
	command.Flags().IntVar(&shardCount, "shards", defaultWorkloadShardCount, "the number of shards")
	return command
}

const defaultWorkloadShardCount, maxWorkloadShardCount = 10, 100_000

const maxWorkloadClientCount = 10_000

func validateShardCount(shardCount int) error {
	if shardCount < 1 || shardCount > maxWorkloadShardCount {
		return fmt.Errorf("--shards is %d, expected 1 to %d", shardCount, maxWorkloadShardCount)
	}
	return nil
}
