package workload

import (
	"bytes"
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/virtualtime"
	"github.com/wilvane/tidemark/tuple"
)

func newTestGenerator(config Config) *generator {
	return newGenerator(&config, newPopulation(config), time.Unix(1_800_000_000, 0), 0, 1)
}

func TestMessagingProfileMatchesItsDefinition(t *testing.T) {
	config := NewConfig()
	config.RowsPerRangeDelete = 100
	generator := newTestGenerator(config)
	require.InEpsilon(t, 8*60_000, len(generator.population.channels), 0.01)

	var counts [operationCount]float64
	var rowCount, crossShardCount, messageBytes, tieCount float64
	var messages []byte
	channelCounts, purgeCounts := map[*channel]float64{}, map[int]float64{}
	for range 1_000_000 {
		request := generator.generateRequest()
		counts[request.operation]++
		rowCount += float64(request.rowCount)
		switch write := request.write; request.operation {
		case operationMessage:
			channelCounts[request.channel]++
			request.channel.lastCommit.Store(1)
			messageBytes += float64(len(write.Mutations[0].Value))
			if len(messages) < 32<<10 {
				messages = append(messages, write.Mutations[0].Value...)
			}
			crossShardCount += float64(len(write.Mutations) - 2)
			if len(write.Mutations[1].Value) != 24 {
				t.Fatalf("index value has %d bytes", len(write.Mutations[1].Value))
			}
		case operationRangeDelete:
			elements, err := tuple.Unpack(write.RangeDeletes[0].Start)
			require.NoError(t, err)
			if !write.WrittenBefore.IsZero() {
				elements = nil
			}
			purgeCounts[len(elements)]++
			tieCount += float64(write.Cutoff)
		default:
		}
	}
	messageCount, purgeCount := counts[operationMessage], counts[operationRangeDelete]
	for name, ratio := range map[string]struct{ expected, actual, tolerance float64 }{
		"edits":            {0.07, counts[operationEdit] / messageCount, 0.03},
		"deletes":          {0.04, counts[operationDelete] / messageCount, 0.03},
		"reads":            {1, counts[operationRead] / messageCount, 0.01},
		"rows per purge":   {100, rowCount / purgeCount, 0.04},
		"cross-shard rows": {0.01, crossShardCount / messageCount, 0.06},
		"message bytes":    {200, messageBytes / messageCount, 0.01},
		"compression":      {2, float64(len(messages)) / float64(len(snappy.Encode(nil, messages))), 0.15},
		"hottest channel":  {0.005, channelCounts[&generator.population.hottest.channels[0]] / messageCount, 0.1},
		"expiries":         {0.60, purgeCounts[0] / purgeCount, 0.03},
		"offboardings":     {0.01, purgeCounts[1] / purgeCount, 0.3},
		"channel purges":   {0.14, purgeCounts[2] / purgeCount, 0.1},
		"trims":            {0.25, purgeCounts[3] / purgeCount, 0.1},
		"ties":             {0.2, tieCount / (purgeCount - purgeCounts[0]), 0.3},
	} {
		require.InEpsilon(t, ratio.expected, ratio.actual, ratio.tolerance, name)
	}
}

func TestSeedDeterminesTheRequests(t *testing.T) {
	listKeys := func(seed uint64) (keys []string) {
		config := NewConfig()
		config.TenantCount, config.Seed, config.Profile = 100, seed, ProfileIngest
		generator := newTestGenerator(config)
		for range 1000 {
			request := generator.generateRequest()
			require.NotEqual(t, operationRead, request.operation)
			for _, mutation := range request.write.Mutations {
				keys = append(keys, string(mutation.Key)+string(mutation.Value))
			}
		}
		return keys
	}
	require.Equal(t, listKeys(7), listKeys(7))
	require.NotEqual(t, listKeys(7), listKeys(8))
}

func TestGeneratorsUseDisjointTenants(t *testing.T) {
	config := NewConfig()
	config.TenantCount, config.GeneratorCount, config.CrossShardShare = 300, 3, 0.5
	owners := map[int]int{}
	for config.GeneratorIndex = range config.GeneratorCount {
		generator := newTestGenerator(config)
		for range 50_000 {
			for _, mutation := range generator.generateRequest().write.Mutations {
				number, _ := parseTenantNumber(string(mutation.Key))
				if owner, found := owners[number]; found && owner != config.GeneratorIndex {
					t.Fatalf("generators %d and %d write tenant %d", owner, config.GeneratorIndex, number)
				}
				owners[number] = config.GeneratorIndex
			}
		}
	}
	require.Len(t, owners, config.TenantCount)
}

func TestSplitKeysDivideTheHottestTenant(t *testing.T) {
	config := NewConfig()
	for _, config.TenantCount = range []int{1, 200, 6000} {
		hottest := newPopulation(config).hottest.key
		for _, shardCount := range []int{2, 6, 75} {
			keys := GetSplitKeys(config, shardCount)
			require.Len(t, keys, min(shardCount, 8*config.TenantCount)-1)
			require.True(t, slices.IsSortedFunc(keys, bytes.Compare))
			require.True(t, slices.ContainsFunc(keys, func(key []byte) bool { return bytes.HasPrefix(key, hottest) }))
		}
	}
}

func TestValidateNamesEachParameter(t *testing.T) {
	config := NewConfig()
	require.NoError(t, config.Validate())
	config.Profile, config.Rate, config.GeneratorIndex = "chat", math.NaN(), 1
	require.EqualError(t, config.Validate(), "profile is \"chat\", expected messaging or ingest\n"+
		"rate is NaN, expected 0 to 100000000\ngenerator index is 1, expected 0 to 0")
}

