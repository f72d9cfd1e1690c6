package store

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// TransferAroundCutLinks moves each leadership for which another voter reaches more of the shard's replicas.
// A follower whose entries are overdue checks its leader, whose successor may be behind a cut link.
func (store *Store) TransferAroundCutLinks() {
	overdueTimestamp := store.options.Clock.GetPhysicalTime().Add(-store.Erasure.GetGCInterval() - store.Erasure.GetSlack())
	for local := range store.listReplicas() {
		// After the first GC threshold, a leader logs one in each GetGCInterval.
		if state := local.replica.GetState(); local.replica.HasLeader() && state.GCThreshold != 0 && state.HighestTimestamp < overdueTimestamp {
			local.replica.QueryLeader()
		}
		local.replica.TransferAroundCutLink()
	}
}

// OnPeerCutOff sends a follower's snapshot to a peer that gets no entries, often enough for its files to meet the erasure deadline.
func (store listener) OnPeerCutOff(follower *replica.Replica, peer identity.ReplicaID, highestTimestamp hlc.Timestamp) {
	applied, slack := follower.GetState().HighestTimestamp, store.Erasure.GetSlack()
	switch {
	case applied < highestTimestamp.Add(slack):
	case applied > follower.GetCheckpointState().HighestTimestamp.Add(slack/2):
		follower.RequestCheckpoint()
	default:
		store.sender.QueueTransfer(follower, peer)
	}
}
