package raftlog

import "sync/atomic"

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
