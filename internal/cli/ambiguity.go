package cli

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// harmlessCommands change no user's row, setting or node of a cluster. Every other command refuses an ambiguous
// command line or environment. An entry also covers its subcommands.
var harmlessCommands = []string{
	"cert list", "completion", "count", "debug", "demo", "get", "help", "hold list", "local", "node list", "purge list", "purge status",
	"purge wait", "role list", "role wait", "scan", "seal list", "shard list", "start", "status", "upgrade status", "usage", "verify",
	"version", "workload",
}

// serviceVariable matches the variables that Kubernetes defines for a Service.
var serviceVariable = regexp.MustCompile(`_(SERVICE_HOST|SERVICE_PORT(_\w+)?|PORT(_\d+_(TCP|UDP|SCTP)(_\w+)?)?)$`)

func isHarmless(command *cobra.Command) bool {
	_, path, _ := strings.Cut(command.CommandPath(), " ")
	return slices.ContainsFunc(harmlessCommands, func(name string) bool { return strings.HasPrefix(path+" ", name+" ") })
}

// checkArguments refuses a flag that has two values, and one whose value is the next flag, as after an
// unset shell variable. command has parsed arguments without an error.
func checkArguments(command *cobra.Command, arguments []string) error {
	if isHarmless(command) {
		return nil
	}
	flags, values := command.Flags(), map[string]string{}
	for index := 0; index < len(arguments) && arguments[index] != "--"; index++ {
		flag, value, hasValue := lookupFlag(flags, arguments[index])
		if flag == nil {
			continue
		}
		if !hasValue && flag.NoOptDefVal != "" {
			value = flag.NoOptDefVal
		} else if !hasValue {
			index++
			value = arguments[index]
			if next, _, _ := lookupFlag(flags, value); strings.HasPrefix(value, "--") || next != nil && len(value) == 2 {
				return newInputError("--%s has no value before %.80q; if that is its value, write --%[1]s=VALUE", flag.Name, value)
			}
		}
		_, isList := flag.Value.(pflag.SliceValue)
		if earlier, isRepeated := values[flag.Name]; isRepeated && !isList && earlier != value {
			return newInputError("--%s is given twice, as %.80q and %.80q", flag.Name, earlier, value)
		}
		values[flag.Name] = value
	}
	return nil
}

// lookupFlag returns the flag that argument names, or nil, and the value that argument includes.
func lookupFlag(flags *pflag.FlagSet, argument string) (flag *pflag.Flag, value string, hasValue bool) {
	if name, isLong := strings.CutPrefix(argument, "--"); isLong {
		name, value, hasValue = strings.Cut(name, "=")
		return flags.Lookup(name), value, hasValue
	}
	if len(argument) < 2 || argument[0] != '-' {
		return nil, "", false
	}
	return flags.ShorthandLookup(argument[1:2]), strings.TrimPrefix(argument[2:], "="), len(argument) > 2
}
