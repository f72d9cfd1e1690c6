// Package requestid derives the request IDs under which a node sends the writes of named purges and seals.
package requestid

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Source derives request IDs. It belongs to the node's loop.
type Source struct {
	Clock  *hlc.Clock
	Random *rand.Rand
}

// DeriveID returns an ID with a client of its own, so that the caller's later requests do not evict its result.
// Every attempt of the caller's request derives the same one. If id is nil, the result is random.
func (source Source) DeriveID(id *pb.RequestId) *pb.RequestId {
	if id == nil {
		return &pb.RequestId{ClientId: source.Random.Uint64() | 1, Sequence: 1, Timestamp: uint64(source.Clock.GetPhysicalTime())}
	}
	hash := sha256.Sum256(shardpb.MustMarshal(id))
	return &pb.RequestId{ClientId: binary.LittleEndian.Uint64(hash[:]) | 1, Sequence: 1, Timestamp: id.Timestamp}
}

// IsSame reports whether left and right, which may be nil, identify one request.
func IsSame(left, right *pb.RequestId) bool {
	return shardpb.ConvertRequestID(left) == shardpb.ConvertRequestID(right)
}

// RequiresLaterID reports whether failure refuses id, and has the timestamp that a new ID needs.
func RequiresLaterID(failure *pb.Error, id *pb.RequestId) bool {
	return failure.GetCode() == pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED && failure.Timestamp > id.Timestamp
}
