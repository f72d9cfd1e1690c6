package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ReadStateAfter is ReadState for a state whose HighestTimestamp is at or above asOf, which a caller has chosen.
func (store *Store) ReadStateAfter(id identity.ShardID, span keyspan.Span, asOf hlc.Timestamp, done func(*shard.State, *pb.Error)) {
	store.waitUntilReadable(id, nil, "as_of", asOf, func(_ *shard.Machine, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			store.ReadState(id, &span, done)
		}
	})
}

// ProposeLoad is Replica.ProposeLoad on a shard that this node leads.
func (store *Store) ProposeLoad(id identity.ShardID, load *shardpb.Load, done func(shard.Result)) {
	target, failure := store.findReplica(id)
	if failure != nil {
		done(shard.Result{Error: failure})
	} else {
		target.ProposeLoad(load, done)
	}
}

// GetResolvedTimestamps returns, for each local replica, a timestamp at or below which it has applied every write of its keys.
func (store *Store) GetResolvedTimestamps() map[shard.MergeEpoch]hlc.Timestamp {
	timestamps := map[shard.MergeEpoch]hlc.Timestamp{}
	for local := range store.listReplicas() {
		state := local.replica.GetState()
		timestamps[state.GetMergeEpoch()] = min(state.HighestTimestamp, state.GetUnresolvedWatermark())
	}
	return timestamps
}
