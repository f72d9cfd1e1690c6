package replica

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
)

// reserveChildren logs the rejoin records of the children of entry, if it is an intact replica's split, and reports
// whether its apply must wait for their sync. The split is durable with its manifest record, and is not replayed.
func (applier *applier) reserveChildren(entry raft.Entry) (mustWait bool) {
	replica := applier.replica
	host, record := replica.host, replica.rejoin.getRejoinRecord()
	if header, _ := shard.ReadEntryHeader(entry); !header.ChangesDescriptor || len(applier.reservedChildren) > 0 {
		return false
	}
	_, commands, err := shard.DecodeEntry(entry)
	if err != nil {
		return false // The apply reports it.
	}
	var existingIDs []uint64
	for _, id := range commands[0].GetSplit().GetShardIds() {
		key := raftlog.GroupKey{ShardID: identity.ShardID(id), ReplicaID: replica.id}
		if replica.merge.hasShard != nil && replica.merge.hasShard(key.ShardID) {
			existingIDs = append(existingIDs, id)
		} else if record.IsIntact && !host.Listener.IsRemoved(key.ShardID, key.ReplicaID) && host.Log.ReserveGroup(key, record.RejoinTimestamp) {
			applier.reservedChildren = append(applier.reservedChildren, key)
		}
	}
	replica.machine.SetExistingChildren(existingIDs)
	if len(applier.reservedChildren) == 0 {
		return false
	}
	applier.isRunning = true
	host.Log.Sync(applier.resumeApply)
	return true
}

// cancelReservations removes those of the children that the split has not created.
func (applier *applier) cancelReservations() {
	for _, key := range applier.reservedChildren {
		applier.replica.host.Log.CancelReservation(key)
	}
	applier.reservedChildren = nil
}
