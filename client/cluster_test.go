package client_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// snapshot is the expected state at one commit timestamp.
type snapshot struct {
	timestamp client.Timestamp
	rows      map[string]client.Row
}

// dialWithLongTimeout allows for large writes under the race detector on a loaded machine.
func dialWithLongTimeout(t *testing.T) *client.Client {
	db, err := client.Dial(t.Context(), client.Options{
		Endpoints: strings.Split(os.Getenv("TIDEMARK_ENDPOINTS"), ","), Timeout: 5 * time.Minute, CutoffTimeout: time.Minute,
	})
	require.NoError(t, err)
	return db
}

func TestGRPCStreamReachesTheCluster(t *testing.T) {
	db, err := client.Dial(t.Context(), client.Options{Endpoints: strings.Split(os.Getenv("TIDEMARK_ENDPOINTS"), ","), UsesGRPCStream: true})
	require.NoError(t, err)
	defer db.Close()
	key, expected := []byte("grpc/key"), []byte(strings.Repeat("value", 1000))
	_, err = db.Put(t.Context(), key, expected)
	require.NoError(t, err)
	page, err := db.ScanPage(t.Context(), client.NewPrefixSpan(key), client.ScanOptions{})
	require.NoError(t, err)
	require.Len(t, page.Rows, 1)
	require.Equal(t, expected, page.Rows[0].Value)
}

func drawKey(random *rand.Rand) string { return fmt.Sprintf("m/%02d", random.IntN(100)) }

func drawSpan(random *rand.Rand) client.Span {
	start, end := drawKey(random), drawKey(random)
	return client.NewSpan([]byte(min(start, end)), []byte(max(start, end)+"+"))
}

func containsKey(span client.Span, key string) bool {
	return string(span.Start) <= key && key < string(span.End)
}

// writeRandomBatch writes to random shards, and returns the state after the write.
func writeRandomBatch(t *testing.T, db *client.Client, random *rand.Rand, history []snapshot) snapshot {
	rows := maps.Clone(history[len(history)-1].rows)
	var batch client.Batch
	if random.IntN(4) == 0 {
		cutoff := history[len(history)-1].timestamp
		if random.IntN(2) == 0 {
			cutoff = history[random.IntN(len(history))].timestamp
			batch.SetCutoff(cutoff)
		}
		for range 1 + random.IntN(2) {
			span := drawSpan(random)
			batch.DeleteRange(span)
			maps.DeleteFunc(rows, func(key string, row client.Row) bool { return containsKey(span, key) && row.Timestamp <= cutoff })
		}
	}
	isPut := map[string]bool{}
	for range 1 + random.IntN(8) {
		isPut[drawKey(random)] = random.IntN(5) > 0
	}
	value := fmt.Append(nil, len(history))
	for key := range isPut {
		if delete(rows, key); isPut[key] {
			batch.Put([]byte(key), value)
		} else {
			batch.Delete([]byte(key))
		}
	}
	if key := drawKey(random); random.IntN(3) == 0 {
		if row, isFound := history[len(history)-1].rows[key]; isFound {
			batch.RequireTimestamp([]byte(key), row.Timestamp)
		} else {
			batch.RequireAbsent([]byte(key))
		}
	}
	result, err := db.Write(t.Context(), &batch)
	require.NoError(t, err)
	for key := range isPut {
		if isPut[key] {
			rows[key] = client.Row{Key: []byte(key), Value: value, Timestamp: result.CommitTimestamp}
		}
	}
	return snapshot{result.CommitTimestamp, rows}
}

