package cli

import (
	"archive/zip"
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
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
	t.Cleanup(func() { require.NoError(t, unpacked.Destroy()) })
	options.NodeCount = len(unpacked.Nodes)
	return options
}

func newUpgradeContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}
