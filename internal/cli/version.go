package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/internal/version"
)

func init() { registerCommand("", newVersionCommand) }

func newVersionCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": version.GetVersion(), "go_version": runtime.Version(), "platform": platform}
			return app.printResult(result, func(writer io.Writer) {
				fmt.Fprintf(writer, "tidemark %s (%s, %s)\n", version.GetVersion(), runtime.Version(), platform)
			})
		},
	}
}
