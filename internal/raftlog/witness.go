package raftlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/identity"
)

// Witness remembers the log's last synced batch outside the data directory. It survives a process
// restart but not a reboot, and is not restored with a copy of the disk. So a log that reaches
// the witness's position has lost nothing that it acknowledged.
type Witness interface {
	// Load returns the last stored values, or zeros.
	Load() (lineage, sequence uint64)
	// Store runs after each sync, before it is acknowledged. It must not block.
	Store(lineage, sequence uint64)
}

// MemoryWitness is a Witness in the process's memory. Its zero value is empty.
type MemoryWitness struct {
	lineage, sequence atomic.Uint64
}

// Load implements Witness.
func (witness *MemoryWitness) Load() (lineage, sequence uint64) {
	return witness.lineage.Load(), witness.sequence.Load()
}

// Store implements Witness. The lineage changes only during Open, when nothing is acknowledged,
// so the death of the process between the two stores is harmless.
func (witness *MemoryWitness) Store(lineage, sequence uint64) {
	witness.lineage.Store(lineage)
	witness.sequence.Store(sequence)
}

// WitnessDirectory is the tmpfs that holds the witnesses of a machine's nodes.
const WitnessDirectory = "/dev/shm"

// GetWitnessPath returns the path of a node's witness.
func GetWitnessPath(cluster identity.ClusterID, node identity.NodeID) string {
	return filepath.Join(WitnessDirectory, fmt.Sprintf("tidemark-%016x-%d.witness", uint64(cluster), node))
}

// FileWitness is a Witness in a memory-mapped file, which must be on a tmpfs: after a power loss,
// a file on a disk could hold an old position.
type FileWitness struct {
	*MemoryWitness
	mapping []byte
}

// OpenFileWitness opens or creates the witness at path. It refuses a file that another user owns.
func OpenFileWitness(path string) (witness *FileWitness, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, fmt.Errorf("open witness %s: %w", path, err)
	}
	if int(status.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("open witness %s: owned by user %d, expected %d", path, status.Uid, os.Geteuid())
	}
	const size = unsafe.Sizeof(MemoryWitness{})
	if status.Size < int64(size) {
		// A write allocates the page now; on a full tmpfs, a store to a hole would raise SIGBUS.
		if _, err := file.Write(make([]byte, size)); err != nil {
			return nil, fmt.Errorf("create witness: %w", err)
		}
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map witness %s: %w", path, err)
	}
	return &FileWitness{(*MemoryWitness)(unsafe.Pointer(&mapping[0])), mapping}, nil
}

// Close unmaps the witness and keeps its file. Close the log first.
func (witness *FileWitness) Close() error { return unix.Munmap(witness.mapping) }
