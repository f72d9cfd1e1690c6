package formation

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/dirlock"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// IdentityFileName is the name of the identity file in the data directory.
	IdentityFileName = "IDENTITY"
	// identityFormatVersion covers the whole directory: a release refuses a higher one before it opens any other file.
	// Raising it prevents a rollback, so the formats after the baseline follow the cluster version instead: see docs/internals/compatibility.md.
	identityFormatVersion = 7
)

// NodeIdentity is the JSON content of the identity file.
type NodeIdentity struct {
	FormatVersion int `json:"format_version"`
	// Token is chosen at random for each data directory.
	Token string `json:"token"`
	// ClusterID and NodeID are zero until the node belongs to a cluster.
	ClusterID identity.ClusterID `json:"cluster_id,string"`
	NodeID    identity.NodeID    `json:"node_id"`
	// ReplicationFactor is the fewest voters that a shard may have. Format versions below 6 lack it.
	ReplicationFactor int `json:"replication_factor,omitempty"`
	// Founding is a serialized directory.Founding if the node is a founder. Seed is a serialized
	// directory.Seed if it is not.
	Founding []byte `json:"founding"`
	Seed     []byte `json:"seed"`
	// IsInitialized is set once the node has created its first files, before it sends any message.
	IsInitialized bool `json:"is_initialized"`
	// Checksum is the CRC-32C of the compact encoding in which this field is zero.
	Checksum uint32 `json:"checksum"`

	// OwnerClusterID, unless zero, is the ClusterID in the file. That in memory follows the recoveries.
	OwnerClusterID identity.ClusterID `json:"-"`
}

func (stored NodeIdentity) computeChecksum() uint32 {
	stored.Checksum = 0
	encoded, _ := json.Marshal(stored)
	return crc32.Checksum(encoded, crc32.MakeTable(crc32.Castagnoli))
}

// openIdentity reads the identity file, or returns a new token if the data directory is empty.
// That token is stored only just before a cluster records it, so that a copy of the directory that is
// taken while the node waits cannot claim its identity.
func openIdentity(dataDirectory string) (NodeIdentity, error) {
	path := filepath.Join(dataDirectory, IdentityFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createIdentity(dataDirectory)
	}
	var stored NodeIdentity
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	switch {
	case err != nil:
		return stored, fmt.Errorf("read %s: %w", path, err)
	case stored.FormatVersion < 1 || stored.FormatVersion > identityFormatVersion:
		return stored, fmt.Errorf("%s has format version %d, and this release reads versions 1 to %d",
			path, stored.FormatVersion, identityFormatVersion)
	case stored.Checksum != stored.computeChecksum():
		return stored, fmt.Errorf("%s is corrupt: checksum mismatch: expected %d, actual %d", path, stored.Checksum, stored.computeChecksum())
	}
	return upgradeIdentity(stored, dataDirectory)
}

func createIdentity(dataDirectory string) (NodeIdentity, error) {
	created := NodeIdentity{FormatVersion: identityFormatVersion, Token: rand.Text()}
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return created, err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != dirlock.FileName && name != "lost+found" && name[0] != '.' {
			return created, fmt.Errorf("data directory %s holds %s but no %s file; a new node needs an empty directory",
				dataDirectory, name, IdentityFileName)
		}
	}
	return created, nil
}

// write replaces the identity file atomically and durably.
func (stored NodeIdentity) write(dataDirectory string) error {
	stored.ClusterID = cmp.Or(stored.OwnerClusterID, stored.ClusterID)
	stored.Checksum = stored.computeChecksum()
	encoded, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dataDirectory, IdentityFileName)
	if err := renameio.WriteFile(path, append(encoded, '\n'), 0o600, renameio.WithTempDir(dataDirectory)); err != nil {
		return err
	}
	return osfs.New().SyncDirectory(dataDirectory)
}

// adoptFounding makes the node a founder, and reports false if founding does not name it.
func (stored *NodeIdentity) adoptFounding(encodedFounding []byte) (bool, error) {
	var founding directory.Founding
	if err := founding.UnmarshalVT(encodedFounding); err != nil {
		return false, fmt.Errorf("decode the founding record: %w", err)
	}
	founder := founding.FindFounder(stored.Token)
	if founder != nil {
		stored.ClusterID, stored.NodeID = identity.ClusterID(founding.ClusterId), identity.NodeID(founder.NodeId)
		stored.Founding, stored.ReplicationFactor = encodedFounding, len(founding.Founders)
	}
	return founder != nil, nil
}

// adoptRegistration gives the node the identity that the directory assigned.
func (stored *NodeIdentity) adoptRegistration(response *pb.JoinResponse) (err error) {
	var registration directory.Registration
	if err := registration.UnmarshalVT(response.Registration); err != nil {
		return fmt.Errorf("decode the registration: %w", err)
	}
	stored.ClusterID, stored.NodeID = identity.ClusterID(registration.ClusterId), identity.NodeID(registration.NodeId)
	stored.ReplicationFactor = int(response.ReplicationFactor)
	stored.Seed, err = registration.Seed.MarshalVT()
	return err
}
