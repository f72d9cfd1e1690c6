package replica

import "github.com/wilvane/tidemark/internal/prefetch"

// prefetchState overlaps the cache misses of the replica's next step. With hundreds of replicas on a node, none of
// its state is cached, and each pointer would otherwise wait for the previous one. See journal/raft-core.md.
func (replica *Replica) prefetchState() {
	prefetch.LoadValue(replica)
	prefetch.LoadValue(replica.group)
	prefetch.LoadValue(replica.state)
	prefetch.LoadValue(replica.leadership)
	replica.raft.PrefetchState()
	replica.group.PrefetchTail()
	if replica.leadership != nil {
		for _, follower := range replica.leadership.followers {
			prefetch.LoadValue(follower)
		}
	}
}
