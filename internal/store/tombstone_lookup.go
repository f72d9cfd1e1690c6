package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// FindTombstone returns the ID, the cutoff and the span of the local replica's latest tombstone whose request ID has sequence, or nil.
func (store *Store) FindTombstone(id identity.ShardID, sequence uint64) (*pb.WriteRequest, *pb.Error) {
	target, failure := store.findReplica(id)
	if failure != nil {
		return nil, failure
	}
	found, isFound := target.GetMachine().GetTree().FindTombstone(sequence)
	if !isFound {
		return nil, nil
	}
	requestID := &pb.RequestId{ClientId: found.ID.ClientID, Sequence: found.ID.Sequence, Timestamp: uint64(found.ID.Timestamp)}
	return &pb.WriteRequest{Id: requestID, Cutoff: uint64(found.Cutoff), RangeDeletes: []*pb.Span{pb.NewSpan(found.Span)}}, nil
}
