package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const variablePrefix = "TIDEMARK_"

func getVariableName(flag *pflag.Flag) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

// checkVariables reports the variables that no command reads. That is a warning only if the command is harmless
// and has no such flag, since TIDEMARK_DRYRUN must not run a purge.
func (app *app) checkVariables(command *cobra.Command) error {
	isKnown := map[string]bool{}
	for _, flags := range []*pflag.FlagSet{command.Root().PersistentFlags(), newStartCommand(app).Flags()} {
		flags.VisitAll(func(flag *pflag.Flag) { isKnown[getVariableName(flag)] = true })
	}
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, variablePrefix) && !isKnown[name] && !serviceVariable.MatchString(name) {
			flagName := strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(name, variablePrefix), "_", "-"))
			if command.Flags().Lookup(flagName) != nil {
				return newInputError("the environment variable %s is not read; unset it, and pass --%s instead", name, flagName)
			}
			if !isHarmless(command) {
				return newInputError("the environment variable %s names no global flag and no flag of 'start'; correct or unset it", name)
			}
			fmt.Fprintf(app.stderr, "Warning: the environment variable %s is ignored: it names no global flag and no flag of 'start'.\n", name)
		}
	}
	return nil
}

// applyEnvironment sets each flag that is still unset from its variable: --data-dir from
// TIDEMARK_DATA_DIR. An empty variable counts as unset.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := getVariableName(flag)
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, newInputError("environment variable %s: %w", variable, err))
			}
		}
	})
	return errors.Join(failures...)
}

// applyConfigFile sets each flag that is still unset from a YAML mapping of flag names to values.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return newInputError("--config: %w", err)
	}
	var settings, extraDocument map[string]yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&settings); err != nil && !errors.Is(err, io.EOF) {
		return newInputError("%s: %w", path, err)
	}
	if err := decoder.Decode(&extraDocument); len(extraDocument) > 0 || (err != nil && !errors.Is(err, io.EOF)) {
		return newInputError("%s: expected one YAML document", path)
	}
	var failures []error
	for name, node := range settings {
		if err := applySetting(flags, name, &node); err != nil {
			failures = append(failures, newInputError("%s: line %d: %s: %w", path, node.Line, name, err))
		}
	}
	return errors.Join(failures...)
}

func applySetting(flags *pflag.FlagSet, name string, node *yaml.Node) error {
	flag := flags.Lookup(name)
	if flag == nil || name == "config" || name == "help" {
		return errors.New("unknown key; the keys are the flags of 'tidemark start', such as data-dir")
	}
	if flag.Changed {
		return nil
	}
	if list, isList := flag.Value.(pflag.SliceValue); isList && node.Kind == yaml.SequenceNode {
		var values []string
		if err := node.Decode(&values); err != nil {
			return err
		}
		return list.Replace(values)
	}
	var value *string
	if err := node.Decode(&value); err != nil || value == nil {
		return errors.New("expected one value")
	}
	return flags.Set(name, *value)
}
