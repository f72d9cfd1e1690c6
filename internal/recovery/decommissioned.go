package recovery

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// isDecommissioned reports whether the node has no log, and its own copy of the directory lists it as removed.
func isDecommissioned(report *Report) bool {
	return len(report.Logs) == 0 && report.NodeId < report.NextNodeId &&
		!slices.ContainsFunc(report.Peers, func(peer *pb.NodeAddress) bool { return peer.NodeId == report.NodeId })
}

// excludeDecommissionedVoters removes from survey the decommissioned nodes that a selected log still names. They accept no copy,
// and a shard's first election waits for one on each voter that is a member. A node that a quorum needs stays a member.
func (operator *Operator) excludeDecommissionedVoters(survey *Survey) {
	for _, report := range survey.Reports {
		isVoter := func(planned *recoverypb.ShardPlan) bool {
			return planned.Shard.FindReplica(identity.NodeID(report.NodeId)).IsVoter()
		}
		if !isDecommissioned(report) || !slices.ContainsFunc(survey.Preview.GetShards(), isVoter) {
			continue
		}
		remaining := slices.DeleteFunc(slices.Clone(survey.Reports), func(other *Report) bool { return other == report })
		if preview, err := MakePlan(remaining, 0, operator.DestroyedNodeIDs...); err == nil {
			survey.Reports, survey.Preview = remaining, preview
		}
	}
}
