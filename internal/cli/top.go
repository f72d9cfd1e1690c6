package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

func init() { registerCommand(groupOps, newTopCommand) }

func newTopCommand(app *app) *cobra.Command {
	options, separator := client.SampleOptions{Duration: 2 * time.Second}, ""
	command := &cobra.Command{
		Use: "top", Short: "Name the busiest tenants and channels", Args: cobra.NoArgs,
		Long: "Sample the requests of all nodes, and group them by the first tuple elements or segments of their keys.",
		RunE: func(command *cobra.Command, _ []string) error {
			if len(separator) != 1 || options.Duration == 0 || options.MaxDepth == 0 || options.Limit == 0 {
				return newInputError("--separator must be one byte, and --duration, --depth and --limit must be positive")
			}
			options.Separator = []byte(separator)
			return app.printBusiestPrefixes(command.Context(), options)
		},
	}
	set := command.Flags()
	set.Var((*durationFlag)(&options.Duration), "duration", "how long to sample, from 100ms to 3s")
	set.Uint32Var(&options.MaxDepth, "depth", 2, "the most elements or segments of a prefix, up to 4")
	set.Uint32Var(&options.Limit, "limit", 10, "the most prefixes of each depth, up to 100")
	set.StringVar(&separator, "separator", "/", "the byte that ends each segment of a key that is no tuple")
	return command
}

// prefixRecord is the JSON form of a pb.PrefixLoad.
type prefixRecord struct {
	Prefix          string  `json:"prefix"`
	PrefixHex       string  `json:"prefix_hex,omitempty"`
	Depth           uint32  `json:"depth"`
	ReadRate        float64 `json:"reads_per_second"`
	WriteRate       float64 `json:"writes_per_second"`
	WrittenByteRate float64 `json:"written_bytes_per_second"`
}

func (app *app) printBusiestPrefixes(ctx context.Context, options client.SampleOptions) error {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	response, err := cluster.ListBusiestPrefixes(ctx, options)
	if err != nil {
		return err
	}
	loads := append([]*pb.PrefixLoad{response.Total}, response.Prefixes...)
	var records []prefixRecord
	for _, load := range loads {
		text, hexText := app.encodeData(load.Prefix)
		records = append(records, prefixRecord{text, hexText, load.Depth, load.ReadRate, load.WriteRate, load.WrittenByteRate})
	}
	if len(response.MissingNodeIds) > 0 {
		app.printProgress("The load of nodes %v is missing, because they did not answer.", response.MissingNodeIds)
	}
	result := map[string]any{"total": records[0], "prefixes": records[1:], "missing_node_ids": append([]uint32{}, response.MissingNodeIds...)}
	return app.printResult(result, func(writer io.Writer) {
		printRow(writer, "DEPTH", "PREFIX", "READS/S", "WRITES/S", "WRITTEN/S")
		for _, load := range loads {
			name := app.describeKey(load.Prefix)
			if load.Depth == 0 {
				name = "(all keys)"
			} else if len(load.Prefix) == 0 {
				name = "(no separator)"
			}
			printRow(writer, fmt.Sprint(load.Depth), name, fmt.Sprintf("%.0f", load.ReadRate), fmt.Sprintf("%.0f", load.WriteRate),
				formatByteCount(uint64(load.WrittenByteRate)))
		}
	})
}
