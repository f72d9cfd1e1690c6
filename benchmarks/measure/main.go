// Command measure runs one operating point on new clusters of one or more servers, alternately.
// docs/internals/measuring.md describes it.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/wilvane/tidemark/internal/workload"
)

const (
	// postgresServer is the value of --servers that selects experiments/postgres-comparison.
	postgresServer = "postgres"
	// ownGenerator is the value of --generator that runs each server's own.
	ownGenerator = "own"
)

type options struct {
	point
	pointName                         string
	servers, shapeNames               []string
	roundCount                        int
	seed                              uint64
	serverCores, generatorCores       string
	usesTLS, printsDetails, hasBackup bool
	printsTimeTable                   bool
	generator, reportDirectory        string
	postgresWorkerCount               uint8
	clusterDirectory                  string
	tableRatio                        int64
	mergeRates                        []float64
	fillFlags                         []string
	extraServerFlags                  []string
	extraWorkloadFlags                []string

	endpoints                      string
	generatorCount, generatorIndex int
	machines                       []string
	machineIndex                   int
	faultNames                     []string
	backupURL, upgradeExecutable   string
	reportTimeout                  time.Duration
	// steps has the options of each of stepFlags.
	stepFlags []string
	steps     []*options
}

func main() {
	log.SetFlags(0)
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	err := runArguments(ctx, os.Args[1:])
	cancel()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		log.Fatal("measure: ", err)
	}
}

func runArguments(ctx context.Context, arguments []string) error {
	if len(arguments) > 0 && arguments[0] == probeServerCommand {
		return serveProbes(ctx, arguments[1:])
	}
	options, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	return runRounds(ctx, options)
}

func parseOptions(arguments []string) (*options, error) {
	parsed, err := parseFlags(arguments)
	if err == nil {
		parsed.steps, err = parseSteps(arguments, parsed.stepFlags)
	}
	return parsed, err
}

