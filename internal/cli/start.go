package cli

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wilvane/tidemark/internal/backup"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/server"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/zone"
)

func init() { registerCommand(groupRun, newStartCommand) }

// newSettingsFlags returns the flags that "start" and "local start" share, bound to config.
func newSettingsFlags(config *server.Config, logLevel *slog.Level) *pflag.FlagSet {
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	addDuration := func(target *time.Duration, name string, defaultValue time.Duration, usage string) {
		*target = defaultValue
		flags.Var((*durationFlag)(target), name, usage)
	}
	addDuration(&config.History, "history", 4*time.Hour, "how far back reads at a timestamp can go")
	addDuration(&config.ErasureDeadline, "erasure-deadline", 24*time.Hour, "deleted data leaves every disk within this time")
	addDuration(&config.MaxClockOffset, "max-clock-offset", 500*time.Millisecond, "a node whose clock is further from its peers' does not lead")
	addDuration(&config.SlowRequestThreshold, "slow-request-threshold", 250*time.Millisecond, "log the stages of requests that take this long; 0 logs none")
	addDuration(&config.CycleInterval, "cycle-interval", 2*time.Millisecond, "scales how long a loaded node batches work to save CPU; 0 gives the lowest latency")
	addDuration(&config.Tuning.RepairDelay, "repair-delay", directory.DefaultRepairDelay, "rebuild an unreachable node's replicas elsewhere after this time")
	config.BackupBytesPerSecond = backup.DefaultBytesPerSecond
	flags.Var((*sizeFlag)(&config.BackupBytesPerSecond), "backup-rate", "the most that this node reads per second for the bases of backups")
	flags.Var(new(keyFileFlag), "backup-keys", "a file of keys, one per line, of which the first encrypts a new backup repository")
	config.SnapshotBytesPerSecond = store.DefaultSnapshotBytesPerSecond
	flags.Var((*sizeFlag)(&config.SnapshotBytesPerSecond), "snapshot-rate", "the most that this node sends per second to rebuild or move replicas")
	flags.Var((*sizeFlag)(&config.SplitBytes), "split-size", "split a shard above this size (default: 7 GiB, or down to 1.5 GiB on small disks)")
	flags.BoolVar(&config.Tuning.DisableBalancing, "disable-balancing", false, "do not split, move or transfer shards only to balance load")
	flags.Uint32Var(&config.Tuning.MaxVersion, "max-version", 0, "support cluster versions only up to this one, to test upgrades")
	_ = flags.MarkHidden("max-version")
	flags.BoolVar(&config.Tuning.DisableMerges, "disable-merges", false, "merge no shards without a command, to test a fixed layout")
	_ = flags.MarkHidden("disable-merges")
	flags.TextVar(logLevel, "log-level", slog.LevelInfo, "the lowest `level` that is logged: debug, info, warn or error")
	return flags
}

// splitFlags give the shard boundaries of a new cluster.
type splitFlags struct {
	keys []string
	path string
}

func (flags *splitFlags) addTo(set *pflag.FlagSet) {
	set.StringSliceVar(&flags.keys, "split-keys", nil, "the shard boundaries of a new cluster (default: one shard, which splits as it grows)")
	set.StringVar(&flags.path, "split-keys-file", "", "a `file` of further boundaries, one per line, in hexadecimal")
}

