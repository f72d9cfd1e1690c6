// Command tidemark-chaos tests Tidemark's promises on real processes, under load and faults.
package main

import (
	"os"

	"github.com/wilvane/tidemark/internal/chaos"
	"github.com/wilvane/tidemark/internal/cli"
)

func main() {
	os.Exit(chaos.Run(cli.RunWithHooks, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
