package shard

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// applyRequestPolicy ignores the parts that are not newer than the shard's, so a delayed command undoes nothing.
func (state *State) applyRequestPolicy(policy *shardpb.RequestPolicy, timestamp hlc.Timestamp) {
	stamped := &shardpb.RequestPolicy{RolesVersion: policy.GetRolesVersion(), RolesTimestamp: uint64(timestamp), Limits: policy.GetLimits()}
	state.RequestPolicy = shardpb.MergeRequestPolicies(state.RequestPolicy, stamped)
}
