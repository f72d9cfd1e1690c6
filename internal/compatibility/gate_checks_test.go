package compatibility_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/version"
)

// gateChecks has a check for each gate above the baseline's that shows outside a node. It runs under load, after each step of the
// upgrade, and fails unless the gated behavior is present exactly if isEnabled.
var gateChecks = []struct {
	gate  version.Gate
	check func(upgrade *rollingUpgrade, isEnabled bool) error
}{
	{version.EncryptedBackups, (*rollingUpgrade).checkEncryptedRepository},
}

// createEncryptedRepository writes an empty repository, and the file with its key that the upgraded nodes get.
func (upgrade *rollingUpgrade) createEncryptedRepository(directory string) {
	key := objectstore.Key{1}
	upgrade.keyPath, upgrade.encryptedURL = filepath.Join(directory, "backup.keys"), "file://"+filepath.Join(directory, "encrypted")
	upgrade.RequireNoError(os.WriteFile(upgrade.keyPath, fmt.Appendf(nil, "%x\n", key[:]), 0o600), "write the key")
	keyring, err := objectstore.NewKeyring(func() ([]objectstore.Key, error) { return []objectstore.Key{key}, nil }, slog.Default())
	upgrade.RequireNoError(err, "load the key")
	store, err := objectstore.Open(upgrade.Context, upgrade.encryptedURL)
	upgrade.RequireNoError(err, "open the repository's directory")
	_, err = repository.Initialize(store, keyring, &backuppb.Marker{RepositoryId: 1, FirstWriterClusterId: 1})
	upgrade.RequireNoError(err, "create the encrypted repository")
}

// checkEncryptedRepository lists that repository through each node. The previous release must refuse it too.
func (upgrade *rollingUpgrade) checkEncryptedRepository(isEnabled bool) error {
	for _, node := range upgrade.Cluster.Nodes {
		_, err := pb.NewBackupsClient(upgrade.GetConnection(node)).ListBackups(upgrade.Context, &pb.ListBackupsRequest{Url: upgrade.encryptedURL})
		isGated := strings.Contains(fmt.Sprint(err), "encrypted repositories need cluster version")
		if (err == nil) != isEnabled || isGated != (upgrade.isUpgraded[node] && !isEnabled) {
			return fmt.Errorf("node %d answered %q for an encrypted repository, while the gate is enabled: %t", node.ID, fmt.Sprint(err), isEnabled)
		}
	}
	return nil
}

// checkBaselineFeatures runs a command of each feature that the load does not use.
func (upgrade *rollingUpgrade) checkBaselineFeatures() {
	from, prefix := time.Now().UnixNano(), fmt.Sprintf("step/%d/", upgrade.stepCount)
	_, shard := upgrade.FindLeader(nil)
	for _, arguments := range [][]string{
		{"watch", "--all", "--from", fmt.Sprint(from), "--until", fmt.Sprint(from + 1)},
		{"add", prefix + "counter", "1"},
		{"backup", "create", "file://" + upgrade.Cluster.Nodes[0].DataDirectory + "-backups"},
		{"shard", "merge", fmt.Sprint(shard.Id)},
		{"shard", "split", "--hex", fmt.Sprintf("%x", shard.End)}, // The next step merges the same spans.
		{"retention", "set", "--prefix", prefix, "--keep", "1d", "--yes"},
		{"delete-range", "--prefix", prefix, "--name", fmt.Sprint("step-", upgrade.stepCount), "--cutoff-timeout=10s", "--yes"},
		{"purge", "undo", fmt.Sprint("step-", upgrade.stepCount), "--yes"},
		{"get", prefix + "counter"},
	} {
		upgrade.RequireNoError(upgrade.runTidemark(arguments...), "use a feature of the baseline")
	}
}
