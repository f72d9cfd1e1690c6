package cli

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestBatchRefusesBadTimestampsAddsAndPreconditions(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	const put = `{"op": "put", "key": "a", "value": "v"}` + "\n"
	for _, lines := range []string{
		`{"op": "put", "key": "b", "value": "v", "key_timestamp_offset": 0}`,
		`{"op": "put", "key": "b", "value_hex": "ffffffffffffffff", "value_timestamp_offset": 1}`,
		`{"op": "put", "key": "b", "value": "v", "append_timestamp": true}` + "\n" + `{"op": "delete", "key": "b12345678"}`,
		`{"op": "delete", "key": "b", "append_timestamp": true}`,
		`{"op": "add", "key": "b"}`, `{"op": "add", "key": "b", "delta": 1.5}`, `{"op": "add", "key": "a", "delta": 1}`,
		`{"op": "add", "key": "b", "delta": 1, "value": "v"}`,
		`{"op": "require", "key": "b"}`, `{"op": "require", "key": "", "if_absent": true}`, `{"op": "require", "key": "b", "if_timestamp": 5}`,
		strings.Repeat(`{"op": "require", "key": "b", "if_absent": true}`+"\n", 101),
	} {
		require.Equal(t, exitInvalidInput, runner.runWithInput(put+lines, "batch", "-").exitCode, lines)
	}
	named := runner.runWithInput(`{"op": "delete", "key": "a"}`+"\n"+`{"op": "add", "key": "b", "delta": 1}`, "batch", "-", "--name", "n")
	require.Equal(t, exitInvalidInput, named.exitCode)
	require.Equal(t, []any{}, runJSON[map[string]any](runner, "scan", "--all")["rows"])

	runner.requireExit(exitSuccess, "put", "a", "text")
	runner.requireExit(exitPreconditionFailed, "add", "a", "1")
	first := runJSON[counterRecord](runner, "add", "b", fmt.Sprint(math.MaxInt64))
	runner.requireExit(exitPreconditionFailed, "add", "b", "1")
	require.Equal(t, counterRecord{Total: new(int64(math.MaxInt64)), Since: first.CommitTimestamp}, runJSON[counterRecord](runner, "get-counter", "b"))
}

func TestExtendedWritesNeedTheirPermissions(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read,write", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "write", "--prefix", "b/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "write", "--start", "c/x", "--end", "d")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.waitForExit(exitSuccess, "role", "wait")
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	user.requireExit(exitSuccess, "add", "a/count", "1")
	user.requireExit(exitPermissionDenied, "add", "b/count", "1")
	user.requireExit(exitSuccess, "put", "b/", "v", "--append-timestamp")
	user.requireExit(exitPermissionDenied, "put", "c/", "v", "--append-timestamp") // Only the key with the placeholder is permitted.
	lines := `{"op": "put", "key": "a/1", "value": "v"}
{"op": "require", "key": "a/2", "if_absent": true}
{"op": "require", "key": "b/2", "if_absent": true}`
	require.Equal(t, exitPermissionDenied, user.runWithInput(lines, "batch", "-").exitCode)
}

func TestPollingReaderMissesNoMessageWhileNodesFail(t *testing.T) {
	t.Parallel()
	const senderCount, messagesPerSender = 8, 40
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("d"), []byte("n")}})
	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout})
	require.NoError(t, err)
	defer store.Close()
	member, err := store.Put(t.Context(), []byte("user"), nil)
	require.NoError(t, err)
	postMessage := func(ctx context.Context, crossesShards bool) error {
		var batch client.Batch
		batch.PutStamped([]byte("m/"+client.TimestampPlaceholder), []byte(client.TimestampPlaceholder), 2, 0)
		if crossesShards {
			batch.RequireAbsent([]byte("closed"))
			batch.RequireTimestamp([]byte("user"), member.CommitTimestamp)
			batch.Add([]byte("count"), 1)
		}
		_, err := store.Write(ctx, &batch)
		return err
	}
	senders, ctx := errgroup.WithContext(t.Context())
	for sender := range senderCount {
		senders.Go(func() (err error) {
			for count := 0; count < messagesPerSender && err == nil; count++ {
				err = postMessage(ctx, (sender+count)%2 == 0)
			}
			return err
		})
	}
	span := client.NewPrefixSpan([]byte("m/"))
	for seenCount := 0; seenCount < senderCount*messagesPerSender && ctx.Err() == nil; {
		page, err := store.ScanPage(t.Context(), span, client.ScanOptions{})
		require.NoError(t, err)
		for _, row := range page.Rows {
			stamp := binary.BigEndian.AppendUint64(nil, uint64(row.Timestamp))
			require.Equal(t, [2][]byte{stamp, stamp}, [2][]byte{row.Key[2:], row.Value})
			span.Start = keyspan.GetSuccessor(row.Key)
			seenCount++
			if seenCount == 50 || seenCount == 100 {
				require.NoError(t, cluster.Nodes[seenCount/50].Kill())
			}
		}
		storedCount, err := store.CountRows(t.Context(), client.NewSpan([]byte("m"), span.Start), client.ReadOptions{})
		require.NoError(t, err)
		require.EqualValues(t, seenCount, storedCount.RowCount, "a message has appeared below the reader's last key")
	}
	require.NoError(t, senders.Wait())
	counter, err := store.GetCounter(t.Context(), []byte("count"), client.ReadOptions{})
	require.NoError(t, err)
	require.EqualValues(t, senderCount*messagesPerSender/2, counter.Total)
	_, err = store.Delete(t.Context(), []byte("user"))
	require.NoError(t, err)
	failure, _ := errors.AsType[*client.Error](postMessage(t.Context(), true))
	require.ErrorIs(t, failure, client.ErrPreconditionFailed)
	require.Equal(t, 1, failure.PreconditionIndex)
}
