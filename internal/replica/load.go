package replica

import (
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ProposeLoad logs filtered rows, of which there is at least one. After BELOW_GC_THRESHOLD they need another filter.
// done runs on the loop.
func (replica *Replica) ProposeLoad(load *shardpb.Load, done func(shard.Result)) {
	command, failure := &shardpb.Command{Kind: &shardpb.Command_Load{Load: load}}, replica.checkLeader()
	if failure == nil {
		failure = replica.leadership.proposer.checkCandidate(candidate{command: command, load: load})
	}
	if failure != nil {
		done(shard.Result{Error: failure})
		return
	}
	replica.Propose(command, done)
}
