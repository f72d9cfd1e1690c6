package shard

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// applyGCPolicy ignores a policy that is not newer than the shard's, so neither a delayed command nor
// a leader with an old copy can remove a hold or shorten the history.
func (machine *Machine) applyGCPolicy(policy *shardpb.GCPolicy, result *Result) {
	state := &machine.state
	if policy.GetVersion() > state.GCPolicy.GetVersion() {
		state.GCPolicy = policy.ClipTo(state.Descriptor.GetKeySpan())
	}
	result.Timestamp = state.GetReadThreshold()
}

// getGCLimit returns the highest GC threshold that the policy permits for a command at timestamp.
func (state *State) getGCLimit(timestamp hlc.Timestamp) hlc.Timestamp {
	return min(timestamp.Add(-state.GCPolicy.GetHistory()), state.GCPolicy.GetHeldTimestamp(state.Descriptor.GetKeySpan()))
}

// getErasureDeadline returns when a purge is due to be erased, or zero if the shard has no policy.
func (state *State) getErasureDeadline(commit hlc.Timestamp) hlc.Timestamp {
	if state.GCPolicy == nil {
		return 0
	}
	return commit.Add(state.GCPolicy.GetErasureDeadline())
}
