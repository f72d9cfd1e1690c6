package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/server"
)

func init() {
	registerCommand(groupRun, func(app *app) *cobra.Command {
		command := &cobra.Command{Use: "local", Short: "Run a cluster as processes on this machine"}
		command.AddCommand(newLocalStartCommand(app), newLocalStopCommand(app))
		return command
	})
}

func newLocalStartCommand(app *app) *cobra.Command {
	options := local.Options{IsDetached: true}
	var splits splitFlags
	var config server.Config
	var logLevel slog.Level
	settings := newSettingsFlags(&config, &logLevel)
	command := &cobra.Command{
		Use:   "start --dir DIRECTORY",
		Short: "Start a cluster in the background, or the nodes of it that are down",
		Long: `Start a cluster in the background, and return once it serves.

Run again on the same directory, it starts the nodes that are down, and adds nodes if --nodes has
grown. A cluster of one node admits no other. Settings are remembered;
a changed one applies to each node at its next start.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.SplitKeys, err = splits.getKeys(app); err != nil {
				return err
			}
			if _, err := app.loadNodeCredentials(false); err != nil {
				return err
			}
			options.CertsDirectory = app.certsDirectory
			stored, err := loadLocalCluster(options.Directory)
			if errors.Is(err, fs.ErrNotExist) {
				err = nil
			} else if err == nil {
				// The flags' defaults must not contradict the stored cluster.
				if !command.Flags().Changed("nodes") {
					options.NodeCount = len(stored.Nodes)
				}
				if !command.Flags().Changed("base-port") {
					options.BasePort = 0
				}
				err = applyStoredSettings(settings, stored.GetSettings())
			}
			if config.SplitKeys = options.SplitKeys; err == nil {
				err = config.ValidateSettings()
			}
			if err != nil {
				return newInputError("%w", err)
			}
			if options.NodeCount < 1 || options.NodeCount > local.MaxNodeCount {
				return newInputError("--nodes is %d, expected 1 to %d", options.NodeCount, local.MaxNodeCount)
			}
			settings.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					options.Settings = append(options.Settings, formatSetting(flag))
				}
			})
			timeout := app.timeout
			if !command.Flags().Changed("timeout") {
				timeout = 2*time.Minute + time.Duration(options.NodeCount)*time.Second
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			cluster, err := local.Start(ctx, options)
			if err != nil {
				return err
			}
			return app.printLocalNodes(cluster, true)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "the `directory` for the nodes' data and logs (required)")
	flags.IntVar(&options.NodeCount, "nodes", local.DefaultNodeCount, "the number of nodes")
	flags.IntVar(&options.ReplicationFactor, "replicas", 0,
		"the replication factor of a new cluster: 1, 3 or 5 (default: the highest that --nodes permits)")
	flags.BoolVar(&options.ConfirmsReplicas, "confirm-replicas", false,
		"confirm once that a cluster of an earlier release keeps fewer than five voters")
	flags.IntVar(&options.BasePort, "base-port", defaultPort, "the port of the first node, which the others follow; 0 picks free ports")
	flags.IntVar(&options.ZoneCount, "zones", 0, "spread the nodes of a new cluster over this many zones")
	flags.Var((*sizeFlag)(&options.MemoryBytes), "memory", "the memory that the nodes share (default: half of the machine's)")
	splits.addTo(flags)
	flags.AddFlagSet(settings)
	return command
}

// applyStoredSettings sets the flags that the command line did not, so that both are validated together.
func applyStoredSettings(flags *pflag.FlagSet, settings []string) error {
	for _, setting := range settings {
		name, value, _ := strings.Cut(strings.TrimPrefix(setting, "--"), "=")
		if flag := flags.Lookup(name); flag != nil && !flag.Changed {
			if err := flag.Value.Set(value); err != nil {
				return fmt.Errorf("stored setting %s: %w", setting, err)
			}
		}
	}
	return nil
}

func loadLocalCluster(directory string) (*local.Cluster, error) {
	if directory == "" {
		return nil, newInputError("--dir is required")
	}
	cluster, err := local.Load(local.Options{Directory: directory})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newInputError("--dir %s holds no local cluster: %w", directory, err)
	}
	return cluster, err
}

func newLocalStopCommand(app *app) *cobra.Command {
	var directory string
	var nodeID uint32
	var isKill bool
	command := &cobra.Command{
		Use:   "stop --dir DIRECTORY",
		Short: "Stop a local cluster, or one of its nodes; the data stays",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := loadLocalCluster(directory)
			if err != nil {
				return err
			}
			var target interface {
				Kill() error
				Stop(context.Context) error
			} = cluster
			if command.Flags().Changed("node") {
				node := cluster.FindNode(identity.NodeID(nodeID))
				if node == nil || nodeID == 0 {
					return newInputError("--node is %d, but the cluster in %s has no node with that ID", nodeID, directory)
				}
				target = node
			}
			ctx, cancel := app.newRequestContext(command.Context())
			defer cancel()
			if isKill {
				err = target.Kill()
			} else {
				err = target.Stop(ctx)
			}
			if err != nil {
				return err
			}
			return app.printLocalNodes(cluster, false)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the cluster's `directory` (required)")
	command.Flags().Uint32Var(&nodeID, "node", 0, "stop only the node with this `ID`")
	command.Flags().BoolVar(&isKill, "kill", false, "use SIGKILL, as in a crash")
	return command
}

func (app *app) printLocalNodes(cluster *local.Cluster, printsUsage bool) error {
	type nodeRecord struct {
		ID            identity.NodeID `json:"id"`
		Address       string          `json:"address"`
		ProcessID     int             `json:"pid"`
		DataDirectory string          `json:"data_dir"`
		Zone          string          `json:"zone"`
	}
	records := make([]nodeRecord, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		processID, err := node.GetProcessID()
		if err != nil {
			return err
		}
		records[index] = nodeRecord{node.ID, node.Address, processID, node.DataDirectory, node.Zone}
	}
	return app.printResult(map[string]any{"nodes": records}, func(writer io.Writer) {
		printRow(writer, "NODE", "ADDRESS", "PID", "DATA DIRECTORY")
		for _, record := range records {
			var process any = record.ProcessID
			if record.ProcessID == 0 {
				process = "stopped"
			}
			printRow(writer, record.ID, record.Address, process, record.DataDirectory)
		}
		if printsUsage {
			endpoints := cluster.GetEndpoints()[:min(len(records), local.DefaultNodeCount)]
			fmt.Fprintf(writer, "\nConsole: %s\nFor other commands: export TIDEMARK_ENDPOINTS=%s\n", cluster.Nodes[0].GetURL(), strings.Join(endpoints, ","))
		}
	})
}
