package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

// HasChanges reports whether spans have a write above since, at the timestamp of a latest read or at through, whichever is
// higher. The node must lead the shard. spans are sorted, disjoint and not empty. done runs on the loop.
func (store *Store) HasChanges(id identity.ShardID, spans []keyspan.Span, since, through hlc.Timestamp, done func(bool, *pb.Error)) {
	hull := keyspan.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
	store.ReadState(id, &hull, func(state *shard.State, failure *pb.Error) {
		if failure != nil {
			done(false, failure)
			return
		}
		readTimestamp := max(through, state.HighestTimestamp)
		inspectVersions(store, id, hull, readTimestamp, func() *pb.Error { return nil }, done, func(machine *shard.Machine) (bool, error) {
			return machine.HasChanges(hull, spans, since, readTimestamp)
		})
	})
}
