package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// MaxExpiredClientCount is how many clients with expired results a shard remembers. Beyond it, those with
// the lowest timestamps raise a threshold that applies to all clients.
const MaxExpiredClientCount = 1024

// expiredRequests bounds the IDs of one client whose results have expired. A new request has a higher
// sequence, so it is accepted even if timestamp came from a clock that was ahead.
type expiredRequests struct {
	sequence  uint64
	timestamp hlc.Timestamp
}

func (table *resultTable) isExpired(id tombstone.RequestID) bool {
	bounds, isFound := table.expired[id.ClientID]
	return id.Timestamp < table.threshold || isFound && id.Sequence <= bounds.sequence && id.Timestamp <= bounds.timestamp
}

// expireResults evicts the results of the IDs below bound, and refuses those IDs from then on.
func (table *resultTable) expireResults(bound, commandTimestamp hlc.Timestamp) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if bound == 0 { // The entry has format version 1.
		table.threshold = max(table.threshold, commandTimestamp.Add(-RequestLifetime))
	}
	bound = max(bound, table.threshold)
	// Only the last step may skip a record, so a client that has bounds already must not be left to it.
	for clientID := range table.expired {
		if slot, position := table.sealed.findRecord(clientID); slot != nil && slot.lowestRequestTimestamp < bound {
			table.clients.putClient(clientID, slot.decodeClient(position))
			slot.supersedeRecord(position)
		}
	}
	table.extraBlockCount = 0
	var retained clientIndex
	for clientID, client := range table.clients.listClients {
		if table.expireClientResults(clientID, client, bound) {
			retained.putClient(clientID, client)
		}
		table.extraBlockCount += client.results.getExtraBlockCount()
	}
	table.clients, table.unsealableCount = retained, min(table.unsealableCount, retained.count)
	table.limitExpiredClients()
	// The newest segments raise the threshold, which then refuses the IDs of the older ones without their being read.
	for slot := range table.sealed.listSlots {
		if slot.lowestRequestTimestamp >= bound {
			continue
		}
		table.sealed.unpublishedBytes += int64(len(slot.stored.Data))
		if slot.highestRequestTimestamp < min(bound, table.threshold) {
			*slot = segmentSlot{}
		} else {
			table.sealed.rewriteSlot(slot, func(clientID uint64, client *clientResults) bool {
				return table.expireClientResults(clientID, client, bound)
			})
			table.limitExpiredClients()
		}
	}
	table.sealed.removeEmptyGroups()
	table.sealed.shrinkIndexes()
	table.sealClientsFrom(minSegmentClientCount)
}

// expireClientResults moves the client's IDs below bound to table.expired, and reports whether it has sent a later one.
func (table *resultTable) expireClientResults(clientID uint64, client *clientResults, bound hlc.Timestamp) (isRetained bool) {
	bounds := table.expired[clientID]
	expireID := func(sequence uint64, timestamp hlc.Timestamp) (isExpired bool) {
		if timestamp < bound {
			bounds = expiredRequests{max(bounds.sequence, sequence), max(bounds.timestamp, timestamp)}
		}
		return timestamp < bound
	}
	client.results.removeIf(func(result storedResult) bool { return expireID(result.sequence, result.requestTimestamp) })
	isRetained = !expireID(client.lowestUnanswered, client.highestRequestTimestamp)
	if bounds != (expiredRequests{}) {
		table.expired[clientID] = bounds
	}
	return isRetained
}

// limitExpiredClients enforces MaxExpiredClientCount. Calls between the additions of further clients do not change the final result.
func (table *resultTable) limitExpiredClients() {
	if excess := len(table.expired) - MaxExpiredClientCount; excess > 0 {
		compareTimestamps := func(left, right expiredRequests) int { return cmp.Compare(left.timestamp, right.timestamp) }
		table.threshold = max(table.threshold, slices.SortedFunc(maps.Values(table.expired), compareTimestamps)[excess-1].timestamp+1)
	}
	retained := map[uint64]expiredRequests{} // A map does not shrink.
	for clientID, bounds := range table.expired {
		if bounds.timestamp >= table.threshold {
			retained[clientID] = bounds
		}
	}
	table.expired = retained
}

// IsRequestExpired reports whether the shard may have evicted the result of id because of its age.
func (machine *Machine) IsRequestExpired(id tombstone.RequestID) bool {
	machine.results.mutex.Lock()
	defer machine.results.mutex.Unlock()
	return machine.results.isExpired(id)
}

// GetOldestRequestTimestamp returns about the lowest ID timestamp of a stored result, or MaxTimestamp. It visits each active client.
func (machine *Machine) GetOldestRequestTimestamp() hlc.Timestamp {
	table, oldest := &machine.results, hlc.MaxTimestamp
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for slot := range table.sealed.listSlots {
		oldest = min(oldest, slot.lowestRequestTimestamp)
	}
	for _, client := range table.clients.listClients {
		oldest = min(oldest, client.highestRequestTimestamp)
		for result := range client.results.listResults {
			oldest = min(oldest, result.requestTimestamp)
			break
		}
	}
	return oldest
}

// GetRequestThreshold returns the timestamp below which the shard refuses every request ID.
func (machine *Machine) GetRequestThreshold() hlc.Timestamp {
	machine.results.mutex.Lock()
	defer machine.results.mutex.Unlock()
	return machine.results.threshold
}

func (table *resultTable) exportExpired() (records []*shardpb.ExpiredRequests) {
	for _, clientID := range slices.Sorted(maps.Keys(table.expired)) {
		bounds := table.expired[clientID]
		records = append(records, &shardpb.ExpiredRequests{ClientId: clientID, Sequence: bounds.sequence, Timestamp: uint64(bounds.timestamp)})
	}
	return records
}

func importExpired(records []*shardpb.ExpiredRequests) map[uint64]expiredRequests {
	expired := make(map[uint64]expiredRequests, len(records))
	for _, record := range records {
		expired[record.ClientId] = expiredRequests{record.Sequence, hlc.Timestamp(record.Timestamp)}
	}
	return expired
}