func parseFlags(arguments []string) (*options, error) {
	if len(arguments) == 0 || points[arguments[0]] == (point{}) {
		return nil, fmt.Errorf("usage: measure POINT [--help] [flags] [-- flags of 'workload run'], with POINT in %v", listNames(points))
	}
	parsed := &options{pointName: arguments[0], point: points[arguments[0]]}
	flags := pflag.NewFlagSet("measure "+parsed.pointName, pflag.ContinueOnError)
	flags.StringSliceVar(&parsed.servers, "servers", []string{"."}, "each a tidemark executable, '.' to build this checkout, or 'postgres'")
	flags.StringVar(&parsed.generator, "generator", "", "the tidemark executable that generates the load, or 'own' for each server's (default: the first server)")
	flags.IntVar(&parsed.processCount, "generator-processes", max(1, parsed.processCount), "the generators that this command runs")
	flags.StringVar(&parsed.reportDirectory, "report-dir", filepath.Join(os.TempDir(), "tidemark-measure-reports"),
		"keep the reports and logs of each run with a failed call or a violation under this directory")
	flags.BoolVar(&parsed.printsDetails, "details", false, "also print the stages of requests, and the work per second and per row")
	flags.BoolVar(&parsed.printsTimeTable, "time-table", false, "also send bare probes, and print where the time goes")
	flags.StringSliceVar(&parsed.shapeNames, "shapes", []string{"messaging"}, fmt.Sprint("'all', or some of ", listNames(shapes)))
	flags.IntVar(&parsed.roundCount, "rounds", 1, "the runs of each server on each shape")
	flags.Uint64Var(&parsed.seed, "seed", 1, "the seed of the first round")
	flags.DurationVar(&parsed.preload, "preload", parsed.preload, "first fill the channels for this long, at 100,000 rows/s, or 5,000 per node if that is more")
	flags.DurationVar(&parsed.warmUp, "warm-up", parsed.warmUp, "the time under load before the measurement")
	flags.DurationVar(&parsed.duration, "duration", parsed.duration, "the measured time; 0 only prepares the cluster")
	flags.StringVar(&parsed.serverCores, "cores", "", "the servers' CPUs, such as 0-4 (default: those of this process)")
	flags.StringVar(&parsed.generatorCores, "generator-cores", "", "the CPUs of the generator and the checker")
	flags.IntVar(&parsed.nodeCount, "nodes", parsed.nodeCount, "the number of nodes; the rate and the shards are in proportion")
	flags.IntVar(&parsed.shardsPerNode, "shards-per-node", parsed.shardsPerNode, "the number of shards, divided by the number of nodes")
	flags.IntVar(&parsed.ratePerNode, "rate-per-node", parsed.ratePerNode, "the offered rows per second and node; 0 keeps --concurrency calls in flight")
	flags.IntVar(&parsed.concurrency, "concurrency", parsed.concurrency, "the most calls in flight, over all generators; 0 is the generator's default")
	flags.IntVar(&parsed.clientCount, "clients", parsed.clientCount, "the number of clients, over all generators")
	flags.Int64Var(&parsed.nodeMemoryMiB, "node-memory-mib", parsed.nodeMemoryMiB, "each node's --memory; 0 divides half of the machine's")
	flags.Int64Var(&parsed.tableRatio, "table-ratio", 5, "for aged: the least ratio of a node's tables to its memory and page cache")
	flags.StringArrayVar(&parsed.fillFlags, "fill-flag", nil, "for aged: a further flag of the 'workload run' that fills the tables; repeatable")
	flags.IntVar(&parsed.tenantsPerNode, "tenants-per-node", parsed.tenantsPerNode, "for cloned: 320 give each node 200 GB of tables")
	flags.Float64SliceVar(&parsed.mergeRates, "merge-rates", []float64{4.5},
		"for cloned: the MB/s that the compactions of each of --servers write; a negative one gives that server no clones")
	flags.Uint8Var(&parsed.postgresWorkerCount, "postgres-workers", 0, "PostgreSQL's concurrent statements of each type (default: 4)")
	flags.BoolVar(&parsed.hasBackup, "backup", false, "back the cluster up continuously, to a temporary directory")
	flags.BoolVar(&parsed.usesTLS, "tls", false, "use mutual TLS between all processes")
	flags.StringVar(&parsed.clusterDirectory, "dir", "", "keep each server's stopped cluster under this directory, and reuse it")
	flags.StringArrayVar(&parsed.extraServerFlags, "server-flag", nil, "a further flag of 'local start'; repeatable")
	flags.StringVar(&parsed.endpoints, "endpoints", "", "use this running cluster instead of starting one")
	flags.IntVar(&parsed.generatorCount, "generator-count", 1, "with --endpoints: the number of concurrent commands that divide the load")
	flags.IntVar(&parsed.generatorIndex, "generator-index", 0, "this command's index among them, from 0")
	flags.StringSliceVar(&parsed.machines, "machines", nil, "the host:port of each machine that runs this command: first --nodes servers, then the generators")
	flags.IntVar(&parsed.machineIndex, "machine-index", 0, "this machine's index among them, from 0")
	flags.StringSliceVar(&parsed.faultNames, "faults", nil, fmt.Sprint("with --machines: a sequence of ", listNames(faults), ", which replaces --duration"))
	flags.StringVar(&parsed.upgradeExecutable, "upgrade-to", "", "the tidemark executable that the fault upgrade starts")
	flags.StringVar(&parsed.backupURL, "backup-url", "", "with --machines: back the cluster up continuously during the load, to this repository")
	flags.DurationVar(&parsed.reportTimeout, "report-timeout", 70*time.Second,
		"with --machines: interrupt a generator that has not finished its calls and its check this long after the load")
	flags.StringArrayVar(&parsed.stepFlags, "step", nil, "with --machines: the further flags of one of several loads on the same cluster; repeatable")
	if err := flags.Parse(arguments[1:]); err != nil {
		return nil, err
	}
	if parsed.extraWorkloadFlags = flags.Args(); slices.Equal(parsed.shapeNames, []string{"all"}) {
		parsed.shapeNames = listNames(shapes)
	}
	if parsed.tenantsPerNode != 0 {
		parsed.workloadFlags += fmt.Sprint(" --tenants=", parsed.tenantsPerNode*parsed.nodeCount)
	}
	if len(parsed.faultNames) > 0 {
		parsed.duration = joinFaults(parsed.faultNames).duration
	}
	if err := parsed.validateOptions(); err != nil || len(parsed.machines) == 0 {
		return parsed, err
	}
	parsed.generatorCount, parsed.generatorIndex = len(parsed.machines)-parsed.nodeCount, parsed.machineIndex-parsed.nodeCount
	return parsed, parsed.validateMachines()
}

