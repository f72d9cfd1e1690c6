package simulation

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// recordVote is a simenv.Interceptor that keeps the latest vote that each replica has sent.
func (cluster *cluster) recordVote(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
	if channel == transport.ChannelReplica {
		id, voter, vote := replica.InspectVote(payload)
		if shard := cluster.replication.findShard(id); shard != nil && vote.Term > shard.sentVotes[voter].Term {
			shard.sentVotes[voter] = vote
		}
	}
	return 0, false
}

// checkStoredVote checks that a replica that has reopened on a sound disk cannot vote twice in a term.
func (cluster *cluster) checkStoredVote(opened *durableCopy) {
	state, expected := opened.replica.Inspect(), opened.shard.sentVotes[opened.replica.GetID()]
	if state.Term < expected.Term || state.Term == expected.Term && state.Vote != expected.Candidate {
		cluster.reportFailure("lost vote: node %d reopened shard %d with term %d and vote %d, but had sent the vote %+v",
			opened.node, opened.shard.id, state.Term, state.Vote, expected)
	}
}
