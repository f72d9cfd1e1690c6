// Command replay lets one release check another. Later releases run this one, so its arguments and outputs must not change.
//
//	replay max-version            prints the highest cluster version of this release
//	replay fields VERSION         prints the stored protobuf fields and enum values of a cluster version
//	replay record VERSION SEED    prints the logs of a simulation at a cluster version
//	replay digest                 applies the logs on standard input, and prints the state after each entry
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/wilvane/tidemark/internal/version"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("expected a command: max-version, fields, record or digest")
	}
	if err := runCommand(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(name string, arguments []string) (err error) {
	numbers := make([]uint64, len(arguments))
	for index, argument := range arguments {
		numbers[index], err = strconv.ParseUint(argument, 10, 32)
		if err != nil {
			return err
		}
	}
	switch {
	case name == "max-version" && len(numbers) == 0:
		_, err = fmt.Println(version.LatestClusterVersion)
		return err
	case name == "fields" && len(numbers) == 1:
		printStoredFields(os.Stdout, uint32(numbers[0]))
		return nil
	case name == "record" && len(numbers) == 2:
		return recordLogs(os.Stdout, uint32(numbers[0]), numbers[1])
	case name == "digest" && len(numbers) == 0:
		return printDigests(os.Stdout, os.Stdin)
	}
	return fmt.Errorf("unknown command %q with %d arguments", name, len(arguments))
}
