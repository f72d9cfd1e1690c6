package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
)

// IsReadyForSessionRead reports whether the local replica of the shard would answer session without waiting for an entry.
func (store *Store) IsReadyForSessionRead(id identity.ShardID, session *pb.SessionRead) bool {
	local := store.shardsByID[id]
	return local != nil && local.isRunning() && local.replica.IsReadyForSessionRead(hlc.Timestamp(session.MinTimestamp))
}

func getSessionSpan(request *pb.Request) keyspan.Span {
	if request.Get != nil {
		return keyspan.FromKey(request.Get.Key)
	}
	return request.Scan.Span.GetKeySpan()
}

// addPreconditionTimestamp returns a responder that applies Replica.AddReadTimestamp to the failure of write.
func addPreconditionTimestamp(target *replica.Replica, write *pb.WriteRequest, respond Responder) Responder {
	if write.Precondition == nil && !write.IsExtended() {
		return respond
	}
	return func(response *pb.Response) {
		if response.Error != nil {
			response = &pb.Response{Error: target.AddReadTimestamp(response.Error)}
		}
		respond(response)
	}
}
