package conformance_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
)

func waitUntil(t *testing.T, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isTrue(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition is false after 2 minutes")
	}
}

func TestLostResponses(t *testing.T) {
	t.Parallel()
	address := startCluster(t, 1).Nodes[0].Address // With one node, a client that routes cannot bypass the proxy.
	observer := connectDriver(t, address)
	waitForKey := func(t *testing.T, key string) {
		waitUntil(t, func() bool { return observer.listKeys(t, request{Key: key}) != nil })
	}
	// loseResponses returns the result of call, whose responses are lost until interfere has returned.
	loseResponses := func(t *testing.T, call request, interfere func()) response {
		proxy := startProxy(t, address)
		results := connectDriver(t, proxy.address).startCall(call)
		interfere()
		require.True(t, proxy.hasMarker.Load())
		require.Empty(t, results)
		proxy.endLoss()
		result := <-results
		require.Empty(t, result.Error, result.Message)
		return result
	}

	t.Run("a retried write restores no purged row and adds once", func(t *testing.T) {
		result := loseResponses(t, newWrite(newPut("put/a", lossMarker), newAdd("counter", 1)), func() {
			waitForKey(t, "put/a")
			observer.requireSuccess(t, newWrite(newRangeDelete("put/")))
		})
		require.Empty(t, observer.listKeys(t, request{Key: "put/"}))
		require.Equal(t, response{Count: 1, Timestamp: result.Timestamp}, observer.requireSuccess(t, request{Call: "get_counter", Key: "counter"}))
	})
	t.Run("a retried purge keeps later rows", func(t *testing.T) {
		observer.requireSuccess(t, newWrite(newPut("purge/earlier", "")))
		loseResponses(t, newWrite(newRangeDelete("purge/"), newPut("purged", lossMarker)), func() {
			waitForKey(t, "purged")
			observer.requireSuccess(t, newWrite(newPut("purge/later", "")))
		})
		require.Equal(t, []string{"purge/later"}, observer.listKeys(t, request{Key: "purge/"}))
	})
	t.Run("retried changes of a hold succeed", func(t *testing.T) {
		hasHold := func() bool {
			return slices.Contains(observer.requireSuccess(t, request{Call: "list_holds"}).Names, lossMarker)
		}
		loseResponses(t, request{Call: "create_hold", Key: "held/", Name: lossMarker}, func() { waitUntil(t, hasHold) })
		loseResponses(t, request{Call: "release_hold", Name: lossMarker}, func() { waitUntil(t, func() bool { return !hasHold() }) })
		require.False(t, hasHold())
	})
	t.Run("only a write has an unknown outcome at the timeout", func(t *testing.T) {
		observer.requireSuccess(t, newWrite(newPut("unknown/a", "")))
		cutoff := observer.requireSuccess(t, newWrite(newPut("unknown/b", ""))).Timestamp
		db := startDriver(t)
		db.requireSuccess(t, request{Call: "connect", Endpoints: []string{startProxy(t, address).address}, TimeoutMs: 10_000, CutoffTimeoutMs: 250})
		purge := newWrite(newRangeDelete("unknown/a"), operation{Type: "set_cutoff", Number: int64(cutoff)}, newPut("marker", lossMarker))
		require.Equal(t, cutoff, db.requireError(t, "OUTCOME_UNKNOWN", purge).Cutoff)
		db.requireError(t, "CUTOFF_TIMEOUT", newWrite(newRangeDelete("unknown/")))
		db.requireError(t, "UNAVAILABLE", request{Call: "get", Key: "marker"})
		require.Contains(t, observer.listKeys(t, request{Key: "unknown/"}), "unknown/b")
	})
}

func TestKilledNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "log/")
	testNodeFaults(t, cluster, (*local.Node).Kill, func(node *local.Node) error { return cluster.StartNodes(t.Context(), node) })
}

func TestPausedNodes(t *testing.T) {
	t.Parallel()
	testNodeFaults(t, startCluster(t, 3, "log/"),
		func(node *local.Node) error { return node.SendSignal(syscall.SIGSTOP) },
		func(node *local.Node) error { return node.SendSignal(syscall.SIGCONT) })
}

// testNodeFaults fails each node in turn, and so the leaders and the client's endpoint, during writes that cross shards.
// Every write must apply once, and reach an open feed.
func testNodeFaults(t *testing.T, cluster *local.Cluster, startFault, endFault func(*local.Node) error) {
	writer, watcher := connectDriver(t, cluster.GetEndpoints()...), connectDriver(t, cluster.GetEndpoints()...)
	watcher.requireSuccess(t, request{Call: "read_feed", Key: "log/"})
	var expectedRows []*row
	for _, node := range cluster.Nodes {
		expectedEvents, actualEvents := map[event]bool{}, map[event]bool{}
		var last row
		for index := range 10 {
			results := writer.startCall(newWrite(newAdd("counter", 1), operation{Type: "put_stamped", Key: "log/", Value: "message"}))
			if index == 5 {
				require.NoError(t, startFault(node))
			}
			result := <-results
			require.Empty(t, result.Error, result.Message)
			last = row{appendTimestamp("log/", result.Timestamp), "message", result.Timestamp}
			expectedRows, expectedEvents[event{"put", last}] = append(expectedRows, new(last)), true
		}
		for _, actual := range watcher.requireSuccess(t, request{Call: "read_feed", Key: "log/", Timestamp: last.Timestamp}).Events {
			actualEvents[actual] = true
		}
		require.Equal(t, expectedEvents, actualEvents)
		require.Equal(t, expectedRows, writer.requireSuccess(t, request{Call: "scan", Key: "log/"}).Rows)
		require.EqualValues(t, len(expectedRows), writer.requireSuccess(t, request{Call: "get_counter", Key: "counter"}).Count)
		require.NoError(t, endFault(node))
		require.NoError(t, cluster.WaitUntilReady(t.Context(), cluster.Nodes...))
	}
}

func TestSuccessor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	db := connectDriver(t, cluster.GetEndpoints()...)
	db.requireSuccess(t, newWrite(newPut("row/earlier", "")))
	db.requireSuccess(t, request{Call: "read_feed", Key: "row/"})

	// All nodes lose power, and two return.
	require.NoError(t, cluster.Kill())
	require.NoError(t, cluster.RemoveWitnesses())
	for _, node := range cluster.Nodes[:2] {
		require.NoError(t, cluster.StartProcess(node))
	}
	runCommand := func(arguments ...string) (int, string) {
		var output strings.Builder
		exitCode := cli.Run(append(arguments, "--endpoints", cluster.Nodes[0].Address), strings.NewReader(""), &output, &output)
		return exitCode, output.String()
	}
	waitUntil(t, func() bool {
		_, output := runCommand("status")
		return strings.Contains(output, "tidemark recover")
	})
	exitCode, output := runCommand("recover", "--yes", "--timeout=2m")
	require.Zero(t, exitCode, output)

	timestamp := connectDriver(t, cluster.Nodes[0].Address).requireSuccess(t, newWrite(newPut("row/later/a", ""))).Timestamp
	db.requireError(t, "CLUSTER_REPLACED", request{Call: "read_feed", Key: "row/", Timestamp: timestamp})
	db.requireSuccess(t, newWrite(newPut("row/later/b", "")))
	require.Equal(t, []string{"row/later/a", "row/later/b"}, db.listKeys(t, request{Key: "row/later/"}))
}
