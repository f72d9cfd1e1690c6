package workload

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/virtualtime"
	"github.com/wilvane/tidemark/tuple"
)

func TestShapeDeterminesKeysAndValues(t *testing.T) {
	config := NewConfig()
	config.TenantCount, config.Skew, config.KeyPaddingBytes = 100, 0, 200
	config.HasOneRowCalls, config.HasRandomKeys, config.HasIncompressibleValues = true, true, true
	generator := newTestGenerator(config)
	const callCount = 200_000
	var hottestKeys [][]byte
	var values []byte
	rowCount, messageCount := 0, 0
	for range callCount {
		request := generator.generateRequest()
		if rowCount += request.rowCount; request.operation != operationMessage {
			continue
		}
		if messageCount++; request.channel == &generator.population.hottest.channels[0] {
			require.Len(t, request.write.Mutations, 1)
			message := request.write.Mutations[0]
			require.InDelta(t, 227, len(message.Key), 2)
			hottestKeys, values = append(hottestKeys, bytes.Clone(message.Key)), append(values, message.Value...)
		}
	}
	require.InEpsilon(t, generator.mix.callsPerRow, callCount/float64(rowCount), 0.01)
	require.InEpsilon(t, messageCount/(config.TenantCount*meanChannelCount), len(hottestKeys), 0.3)
	require.False(t, slices.IsSortedFunc(hottestKeys, bytes.Compare))
	require.InEpsilon(t, len(values), len(snappy.Encode(nil, values)), 0.05)
}

// lossyDatabase omits a row from the results of one type of read.
type lossyDatabase struct {
	memoryDatabase
	lossyType readType
}

func (database *lossyDatabase) StartGet(ctx context.Context, key []byte, options client.ReadOptions, done func(client.GetResult, error)) {
	database.memoryDatabase.StartGet(ctx, key, options, func(result client.GetResult, err error) {
		result.Found = result.Found && database.lossyType != readKey
		done(result, err)
	})
}

func (database *lossyDatabase) StartScan(ctx context.Context, span client.Span, options client.ScanOptions, done func(client.Page, error)) {
	endElements, _ := tuple.Unpack(span.End)
	database.memoryDatabase.StartScan(ctx, span, options, func(page client.Page, err error) {
		if database.lossyType == readOlderPage && len(endElements) == 4 && len(page.Rows) > 0 {
			page.Rows = page.Rows[1:]
		}
		done(page, err)
	})
}

func TestCheckerCoversEveryShape(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.AuditInterval, config.GetShare, config.OlderPageShare, config.PageRowCount = 0, 0.3, 0.5, 3
	config.SmallRangeDeleteShare, config.KeyPaddingBytes = 1, 40
	for _, config.HasRandomKeys = range []bool{false, true} {
		check := runUntil(t, &memoryDatabase{}, config, func(check Check) bool { return check.RemovedRowCount > 20 && check.ReadCount > 100 })
		require.Empty(t, check.Violations)
		require.LessOrEqual(t, check.RemovedRowCount, check.RangeDeleteCount*maxSmallRangeMessageCount)
		for _, lossyType := range []readType{readKey, readOlderPage} {
			check = runUntil(t, &lossyDatabase{lossyType: lossyType}, config, func(check Check) bool { return check.ViolationCount > 0 })
			require.EqualValues(t, "lost_row", check.Violations[0].Kind)
		}
	}
}

func TestBurstsMultiplyTheRate(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config := NewConfig()
		config.TenantCount, config.Rate, config.BurstFactor, config.BurstPeriod = 20, 2000, 5, 2*time.Second
		var rates []float64
		schedule := Schedule{Duration: 4 * time.Second, OnProgress: func(progress Progress) { rates = append(rates, progress.RowsPerSecond) }}
		_, err := Run(t.Context(), &memoryDatabase{}, config, schedule)
		require.NoError(t, err)
		require.InEpsilonSlice(t, []float64{2000, 10_000, 2000, 10_000}, rates, 0.1)
	})
}

// delayingDatabase blocks the caller of each write for a millisecond.
type delayingDatabase struct {
	memoryDatabase
	startedCount atomic.Int64
}

func (database *delayingDatabase) StartWrite(ctx context.Context, write *Write, done func(client.WriteResult, error)) {
	database.startedCount.Add(1)
	time.Sleep(time.Millisecond)
	database.memoryDatabase.StartWrite(ctx, write, done)
}

func TestEachCallerHasOneCallInFlight(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config := NewConfig()
		config.TenantCount, config.Profile, config.CallerCount = 20, ProfileIngest, 16
		database := &delayingDatabase{}
		report, err := Run(t.Context(), database, config, Schedule{Duration: 100 * time.Millisecond})
		require.NoError(t, err)
		require.InEpsilon(t, 1600, database.startedCount.Load(), 0.02)
		require.InEpsilon(t, 16_000, report.CallsPerSecond, 0.02)
	})
}
