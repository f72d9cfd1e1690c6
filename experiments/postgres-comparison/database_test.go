package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/workload"
)

func openTestDatabase(t *testing.T) *database {
	cluster, err := startCluster(t.Context(), "")
	t.Cleanup(func() { require.NoError(t, cluster.destroyCluster()) })
	require.NoError(t, err)
	database, err := openDatabase(t.Context(), cluster, 1)
	require.NoError(t, err)
	t.Cleanup(database.closeDatabase)
	return database
}

func TestOneCallerPassesTheChecker(t *testing.T) {
	t.Parallel()
	config := newConfig()
	config.CallerCount, config.TenantCount, config.RowsPerRangeDelete, config.Retention = 1, 2, 10, 100*time.Millisecond
	config.GetShare, config.OlderPageShare, config.PageRowCount, config.SmallRangeDeleteShare = 0.3, 0.5, 2, 0.3
	report, err := workload.Run(t.Context(), openTestDatabase(t), config, workload.Schedule{Duration: 3 * time.Second})
	require.NoError(t, err)
	require.Zero(t, report.ErrorCount, report.LastError)
	require.Empty(t, report.Check.Violations)
	require.Positive(t, report.Check.ReadRowCount)
	require.Positive(t, report.Check.RemovedRowCount)
	require.Positive(t, report.ServerCores)
}

func TestMergedCallsGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	database := openTestDatabase(t)
	// executeCalls returns the concatenated values of each call.
	executeCalls := func(execute executor, batch ...*call) []string {
		require.NoError(t, database.executeBatch(execute, batch))
		return getColumn(batch, func(finished *call) string {
			return strings.Join(getColumn(finished.rows, func(row client.Row) string { return string(row.Value) }), "")
		})
	}
	newCall := func(start, end string, limit int, cutoff client.Timestamp) *call {
		return &call{span: client.NewSpan([]byte(start), []byte(end)), limit: limit, cutoff: cutoff}
	}
	var puts []*call
	for index, value := range strings.Split("abcdefgA", "") {
		row := client.Row{Key: []byte(strings.ToLower(value)), Value: []byte(value), Timestamp: client.Timestamp(index + 1)}
		puts = append(puts, &call{rows: []client.Row{row}})
	}
	executeCalls(putRows, puts...)
	require.Equal(t, []string{"c", "", "A"}, executeCalls(getRows, newCall("c", "", 0, 0), newCall("x", "", 0, 0), newCall("a", "", 0, 0)))
	require.Equal(t, []string{"gf", "", "cbA"},
		executeCalls(newScanExecutor("DESC"), newCall("a", "z", 2, 0), newCall("x", "z", 2, 0), newCall("a", "d", 9, 0)))
	executeCalls(deleteRanges, newCall("e", "f", 0, 9), newCall("a", "e", 0, 2))
	executeCalls(deleteRows, newCall("g", "", 0, 0), newCall("d", "", 0, 0))
	require.Equal(t, []string{"Acf", "c"}, executeCalls(newScanExecutor("ASC"), newCall("a", "z", 9, 0), newCall("b", "z", 1, 0)))
}
