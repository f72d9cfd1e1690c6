package cli

import (
	"encoding/binary"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestExportWithASilentLeaderHasACurrentTimestamp(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	newCommandRunner(t, cluster).requireExit(exitSuccess, "put", "a/1", "value")
	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()})
	require.NoError(t, err)
	defer store.Close()
	var leaderID uint32
	require.Eventually(t, func() bool {
		if routes, err := store.GetRoutes(t.Context()); err == nil && len(routes.Routes) > 0 {
			leaderID = routes.Routes[0].LeaderNodeId
		}
		return leaderID != 0
	}, 2*time.Minute, 50*time.Millisecond)
	runner := commandRunner{t: t}
	for _, node := range cluster.Nodes {
		if uint32(node.ID) != leaderID {
			runner.globalArguments = []string{"--endpoints", node.Address, "--timeout", "2m"}
			continue
		}
		require.NoError(t, node.SendSignal(syscall.SIGSTOP))
		defer func() { require.NoError(t, node.SendSignal(syscall.SIGCONT)) }()
	}
	startTime := time.Now()
	exported := runJSON[map[string]any](runner, "export", "--prefix", "a/", filepath.Join(t.TempDir(), "export.jsonl"))
	timestamp, err := strconv.ParseInt(exported["read_timestamp"].(string), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Unix(0, timestamp).Sub(startTime), time.Duration(0))
	require.EqualValues(t, 1, exported["row_count"])
}

// inotify reports no fsync, but an export opens the directory only to sync it.
func TestExportSyncsTheDirectoryOfItsFile(t *testing.T) {
	t.Parallel()
	runner, outputDirectory := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1})), t.TempDir()
	descriptor, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	require.NoError(t, err)
	defer syscall.Close(descriptor)
	_, err = syscall.InotifyAddWatch(descriptor, outputDirectory, syscall.IN_OPEN)
	require.NoError(t, err)
	runner.requireExit(exitSuccess, "export", "--all", filepath.Join(outputDirectory, "export.jsonl"))

	events := make([]byte, 4096)
	length, err := syscall.Read(descriptor, events)
	require.NoError(t, err)
	var masks []uint32
	for events = events[:length]; len(events) > 0; events = events[syscall.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):] {
		masks = append(masks, binary.NativeEndian.Uint32(events[4:]))
	}
	require.Equal(t, []uint32{syscall.IN_OPEN, syscall.IN_OPEN | syscall.IN_ISDIR}, masks)
}
