package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/internal/server"
)

// TidemarkCommand runs a command line of tidemark with fault hooks, and returns its exit code.
type TidemarkCommand func(hooks server.Hooks, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int

// Run executes a command line of tidemark-chaos and returns the exit code. Any command but its own
// goes to runTidemark, which is how the harness starts nodes.
func Run(runTidemark TidemarkCommand, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	if len(arguments) > 0 && !strings.HasPrefix(arguments[0], "-") && !slices.Contains([]string{"run", "list", "help"}, arguments[0]) {
		hooks, err := openHooks()
		if err != nil {
			fmt.Fprintln(stderr, "Error:", err)
			return 1
		}
		return runTidemark(hooks, arguments, stdin, stdout, stderr)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{
		Use: "tidemark-chaos", Short: "Test Tidemark's promises on real processes, under load and faults",
		SilenceUsage: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.AddCommand(newRunCommand(), &cobra.Command{Use: "list", Short: "List the scenarios", Args: cobra.NoArgs, RunE: printScenarios})
	if root.ExecuteContext(ctx) != nil {
		return 1
	}
	return 0
}

func printScenarios(command *cobra.Command, _ []string) error {
	writer := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, scenario := range slices.SortedFunc(slices.Values(scenarios), func(left, right Scenario) int { return strings.Compare(left.Name, right.Name) }) {
		fmt.Fprintf(writer, "%s\t%s\n", scenario.Name, scenario.Summary)
	}
	return writer.Flush()
}

func selectScenarios(names []string) (selected []Scenario, err error) {
	for _, name := range names {
		count := len(selected)
		for _, scenario := range scenarios {
			if scenario.Name == name || (name == "all" && !scenario.IsLarge) {
				selected = append(selected, scenario)
			}
		}
		if len(selected) == count {
			return nil, fmt.Errorf("scenario is %q, expected all or a name from 'tidemark-chaos list'", name)
		}
	}
	return selected, nil
}

func newRunCommand() *cobra.Command {
	var options Options
	var outputFormat string
	command := &cobra.Command{
		Use:   "run SCENARIO...",
		Short: "Run scenarios, or all; exit with 0 only if the checker passes and every limit holds",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			if outputFormat != "table" && outputFormat != "json" {
				return fmt.Errorf("--output is %q, expected table or json", outputFormat)
			}
			selected, err := selectScenarios(names)
			if err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			var failedNames []string
			for _, scenario := range selected {
				result, err := RunScenario(command.Context(), scenario, options)
				if result != nil {
					err = errors.Join(err, printResult(command.OutOrStdout(), result, outputFormat), command.Context().Err())
				}
				if err != nil {
					return err
				} else if !result.IsPassed {
					failedNames = append(failedNames, scenario.Name)
				}
			}
			if len(failedNames) > 0 {
				return fmt.Errorf("failed: %s", strings.Join(failedNames, ", "))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "selects the load and the faults")
	flags.StringVarP(&outputFormat, "output", "o", "table", "table, or json for one object per scenario")
	flags.BoolVar(&options.IsShort, "short", false, "use small sizes, and enforce no limit on speed")
	flags.Float64Var(&options.Rate, "rate", 0, "replace the scenario's load, or its measured peak, with this many rows per second")
	flags.Float64Var(&options.LoadShare, "load-share", 0, "run a scenario of node faults at this share of its measured peak, such as 0.7")
	flags.DurationVar(&options.Duration, "duration", 0, "replace the length of a scenario that repeats its faults")
	flags.StringVar(&options.Directory, "dir", "", "where the nodes' data goes (default: the temporary directory)")
	flags.DurationVar(&options.TimelineInterval, "timeline", 0,
		"at this interval, print the latencies in ms, and each node's leaderships, loop utilization, request rate, cores and lag")
	flags.BoolVar(&options.KeepsFiles, "keep", false, "keep the nodes' logs and data after a pass too")
	return command
}

func printResult(output io.Writer, result *Result, format string) error {
	if format == "json" {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, metric := range result.Metrics {
		fmt.Fprintf(writer, "  %s\t%s\t%s\n", metric.Name, humanize.CommafWithDigits(metric.Value, 2), metric.Limit)
	}
	for _, failure := range result.Failures {
		fmt.Fprintln(writer, "  FAILURE:", failure)
	}
	verdict := "PASSED"
	if !result.IsPassed {
		verdict = "FAILED"
	}
	fmt.Fprintf(writer, "%s %s: seed %d, %.0f s, %d violations\n", verdict, result.Scenario, result.Seed, result.Seconds, result.ViolationCount)
	if result.Directory != "" {
		fmt.Fprintln(writer, "The nodes' logs and data are in", result.Directory)
	}
	return writer.Flush()
}
