// Package cli implements the tidemark command. Results go to standard output; progress, prompts
// and errors go to standard error.
package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// defaultAddress is where a node listens, and where a command connects, unless told otherwise.
const (
	defaultAddress = "127.0.0.1:7420"
	defaultPort    = 7420
)

// The groups under which the help lists top-level commands.
const (
	groupRun  = "run"
	groupData = "data"
	groupOps  = "operations"
)

// app is the state of one invocation. Its flag fields are set before any command runs.
type app struct {
	// A read of stdin ends with the command's context, and one of rawStdin does not.
	stdin, rawStdin io.Reader
	stdout, stderr  io.Writer
	progressMutex   sync.Mutex
	hooks           server.Hooks
	interruption    *interruption

	endpoints     []string
	outputFormat  string
	isHex         bool
	timeout       time.Duration
	cutoffTimeout time.Duration
	// certsDirectory is empty for plaintext connections.
	certsDirectory, user string
	// sessionPath and zone are flags of a few commands.
	sessionPath, zone string

	// clusterID is that of the first answer. Every later call of the command must reach the same cluster.
	clusterID        atomic.Uint64
	observedClusters observedClusters
	// mayHaveChanged is set once a change of roles, nodes or shards was sent and not refused, or a restore has begun.
	mayHaveChanged atomic.Bool

	// cleanups run in reverse order after the command.
	cleanups []func()
}

type commandFactory func(*app) *cobra.Command

var topLevelCommands, debugCommands []commandFactory

// registerCommand adds a top-level command. Call it from the init function of the command's file.
func registerCommand(group string, newCommand commandFactory) {
	topLevelCommands = append(topLevelCommands, func(app *app) *cobra.Command {
		command := newCommand(app)
		command.GroupID = group
		app.addSessionFlag(command)
		return command
	})
}

// registerDebugCommand adds a subcommand of "tidemark debug".
func registerDebugCommand(newCommand commandFactory) {
	debugCommands = append(debugCommands, newCommand)
}

// Run executes a command line and returns the exit code. The first SIGINT or SIGTERM cancels the
// command's context, and the second ends the process.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return RunWithHooks(server.Hooks{}, arguments, stdin, stdout, stderr)
}

// RunWithHooks is Run for a binary that injects faults into the node that "start" runs.
func RunWithHooks(hooks server.Hooks, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	interruption, stop := watchInterruption()
	defer stop()

	app := &app{stdin: &cancelableReader{interruption: interruption, source: stdin}, rawStdin: stdin,
		interruption: interruption, stdout: stdout, stderr: stderr, hooks: hooks}
	defer func() {
		for index := len(app.cleanups) - 1; index >= 0; index-- {
			app.cleanups[index]()
		}
	}()
	root := newRootCommand(app)
	root.SetArgs(arguments)
	hasStarted := false
	prepareCommands(root, func(command *cobra.Command) error {
		err := checkArguments(command, arguments)
		hasStarted = err == nil
		return err
	})
	command, err := root.ExecuteContextC(interruption.ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(stderr, "Error: %s\n", describeError(err))
	if app.certsDirectory == "" && strings.Contains(err.Error(), "error reading server preface") {
		fmt.Fprintln(stderr, "If the cluster uses TLS, pass --certs-dir.")
	}
	if !hasStarted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitInvalidInput
	}
	code := getExitCode(err)
	if app.mayHaveChanged.Load() && (code == exitFailure || code == exitUnavailable) {
		fmt.Fprintln(stderr, "The change may have taken effect; repeat the command to finish it.")
		return exitOutcomeUnknown
	}
	return code
}

func newRootCommand(app *app) *cobra.Command {
	root := &cobra.Command{
		Use:   "tidemark",
		Short: "A replicated, ordered key-value store with deterministic range deletes",
		Long: "Tidemark is a replicated, ordered key-value store whose range deletes give the same answer\n" +
			"live, after crash recovery and after a leader change. Run 'tidemark demo' to see it work.",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(app.stdin)
	root.SetOut(app.stdout)
	root.SetErr(app.stderr)
	flags := root.PersistentFlags()
	flags.StringSliceVar(&app.endpoints, "endpoints", []string{defaultAddress}, "host:port of one or more nodes")
	flags.StringVarP(&app.outputFormat, "output", "o", "table", "output format: table or json")
	flags.BoolVar(&app.isHex, "hex", false, "keys and values are hexadecimal, in input and output")
	app.timeout = 30 * time.Second
	flags.Var((*durationFlag)(&app.timeout), "timeout", "time limit of each request, retries included")
	flags.DurationVar(&app.cutoffTimeout, "cutoff-timeout", pb.DefaultCutoffTimeout, "time limit for fixing the default cutoff of a purge")
	flags.StringVar(&app.certsDirectory, "certs-dir", "", "the `directory` of the certificates for mutual TLS (default: no TLS)")
	flags.StringVar(&app.user, "user", security.AdminUser, "use this user's client certificate from --certs-dir")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := app.checkVariables(command); err != nil {
			return err
		}
		if err := applyEnvironment(flags); err != nil {
			return err
		}
		return app.validateGlobalFlags()
	}

	root.AddGroup(&cobra.Group{ID: groupRun, Title: "Run a cluster:"},
		&cobra.Group{ID: groupData, Title: "Read and write:"},
		&cobra.Group{ID: groupOps, Title: "Operate:"})
	debug := &cobra.Command{Use: "debug", Short: "Inspect the files of a stopped node", GroupID: groupOps}
	for _, newCommand := range debugCommands {
		debug.AddCommand(newCommand(app))
	}
	root.AddCommand(debug)
	for _, newCommand := range topLevelCommands {
		root.AddCommand(newCommand(app))
	}
	return root
}

// prepareCommands makes each command call onStart once its command line is parsed, and makes
// each command group refuse an unknown subcommand.
func prepareCommands(parent *cobra.Command, onStart func(*cobra.Command) error) {
	for _, command := range parent.Commands() {
		prepareCommands(command, onStart)
		run := command.RunE
		if run == nil {
			command.Args = cobra.NoArgs
			run = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := onStart(command); err != nil {
				return err
			}
			return run(command, arguments)
		}
	}
}

func (app *app) validateGlobalFlags() error {
	if app.outputFormat != "table" && app.outputFormat != "json" {
		return newInputError("--output is %q, expected table or json", app.outputFormat)
	}
	if app.cutoffTimeout <= 0 || app.cutoffTimeout > pb.MaxCutoffTimeout {
		return newInputError("--cutoff-timeout is %s, expected a positive duration of at most %s", app.cutoffTimeout, pb.MaxCutoffTimeout)
	}
	if app.timeout <= 0 {
		return newInputError("--timeout is %s, expected a positive duration", app.timeout)
	}
	if len(app.endpoints) == 0 {
		return newInputError("--endpoints is empty, expected host:port")
	}
	return normalizeAddresses("--endpoints", app.endpoints)
}

// newRequestContext bounds one request by --timeout.
func (app *app) newRequestContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, app.timeout)
}
