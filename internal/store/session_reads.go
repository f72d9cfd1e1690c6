package store

import (
	"google.golang.org/protobuf/proto"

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

// addPreconditionTimestamp returns a responder that sets Error.ReadTimestamp. A failed precondition can reveal a purge,
// so it must raise the caller's session. No key of write is read above the entry of target that decides it.
func addPreconditionTimestamp(target *replica.Replica, write *pb.WriteRequest, respond Responder) Responder {
	if write.Precondition == nil && !write.IsExtended() {
		return respond
	}
	return func(response *pb.Response) {
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			response = &pb.Response{Error: proto.CloneOf(response.Error)} // It may belong to the shard's state.
			response.Error.ReadTimestamp = uint64(target.GetState().HighestTimestamp)
		}
		respond(response)
	}
}
