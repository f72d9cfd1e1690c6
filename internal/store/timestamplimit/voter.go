package timestamplimit

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// VoterReporter reports the timestamps of the node's replicas, for polls and cutoffs. It belongs to the node's event loop.
type VoterReporter struct {
	Host *replica.Host
	// FindReplica returns the running replica of a shard, or nil.
	FindReplica func(identity.ShardID) *replica.Replica
	// OnReport observes each report.
	OnReport func(*replica.Replica, *storepb.VoterReport)
}

// PollVoter raises the node's floor, and calls done once that is durable. done gets the report of the
// local replica of shard id at the time of the call, or nil if there is no verified one.
func (reporter *VoterReporter) PollVoter(id identity.ShardID, floor hlc.Timestamp, done func(*storepb.VoterReport)) {
	reporter.Host.RaiseFloor(floor)
	var report *storepb.VoterReport
	if voter := reporter.FindReplica(id); voter != nil {
		report = reporter.MakeVoterReport(voter)
	}
	reporter.Host.SyncFloor(floor, func() { done(report) })
}

// QueryLeaderFloor calls Replica.QueryLeaderFloor on the local replica of shard id, if there is one.
func (reporter *VoterReporter) QueryLeaderFloor(id identity.ShardID, campaignTerm uint64) {
	if voter := reporter.FindReplica(id); voter != nil {
		voter.QueryLeaderFloor(campaignTerm)
	}
}

// MakeVoterReport returns the report of voter, or nil if it is not verified.
func (reporter *VoterReporter) MakeVoterReport(voter *replica.Replica) *storepb.VoterReport {
	status, isVerified := voter.GetVoterStatus()
	if !isVerified {
		return nil
	}
	report := &storepb.VoterReport{
		ShardId: uint64(voter.GetShardID()), ReplicaId: uint64(voter.GetID()), MinGeneration: status.MinGeneration,
		CoversChildren: status.CoversChildren, LogTimestamp: uint64(voter.GetMinCutoff()),
		Term: status.Term, LeaderFloor: uint64(status.LeaderFloor), LastIndex: status.LastIndex, LastTerm: status.LastTerm,
		IsVoter: status.IsVoter, CanLead: reporter.Host.Liveness.CanLead(reporter.Host.Node), RejoinChecksum: status.RejoinChecksum,
		Incarnation: uint64(status.Own.Incarnation), RejoinTimestamp: uint64(status.Own.Timestamp), Rejoins: status.Rejoins,
		RolesVersion: voter.GetRolesVersion(), MergeGeneration: voter.GetState().Descriptor.MergeGeneration,
	}
	if clock := reporter.Host.Clock; clock.HasReference() {
		report.ClockTimestamp = uint64(clock.GetReferenceTime())
	}
	reporter.OnReport(voter, report)
	return report
}
