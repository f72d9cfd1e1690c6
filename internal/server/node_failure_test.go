package server_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/server"
)

// readFaultVariable names a trigger file. The next table read renames it by adding blockedSuffix, waits
// until the test removes it, and then fails.
const readFaultVariable, blockedSuffix = "TEST_READ_FAULT_TRIGGER", ".blocked"

func init() {
	if triggerPath := os.Getenv(readFaultVariable); triggerPath != "" {
		hooks := server.Hooks{WrapFS: func(wrapped env.FS) env.FS { return readFaultFS{wrapped, triggerPath} }}
		os.Exit(cli.RunWithHooks(hooks, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
}

type readFaultFS struct {
	env.FS
	triggerPath string
}

func (system readFaultFS) Open(path string) (env.File, error) {
	file, err := system.FS.Open(path)
	if err != nil || filepath.Ext(path) != ".table" {
		return file, err
	}
	return readFaultFile{file, system.triggerPath}, nil
}

type readFaultFile struct {
	env.File
	triggerPath string
}

func isReadBlocked(triggerPath string) bool {
	_, err := os.Stat(triggerPath + blockedSuffix)
	return err == nil
}

func (readFaultFile) TryReadAt([]byte, int64) bool { return false }

func (file readFaultFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if os.Rename(file.triggerPath, file.triggerPath+blockedSuffix) != nil {
		return file.File.ReadAt(buffer, offset)
	}
	for isReadBlocked(file.triggerPath) {
		time.Sleep(time.Millisecond)
	}
	return 0, syscall.EIO
}

func TestNodeExitsAfterAFailedApplyAndKeepsNoPurgedRow(t *testing.T) {
	for name, isTerminated := range map[string]bool{"serving": false, "after SIGTERM": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			triggerPath, key := filepath.Join(t.TempDir(), "trigger"), []byte("channel/message")
			cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, ConfigureProcess: func(_ *local.Node, process *local.Process) {
				process.Environment = append(process.Environment, readFaultVariable+"="+triggerPath)
			}})
			node := cluster.Nodes[0]
			caller, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), CutoffTimeout: pb.MaxCutoffTimeout})
			require.NoError(t, err)
			written, err := caller.Put(t.Context(), key, []byte("purged value"))
			require.NoError(t, err)
			_, err = pb.NewFleetClient(dialNode(t, node)).SplitShard(t.Context(), &pb.SplitShardRequest{Key: []byte("m")}) // Writes a table.
			require.NoError(t, err)

			require.NoError(t, os.WriteFile(triggerPath, nil, 0o600))
			var batch client.Batch
			batch.DeleteRange(client.NewPrefixSpan([]byte("channel/")))
			batch.RequireTimestamp(key, written.CommitTimestamp)
			go func() { _, _ = caller.Write(context.Background(), &batch) }()
			require.Eventually(t, func() bool { return isReadBlocked(triggerPath) }, time.Minute, time.Millisecond)
			caller.Close()
			if isTerminated {
				processID, err := node.GetProcessID()
				require.NoError(t, err)
				require.Positive(t, processID)
				require.NoError(t, syscall.Kill(processID, syscall.SIGTERM))
				waitForLogText(t, node, "draining")
			}
			require.NoError(t, os.Remove(triggerPath+blockedSuffix))
			require.Eventually(t, func() bool { return node.GetExitError() != nil }, time.Minute, time.Millisecond)
			waitForLogText(t, node, "the node cannot continue")

			require.NoError(t, cluster.StartNodes(t.Context(), node))
			response, err := pb.NewKeyValueClient(dialNode(t, node)).Get(t.Context(), &pb.GetRequest{Key: key})
			require.NoError(t, err)
			require.Nil(t, response.Row)
		})
	}
}
