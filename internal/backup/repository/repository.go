// Package repository reads and writes the ledger and the data files in an object store, as docs/internals/formats/repository.md
// specifies. Its functions block. The store's exclusive creation of files is the only coordination between writers.
package repository

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
)

const (
	markerName, headName = objectstore.MarkerName, "head"
	// probeName exists only during Initialize.
	probeName = markerName + ".probe"
	// Each name in these directories begins with the sequence of the segment that introduces it.
	segmentDirectory, checkpointDirectory, receiptDirectory = "segments", "checkpoints", "receipts"

	sequenceDigitCount = 10
	probePaddingBytes  = 64 << 10
)

// ErrInvalid matches the errors about a missing, corrupt or foreign file, which no retry repairs.
var ErrInvalid = errors.New("invalid repository")

// Repository is immutable, and safe for concurrent use if its store is.
type Repository struct {
	store  objectstore.Store
	marker *backuppb.Marker
}

// Open returns the repository in store. keys may be nil, unless that is encrypted.
func Open(store objectstore.Store, keys *objectstore.Keyring) (*Repository, error) {
	repository := &Repository{store: store, marker: new(backuppb.Marker)}
	err := repository.readMessage(markerName, repository.marker)
	if errors.Is(err, errEncrypted) {
		repository.store = objectstore.NewEncrypted(store, keys)
		err = repository.readMessage(markerName, repository.marker)
	}
	return repository, err
}

// OpenWithID is Open for a repository that must have repositoryID, unless that is zero.
func OpenWithID(store objectstore.Store, keys *objectstore.Keyring, repositoryID uint64) (*Repository, error) {
	opened, err := Open(store, keys)
	if repositoryID == 0 { // The location of a known repository may return after an outage.
		err = convertLocationError(err)
	} else if err == nil && opened.GetID() != repositoryID {
		err = fmt.Errorf("%w: it has the ID %x, expected %x", ErrInvalid, opened.GetID(), repositoryID)
	}
	return opened, err
}

// convertLocationError makes the error of a mistyped URL match ErrInvalid.
func convertLocationError(err error) error {
	if objectstore.IsInvalidLocation(err) {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return err
}

// Initialize is Open, but first writes marker if the store is empty, encrypted unless keys is nil. It refuses a store that
// cannot fence a writer, or keeps removed files.
func Initialize(store objectstore.Store, keys *objectstore.Keyring, marker *backuppb.Marker) (*Repository, error) {
	names, err := store.ListDirectory("", "", objectstore.Unlimited)
	if err != nil {
		return nil, convertLocationError(err)
	}
	if !slices.Contains(names, markerName) {
		// A mount point has lost+found, and an interrupted call may have left a temporary file.
		names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || strings.HasPrefix(name, markerName) })
		if len(names) > 0 {
			return nil, fmt.Errorf("%w: it has no file %s, and is not empty: it contains %q", ErrInvalid, markerName, names[0])
		}
		created := &Repository{store, marker}
		if keys != nil {
			created.store = objectstore.NewEncrypted(store, keys)
		}
		if err := created.writeMessage(markerName, marker, created.store.CreateFile); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	repository, err := Open(store, keys)
	if err != nil {
		return nil, err
	}
	store = repository.store
	if err = repository.writeMessage(markerName, repository.marker, store.CreateFile); err == nil {
		return nil, fmt.Errorf("%w: its server ignores If-None-Match, without which no writer can be fenced", ErrInvalid)
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	// Only a successful write shows versioning, and an earlier call may have made the first one.
	if err = repository.writeMessage(probeName, repository.marker, store.ReplaceFile); err == nil {
		err = cmp.Or(store.CheckVersioning(), store.RemoveFile(probeName))
	}
	if errors.Is(err, objectstore.ErrVersioned) {
		err = fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return repository, err
}

// ProbeWrite stores and removes a file of the given node. It lies among the change files, and needs many packets as they do.
// A file that remains is harmless, and the next call replaces it.
func (repository *Repository) ProbeWrite(nodeID uint32) error {
	name := fmt.Sprintf("%s/%s-%d", changeDirectory, probeName, nodeID)
	data, err := encodeFile(repository.GetID(), name, repository.marker, make([]byte, probePaddingBytes))
	if err == nil {
		err = repository.store.ReplaceFile(name, data)
	}
	if err == nil {
		_ = repository.store.RemoveFile(name)
	}
	return err
}

// GetID returns the random number that every file of the repository has.
func (repository *Repository) GetID() uint64 { return repository.marker.RepositoryId }

func formatSequence(sequence uint64) string { return fmt.Sprintf("%0*d", sequenceDigitCount, sequence) }

// parseSequence returns the sequence that name begins with, or zero.
func parseSequence(name string) uint64 {
	sequence, _ := strconv.ParseUint(name[:min(len(name), sequenceDigitCount)], 10, 64)
	return sequence
}

func newInvalidError(name string, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrInvalid, name, cause)
}

// readRange fails with an error that also matches fs.ErrNotExist if the file is missing.
func (repository *Repository) readRange(name string, offset, byteCount int) ([]byte, error) {
	data, err := repository.store.ReadFile(name, int64(offset), int64(byteCount))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newInvalidError(name, fs.ErrNotExist)
	} else if errors.Is(err, objectstore.ErrCorrupt) {
		return nil, newInvalidError(name, err)
	}
	return data, err
}

// readPrefix decodes the message of a file. It returns at least the first minBytes of the file, unless that ends.
func (repository *Repository) readPrefix(name string, minBytes int, destination message) (data []byte, payloadOffset int, err error) {
	data, err = repository.readRange(name, 0, minBytes)
	if err != nil {
		return nil, 0, err
	}
	payloadOffset, err = decodeHeader(data)
	if err != nil {
		return nil, 0, newInvalidError(name, err)
	} else if payloadOffset > minBytes && len(data) == minBytes {
		return repository.readPrefix(name, payloadOffset, destination)
	}
	repositoryID, err := decodeMessage(data, payloadOffset, name, destination)
	if err == nil && name != markerName && repositoryID != repository.GetID() {
		err = fmt.Errorf("it belongs to repository %x, expected %x", repositoryID, repository.GetID())
	}
	if err != nil {
		return nil, 0, newInvalidError(name, err)
	}
	return data, payloadOffset, nil
}

func (repository *Repository) readMessage(name string, destination message) error {
	_, _, err := repository.readPrefix(name, objectstore.Unlimited, destination)
	return err
}

func (repository *Repository) writeMessage(name string, source message, write func(name string, data []byte) error) error {
	data, err := encodeFile(repository.GetID(), name, source, nil)
	if err != nil {
		return err
	}
	return write(name, data)
}
