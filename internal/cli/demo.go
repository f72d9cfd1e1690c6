package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() { registerCommand(groupRun, newDemoCommand) }

const (
	demoShardCount  = 6
	demoTenantCount = 200
	demoRate        = 4000
	demoMemoryBytes = local.DefaultNodeCount * 256 << 20
	demoTimeout     = 3 * time.Minute
)

// demoReport is the result of "tidemark demo".
type demoReport struct {
	workload.Measurement
	KilledNodeID   identity.NodeID `json:"killed_node_id"`
	Replicas       *verifyReport   `json:"replicas"`
	ViolationCount int             `json:"violation_count"`
	Check          workload.Check  `json:"check"`
}

// demo is the state of one run of "tidemark demo".
type demo struct {
	*app
	// stepDuration is the time under load between two steps.
	stepDuration time.Duration
	cluster      *local.Cluster
	runner       *workload.Runner
	report       demoReport
}

func newDemoCommand(app *app) *cobra.Command {
	run := &demo{app: app, stepDuration: 3 * time.Second}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run five nodes under load, kill one during a purge, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "tidemark-demo-")
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
			defer cancel()
			if err = run.runSteps(ctx, directory); err == nil {
				err = errors.Join(app.printResult(run.report, run.printReport), run.getVerdict())
			}
			if err != nil && command.Context().Err() == nil {
				return fmt.Errorf("%w\nThe nodes' logs and data are in %s", err, directory)
			}
			return errors.Join(err, os.RemoveAll(directory))
		},
	}
	command.Flags().Var((*durationFlag)(&run.stepDuration), "step-duration", "the time under load between two steps")
	return command
}

func (demo *demo) runSteps(ctx context.Context, directory string) (err error) {
	config := workload.NewConfig()
	config.TenantCount, config.Rate, config.RowsPerRangeDelete = demoTenantCount, demoRate, 500
	config.Retention, config.AuditHistory, config.CutoffTimeout = 10*time.Second, demoTimeout, demo.cutoffTimeout

	demo.printProgress("1. Starting %d nodes. Each of %d shards has a replica on every node.", local.DefaultNodeCount, demoShardCount)
	demo.cluster, err = local.Start(ctx, local.Options{
		Directory: directory, MemoryBytes: demoMemoryBytes, SplitKeys: workload.GetSplitKeys(config, demoShardCount),
		Settings: []string{"--disable-balancing=true"},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, demo.cluster.Kill(), demo.cluster.RemoveWitnesses()) }()
	demo.endpoints, demo.certsDirectory = demo.cluster.GetEndpoints(), ""
	database, err := demo.openWorkloadDatabase(ctx, 1)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if demo.runner, err = workload.NewRunner(ctx, database, config); err != nil {
		return err
	}
	defer func() {
		cancel()
		demo.report.Check = demo.runner.Close()
		demo.report.ViolationCount = demo.report.Check.ViolationCount
	}()

	demo.printProgress("2. Writing %s rows/s for %d tenants, while reading channel history and expiring old rows.", formatRate(demoRate), demoTenantCount)
	window := demo.runner.StartWindow()
	demo.runner.StartLoad()
	for _, step := range []func(context.Context) error{demo.purgeChannel, demo.killLeaderDuringPurge, demo.restartNode} {
		if err := workload.SleepFor(ctx, demo.stepDuration); err != nil {
			return err
		}
		if err := step(ctx); err != nil {
			return err
		}
	}
	if err := workload.SleepFor(ctx, demo.stepDuration); err != nil {
		return err
	}
	demo.runner.StopLoad()
	demo.report.Measurement = window.Stop()

	demo.printProgress("6. Reading every row from every replica, and comparing it with a model of what was acknowledged.")
	if _, err := demo.runner.VerifyRows(ctx, workload.VerifyOptions{ReadsEveryReplica: true}); err != nil {
		return err
	}
	demo.report.Replicas, err = demo.verifyReplicas(ctx, &pb.VerifyRequest{})
	return err
}

