package store

import (
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// SetClockOffsetSource calls that method of the replicas' host.
func (store *Store) SetClockOffsetSource(renewLease func(*replica.ClockOffsetLease) *shardpb.ClockOffset) {
	store.host.SetClockOffsetSource(renewLease)
}
