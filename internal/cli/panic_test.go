package cli

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/server"
	"github.com/wilvane/tidemark/internal/transport"
)

// The variables make the test binary run the node that panics.
const (
	panicAddressVariable, panicDirectoryVariable = "PANIC_TEST_ADDRESS", "PANIC_TEST_DIRECTORY"
	startRecord                                  = "node started"
)

// panickingOutput makes the loop panic while it takes half of logFlushTimeout to accept startRecord.
type panickingOutput struct {
	loop atomic.Pointer[env.Loop]
}

func (output *panickingOutput) Write(records []byte) (int, error) {
	if bytes.Contains(records, []byte(startRecord)) {
		(*output.loop.Load()).Post(func() { panic("injected panic") })
		time.Sleep(logFlushTimeout / 2)
	}
	return os.Stderr.Write(records)
}

func TestPanicKeepsTheQueuedLogRecords(t *testing.T) {
	if address := os.Getenv(panicAddressVariable); address != "" {
		output := &panickingOutput{}
		hooks := server.Hooks{WrapTransport: func(inner transport.Transport, loop env.Loop) transport.Transport {
			output.loop.Store(&loop)
			return inner
		}}
		arguments := []string{"start", "--memory", "128MiB", "--listen", address, "--data-dir", os.Getenv(panicDirectoryVariable)}
		os.Exit(RunWithHooks(hooks, arguments, nil, io.Discard, output))
	}
	t.Parallel()
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	require.NoError(t, node.Stop(t.Context()))

	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.bench", "^$")
	command.Env = append(os.Environ(), panicAddressVariable+"="+node.Address, panicDirectoryVariable+"="+node.DataDirectory)
	log, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(log), "panic: injected panic")
	assert.Contains(knownbug.ExpectFailure(t, "panic-loses-log-records"), string(log), startRecord)
}