func (options *options) validateMachines() error {
	const minDuration = 3 * time.Second
	switch index := slices.IndexFunc(options.machines, func(address string) bool { return addToPort(address, 0) == "" }); {
	case index >= 0:
		return fmt.Errorf("--machines has %q, expected host:port", options.machines[index])
	case options.nodeCount < 5 || options.generatorCount < 1:
		return fmt.Errorf("--nodes is %d, expected at least 5, and fewer than the %d --machines", options.nodeCount, len(options.machines))
	case options.machineIndex < 0 || options.machineIndex >= len(options.machines):
		return fmt.Errorf("--machine-index is %d, expected 0 to %d", options.machineIndex, len(options.machines)-1)
	case options.duration < minDuration:
		return fmt.Errorf("--duration is %v, expected at least %v with --machines", options.duration, minDuration)
	case options.isAged || options.usesTLS || options.hasBackup || options.endpoints+options.clusterDirectory != "" ||
		slices.Contains(options.servers, postgresServer):
		return errors.New("--machines supports neither aged and postgres nor --backup, --dir or --endpoints; for --tls, set TIDEMARK_CERTS_DIR")
	}
	return nil
}

func (options *options) validateOptions() error {
	for _, name := range options.shapeNames {
		if _, isFound := shapes[name]; !isFound {
			return fmt.Errorf("--shapes has %q, expected 'all' or some of %v", name, listNames(shapes))
		}
	}
	for _, name := range options.faultNames {
		if _, isFound := faults[name]; !isFound {
			return fmt.Errorf("--faults has %q, expected some of %v", name, listNames(faults))
		}
	}
	for name, count := range map[string]int{
		"--servers": len(options.servers), "--shapes": len(options.shapeNames), "--rounds": options.roundCount,
		"--nodes": options.nodeCount, "--clients": options.clientCount, "--generator-count": options.generatorCount,
		"--generator-processes": options.processCount, "--shards-per-node": options.shardsPerNode,
	} {
		if count < 1 {
			return fmt.Errorf("%s has a count of %d, expected at least 1", name, count)
		}
	}
	needsTidemark := options.isAged || options.hasOneLeader || options.usesTLS || options.nodeCount != 5 || options.endpoints+options.clusterDirectory != ""
	switch {
	case needsTidemark && slices.Contains(options.servers, postgresServer):
		return errors.New("--servers has postgres, which supports neither aged and one-leader nor --tls, --nodes, --dir or --endpoints")
	case options.printsTimeTable && (options.endpoints != "" || slices.Contains(options.servers, postgresServer)):
		return errors.New("--time-table supports neither postgres nor --endpoints")
	case len(options.faultNames) > 0 && (len(options.machines) == 0 || options.printsTimeTable):
		return errors.New("--faults needs --machines, and does not support --time-table")
	case len(options.machines) == 0 && (len(options.stepFlags) > 0 || options.backupURL != ""):
		return errors.New("--step and --backup-url need --machines")
	case slices.Contains(options.faultNames, "upgrade") && options.upgradeExecutable == "":
		return errors.New("--faults has upgrade, which needs --upgrade-to")
	case options.hasOneLeader && options.nodeCount > 5:
		return fmt.Errorf("--nodes is %d, expected at most 5 for the point one-leader", options.nodeCount)
	case options.hasBackup && (options.endpoints+options.clusterDirectory != "" || slices.Contains(options.servers, postgresServer)):
		return errors.New("--backup supports neither postgres nor --dir or --endpoints")
	case options.generatorCount > 1 && options.endpoints == "":
		return fmt.Errorf("--generator-count is %d, expected 1 without --endpoints", options.generatorCount)
	case options.usesTLS && options.endpoints != "":
		return errors.New("--tls creates certificates for a new cluster; with --endpoints, set TIDEMARK_CERTS_DIR instead")
	case options.tenantsPerNode != 0 && (options.tenantsPerNode < 0 || options.preload <= 0 || options.endpoints != ""):
		return fmt.Errorf("--tenants-per-node is %d, expected a positive count, a positive --preload and no --endpoints", options.tenantsPerNode)
	case options.isAged && options.nodeMemoryMiB < 1:
		return fmt.Errorf("--node-memory-mib is %d, expected a positive size for the point aged", options.nodeMemoryMiB)
	}
	return nil
}

