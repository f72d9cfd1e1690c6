package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func listCommands(parent *cobra.Command) (commands []*cobra.Command) {
	for _, command := range parent.Commands() {
		commands = append(commands, listCommands(command)...)
		if command.RunE != nil {
			commands = append(commands, command)
		}
	}
	return commands
}

func TestEveryChangingCommandRefusesAmbiguousFlags(t *testing.T) {
	var checkedPaths []string
	for _, command := range listCommands(newRootCommand(&app{})) {
		if isHarmless(command) {
			continue
		}
		checkedPaths = append(checkedPaths, command.CommandPath())
		require.NoError(t, command.ParseFlags(nil))
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			name := "--" + flag.Name
			if _, isList := flag.Value.(pflag.SliceValue); !isList {
				require.ErrorContains(t, checkArguments(command, []string{name + "=1", name + "=0"}), "given twice")
			}
			if flag.NoOptDefVal == "" {
				require.ErrorContains(t, checkArguments(command, []string{name, "--hex"}), "has no value")
				require.ErrorContains(t, checkArguments(command, []string{name, "-o", "json"}), "has no value")
				require.NoError(t, checkArguments(command, []string{name + "=--hex", "--", name, "--hex"}))
				require.NoError(t, checkArguments(command, []string{name, "-5", name, "-5"}))
			}
		})
	}
	require.Subset(t, checkedPaths, []string{
		"tidemark delete-range", "tidemark batch", "tidemark import", "tidemark recover", "tidemark hold release", "tidemark purge settings",
	})
}

// Nothing listens at the endpoint, so a command that began would exit with another code.
func TestAmbiguousPurgeDoesNotBegin(t *testing.T) {
	runner := commandRunner{t, []string{"--endpoints", "127.0.0.1:0", "--timeout", "1s"}}
	purge := []string{"delete-range", "--prefix", "acme/", "--yes"}
	for flags, expected := range map[string]string{
		"--written-before 90d --written-before 1s": "given twice",
		"--name --dry-run":                         "--name has no value",
		"--name --written-before=90d":              "--name has no value",
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, slices.Concat(purge, strings.Fields(flags))...).stderr, expected)
	}
	for _, name := range []string{"SERVICE_HOST", "SERVICE_PORT_TIDEMARK", "PORT", "PORT_7420_TCP_ADDR", "HEADLESS_SERVICE_PORT"} {
		t.Setenv(variablePrefix+name, "1")
	}
	require.NotContains(t, runner.runWithInput("", purge...).stderr, variablePrefix)
	t.Setenv("TIDEMARK_DRYRUN", "1")
	require.Contains(t, runner.requireExit(exitInvalidInput, purge...).stderr, "TIDEMARK_DRYRUN")
}

func TestTimeoutAcceptsDays(t *testing.T) {
	commandRunner{t: t}.requireExit(exitSuccess, "version", "--timeout", "1d")
}

// benchmarks/measure appends its user's flags to those of an operating point.
func TestWorkloadFlagsMayBeOverridden(t *testing.T) {
	command, _, err := newRootCommand(&app{}).Find([]string{"workload", "run"})
	require.NoError(t, err)
	require.NoError(t, checkArguments(command, []string{"--rate=1", "--rate=2"}))
}
