package replica

import (
	"slices"

	"github.com/wilvane/tidemark/internal/tombstone"
)

// sequenceSet is a set of request IDs, without their timestamps. It is fastest if each client's IDs
// are added and removed in increasing order. The zero value is empty.
type sequenceSet struct {
	// The first inlineCount elements of inline are in no map. Most shards have no more IDs at once.
	inline                  [4]sequenceKey
	inlineCount, totalCount int
	clients                 map[uint64]*sortedSequences
	// unordered holds the IDs that were added below their client's highest.
	unordered map[tombstone.RequestID]struct{}
	// unused is a linked list of the records that have left clients.
	unused *sortedSequences
}

type sequenceKey struct{ clientID, sequence uint64 }

type sortedSequences struct {
	sequences []uint64
	// inline is the first array of sequences.
	inline [4]uint64
	next   *sortedSequences
}

func (set *sequenceSet) containsID(id tombstone.RequestID) bool {
	if slices.Contains(set.inline[:set.inlineCount], sequenceKey{id.ClientID, id.Sequence}) {
		return true
	}
	if set.totalCount == set.inlineCount {
		return false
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
	set.totalCount++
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
		if set.unused == nil {
			set.unused = new(sortedSequences)
		}
		client, set.unused = set.unused, set.unused.next
		client.sequences, set.clients[id.ClientID] = append(client.inline[:0], id.Sequence), client
	case id.Sequence > client.sequences[len(client.sequences)-1]:
		client.sequences = append(client.sequences, id.Sequence)
	default:
		id.Timestamp = 0
		set.unordered[id] = struct{}{}
	}
}

// removeID removes the ID that was added first.
func (set *sequenceSet) removeID(id tombstone.RequestID) {
	set.totalCount--
	if index := slices.Index(set.inline[:set.inlineCount], sequenceKey{id.ClientID, id.Sequence}); index >= 0 {
		set.inlineCount--
		set.inline[index] = set.inline[set.inlineCount]
	} else if client := set.clients[id.ClientID]; client == nil || client.sequences[0] != id.Sequence {
		id.Timestamp = 0
		delete(set.unordered, id)
	} else if client.sequences = client.sequences[1:]; len(client.sequences) == 0 {
		delete(set.clients, id.ClientID)
		*client, set.unused = sortedSequences{next: set.unused}, client
	}
}
