package cli

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestFirstSignalEndsAQuestion(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "acme/1", "kept")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], append([]string{"delete-range", "--prefix", "acme/"}, runner.globalArguments...)...)
	_, err := command.StdinPipe() // It stays open.
	require.NoError(t, err)
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = bufio.NewReader(stderr).ReadString('?')
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.Error(t, command.Wait())
	require.Equal(t, exitFailure, command.ProcessState.ExitCode())
	require.Equal(t, []string{"acme/1=kept"}, runner.readRows("scan", "--prefix", "acme/"))
}
