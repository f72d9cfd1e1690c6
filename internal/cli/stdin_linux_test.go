package cli

import (
	"bytes"
	"io"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// interruptedPipe returns io.EOF right after a signal, as a pipe does whose writer is in the signalled process group.
type interruptedPipe struct{ signal syscall.Signal }

func (pipe interruptedPipe) Read([]byte) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), pipe.signal); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

// The test is not parallel, because its signals reach every command of the process.
func TestInputThatEndsWithASignalIsNotApplied(t *testing.T) {
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "acme/1", "kept")
	// With one thread, the reader runs before the goroutines that relay the signal.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		for expectedCode, arguments := range map[int][]string{exitInvalidInput: {"batch", "-"}, exitFailure: {"put", "acme/1", "--stdin"}} {
			var stderr bytes.Buffer
			input := io.MultiReader(strings.NewReader(`{"op": "delete", "key": "acme/1"}`+"\n"), interruptedPipe{signal})
			code := Run(append(arguments, runner.globalArguments...), input, io.Discard, &stderr)
			// The read itself must fail. A cancellation of the later calls would race with the write.
			require.Equal(t, expectedCode, code, "%v after %v: %s", arguments, signal, &stderr)
			require.Equal(t, []string{"acme/1=kept"}, runner.readRows("scan", "--prefix", "acme/"))
		}
	}
}
