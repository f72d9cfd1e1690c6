package conformance_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func startCluster(t *testing.T, nodeCount int, splitKeys ...string) *local.Cluster {
	options := local.Options{NodeCount: nodeCount}
	for _, key := range splitKeys {
		options.SplitKeys = append(options.SplitKeys, []byte(key))
	}
	return localtest.StartCluster(t, options)
}

func appendTimestamp(prefix string, timestamp uint64) string {
	return decodeLatin1(binary.BigEndian.AppendUint64([]byte(prefix), timestamp))
}

func TestCalls(t *testing.T) {
	t.Parallel()
	db := connectDriver(t, startCluster(t, 3, "precondition/b", "purge/b", "read/b", "scan/0700", "scan/1900").GetEndpoints()...)
	for name, testCalls := range map[string]func(*testing.T, driver){
		"reads": testReads, "scans": testScans, "preconditions": testPreconditions, "counters": testCounters, "cutoffs": testCutoffs,
		"named purge": testNamedPurge, "seal": testSeal, "feed": testFeed, "invalid arguments": testInvalidArguments,
	} {
		t.Run(name, func(t *testing.T) { testCalls(t, db) })
	}
}

func testReads(t *testing.T, db driver) {
	timestamp := db.requireSuccess(t, newWrite(newPut("read/a", "1"), newPut("read/b", ""))).Timestamp
	first, second := &row{"read/a", "1", timestamp}, &row{"read/b", "", timestamp}
	multiGet := request{Call: "multi_get", Keys: []string{"read/b", "read/c", "read/a", "read/b"}}
	require.Equal(t, []*row{second, nil, first, second}, db.requireSuccess(t, multiGet).Rows)
	db.requireSuccess(t, newWrite(operation{Type: "delete", Key: "read/a"}))
	require.Equal(t, []*row{nil}, db.requireSuccess(t, request{Call: "get", Key: "read/a"}).Rows)
	require.Equal(t, []*row{second}, db.requireSuccess(t, request{Call: "get", Key: "read/b"}).Rows)
	require.Equal(t, []*row{first}, db.requireSuccess(t, request{Call: "get", Key: "read/a", Timestamp: timestamp}).Rows)
}

func testScans(t *testing.T, db driver) {
	keys, puts := make([]string, 2500), make([]operation, 2500)
	for index := range keys {
		keys[index] = fmt.Sprintf("scan/%04d", index)
		puts[index] = newPut(keys[index], "value")
	}
	timestamp := db.requireSuccess(t, newWrite(puts...)).Timestamp
	db.requireSuccess(t, newWrite(newRangeDelete("scan/1")))
	require.Equal(t, keys, db.listKeys(t, request{Key: "scan/", Timestamp: timestamp}))
	keys = slices.Delete(keys, 1000, 2000)
	require.Equal(t, keys, db.listKeys(t, request{Key: "scan/"}))
	require.EqualValues(t, len(keys), db.requireSuccess(t, request{Call: "count_rows", Key: "scan/"}).Count)
	slices.Reverse(keys)
	require.Equal(t, keys[:1001], db.listKeys(t, request{Key: "scan/", Reverse: true, Limit: 1001}))
}

func testPreconditions(t *testing.T, db driver) {
	timestamp := db.requireSuccess(t, newWrite(newPut("precondition/b", ""), operation{Type: "require_absent", Key: "precondition/b"})).Timestamp
	write := newWrite(operation{Type: "require_absent", Key: "precondition/a"},
		operation{Type: "require_timestamp", Key: "precondition/b", Number: int64(timestamp - 1)}, newPut("precondition/a", ""))
	failure := db.requireError(t, "PRECONDITION_FAILED", write)
	require.Equal(t, 1, failure.PreconditionIndex)
	require.Equal(t, timestamp, failure.Timestamp)
	write.Operations[1].Number++
	db.requireSuccess(t, write)
	require.Zero(t, db.requireError(t, "PRECONDITION_FAILED", write).PreconditionIndex)
}

