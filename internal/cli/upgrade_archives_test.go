package cli

import (
	"archive/zip"
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// unpackUpgradeArchive unpacks a local cluster that scripts/create-upgrade-archives wrote. Its nodes keep their
// ports, and have no witnesses, as after a reboot.
func unpackUpgradeArchive(t *testing.T, name string) local.Options {
	archive, err := zip.OpenReader("testdata/upgrades/" + name + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	options := local.Options{Directory: t.TempDir()}
	require.NoError(t, os.CopyFS(options.Directory, archive))
	reserveArchive(t, "upgrade-"+name, options.Directory)
	unpacked, err := local.Load(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		localtest.CheckLogs(t, unpacked)
		require.NoError(t, unpacked.Destroy())
	})
	// A test process that is killed releases the archive before its nodes have exited.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, node := range unpacked.Nodes {
			listener, err := net.Listen("tcp", node.Address)
			require.NoError(collect, err)
			// Unlike Close, a shutdown also ends the copy that a concurrently forked child has until its exec.
			raw, err := listener.(*net.TCPListener).SyscallConn()
			require.NoError(collect, err)
			require.NoError(collect, raw.Control(func(descriptor uintptr) { err = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) }))
			require.NoError(collect, errors.Join(err, listener.Close()))
		}
	}, time.Minute, 50*time.Millisecond)
	options.NodeCount = len(unpacked.Nodes)
	return options
}

func newUpgradeContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}
