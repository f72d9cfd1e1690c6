package shard

import (
	"hash/maphash"
	"slices"

	"github.com/wilvane/tidemark/internal/prefetch"
)

// minClientSlotCount is the size of the first array of a clientIndex.
const minClientSlotCount = 8

// clientHashSeed keeps callers from choosing client IDs that collide.
var clientHashSeed = maphash.MakeSeed()

// clientIndex maps client IDs to records by linear probing. A lookup takes one cache miss, which can be
// prefetched; one in a Go map takes four in sequence. The zero value is empty.
type clientIndex struct {
	// The length of slots is zero or a power of two, and at most three quarters are used.
	slots []clientSlot
	count int
}

// clientSlot is unused if client is nil.
type clientSlot struct {
	clientID uint64
	client   *clientResults
}

func (index *clientIndex) getFirstPosition(clientID uint64) int {
	return int(maphash.Comparable(clientHashSeed, clientID) & uint64(len(index.slots)-1))
}

// findSlot returns the slot of clientID, or the unused one in which it belongs. slots is not empty.
func (index *clientIndex) findSlot(clientID uint64) *clientSlot {
	for position := index.getFirstPosition(clientID); ; position = (position + 1) & (len(index.slots) - 1) {
		if slot := &index.slots[position]; slot.clientID == clientID || slot.client == nil {
			return slot
		}
	}
}

// getClient returns nil if the index lacks clientID.
func (index *clientIndex) getClient(clientID uint64) *clientResults {
	if index.count == 0 {
		return nil
	}
	return index.findSlot(clientID).client
}

// prefetchSlot starts to load what getClient reads.
func (index *clientIndex) prefetchSlot(clientID uint64) {
	if index.count > 0 {
		prefetch.LoadValue(&index.slots[index.getFirstPosition(clientID)])
	}
}

// putClient adds or replaces the record of clientID. client is not nil.
func (index *clientIndex) putClient(clientID uint64, client *clientResults) {
	if 4*index.count >= 3*len(index.slots) {
		grown := clientIndex{slots: make([]clientSlot, max(2*len(index.slots), minClientSlotCount))}
		for movedID, moved := range index.listClients {
			grown.putClient(movedID, moved)
		}
		*index = grown
	}
	slot := index.findSlot(clientID)
	if slot.client == nil {
		index.count++
	}
	*slot = clientSlot{clientID, client}
}

// listClients yields the records in an order that differs between processes.
func (index *clientIndex) listClients(yield func(uint64, *clientResults) bool) {
	for _, slot := range index.slots {
		if slot.client != nil && !yield(slot.clientID, slot.client) {
			return
		}
	}
}

// listSortedIDs returns the client IDs in ascending order.
func (index *clientIndex) listSortedIDs() []uint64 {
	ids := make([]uint64, 0, index.count)
	for clientID := range index.listClients {
		ids = append(ids, clientID)
	}
	slices.Sort(ids)
	return ids
}
