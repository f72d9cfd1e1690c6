package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestDebugTableAndManifest(t *testing.T) {
	directory := t.TempDir()
	engine, _, err := lsm.Open(lsm.Options{FS: osfs.New(), Directory: directory})
	require.NoError(t, err)
	trees, err := engine.CreateTrees([]lsm.TreeSpec{{ShardID: 7, ReplicaID: 1}})
	require.NoError(t, err)
	trees[0].Put([]byte("greeting"), []byte("hello\n"), 10, tombstone.RequestID{})
	trees[0].Delete([]byte("greeting"), 20, tombstone.RequestID{})
	trees[0].AddTombstones([]tombstone.Tombstone{{Span: keyspan.FromPrefix([]byte("a")), RuleVersion: tombstone.CurrentRuleVersion, Cutoff: 25, Commit: 30}})
	require.NoError(t, trees[0].BeginCheckpoint(nil, 5, 30).Publish())
	require.NoError(t, engine.Close())

	runner := newOfflineRunner(t)
	manifestPath, tablePath := filepath.Join(directory, "MANIFEST"), filepath.Join(directory, "00000001.table")
	require.Contains(t, runner.requireExit(0, "debug", "manifest", manifestPath).stdout, "[00000001.table]")
	require.Equal(t, []tombstoneDump{{`["a", "b")`, 25, 30}}, runJSON[map[string][]checkpointDump](runner, "debug", "manifest", manifestPath)["checkpoints"][0].Tombstones)
	require.Contains(t, runner.requireExit(0, "debug", "table", tablePath, "--entries", "5").stdout, `"hello\n"`)
	require.Equal(t, []entryDump{{"greeting", 20, 0, "delete", ""}}, runJSON[tableDump](runner, "debug", "table", tablePath, "--entries", "1").Entries)

	// Even root cannot open an executable for writing while it runs, as on a read-only mount.
	require.NotContains(t, runner.runWithInput("", "debug", "manifest", "/proc/self/exe").stderr, "text file busy")

	contents, err := os.ReadFile(tablePath)
	require.NoError(t, err)
	for offset := range contents {
		changed := slices.Clone(contents)
		changed[offset] ^= 1
		require.NoError(t, os.WriteFile(tablePath, changed, 0o600))
		require.NotEqual(t, exitSuccess, runner.runWithInput("", "debug", "table", tablePath).exitCode, "offset %d of %d", offset, len(contents))
	}
	contents[3]++
	require.NoError(t, os.WriteFile(tablePath, contents, 0o600))
	require.Contains(t, runner.runWithInput("", "debug", "table", tablePath).stderr, "block at offset 0: checksum mismatch")
	require.Contains(t, runner.runWithInput("", "debug", "table", manifestPath).stderr, "is not a table")
}
