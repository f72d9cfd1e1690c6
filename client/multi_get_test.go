package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// putKeys stores value under each of keys until the test ends.
func putKeys(t *testing.T, db *client.Client, keys [][]byte, value []byte) client.Timestamp {
	var puts, deletes client.Batch
	for _, key := range keys {
		puts.Put(key, value)
		deletes.Delete(key)
	}
	result, err := db.Write(t.Context(), &puts)
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := db.Write(context.Background(), &deletes)
		require.NoError(t, err)
	})
	return result.CommitTimestamp
}

func dialUntilCleanup(t *testing.T) *client.Client {
	db := dialWithLongTimeout(t)
	t.Cleanup(func() { db.Close() })
	return db
}

// makeKeys returns sorted keys. With the prefix "m/" they lie in every shard.
func makeKeys(prefix string, keyCount int) (keys [][]byte) {
	for index := range keyCount {
		keys = append(keys, fmt.Appendf(nil, "%s%02d/%04d", prefix, index*100/keyCount, index))
	}
	return keys
}

func TestMultiGetReturnsEachKeyInRequestOrder(t *testing.T) {
	db := dialUntilCleanup(t)
	for _, prefix := range []string{"m/", "one-shard/"} {
		stored, oldValue := makeKeys(prefix, 998), make([]byte, 6000)
		oldTimestamp, newTimestamp := putKeys(t, db, stored, oldValue), putKeys(t, db, stored, nil)
		absentKey := []byte(prefix + "5-absent")
		keys := append(slices.Clone(stored), stored[7], absentKey)
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(keys), func(left, right int) { keys[left], keys[right] = keys[right], keys[left] })
		for readTimestamp, expected := range map[client.Timestamp]client.Row{
			0: {Value: []byte{}, Timestamp: newTimestamp}, oldTimestamp: {Value: oldValue, Timestamp: oldTimestamp},
		} {
			results, err := db.MultiGet(t.Context(), keys, client.MultiGetOptions{Timestamp: readTimestamp})
			require.NoError(t, err)
			require.Len(t, results, len(keys))
			for index, result := range results {
				require.Equal(t, !slices.Equal(keys[index], absentKey), result.Found)
				require.GreaterOrEqual(t, result.ReadTimestamp, expected.Timestamp)
				if expected.Key = keys[index]; result.Found {
					require.Equal(t, expected, result.Row)
				}
			}
		}
	}
}

func TestMultiGetEnforcesItsLimits(t *testing.T) {
	db, keys := dialUntilCleanup(t), makeKeys("m/", 5)
	for index := range keys {
		putKeys(t, db, keys[index:index+1], make([]byte, pb.MaxValueBytes-100))
	}
	var group sync.WaitGroup
	for range 6 { // Together they exceed what one node holds, so some may be retried.
		group.Go(func() {
			if results, err := db.MultiGet(t.Context(), keys[:4], client.MultiGetOptions{}); assert.NoError(t, err) {
				assert.Equal(t, pb.MaxValueBytes-100, len(results[3].Row.Value))
			}
		})
	}
	group.Wait()
	for expected, keys := range map[string][][]byte{
		"above the limit of 16777216": keys, "keys has 0 elements": nil, "keys has 1001 elements": makeKeys("m/", 1001),
		"keys[1] has 0 bytes": {keys[0], nil}, "keys[0] has 8193 bytes": {make([]byte, pb.MaxKeyBytes+1)},
	} {
		_, err := db.MultiGet(t.Context(), keys, client.MultiGetOptions{})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestKeysAndCountsMatchFullScans(t *testing.T) {
	db := dialUntilCleanup(t)
	keys := makeKeys("m/", 3000)
	firstTimestamp := putKeys(t, db, keys[:2000], make([]byte, 3000))
	putKeys(t, db, keys[2000:], []byte("value"))
	for _, prefix := range []string{"m/", "m/90/", "m/none"} {
		span := client.NewPrefixSpan([]byte(prefix))
		// Repeated scans of the small span reach the page cache.
		for _, options := range []client.ScanOptions{{}, {}, {}, {Reverse: true}, {Limit: 7}, {Timestamp: firstTimestamp}, {ReplicaNodeID: 2}} {
			readRows := func(isKeysOnly bool) (rows []client.Row) {
				options.KeysOnly = isKeysOnly
				for row, err := range db.Scan(t.Context(), span, options).All() {
					require.NoError(t, err)
					if isKeysOnly || len(row.Key) == len(keys[0]) {
						require.Equal(t, isKeysOnly, len(row.Value) == 0)
					}
					rows = append(rows, client.Row{Key: row.Key, Timestamp: row.Timestamp})
				}
				return rows
			}
			expected := readRows(false)
			require.Equal(t, expected, readRows(true))
			if options.Limit == 0 {
				count, err := db.CountRows(t.Context(), span, client.ReadOptions{Timestamp: options.Timestamp, ReplicaNodeID: options.ReplicaNodeID})
				require.NoError(t, err)
				require.EqualValues(t, len(expected), count.RowCount)
			}
		}
	}
}
