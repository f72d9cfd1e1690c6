package objectstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/minio/sio"
)

// The layout is specified in docs/internals/formats/repository.md.
const (
	encryptedMagic                          = "TDMKENC1"
	keyIDOffset, saltOffset, checksumOffset = 8, 16, 48
	encryptedHeaderBytes                    = 52
	// A DARE package has payloadBytes of the file, unless it is the last.
	payloadBytes, packageBytes = 64 << 10, 64<<10 + 32

	maxCachedHeaderCount = 4096
)

// ErrCorrupt matches the error for a file that fails its authentication.
var ErrCorrupt = errors.New("it is corrupt, truncated or renamed, or was not encrypted")

// IsEncrypted reports whether data is the start of a file of an Encrypted store.
func IsEncrypted(data []byte) bool { return bytes.HasPrefix(data, []byte(encryptedMagic)) }

type encryptedHeader [encryptedHeaderBytes]byte

func newEncryptedHeader(id KeyID) (header encryptedHeader) {
	copy(header[:], encryptedMagic)
	binary.BigEndian.PutUint64(header[keyIDOffset:], uint64(id))
	_, _ = rand.Read(header[saltOffset:checksumOffset])
	binary.LittleEndian.PutUint32(header[checksumOffset:], crc32.ChecksumIEEE(header[:checksumOffset]))
	return header
}

// parseEncryptedHeader verifies the checksum, so that a damaged key ID does not pass for a missing key.
func parseEncryptedHeader(data []byte) (encryptedHeader, error) {
	if len(data) < encryptedHeaderBytes || !IsEncrypted(data) ||
		binary.LittleEndian.Uint32(data[checksumOffset:]) != crc32.ChecksumIEEE(data[:checksumOffset]) {
		return encryptedHeader{}, fmt.Errorf("%w: its first %d bytes are no valid header", ErrCorrupt, encryptedHeaderBytes)
	}
	return encryptedHeader(data), nil
}

func (header *encryptedHeader) getKeyID() KeyID {
	return KeyID(binary.BigEndian.Uint64(header[keyIDOffset:]))
}

// makeConfig returns the configuration for one file. Its key depends on name, so no file passes for another.
func (header *encryptedHeader) makeConfig(key Key, name string) sio.Config {
	return sio.Config{
		Key:        key.deriveKey(header[saltOffset:checksumOffset], "tidemark file "+name),
		MinVersion: sio.Version20, MaxVersion: sio.Version20, CipherSuites: []byte{sio.AES_GCM},
	}
}

// Encrypted is a Store that encrypts and authenticates the content of its files. Their names and approximate sizes stay visible.
type Encrypted struct {
	Store
	keyring *Keyring

	mutex sync.Mutex
	// headersByName saves a request for each read that does not start in a file's first package.
	headersByName map[string]encryptedHeader
	usedKeyIDs    map[KeyID]bool
}

// NewEncrypted returns a view of store. With a nil keyring, it only reports which key a file needs.
func NewEncrypted(store Store, keyring *Keyring) *Encrypted {
	return &Encrypted{Store: store, keyring: keyring, headersByName: map[string]encryptedHeader{}, usedKeyIDs: map[KeyID]bool{}}
}

// CreateFile implements Store.
func (store *Encrypted) CreateFile(name string, data []byte) error {
	return store.writeFile(name, data, store.Store.CreateFile)
}

// ReplaceFile implements Store.
func (store *Encrypted) ReplaceFile(name string, data []byte) error {
	return store.writeFile(name, data, store.Store.ReplaceFile)
}

func (store *Encrypted) writeFile(name string, data []byte, write func(name string, data []byte) error) error {
	key := store.keyring.listKeys()[0]
	header := newEncryptedHeader(key.GetID())
	file := bytes.NewBuffer(append(make([]byte, 0, encryptedHeaderBytes+len(data)+(len(data)/payloadBytes+1)*(packageBytes-payloadBytes)), header[:]...))
	if _, err := sio.Encrypt(file, bytes.NewReader(data), header.makeConfig(key, name)); err != nil {
		return fmt.Errorf("encrypt %s: %w", name, err)
	}
	return write(name, file.Bytes())
}

