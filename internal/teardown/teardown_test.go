//go:build amd64

package teardown_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/dirlock"
	"github.com/wilvane/tidemark/internal/teardown"
)

const directoryVariable = "TEARDOWN_TEST_DIRECTORY"

// TestMain runs a process with a holder if directoryVariable is set. It prints the holder's ID, and ends with its input.
func TestMain(m *testing.M) {
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		os.Exit(m.Run())
	}
	lock, err := dirlock.Acquire(directory)
	if err != nil {
		panic(err)
	}
	defer lock.Close()
	holder, err := teardown.StartHolder(lock)
	if err != nil {
		panic(err)
	}
	fmt.Println(holder.GetProcessID())
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func waitUntil(t *testing.T, isTrue func() bool) {
	t.Helper()
	require.Eventually(t, isTrue, time.Minute, time.Millisecond)
}

func readStatus(processID int) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	return string(status)
}

func TestKilledProcessClosesItsFilesBeforeItsMemoryAndItsLockAreReleased(t *testing.T) {
	directory, command := t.TempDir(), exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), directoryVariable+"="+directory)
	_, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var holderID int
	_, err = fmt.Fscanln(bufio.NewReader(output), &holderID)
	require.NoError(t, err)
	waitUntil(t, func() bool {
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", holderID))
		return len(descriptors) == 2
	})
	holder, err := os.FindProcess(holderID)
	require.NoError(t, err)
	t.Cleanup(func() { _ = holder.Kill() })
	require.NoError(t, holder.Signal(unix.SIGURG), "the runtime's handler must not run")
	require.NoError(t, holder.Signal(unix.SIGSTOP))
	waitUntil(t, func() bool { return strings.Contains(readStatus(holderID), "(stopped)") })

	require.NoError(t, command.Process.Kill())
	_, err = io.ReadAll(output)
	require.NoError(t, err)
	require.Error(t, command.Wait())
	require.Contains(t, readStatus(holderID), "VmRSS:")
	isReleased, err := dirlock.IsReleased(directory)
	require.NoError(t, err)
	require.False(t, isReleased)

	require.NoError(t, holder.Signal(unix.SIGCONT))
	lock, err := dirlock.Acquire(directory)
	require.NoError(t, err)
	require.NotContains(t, readStatus(holderID), "VmRSS:")
	require.NoError(t, lock.Close())
}

func TestStopReleasesTheLock(t *testing.T) {
	directory := t.TempDir()
	lock, err := dirlock.Acquire(directory)
	require.NoError(t, err)
	holder, err := teardown.StartHolder(lock)
	require.NoError(t, err)
	holder.Stop()
	require.NoError(t, lock.Close())
	isReleased, err := dirlock.IsReleased(directory)
	require.NoError(t, err)
	require.True(t, isReleased)
}