func (flags *splitFlags) getKeys(app *app) (keys [][]byte, err error) {
	for _, text := range flags.keys {
		key, err := app.parseData("--split-keys", text)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	if flags.path != "" {
		input, err := app.openInput(flags.path)
		if err != nil {
			return nil, err
		}
		err = rowfile.ReadLines(input, func(line []byte) error {
			key, err := hex.AppendDecode(nil, bytes.TrimSpace(line))
			keys = append(keys, key)
			return err
		})
		if err != nil {
			return nil, newInputError("%s: %w", flags.path, err)
		}
	}
	return keys, nil
}

func newStartCommand(app *app) *cobra.Command {
	var config server.Config
	var splits splitFlags
	var configPath, machine, logFormat string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "start",
		Short: "Run one node",
		Long: `Run one node, until SIGTERM or SIGINT.

Give every node the same --join: the addresses of the cluster's first five nodes. A node never creates
a cluster by itself: run "tidemark init" once all five run. Every other node joins that cluster.
A smaller cluster lists all its nodes, and needs "tidemark init --replicas 3" or "--replicas 1".

Each flag can also be an environment variable (TIDEMARK_DATA_DIR) or a key of the --config file
(data-dir). A flag overrides the environment, which overrides the file.`,
		Args: cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error {
			if err := applyEnvironment(command.Flags()); err != nil || configPath == "" {
				return err
			}
			return applyConfigFile(command.Flags(), configPath)
		},
		RunE: func(command *cobra.Command, _ []string) (err error) {
			// A node outlives its terminal and the reader of its log.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			log := newLogWriter()
			if config.Logger, err = newLogger(log, logFormat, logLevel); err != nil {
				return err
			}
			go log.copyRecords(app.stderr, func(recordCount int) {
				config.Logger.Warn("dropped log records while standard error was blocked", "record_count", recordCount)
			})
			defer func() {
				if !log.close() {
					app.stderr = io.Discard // The final error message would block the exit.
				}
			}()
			if config.SplitKeys, err = splits.getKeys(app); err != nil {
				return err
			}
			if err := completeAddresses(&config); err != nil {
				return err
			}
			if strings.Contains(machine, "/") || machine != "" && zone.GetMachine(config.Zone) != "" {
				return newInputError("--machine is %q and --zone is %q, expected one machine name without a slash", machine, config.Zone)
			}
			config.Zone = zone.AppendMachine(config.Zone, machine)
			if config.DataDirectory == "" {
				return newInputError("--data-dir is required")
			}
			if !command.Flags().Changed("memory") {
				if config.MemoryBytes, err = local.GetDefaultMemoryBytes(); err != nil {
					return err
				}
			}
			if err := config.Validate(); err != nil {
				return newInputError("%w", err)
			}
			if config.Credentials, err = app.loadNodeCredentials(config.IsInsecure); err != nil {
				return err
			}
			if config.BackupKeys, err = openKeyring(command.Flag("backup-keys").Value.String(), config.Logger); err != nil {
				return err
			}
			config.Hooks = app.hooks
			return server.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "a YAML `file` of flag names and values")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "the `directory` of the node's files (required)")
	flags.StringVar(&config.ListenAddress, "listen", defaultAddress, "the `host:port` for clients, peers and HTTP")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "the `host:port` at which others reach this node (default: --listen)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "the addresses of the cluster's first five nodes (required for a new node)")
	flags.StringVar(&config.Zone, "zone", "", "the node's failure domains, the outermost first, such as eu-west/a")
	flags.StringVar(&machine, "machine", "", "the `name` of the node's machine, if that runs several nodes")
	flags.Var((*sizeFlag)(&config.MemoryBytes), "memory", "the node's memory budget (default: half of the machine's or container's)")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "permit a non-loopback --listen address without TLS")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	splits.addTo(flags)
	flags.AddFlagSet(newSettingsFlags(&config, &logLevel))
	return command
}

func completeAddresses(config *server.Config) error {
	config.ListenAddress = strings.TrimSpace(config.ListenAddress)
	config.AdvertiseAddress = cmp.Or(strings.TrimSpace(config.AdvertiseAddress), config.ListenAddress)
	if err := normalizeAddresses("--listen", []string{config.ListenAddress}); err != nil {
		return err
	}
	if err := normalizeAddresses("--advertise", []string{config.AdvertiseAddress}); err != nil {
		return err
	}
	err := normalizeAddresses("--join", config.JoinAddresses)
	slices.Sort(config.JoinAddresses)
	config.JoinAddresses = slices.Compact(config.JoinAddresses)
	return err
}

func newLogger(writer io.Writer, format string, level slog.Level) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(writer, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(writer, options)), nil
	}
	return nil, newInputError("--log-format is %q, expected text or json", format)
}

// formatSetting returns a flag as one argument, without rounding its value.
func formatSetting(flag *pflag.Flag) string {
	if size, isSize := flag.Value.(*sizeFlag); isSize {
		return fmt.Sprintf("--%s=%d", flag.Name, *size)
	}
	return "--" + flag.Name + "=" + flag.Value.String()
}