// ReadFile implements Store. It can also fail with ErrMissingKey or ErrCorrupt.
func (store *Encrypted) ReadFile(name string, offset, byteCount int64) ([]byte, error) {
	store.mutex.Lock()
	header, isCached := store.headersByName[name]
	store.mutex.Unlock()
	if isCached && offset >= payloadBytes {
		firstIndex, endIndex := getPackageRange(offset, byteCount)
		packages, err := store.Store.ReadFile(name, encryptedHeaderBytes+firstIndex*packageBytes, (endIndex-firstIndex)*packageBytes)
		if err != nil {
			return nil, err
		}
		// A repeated upload may have replaced the file, with another salt.
		if data, err := store.decryptRange(name, header, packages, offset, byteCount); err == nil {
			return data, nil
		}
	}
	return store.readWithHeader(name, offset, byteCount)
}

// getPackageRange returns the packages that hold a range of a file.
func getPackageRange(offset, byteCount int64) (firstIndex, endIndex int64) {
	return offset / payloadBytes, (offset+max(byteCount, 1)-1)/payloadBytes + 1
}

// readWithHeader makes one request, so that the header and the packages come from the same upload.
func (store *Encrypted) readWithHeader(name string, offset, byteCount int64) ([]byte, error) {
	firstIndex, endIndex := getPackageRange(offset, byteCount)
	file, err := store.Store.ReadFile(name, 0, min(encryptedHeaderBytes+endIndex*packageBytes, Unlimited))
	if err != nil {
		return nil, err
	}
	header, err := parseEncryptedHeader(file)
	if err != nil {
		return nil, err
	}
	store.mutex.Lock()
	if len(store.headersByName) == maxCachedHeaderCount {
		clear(store.headersByName)
	}
	store.headersByName[name], store.usedKeyIDs[header.getKeyID()] = header, true
	store.mutex.Unlock()
	return store.decryptRange(name, header, file[min(encryptedHeaderBytes+firstIndex*packageBytes, int64(len(file))):], offset, byteCount)
}

// decryptRange returns a range of a file, given the packages of getPackageRange or those of them that the file has.
func (store *Encrypted) decryptRange(name string, header encryptedHeader, packages []byte, offset, byteCount int64) ([]byte, error) {
	key, err := store.keyring.findKey(header.getKeyID())
	if err != nil {
		return nil, fmt.Errorf("%s is encrypted, and %w", name, err)
	} else if len(packages) == 0 {
		return nil, nil
	}
	config, skippedBytes := header.makeConfig(key, name), int(offset%payloadBytes)
	config.SequenceNumber = uint32(offset / payloadBytes)
	reader, err := sio.DecryptReader(bytes.NewReader(packages), config)
	if err != nil {
		return nil, err
	}
	data := bytes.NewBuffer(make([]byte, 0, min(int64(len(packages)), int64(skippedBytes)+byteCount)+bytes.MinRead))
	if _, err := data.ReadFrom(io.LimitReader(reader, int64(skippedBytes)+byteCount)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return data.Bytes()[min(skippedBytes, data.Len()):], nil
}

// RotateKey replaces a file that nobody else changes, unless the first key has encrypted it.
func (store *Encrypted) RotateKey(name string) error {
	view := NewEncrypted(store.Store, store.keyring)
	data, err := view.ReadFile(name, 0, Unlimited)
	if err != nil || view.usedKeyIDs[store.keyring.listKeys()[0].GetID()] {
		return err
	}
	return store.ReplaceFile(name, data)
}

// ListUsedKeyIDs returns, in order, the keys of the files that were read through this view.
func (store *Encrypted) ListUsedKeyIDs() []KeyID {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return slices.Sorted(maps.Keys(store.usedKeyIDs))
}
