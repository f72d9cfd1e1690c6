package tidemarkpb

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// HasOtherVoter reports whether the shard has a voter that is not on node. A learner may be empty.
func (descriptor *ShardDescriptor) HasOtherVoter(node identity.NodeID) bool {
	return slices.ContainsFunc(descriptor.GetReplicas(), func(member *ReplicaDescriptor) bool { return member.GetNode() != node && member.IsVoter() })
}