func (demo *demo) purgeSpan(ctx context.Context, span client.Span) error {
	startTime := time.Now()
	result, err := demo.runner.DeleteRange(ctx, span, 0)
	if err == nil {
		demo.printProgress("   Committed after %.0f ms. Rows written up to the cutoff, %s UTC, are gone; later ones stay.",
			time.Since(startTime).Seconds()*1000, result.Cutoff.ToTime().Format("15:04:05.000000000"))
	}
	return err
}

func (demo *demo) purgeChannel(ctx context.Context) error {
	demo.printProgress("3. Purging the busiest channel while it receives messages.")
	return demo.purgeSpan(ctx, demo.runner.GetHottestChannel())
}

func (demo *demo) killLeaderDuringPurge(ctx context.Context) error {
	connection, err := demo.connect()
	if err != nil {
		return err
	}
	span := demo.runner.GetHottestTenant()
	var leader *local.Node
	var routes *pb.GetRoutesResponse
	for leader == nil {
		routes, err = pb.NewKeyValueClient(connection).GetRoutes(ctx, &pb.GetRoutesRequest{Span: &pb.Span{Start: span.Start, End: span.End}})
		if err != nil {
			return err
		}
		for _, route := range routes.Routes {
			if route.Shard.GetKeySpan().ContainsKey(span.Start) {
				leader = demo.cluster.FindNode(identity.NodeID(route.LeaderNodeId))
			}
		}
		if err := workload.SleepFor(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	demo.report.KilledNodeID = leader.ID
	demo.printProgress("4. Purging the busiest tenant, which spans %s, and killing their coordinating leader, node %d, with SIGKILL.",
		formatCount(len(routes.Routes), "shard"), leader.ID)
	// The purge takes several round trips and log syncs, so it is still running after this delay.
	const killDelay = 500 * time.Microsecond
	killError := make(chan error, 1)
	time.AfterFunc(killDelay, func() { killError <- leader.Kill() })
	return errors.Join(demo.purgeSpan(ctx, span), <-killError)
}

func (demo *demo) restartNode(ctx context.Context) error {
	demo.printProgress("5. Restarting node %d, which replays its log and catches up.", demo.report.KilledNodeID)
	return demo.cluster.StartNodes(ctx, demo.cluster.FindNode(demo.report.KilledNodeID))
}

func (demo *demo) getVerdict() error {
	report := &demo.report
	switch {
	case report.ViolationCount > 0:
		return getViolationError(report.Check)
	case !report.Replicas.IsConsistent:
		return newExitError(exitCheckFailed, "the replicas differ or could not be read: %+v", report.Replicas.Problems)
	case report.ErrorCount > 0:
		return fmt.Errorf("%s failed; the last error is: %s", formatCount(int(report.ErrorCount), "call"), report.LastError)
	}
	return nil
}

func (demo *demo) printReport(writer io.Writer) {
	report := &demo.report
	fmt.Fprintf(writer, "\nWritten:\t%s in %.0f s, with %s\n", formatCount(int(report.RowCount), "row"), report.Seconds, formatCount(int(report.ErrorCount), "failed call"))
	fmt.Fprintf(writer, "Latency:\tmedian %.1f ms per write and %.1f ms per read; the longest write took %.0f ms\n", report.WriteP50Ms, report.ReadP50Ms, report.LongestWriteMs)
	fmt.Fprintf(writer, "Purged:\t%s, of which %d were written exactly at a cutoff\n", formatCount(report.Check.RemovedRowCount, "row"), report.Check.TieCount)
	printWorkloadCheck(writer, report.Check)
	fmt.Fprintf(writer, "Replicas:\t%d compared, %s with a difference\n", report.Replicas.ReplicaCount, formatCount(report.Replicas.MismatchCount, "shard"))
	if demo.getVerdict() == nil {
		fmt.Fprintln(writer, "\nPASSED: no acknowledged row was lost, no purged row came back, and all replicas agree.")
	}
}
