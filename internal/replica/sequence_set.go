package replica

import (
	"slices"

	"github.com/wilvane/tidemark/internal/tombstone"
)

// sequenceSet is a set of request IDs, without their timestamps. It is fastest if each client's IDs
// are added and removed in increasing order. The zero value is empty.
type sequenceSet struct {
	// The first inlineCount elements of inline are in no map. Most shards have no more IDs at once.
	inline      [4]sequenceKey
	inlineCount int
	clients     map[uint64]*sortedSequences
	// unordered holds the IDs that were added below their client's highest.
	unordered map[tombstone.RequestID]struct{}
}

type sequenceKey struct{ clientID, sequence uint64 }

type sortedSequences struct{ sequences []uint64 }

func (set *sequenceSet) containsID(id tombstone.RequestID) bool {
	if slices.Contains(set.inline[:set.inlineCount], sequenceKey{id.ClientID, id.Sequence}) {
		return true
	}
	if client := set.clients[id.ClientID]; client != nil && id.Sequence <= client.sequences[len(client.sequences)-1] {
		if _, isFound := slices.BinarySearch(client.sequences, id.Sequence); isFound {
			return true
		}
	}
	id.Timestamp = 0
	_, isFound := set.unordered[id]
	return isFound
}

// addID adds an ID that the set does not contain.
func (set *sequenceSet) addID(id tombstone.RequestID) {
	if set.inlineCount < len(set.inline) {
		set.inline[set.inlineCount] = sequenceKey{id.ClientID, id.Sequence}
		set.inlineCount++
		return
	}
	if set.clients == nil {
		set.clients, set.unordered = map[uint64]*sortedSequences{}, map[tombstone.RequestID]struct{}{}
	}
	switch client := set.clients[id.ClientID]; {
	case client == nil:
		set.clients[id.ClientID] = &sortedSequences{[]uint64{id.Sequence}}
	case id.Sequence > client.sequences[len(client.sequences)-1]:
		client.sequences = append(client.sequences, id.Sequence)
	default:
		id.Timestamp = 0
		set.unordered[id] = struct{}{}
	}
}

// removeID removes the ID that was added first.
func (set *sequenceSet) removeID(id tombstone.RequestID) {
	if index := slices.Index(set.inline[:set.inlineCount], sequenceKey{id.ClientID, id.Sequence}); index >= 0 {
		set.inlineCount--
		set.inline[index] = set.inline[set.inlineCount]
	} else if client := set.clients[id.ClientID]; client == nil || client.sequences[0] != id.Sequence {
		id.Timestamp = 0
		delete(set.unordered, id)
	} else if client.sequences = client.sequences[1:]; len(client.sequences) == 0 {
		delete(set.clients, id.ClientID)
	}
}