// reportFunc prints the result of one load.
type reportFunc func(*run, *loadResult)

func runRounds(ctx context.Context, options *options) error {
	// The kernel would otherwise queue the generator's threads behind the checker's, even beside idle cores.
	if err := os.Setenv(workload.CheckerPrefixVariable, "chrt --idle 0"); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "tidemark-measure-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executables := make([]string, len(options.servers))
	for index, server := range options.servers {
		if executables[index], err = prepareExecutable(ctx, server, directory); err != nil {
			return err
		}
	}
	if index := slices.IndexFunc(options.servers, func(server string) bool { return server != postgresServer }); index >= 0 {
		for _, step := range append(options.steps, options) {
			step.generator = cmp.Or(step.generator, executables[index])
		}
	}
	var results []result
	report := func(run *run, load *loadResult) {
		results = append(results, result{run.shapeName, run.serverIndex, load.mergeReports()})
		run.printResult(results[len(results)-1], load)
	}
	measureRun := func(run *run) error {
		load, err := run.measureServer(ctx, directory)
		if load != nil {
			report(run, load)
		}
		return err
	}
	if len(options.machines) > 0 {
		// A write to a killed node raises this signal too.
		signal.Ignore(syscall.SIGPIPE)
		barrier, err := joinBarrier(ctx, addToPort(options.machines[0], barrierPortOffset), options.machineIndex, len(options.machines))
		if err != nil {
			return err
		}
		measureRun = func(run *run) error { return run.measureOnMachines(ctx, barrier, directory, report) }
	}
	for round := range options.roundCount {
		for _, shapeName := range options.shapeNames {
			for index, executable := range executables {
				run := &run{options: options, serverIndex: index, executable: executable, shapeName: shapeName, round: round}
				if err := run.setCloneVariables(); err != nil {
					return err
				}
				if err := measureRun(run); err != nil {
					return err
				}
			}
		}
	}
	if len(results) > 1 && len(options.steps) == 0 {
		printSummary(os.Stdout, options, results)
	}
	return nil
}

// prepareExecutable returns the executable of a value of --servers, which it may build in outputDirectory.
func prepareExecutable(ctx context.Context, server, outputDirectory string) (string, error) {
	source, isSource := map[string]string{".": "cmd/tidemark", postgresServer: "experiments/postgres-comparison"}[server]
	if !isSource {
		return filepath.Abs(server)
	}
	executable := filepath.Join(outputDirectory, filepath.Base(source))
	_, err := runCommand(ctx, "", "env", "CGO_ENABLED=0", "go", "build", "-C", source, "-buildvcs=false", "-o", executable)
	return executable, err
}
