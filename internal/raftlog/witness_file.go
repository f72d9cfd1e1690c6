package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/identity"
)

// WitnessDirectory is the tmpfs that holds the witnesses of a machine's nodes.
const WitnessDirectory = "/dev/shm"

const (
	bootIDPath    = "/proc/sys/kernel/random/boot_id"
	positionBytes = int(unsafe.Sizeof(MemoryWitness{}))
)

// ErrWitnessNotInMemory refuses a witness on a disk, where a power loss or a restore could give it an old position.
var ErrWitnessNotInMemory = errors.New("the file system is not a tmpfs")

// GetWitnessPath returns the path of a node's witness.
func GetWitnessPath(cluster identity.ClusterID, node identity.NodeID) string {
	return filepath.Join(WitnessDirectory, fmt.Sprintf("tidemark-%016x-%d.witness", uint64(cluster), node))
}

// FileWitness is a Witness in a memory-mapped file on a tmpfs. It is safe for concurrent use.
type FileWitness struct {
	path string
	// mutex guards file.
	mutex sync.Mutex
	file  witnessFile
}

type witnessFile struct {
	*MemoryWitness
	mapping []byte
	info    os.FileInfo
}

// OpenFileWitness opens or creates the witness at path. It refuses a file that another user owns.
func OpenFileWitness(path string) (*FileWitness, error) {
	file, err := mapWitnessFile(path)
	if err != nil {
		return nil, fmt.Errorf("open witness %s: %w", path, err)
	}
	return &FileWitness{path: path, file: file}, nil
}

func mapWitnessFile(path string) (mapped witnessFile, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return mapped, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var fileSystem unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &fileSystem); err != nil {
		return mapped, err
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return mapped, fmt.Errorf("%w: its type is %#x", ErrWitnessNotInMemory, fileSystem.Type)
	}
	if mapped.info, err = file.Stat(); err != nil {
		return mapped, err
	}
	if owner := mapped.info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return mapped, fmt.Errorf("owned by user %d, expected %d", owner, os.Geteuid())
	}
	if err := bindToBoot(file); err != nil {
		return mapped, err
	}
	if mapped.mapping, err = unix.Mmap(int(file.Fd()), 0, positionBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return mapped, err
	}
	mapped.MemoryWitness = (*MemoryWitness)(unsafe.Pointer(&mapped.mapping[0]))
	return mapped, nil
}

// bindToBoot stores the kernel's boot ID after the position, and clears the position of another boot. A tmpfs
// that was restored with the disk would otherwise pass an old copy as complete. A file of an earlier release has no boot ID.
func bindToBoot(file *os.File) error {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return err
	}
	stored, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	position := make([]byte, positionBytes)
	if len(stored) == positionBytes || len(stored) > positionBytes && bytes.Equal(stored[positionBytes:], bootID) {
		copy(position, stored)
	}
	// A write also allocates the page; on a full tmpfs, a store to a hole would raise SIGBUS.
	if expected := append(position, bootID...); !bytes.Equal(stored, expected) {
		_, err = file.WriteAt(expected, 0)
	}
	return err
}

// Load implements Witness.
func (witness *FileWitness) Load() (lineage, sequence uint64) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	return witness.file.Load()
}

// Store implements Witness.
func (witness *FileWitness) Store(lineage, sequence uint64) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	witness.file.Store(lineage, sequence)
}

// RestoreFile creates the file again if it was removed or replaced, and reports whether that was needed.
// The new file gets its name only once it holds the present position.
func (witness *FileWitness) RestoreFile() (wasMissing bool, err error) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	if info, err := os.Lstat(witness.path); err == nil && os.SameFile(info, witness.file.info) {
		return false, nil
	}
	temporaryPath := witness.path + ".tmp"
	file, err := mapWitnessFile(temporaryPath)
	if err != nil {
		return true, fmt.Errorf("create witness %s: %w", temporaryPath, err)
	}
	file.Store(witness.file.Load())
	if err := os.Rename(temporaryPath, witness.path); err != nil {
		return true, errors.Join(err, unix.Munmap(file.mapping))
	}
	witness.file, file = file, witness.file
	return true, unix.Munmap(file.mapping)
}

// Close unmaps the witness and keeps its file. Close the log first.
func (witness *FileWitness) Close() error { return unix.Munmap(witness.file.mapping) }
