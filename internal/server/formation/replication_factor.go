package formation

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize/english"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/repair"
)

// upgradeIdentity raises the format version, and gives a member of format version 5 or lower its replication factor.
// A factor below five needs the operator's confirmation file, because the data directory may be a copy from before its
// cluster grew. The file counts once. A refusal modifies nothing, so the previous release still opens the directory.
func upgradeIdentity(stored NodeIdentity, dataDirectory string) (NodeIdentity, error) {
	confirmationPath := filepath.Join(dataDirectory, identity.ConfirmationFileName)
	_, err := os.Stat(confirmationPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored, err
	}
	isConfirmed := err == nil
	lacksFactor := stored.ClusterID != 0 && stored.ReplicationFactor == 0
	if stored.FormatVersion == identityFormatVersion && !lacksFactor && !isConfirmed {
		return stored, nil
	}
	if lacksFactor || isConfirmed && stored.ClusterID != 0 {
		stored.ReplicationFactor, err = stored.readMinVoterCount(dataDirectory)
		if err != nil {
			return stored, err
		}
	}
	if lacksFactor && !isConfirmed && stored.ReplicationFactor < pb.DefaultReplicationFactor {
		return stored, fmt.Errorf("%s was written by an earlier release, and has a shard of %s; this release never adds a voter. "+
			"If the cluster has grown since, empty the directory. If it is still growing, let the earlier release finish. "+
			"Otherwise confirm that the shards keep their voter counts: create the empty file %s (or pass --confirm-replicas to 'local start')",
			dataDirectory, english.Plural(stored.ReplicationFactor, "voter", ""), confirmationPath)
	}
	stored.FormatVersion = identityFormatVersion
	err = stored.write(dataDirectory)
	if err != nil || !isConfirmed {
		return stored, err
	}
	return stored, errors.Join(os.Remove(confirmationPath), osfs.New().SyncDirectory(dataDirectory))
}

// readMinVoterCount returns the fewest voters of any shard that the node knows. Its replicas are newer than its cache, and that
// is newer than its seed.
func (stored NodeIdentity) readMinVoterCount(dataDirectory string) (int, error) {
	fileSystem := osfs.NewReadOnly()
	voterCounts := directory.ReadVoterCounts(fileSystem, dataDirectory)
	maps.Copy(voterCounts, repair.ReadVoterCounts(fileSystem, dataDirectory))
	if len(voterCounts) > 0 {
		return slices.Min(slices.Collect(maps.Values(voterCounts))), nil
	}
	var founding directory.Founding
	var seed directory.Seed
	if err := errors.Join(founding.UnmarshalVT(stored.Founding), seed.UnmarshalVT(stored.Seed)); err != nil {
		return 0, fmt.Errorf("decode %s: %w", IdentityFileName, err)
	}
	return max(len(founding.Founders), seed.GetRoute().GetShard().CountVoters()), nil
}
