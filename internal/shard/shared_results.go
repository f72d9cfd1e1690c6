package shard

import (
	"slices"

	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// sealAllClients moves every active client to segments, so that the parts of a split share them. A part decodes only the
// clients that write to it.
func (table *resultTable) sealAllClients() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	var records []*shardpb.ClientResults
	for _, clientID := range table.clients.listSortedIDs() {
		records = append(records, table.clients.getClient(clientID).exportRecord(clientID))
	}
	for chunk := range slices.Chunk(records, maxSegmentClientCount) {
		table.sealed.addSegment(table.sealed.encodeSegment(chunk))
	}
	table.clients, table.unsealableCount, table.extraBlockCount = clientIndex{}, 0, 0
}
