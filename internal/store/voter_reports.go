package store

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// PollVoter raises the node's floor, and calls done once that is durable. done gets the report of the
// local replica of shard id at the time of the call, or nil if there is no verified one, or no log budget for floor.
func (store *Store) PollVoter(id identity.ShardID, floor hlc.Timestamp, done func(*storepb.VoterReport)) {
	if !store.host.CanSyncFloor(floor) {
		done(nil)
		return
	}
	store.host.RaiseFloor(floor)
	var report *storepb.VoterReport
	if voter, _ := store.findReplica(id); voter != nil {
		report = store.makeVoterReport(voter)
	}
	store.host.SyncFloor(floor, func() { done(report) })
}

// QueryLeaderFloor calls Replica.QueryLeaderFloor on the local replica of shard id, if there is one.
func (store *Store) QueryLeaderFloor(id identity.ShardID, campaignTerm uint64) {
	if voter, _ := store.findReplica(id); voter != nil {
		voter.QueryLeaderFloor(campaignTerm)
	}
}

func (store *Store) makeVoterReport(voter *replica.Replica) *storepb.VoterReport {
	status, isVerified := voter.GetVoterStatus()
	if !isVerified {
		return nil
	}
	report := &storepb.VoterReport{
		ShardId: uint64(voter.GetShardID()), ReplicaId: uint64(voter.GetID()), MinGeneration: status.MinGeneration,
		CoversChildren: status.CoversChildren, LogTimestamp: uint64(voter.GetHighestLogTimestamp()),
		Term: status.Term, LeaderFloor: uint64(status.LeaderFloor), LastIndex: status.LastIndex, LastTerm: status.LastTerm,
		IsVoter: status.IsVoter, CanLead: store.host.Liveness.CanLead(store.options.NodeID), RejoinChecksum: status.RejoinChecksum,
		Incarnation: uint64(status.Own.Incarnation), RejoinTimestamp: uint64(status.Own.Timestamp), Rejoins: status.Rejoins,
		RolesVersion: voter.GetRolesVersion(),
	}
	if clock := store.options.Clock; clock.HasReference() {
		report.ClockTimestamp = uint64(clock.GetReferenceTime())
	}
	for _, observer := range store.observers {
		if observer.OnVoterReport != nil {
			observer.OnVoterReport(voter, report)
		}
	}
	return report
}
