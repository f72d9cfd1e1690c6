package repository

import (
	"errors"

	"github.com/wilvane/tidemark/internal/backup/objectstore"
)

// A repository is encrypted if its marker is. A node without the keys cannot read the marker, so it never adds a plaintext file.
// A plaintext marker that someone puts in its place lacks the repository's ID, which the cluster compares.

var errEncrypted = errors.New("it is encrypted, unlike the file " + markerName)

// IsEncrypted reports whether every file of the repository is encrypted.
func (repository *Repository) IsEncrypted() bool {
	_, isEncrypted := repository.store.(*objectstore.Encrypted)
	return isEncrypted
}

// ListUsedKeyIDs returns the keys of the files that were read since Open.
func (repository *Repository) ListUsedKeyIDs() (ids []string) {
	if store, isEncrypted := repository.store.(*objectstore.Encrypted); isEncrypted {
		for _, id := range store.ListUsedKeyIDs() {
			ids = append(ids, id.String())
		}
	}
	return ids
}

// rotateMarkerKey frees the key of the only file that is neither replaced nor expired.
func (repository *Repository) rotateMarkerKey() error {
	if store, isEncrypted := repository.store.(*objectstore.Encrypted); isEncrypted {
		return store.RotateKey(markerName)
	}
	return nil
}
