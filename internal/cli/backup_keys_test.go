package cli

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

var oldKeyText, newKeyText = strings.Repeat("a1", 32), strings.Repeat("B2", 32)

func writeKeyFile(t *testing.T, path string, lines ...string) string {
	require.NoError(t, renameio.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

func TestKeyFileAcceptsCommentsAndShowsNoKeyInErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	keys, err := readBackupKeys(writeKeyFile(t, path, "\ufeff# 2027\r", "", " "+newKeyText+" # current\r", oldKeyText))
	require.NoError(t, err)
	require.Equal(t, []byte{0xb2, 0xa1}, []byte{keys[0][0], keys[1][31]})
	for content, expected := range map[string]string{
		"# none": "has no key", "\n" + oldKeyText[2:]: "line 2: expected a key", strings.Repeat(oldKeyText+"\n", 2000): "above the limit",
	} {
		_, err := readBackupKeys(writeKeyFile(t, path, content))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "a1a1")
	}
}

func TestEncryptedBackupNeedsEveryListedKey(t *testing.T) {
	t.Parallel()
	startCluster := func(keyPath string) commandRunner {
		return newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--backup-keys=" + keyPath}}))
	}
	directory, sourceKeyPath := t.TempDir(), writeKeyFile(t, filepath.Join(t.TempDir(), "keys"), oldKeyText)
	source, url, secret := startCluster(sourceKeyPath), "file://"+directory, rand.Text()
	source.requireExit(exitSuccess, "put", "kept/1", secret)
	source.requireExit(exitSuccess, "put", "gone/"+secret+"/1", "value")
	require.True(t, runProto(source, new(pb.Repository), "backup", "create", url).IsEncrypted)
	writeKeyFile(t, sourceKeyPath, newKeyText, oldKeyText)
	source.requireExit(exitSuccess, "delete-range", "--prefix", "gone/"+secret+"/", "--yes")
	source.requireExit(exitSuccess, "backup", "create", url)

	require.Empty(t, listFilesWith(t, directory, secret))
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
		data, err := os.ReadFile(path)
		require.True(t, err != nil || len(data) == 0 || objectstore.IsEncrypted(data), path) // The writer may be replacing it.
		return nil
	}))
	type keyList struct {
		KeyIDs []string `json:"key_ids"`
	}
	keyIDs := runJSON[keyList](source, "backup", "list-keys", sourceKeyPath).KeyIDs
	require.ElementsMatch(t, keyIDs, runJSON[keyList](source, "backup", "verify", url).KeyIDs)

	targetKeyPath := writeKeyFile(t, filepath.Join(t.TempDir(), "keys"), oldKeyText)
	target := startCluster(targetKeyPath)
	require.Contains(t, target.requireExit(exitInvalidInput, "backup", "restore", url, "--drill", "--yes").stderr, keyIDs[0])
	writeKeyFile(t, targetKeyPath, oldKeyText, newKeyText)
	target.requireExit(exitSuccess, "backup", "restore", url, "--drill", "--yes")
	require.Equal(t, source.exportLines("--all"), target.exportLines("--all"))
	require.Contains(t, target.requireExit(exitSuccess, "get", "kept/1").stdout, secret)
}
