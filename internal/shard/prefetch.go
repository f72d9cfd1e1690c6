package shard

import (
	"encoding/binary"

	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// With hundreds of replicas per node, a machine's memory has left the CPU cache before its next Apply, and each
// mutex operation waits for the cache misses before it. These functions overlap the misses. They belong to the
// writer, and have no observable effect. See journal/replication-per-peer.md.
const (
	maxPrefetchedEntryBytes   = 4 << 10
	maxPrefetchedCommandCount = 16
	// PrefetchLevelCount is the length of the longest chain of pointers that PrefetchApply follows.
	PrefetchLevelCount = 5
	entryLevelCount    = 3
)

// PrefetchApply loads a part of what Apply of entries uses. Each level reads only what the previous ones have loaded.
func (machine *Machine) PrefetchApply(level int, entries []raft.Entry) {
	switch level {
	case 0:
		prefetch.LoadValue(machine)
	case 1:
		prefetch.LoadValue(machine.tree)
		prefetch.LoadValue(machine.results.mutex)
		prefetch.LoadValue(machine.state.Descriptor)
	case 2:
		span := machine.state.Descriptor.GetKeySpan()
		prefetch.LoadSlice(span.Start[:min(len(span.Start), 1)])
		prefetch.LoadSlice(span.End[:min(len(span.End), 1)])
		machine.tree.PrefetchTail(0)
	default:
		machine.tree.PrefetchTail(level - 2)
		return
	}
	for _, entry := range entries[:min(len(entries), entryLevelCount-level)] {
		machine.prefetchEntry(level, entry.Data)
	}
}

// prefetchNextEntries continues PrefetchApply while the first of entries is applied.
func (machine *Machine) prefetchNextEntries(entries []raft.Entry) {
	for level := range entryLevelCount {
		if index := entryLevelCount - level; index < len(entries) {
			machine.prefetchEntry(level, entries[index].Data)
		}
	}
}

// prefetchEntry loads an entry's data, its clients' slots or their records.
func (machine *Machine) prefetchEntry(level int, data []byte) {
	if level == 0 {
		prefetch.LoadSlice(data[:min(len(data), maxPrefetchedEntryBytes)])
	} else if len(data) > entryHeaderBytes && data[1]&flagCompressed == 0 {
		machine.results.prefetchClientLevel(data[entryHeaderBytes:], level == 2)
	}
}

// PrefetchClient loads the start of what FindResult reads.
func (machine *Machine) PrefetchClient(clientID uint64) {
	prefetch.LoadValue(machine.results.mutex)
	machine.results.clients.prefetchSlot(clientID)
}

// prefetchClients loads the clients' records of the next commands of a large entry. PrefetchApply covers small ones.
func (table *resultTable) prefetchClients(commands []byte) {
	if len(commands) >= minCompressedEntryBytes {
		table.prefetchClientLevel(commands, false)
		table.prefetchClientLevel(commands, true)
	}
}

// prefetchClientLevel loads the clients' slots or records for the plain writes among the first commands.
func (table *resultTable) prefetchClientLevel(commands []byte, loadsRecords bool) {
	for index := 0; index < maxPrefetchedCommandCount && len(commands) > 0; index++ {
		encoding, body, rest, _ := cutCommand(commands) // applyCommands reports an error, after which rest is empty.
		commands = rest
		switch {
		case encoding != encodingPlainWrite || len(body) < 8:
		case loadsRecords:
			prefetch.LoadValue(table.clients.getClient(binary.LittleEndian.Uint64(body)))
		default:
			table.clients.prefetchSlot(binary.LittleEndian.Uint64(body))
		}
	}
}

// PrefetchCommands loads the start of what Finish copies.
func (builder *EntryBuilder) PrefetchCommands() {
	prefetch.LoadSlice(builder.data[:min(len(builder.data), maxPrefetchedEntryBytes)])
}
