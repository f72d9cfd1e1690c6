// Command tidemark runs a node, and is the client and the administration tool of a cluster.
package main

import (
	"os"

	"github.com/wilvane/tidemark/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
