package objectstore

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
)

// Key is the secret from which the keys of files are derived.
type Key [32]byte

// KeyID names a Key without revealing it.
type KeyID uint64

func (id KeyID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ErrMissingKey matches the error for an intact file whose key the Keyring lacks.
var ErrMissingKey = errors.New("the node's --backup-keys lack its key")

// GetID returns the name by which files refer to the key.
func (key Key) GetID() KeyID {
	return KeyID(binary.BigEndian.Uint64(key.deriveKey(nil, "tidemark key ID")))
}

func (key Key) deriveKey(salt []byte, purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, key[:], salt, purpose, len(key)) // Only the lengths can be invalid.
	return derived
}

// Keyring has a node's keys, of which the first encrypts. It loads them for each file, so a rotation needs no restart.
// It is safe for concurrent use. A nil Keyring has no key.
type Keyring struct {
	loadKeys func() ([]Key, error)
	logger   *slog.Logger

	mutex sync.Mutex
	// keys are the last valid result of loadKeys, and hasFailed is set if there was a later one.
	keys      []Key
	hasFailed bool
}

// NewKeyring fails if loadKeys does. That must return at least one key, or an error.
func NewKeyring(loadKeys func() ([]Key, error), logger *slog.Logger) (*Keyring, error) {
	keys, err := loadKeys()
	if err != nil {
		return nil, err
	}
	return &Keyring{loadKeys: loadKeys, logger: logger, keys: keys}, nil
}

func (keyring *Keyring) listKeys() []Key {
	if keyring == nil {
		return nil
	}
	keyring.mutex.Lock()
	defer keyring.mutex.Unlock()
	keys, err := keyring.loadKeys()
	if err != nil && !keyring.hasFailed {
		keyring.logger.Error("the backup keys are invalid; the earlier ones stay in use", "error", err)
	} else if err == nil && !slices.Equal(keys, keyring.keys) {
		keyring.keys = keys
		keyring.logger.Info("reloaded the backup keys", "first_key_id", keys[0].GetID(), "key_count", len(keys))
	}
	keyring.hasFailed = err != nil
	return keyring.keys
}

func (keyring *Keyring) findKey(id KeyID) (Key, error) {
	for _, key := range keyring.listKeys() {
		if key.GetID() == id {
			return key, nil
		}
	}
	return Key{}, fmt.Errorf("%w, which has the ID %s", ErrMissingKey, id)
}