func testCounters(t *testing.T, db driver) {
	getCounter := request{Call: "get_counter", Key: "counter"}
	require.Zero(t, db.requireSuccess(t, getCounter))
	timestamp := db.requireSuccess(t, newWrite(newAdd("counter", math.MaxInt64))).Timestamp
	db.requireError(t, "PRECONDITION_FAILED", newWrite(newAdd("counter", 1)))
	db.requireSuccess(t, newWrite(newAdd("counter", -2)))
	db.requireSuccess(t, newWrite(newAdd("counter", 0)))
	require.Equal(t, response{Count: math.MaxInt64 - 2, Timestamp: timestamp}, db.requireSuccess(t, getCounter))
}

func testCutoffs(t *testing.T, db driver) {
	cutoff := db.requireSuccess(t, newWrite(newPut("purge/a", ""), newPut("purge/b", ""))).Timestamp
	db.requireSuccess(t, newWrite(newPut("purge/c", "")))
	require.Equal(t, cutoff, db.requireSuccess(t, newWrite(newRangeDelete("purge/"), operation{Type: "set_cutoff", Number: int64(cutoff)})).Cutoff)
	require.Equal(t, []string{"purge/c"}, db.listKeys(t, request{Key: "purge/"}))
	db.requireSuccess(t, newWrite(newRangeDelete("purge/"), newPut("purge/a", "")))
	require.Equal(t, []string{"purge/a"}, db.listKeys(t, request{Key: "purge/"}))
}

func testNamedPurge(t *testing.T, db driver) {
	purge := newWrite(newRangeDelete("named/"), operation{Type: "set_purge_name", Value: "offboard"})
	db.requireSuccess(t, newWrite(newPut("named/earlier", "")))
	expected := db.requireSuccess(t, purge)
	require.Equal(t, expected, db.requireSuccess(t, request{Call: "get_receipt", Name: "offboard"}))
	db.requireSuccess(t, newWrite(newPut("named/later", "")))
	expected.AlreadyRun = true
	require.Equal(t, expected, db.requireSuccess(t, purge))
	require.Equal(t, []string{"named/later"}, db.listKeys(t, request{Key: "named/"}))
}

func testSeal(t *testing.T, db driver) {
	db.requireSuccess(t, newWrite(newPut("sealed/a", "")))
	db.requireSuccess(t, newWrite(newRangeDelete("sealed/"), operation{Type: "seal_spans"}))
	db.requireError(t, "SEALED", newWrite(newPut("sealed/b", "")))
	require.Empty(t, db.listKeys(t, request{Key: "sealed/"}))
}

func testFeed(t *testing.T, db driver) {
	require.Empty(t, db.requireSuccess(t, request{Call: "read_feed", Key: "feed/"}).Events)
	for _, change := range []operation{newPut("feed/a", "1"), {Type: "delete", Key: "feed/a"}, newRangeDelete("feed/")} {
		written := db.requireSuccess(t, newWrite(change))
		events := db.requireSuccess(t, request{Call: "read_feed", Key: "feed/", Timestamp: written.Timestamp}).Events
		require.Equal(t, []event{{change.Type, row{change.Key, change.Value + written.PurgeID, written.Timestamp}}}, slices.Compact(events))
	}
}

func testInvalidArguments(t *testing.T, db driver) {
	db.requireSuccess(t, newWrite(newPut("invalid/a", "")))
	for _, invalid := range []operation{
		newPut("", ""), newRangeDelete(""), {Type: "set_purge_name"}, {Type: "require_timestamp", Key: "invalid/a"},
		{Type: "set_cutoff"}, {Type: "set_cutoff", Number: 1_800_000_000_000}, {Type: "set_cutoff", Number: math.MaxInt64},
	} {
		result := db(newWrite(newRangeDelete("invalid/"), invalid))
		require.Equal(t, "INVALID_ARGUMENT", result.Error, "%+v: %s", invalid, result.Message)
	}
	db.requireError(t, "INVALID_ARGUMENT", newWrite())
	db.requireError(t, "INVALID_ARGUMENT", request{Call: "scan"})
	require.Equal(t, []string{"invalid/a"}, db.listKeys(t, request{Key: "invalid/"}))
}
