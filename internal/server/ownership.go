package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/wilvane/tidemark/internal/env/osfs"
)

const ownerFilePrefix = "OWNER-"

// claimStorageDirectories refuses tables or a log of another node, as on a volume that is mounted at the wrong
// path. Shard IDs, replica IDs and terms repeat in every cluster, so those files would pass every other check.
// The name of an empty file records the owner. A directory without one becomes this node's.
func (stored nodeIdentity) claimStorageDirectories(dataDirectory string) error {
	fileSystem := osfs.New()
	expectedName := fmt.Sprintf("%scluster-%d-node-%d", ownerFilePrefix, stored.ClusterID, stored.NodeID)
	directories := []string{filepath.Join(dataDirectory, "tables"), filepath.Join(dataDirectory, "log")}
	for _, directory := range directories {
		if err := fileSystem.MakeDirectory(directory); err != nil {
			return err
		}
		names, err := fileSystem.List(directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			if strings.HasPrefix(name, ownerFilePrefix) && name != expectedName {
				return fmt.Errorf("directory %s belongs to another node: it has %s, expected %s", directory, name, expectedName)
			}
		}
	}
	for _, directory := range directories {
		if err := os.WriteFile(filepath.Join(directory, expectedName), nil, 0o600); err != nil {
			return err
		}
		if err := fileSystem.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}
