package shard

import "github.com/wilvane/tidemark/internal/tombstone"

// MaxResultBytes is the most that one write adds to ResultStats.MemoryBytes, averaged over the writes that fill a block.
const MaxResultBytes = activeClientBytes

// ResultGrowth classifies what a write adds to the stored results.
type ResultGrowth int

const (
	// NoGrowth is that of a write that replaces a result of its client.
	NoGrowth ResultGrowth = iota
	// AddsToShortList adds a result to a client that has less than one block of them.
	AddsToShortList
	// AddsToLongList adds one to a client that has more.
	AddsToLongList
	// AddsClient adds the record of a client.
	AddsClient
)

// ClassifyResultGrowth returns what the write id, which has no result, would add to the applied state.
func (machine *Machine) ClassifyResultGrowth(id tombstone.RequestID, lowestUnanswered uint64) ResultGrowth {
	table := &machine.results
	table.mutex.Lock()
	defer table.mutex.Unlock()
	client := table.clients.getClient(id.ClientID)
	if client == nil {
		slot, position := table.sealed.findRecord(id.ClientID)
		if slot == nil {
			return AddsClient
		}
		client = slot.decodeClient(position)
	}
	// The client's lowest unanswered write must pass, because its answer frees the later results.
	lowestUnanswered = max(lowestUnanswered, client.lowestUnanswered)
	if lowestUnanswered >= id.Sequence {
		return NoGrowth
	}
	for result := range client.results.listResults {
		if result.sequence < lowestUnanswered {
			return NoGrowth
		}
		break
	}
	if client.results.getExtraBlockCount() > 0 {
		return AddsToLongList
	}
	return AddsToShortList
}
