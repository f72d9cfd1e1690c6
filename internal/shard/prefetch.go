package shard

import (
	"github.com/wilvane/tidemark/internal/prefetch"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// With hundreds of replicas per node, a machine's memory has left the CPU cache before its next Apply, and each
// mutex operation waits for the cache misses before it. These functions overlap the misses. They belong to the
// writer, and have no observable effect. See journal/request-path-profile.md.
const (
	maxPrefetchedEntryBytes   = 4 << 10
	maxPrefetchedCommandCount = 16
)

// prefetchState loads the first entries, and the memory that every write uses.
func (machine *Machine) prefetchState(entries []raft.Entry) {
	prefetch.LoadValue(machine)
	for index, remainingBytes := 0, maxPrefetchedEntryBytes; index < len(entries) && remainingBytes > 0; index++ {
		data := entries[index].Data
		prefetch.LoadSlice(data[:min(len(data), remainingBytes)])
		remainingBytes -= len(data)
	}
	prefetch.LoadValue(machine.results.mutex)
	span := machine.state.Descriptor.GetKeySpan()
	prefetch.LoadSlice(span.Start[:min(len(span.Start), 1)])
	prefetch.LoadSlice(span.End[:min(len(span.End), 1)])
	machine.tree.PrefetchTail()
}

// prefetchClients loads the clients' records for the plain writes among the first maxPrefetchedCommandCount commands.
func (table *resultTable) prefetchClients(commands []byte) {
	var clientIDs [maxPrefetchedCommandCount]uint64
	clientCount := 0
	for index := 0; index < maxPrefetchedCommandCount && len(commands) > 0; index++ {
		encoding, body, rest, _ := cutCommand(commands) // applyCommands reports an error, after which rest is empty.
		if commands = rest; encoding == encodingPlainWrite {
			write, _ := readPlainWrite(body)
			clientIDs[clientCount] = write.id.ClientID
			clientCount++
		}
	}
	for _, clientID := range clientIDs[:clientCount] {
		prefetch.LoadValue(table.clients.getClient(clientID))
	}
}