// TestReadsMatchAModelAcrossShards assumes that sequential writes get increasing timestamps, which
// holds across shards because the nodes share one clock.
func TestReadsMatchAModelAcrossShards(t *testing.T) {
	db, random := dialWithLongTimeout(t), rand.New(rand.NewPCG(1, 2))
	defer db.Close()
	purge, err := db.DeleteRange(t.Context(), client.NewPrefixSpan([]byte("m/")))
	require.NoError(t, err)
	history := []snapshot{{purge.CommitTimestamp, map[string]client.Row{}}}
	for range 150 {
		history = append(history, writeRandomBatch(t, db, random, history))
		state := history[len(history)-1]
		options := client.ScanOptions{Limit: random.IntN(20), Reverse: random.IntN(2) == 0, ReplicaNodeID: uint32(max(random.IntN(10)-4, 0))}
		if random.IntN(2) == 0 {
			state = history[random.IntN(len(history))]
			options.Timestamp = state.timestamp
		}

		span := drawSpan(random)
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(state.rows)), func(key string) bool { return !containsKey(span, key) })
		if options.Reverse {
			slices.Reverse(keys)
		}
		var expected, actual []client.Row
		for _, key := range keys {
			expected = append(expected, state.rows[key])
		}
		for page, pageOptions := (client.Page{HasMore: true, Remaining: span}), options; page.HasMore; {
			page, err = db.ScanPage(t.Context(), page.Remaining, pageOptions)
			require.NoError(t, err)
			require.True(t, options.Limit == 0 || len(page.Rows) <= options.Limit)
			pageOptions.Timestamp, actual = page.ReadTimestamp, append(actual, page.Rows...)
		}
		require.Equal(t, expected, actual, "scan of [%s, %s) with %+v", span.Start, span.End, options)

		if actual = nil; options.Limit > 0 && len(expected) > options.Limit {
			expected = expected[:options.Limit]
		}
		for row, err := range db.Scan(t.Context(), span, options).All() {
			require.NoError(t, err)
			actual = append(actual, row)
		}
		require.Equal(t, expected, actual)

		key := drawKey(random)
		result, err := db.Get(t.Context(), []byte(key), client.ReadOptions{Timestamp: options.Timestamp, ReplicaNodeID: options.ReplicaNodeID})
		require.NoError(t, err)
		require.Equal(t, state.rows[key], result.Row)
	}
}

func TestLongScanCrossesShardsInBothDirections(t *testing.T) {
	db := dialWithLongTimeout(t)
	defer db.Close()
	span := client.NewPrefixSpan([]byte("m/"))
	var batch client.Batch
	batch.DeleteRange(span)
	var keys []string
	for index := range 10_000 {
		if key := fmt.Sprintf("m/%04d", index); key < "m/4" || key >= "m/45" { // One shard stays empty.
			keys = append(keys, key)
			batch.Put([]byte(key), make([]byte, 600))
		}
	}
	_, err := db.Write(t.Context(), &batch)
	require.NoError(t, err)
	for _, options := range []client.ScanOptions{{}, {Limit: 7001}, {Reverse: true}, {Reverse: true, Limit: 7001, ReplicaNodeID: 2}} {
		expected := slices.Clone(keys)
		if options.Reverse {
			slices.Reverse(expected)
		}
		var actual []string
		for row, err := range db.Scan(t.Context(), span, options).All() {
			require.NoError(t, err)
			actual = append(actual, string(row.Key))
		}
		require.Equal(t, expected[:cmp.Or(options.Limit, len(keys))], actual, "%+v", options)
	}
}

func TestFailedPreconditionChangesNoShard(t *testing.T) {
	db := dialWithLongTimeout(t)
	defer db.Close()
	homeKey, otherKey := []byte("z/precondition"), []byte("a/precondition")
	existing, err := db.Put(t.Context(), homeKey, nil)
	require.NoError(t, err)
	var batch client.Batch
	batch.RequireAbsent(homeKey)
	batch.Put(otherKey, []byte("value"))
	_, err = db.Write(t.Context(), &batch)
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
	require.Equal(t, existing.CommitTimestamp, failure.Timestamp)
	result, err := db.Get(t.Context(), otherKey, client.ReadOptions{})
	require.NoError(t, err)
	require.False(t, result.Found)
}

func TestLargestBatchCrossesShards(t *testing.T) {
	db := dialWithLongTimeout(t)
	defer db.Close()
	keys := []string{"a/large", "z/large/1", "z/large/2", "z/large/3"}
	value := make([]byte, pb.MaxValueBytes-32)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	var batch client.Batch
	for _, key := range keys {
		batch.Put([]byte(key), value)
	}
	_, err := db.Write(t.Context(), &batch)
	require.NoError(t, err)
	rowCount := 0
	for row, err := range db.Scan(t.Context(), client.NewPrefixSpan([]byte("z/large")), client.ScanOptions{}).All() {
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, row.Value))
		rowCount++
	}
	require.Equal(t, 3, rowCount)
}

func TestClusterRefusesFutureTimestampsAndUnknownReplicas(t *testing.T) {
	db := dialWithLongTimeout(t)
	defer db.Close()
	future := client.NewTimestamp(time.Now().Add(time.Hour))
	var batch client.Batch
	batch.DeleteRange(client.NewPrefixSpan([]byte("m/")))
	batch.SetCutoff(future)
	_, err := db.Write(t.Context(), &batch)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "cutoff")
	_, err = db.Get(t.Context(), []byte("k"), client.ReadOptions{Timestamp: future})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = db.Get(t.Context(), []byte("k"), client.ReadOptions{ReplicaNodeID: 99})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "replica_node_id is 99")
}
