package shard

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	// maxSealedResultCount bounds what the next request of a sealed client decodes. A client with more results stays active until a split.
	maxSealedResultCount = 16
	// An expiry seals minSegmentClientCount or more clients, because a sealed record takes a third of the memory of an active one.
	minSegmentClientCount = 256
	// activeClientBytes is the memory of an active client with one block of results, including its slots in the index.
	activeClientBytes = int64(unsafe.Sizeof(clientResults{})) + 48
	resultBlockBytes  = int64(unsafe.Sizeof(storedResult{})) * maxResultBlockLength
)

// activateClient returns the mutable record of a client that is not active. It invalidates all records returned earlier.
func (table *resultTable) activateClient(clientID uint64) *clientResults {
	table.sealExcessClients()
	switch slot, position := table.sealed.findRecord(clientID); {
	case slot == nil:
		table.clients.putClient(clientID, new(clientResults))
	case 4*slot.liveCount > len(slot.clientIDs):
		table.clients.putClient(clientID, slot.decodeClient(position))
		slot.supersedeRecord(position)
	default: // This bounds the memory of superseded records.
		for movedID, moved := range slot.listClients {
			table.clients.putClient(movedID, moved)
		}
		*slot = segmentSlot{}
	}
	return table.clients.getClient(clientID)
}

// sealExcessClients moves the active clients to segments if there are too many.
func (table *resultTable) sealExcessClients() {
	table.sealClientsFrom(maxSegmentClientCount)
}

// sealClientsFrom moves the active clients to segments if minClientCount of them have become active since the last time.
func (table *resultTable) sealClientsFrom(minClientCount int) {
	limit := cmp.Or(table.activeClientLimit, maxSegmentClientCount)
	if table.clients.count < table.unsealableCount+min(limit, minClientCount) {
		return
	}
	var records []*shardpb.ClientResults
	var retained clientIndex
	for _, clientID := range table.clients.listSortedIDs() {
		if client := table.clients.getClient(clientID); client.results.isLongerThan(maxSealedResultCount) {
			retained.putClient(clientID, client)
		} else {
			records = append(records, client.exportRecord(clientID))
		}
	}
	for chunk := range slices.Chunk(records, limit) {
		table.sealed.addSegment(table.sealed.encodeSegment(chunk))
	}
	table.clients, table.unsealableCount = retained, retained.count
}

// findClient returns the record of id's client without activating it. The record may be empty, or have only the result of id.
func (table *resultTable) findClient(id tombstone.RequestID) *clientResults {
	if client := table.clients.getClient(id.ClientID); client != nil {
		return client
	}
	if slot, position := table.sealed.findRecord(id.ClientID); slot != nil {
		return slot.decodeRequestResult(position, id.Sequence)
	}
	return new(clientResults)
}

// SetActiveClientLimit sets the number of clients at which their results are sealed. Zero selects the maximum.
func (machine *Machine) SetActiveClientLimit(limit int) {
	machine.results.mutex.Lock()
	defer machine.results.mutex.Unlock()
	machine.results.activeClientLimit = min(limit, maxSegmentClientCount)
}

// ResultStats describes a machine's deduplication results.
type ResultStats struct {
	// MemoryBytes is an estimate. It omits the segments that the shard shares with its parent.
	MemoryBytes int64
	// UnpublishedBytes is the size of the segments that the next checkpoint or split must write, or frees.
	UnpublishedBytes int64
}

// GetResultStats visits each segment, but no client.
func (machine *Machine) GetResultStats() ResultStats {
	table := &machine.results
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.getStats()
}

func (table *resultTable) getStats() ResultStats {
	activeBytes := int64(table.clients.count)*activeClientBytes + int64(table.extraBlockCount)*resultBlockBytes
	return ResultStats{MemoryBytes: activeBytes + table.sealed.getMemoryBytes(), UnpublishedBytes: table.sealed.unpublishedBytes}
}

// stageSegments makes the sealed results, the seals and the delete threshold part of the tree's next checkpoint or split.
func (machine *Machine) stageSegments() {
	machine.tree.SetDeleteThreshold(machine.state.DeleteThreshold)
	machine.selectTableFormat()
	machine.tree.SetMetadataSegments(append(machine.results.sealed.listStoredSegments(), machine.state.listRuleSegments()...))
	machine.results.mutex.Lock()
	defer machine.results.mutex.Unlock()
	machine.results.sealed.unpublishedBytes = 0
}
