package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestEvictedIDsStayRefusedBeyondTheClientLimitAndACheckpoint(t *testing.T) {
	const excessCount, firstTimestamp = 10, hlc.Timestamp(1000)
	table := importResultTable(&shardpb.Metadata{}, sealedResults{})
	var ids []tombstone.RequestID
	for index := range uint64(MaxExpiredClientCount + excessCount) {
		for sequence := uint64(1); sequence <= 3; sequence++ {
			id := tombstone.RequestID{ClientID: index + 1, Sequence: sequence, Timestamp: firstTimestamp + hlc.Timestamp(index)}
			table.storeResult(table.observeRequest(id, 2), id, storedResult{})
			ids = append(ids, id)
		}
	}
	table.expireResults(hlc.MaxTimestamp, 0)
	require.Zero(t, table.clients.count)
	require.Len(t, table.expired, MaxExpiredClientCount)
	require.Equal(t, firstTimestamp+excessCount, table.threshold)

	metadata := &shardpb.Metadata{RequestThreshold: uint64(table.threshold), ExpiredRequests: table.exportExpired()}
	table = importResultTable(metadata, sealedResults{})
	for _, id := range ids {
		require.True(t, table.isExpired(id), "%v", id)
	}
	require.False(t, table.isExpired(tombstone.RequestID{ClientID: MaxExpiredClientCount, Sequence: 4, Timestamp: table.threshold}))
}