// runUntil applies load until isDone holds for the checker's results, then reads every row back.
func runUntil(t *testing.T, database Database, config Config, isDone func(Check) bool) Check {
	runner, err := NewRunner(t.Context(), database, config)
	require.NoError(t, err)
	defer runner.Close()
	runner.StartLoad()
	require.Eventually(t, func() bool { return isDone(runner.GetCheck()) }, time.Minute, 10*time.Millisecond)
	runner.StopLoad()
	_, err = runner.VerifyRows(t.Context(), VerifyOptions{})
	require.NoError(t, err)
	return runner.Close()
}

func newTestConfig() Config {
	config := NewConfig()
	config.TenantCount, config.Rate, config.RowsPerRangeDelete, config.Retention = 20, 10_000, 50, time.Second
	config.HasConditionalEdits, config.CrossShardShare = true, 0.2
	return config
}

// In real time, a checker on a busy machine would drop tenants.
func TestCorrectDatabasePassesTwice(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, testCorrectDatabase)
}

func testCorrectDatabase(t *testing.T) {
	database := &memoryDatabase{unknownOutcomePeriod: 100}
	for range 2 {
		check := runUntil(t, database, newTestConfig(), func(check Check) bool { return check.TieCount > 20 && check.UnknownWriteCount > 20 })
		require.Empty(t, check.Violations)
		require.Positive(t, check.ReadRowCount)
		require.Equal(t, check.TenantCount, check.CheckedTenantCount)
	}
}

func TestSamplingKeepsTheHottestTenant(t *testing.T) {
	t.Parallel()
	for _, keepsTies := range []bool{false, true} {
		config := newTestConfig()
		config.Rate, config.Concurrency, config.MaxCheckedRate, config.TieShare = 0, 1, 1, 1
		initialTieCount := 0
		check := runUntil(t, &memoryDatabase{keepsTies: keepsTies}, config, func(check Check) bool {
			if check.CheckedTenantCount > 1 || initialTieCount == 0 {
				initialTieCount = check.TieCount
			}
			return check.TieCount > initialTieCount+100
		})
		require.Equal(t, 1, check.CheckedTenantCount)
		if keepsTies {
			requireViolationKind(t, check, checker.KindResurrectedRow)
		} else {
			require.Empty(t, check.Violations)
		}
	}
}

// requireViolationKind also permits violated preconditions, because an edit may reach a wrong row before any read does.
func requireViolationKind(t *testing.T, check Check, expected checker.ViolationKind) {
	var kinds []checker.ViolationKind
	for _, violation := range check.Violations {
		if violation.Kind != checker.KindPrecondition {
			kinds = append(kinds, violation.Kind)
		}
	}
	require.NotEmpty(t, kinds, check.Violations)
	require.Equal(t, expected, kinds[0], check.Violations)
}

// stallingDatabase blocks the sender in its first write.
type stallingDatabase struct {
	memoryDatabase
	stall time.Duration
}

func (database *stallingDatabase) StartWrite(ctx context.Context, write *Write, done func(client.WriteResult, error)) {
	time.Sleep(database.stall)
	database.stall = 0
	database.memoryDatabase.StartWrite(ctx, write, done)
}

func TestRunMeasuresLatencyFromTheScheduledStart(t *testing.T) {
	virtualtime.RunTest(t, testStalledRun)
}

func testStalledRun(t *testing.T) {
	config := NewConfig()
	config.TenantCount, config.Rate = 20, 1000
	progressCount := 0
	schedule := Schedule{Duration: 2 * time.Second, OnProgress: func(Progress) { progressCount++ }}
	report, err := Run(t.Context(), &stallingDatabase{stall: 500 * time.Millisecond}, config, schedule)
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount)
	require.Equal(t, 2, progressCount)
	// No read is slow itself, but those scheduled during the stall were sent late.
	require.Greater(t, report.ReadP99Ms, 300.0)
	require.InDelta(t, 480, report.SendDelayP99Ms, 20)
	require.InEpsilon(t, 2.08/1.11*1000, report.RowsPerCoreSecond, 0.1)
}

func TestReportListsTheFailedCallsOfTheWarmUp(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config, database := NewConfig(), &memoryDatabase{unknownOutcomePeriod: 2}
		config.TenantCount, config.Rate = 20, 1000
		report, err := Run(t.Context(), database, config, Schedule{WarmUp: time.Second, Duration: time.Second, OnProgress: func(Progress) {
			database.mutex.Lock()
			defer database.mutex.Unlock()
			database.unknownOutcomePeriod = 0
		}})
		require.NoError(t, err)
		require.Zero(t, report.ErrorCount)
		require.Len(t, report.FailedCalls, maxFailedCallCount)
		require.Equal(t, client.ErrOutcomeUnknown.Error(), report.FailedCalls[0].Error)
	})
}

func BenchmarkGenerateRequest(b *testing.B) {
	generator := newTestGenerator(NewConfig())
	b.ReportAllocs()
	for b.Loop() {
		generator.generateRequest()
	}
}

func TestFailedCheckerFailsTheRun(t *testing.T) {
	config := newTestConfig()
	config.CheckerCommand = []string{"true"}
	check := runUntil(t, &memoryDatabase{}, config, func(check Check) bool { return check.ViolationCount > 0 })
	require.Equal(t, checker.KindIncompleteCheck, check.Violations[0].Kind)
}
