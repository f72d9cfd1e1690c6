package main

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/workload"
)

func TestEveryPointAndShapeIsValidTraffic(t *testing.T) {
	for pointName := range points {
		options, err := parseOptions([]string{pointName, "--shapes=all", "--", "--page-rows=7"})
		require.NoError(t, err)
		require.Len(t, options.shapeNames, len(shapes))
		for _, shapeName := range options.shapeNames {
			config, flags := workload.NewConfig(), pflag.NewFlagSet("", pflag.ContinueOnError)
			config.AddTrafficFlags(flags)
			flags.DurationVar(&config.Retention, "retention", config.Retention, "")
			require.NoError(t, flags.Parse((&run{options: options, shapeName: shapeName}).getTrafficFlags(1)))
			require.NoError(t, config.Validate())
			require.Equal(t, 7, config.PageRowCount)
		}
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for arguments, expected := range map[string]string{
		"":                                   "usage",
		"fast":                               "usage",
		"peak --shapes=round":                `--shapes has "round"`,
		"peak --rounds=0":                    "--rounds has a count of 0",
		"peak --generator-count=2":           "--generator-count is 2",
		"light --tls --servers=postgres":     "--servers has postgres",
		"light --machines=a":                 `--machines has "a"`,
		"light --machines=a:1":               "--nodes is 5",
		"light --time-table --endpoints=a:1": "--time-table supports",
		"light --faults=flood":               `--faults has "flood"`,
		"light --faults=zone":                "--faults needs --machines",
		"light --step=--seed=2":              "--step and --backup-url need --machines",
		"aged --node-memory-mib=0":           "--node-memory-mib is 0",
	} {
		_, err := parseOptions(strings.Fields(arguments))
		require.ErrorContains(t, err, expected)
	}
}

func TestStepOverridesTheFlagsOfTheCommand(t *testing.T) {
	arguments := []string{
		"light", "--machines=a:1,b:1,c:1,d:1,e:1,f:1", "--rate-per-node=10",
		"--step=--faults=zone", "--step=--rate-per-node=20 -- --page-rows=5", "--", "--page-rows=7",
	}
	options, err := parseOptions(arguments)
	require.NoError(t, err)
	first, second := options.steps[0], options.steps[1]
	require.Equal(t, []int{10, 20}, []int{first.ratePerNode, second.ratePerNode})
	require.Equal(t, faultLead+faults["zone"].duration, first.duration)
	require.Empty(t, second.faultNames)
	require.Equal(t, []string{"--page-rows=7", "--page-rows=5"}, second.extraWorkloadFlags)

	arguments[3] = "--step=--faults=upgrade"
	_, err = parseOptions(arguments)
	require.ErrorContains(t, err, "needs --upgrade-to")
}

func TestUpgradeRestartsEachNodeOnceAndOneZoneAtATime(t *testing.T) {
	restartCounts := map[int]int{}
	for _, step := range faults["upgrade"].steps[:2*zoneCount] {
		zones := map[int]bool{}
		for machineIndex := range 120 {
			if step.isTarget(machineIndex) {
				restartCounts[machineIndex]++
				zones[machineIndex%zoneCount] = true
			}
		}
		require.Len(t, zones, 1)
	}
	for machineIndex := range 120 {
		require.Equal(t, 1, restartCounts[machineIndex])
	}
}

func TestSummaryComparesMedians(t *testing.T) {
	var results []result
	for shapeName, rates := range map[string][2][]float64{"a": {{90, 20, 10}, {10, 10, 10}}, "b": {{80, 80, 80}, {50, 1, 10}}} {
		for serverIndex := range rates {
			for _, rate := range rates[serverIndex] {
				measurement := workload.Measurement{RowsPerCoreSecond: rate, CallsPerSecond: float64(1 + serverIndex)}
				results = append(results, result{shapeName, serverIndex, &workload.Report{Measurement: measurement}})
			}
		}
	}
	var output strings.Builder
	printSummary(&output, &options{servers: []string{"new", "old"}, shapeNames: []string{"a", "b"}}, results)
	require.Contains(t, output.String(), "median b old: 10 rows/s/core (1 to 50), 2 calls/s; the first server has 8.00 and 0.50 times these\n")
	require.Contains(t, output.String(), "geometric mean: new has 4.00 times the rows/s/core of old\n")
}
