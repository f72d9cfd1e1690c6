package store

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// FindResult is Machine.FindResult on a local replica. Only a callback of a successful ReadState may call it.
func (store *Store) FindResult(id identity.ShardID, requestID tombstone.RequestID, fingerprint shard.Fingerprint) (shard.Result, bool) {
	target := store.shardsByID[id].replica
	result, isFound := target.GetMachine().FindResult(target.GetState(), requestID, func() shard.Fingerprint { return fingerprint })
	target.AddRequiredIDTimestamp(result.Error, requestID.Timestamp)
	result.Error = target.AddReadTimestamp(result.Error)
	return result, isFound
}
