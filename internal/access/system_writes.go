package access

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// systemFenceKey is an empty row of the system shards, which log no version of the roles. Each WaitForRoles writes it again.
// It sorts next to the marks of undone purges, so that their writes stay within one shard.
const systemFenceKey = "purge-undo-fence"

// FenceSystemWrite calls done with the precondition of a write to the system shards that the caller then authorizes.
// The node's roles include each revocation that does not wait for that write or make its precondition fail.
func (gate *Gate) FenceSystemWrite(done func(*pb.Precondition, *pb.Error)) {
	key := []byte(systemFenceKey)
	gate.options.Coordinator.ServeSystem(&pb.Request{Get: &pb.GetRequest{Key: key}}, func(response *pb.Response) {
		if response.Error != nil {
			done(nil, response.Error)
			return
		}
		row := response.Get.GetRow()
		fence := &pb.Precondition{Key: key, IfTimestamp: row.GetTimestamp(), IfAbsent: row == nil}
		gate.syncRoles(func(failure *pb.Error) { done(fence, failure) })
	})
}

// InvalidateSystemFences makes the preconditions of all earlier calls of FenceSystemWrite fail.
func (gate *Gate) InvalidateSystemFences(done func(*pb.Error)) {
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(systemFenceKey)}}}
	gate.options.Coordinator.ServeSystem(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error != nil {
			done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the system shard of the undone purges has not confirmed the change: %s",
				response.Error.Message))
		} else {
			done(nil)
		}
	})
}
