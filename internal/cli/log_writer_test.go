package cli

import (
	"bytes"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestLogRecordsAreDroppedAndCountedWhileTheOutputBlocks(t *testing.T) {
	const recordCount = 4096
	reader, output := io.Pipe()
	writer, record, droppedCount := newLogWriter(), append(make([]byte, 1023), '\n'), 0
	go func() {
		writer.copyRecords(output, func(count int) { droppedCount += count })
		_ = output.Close()
	}()
	for range recordCount {
		_, err := writer.Write(record)
		require.NoError(t, err)
	}
	require.False(t, writer.close())
	written, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.GreaterOrEqual(t, droppedCount, recordCount/2)
	require.True(t, bytes.Equal(bytes.Repeat(record, recordCount-droppedCount), written))
}

func TestNodeServesWhileItsStandardErrorIsBlocked(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "stderr")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Close(pipe)) })
	for err == nil {
		_, err = syscall.Write(pipe, make([]byte, 4096))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, ConfigureProcess: func(_ *local.Node, process *local.Process) {
		process.Arguments = append([]string{"sh", "-c", `exec "$@" 2>"$0"`, path}, process.Arguments...)
	}})
	newCommandRunner(t, cluster).requireExit(exitSuccess, "put", "key", "value")
}
