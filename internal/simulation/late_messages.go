package simulation

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// decodeShardRequest returns the ShardRequest in a message, or nil. docs/internals/formats/peer-protocol.md has the layout.
func decodeShardRequest(channel transport.Channel, payload []byte) *coordinatorpb.ShardRequest {
	const kindRequest, shardMethodID, headerBytes = 1, 1, 10
	if channel != transport.ChannelRPC || payload[0] != kindRequest || payload[1] != shardMethodID {
		return nil
	}
	request := new(coordinatorpb.ShardRequest)
	if request.UnmarshalVT(payload[headerBytes:]) != nil {
		return nil
	}
	return request
}

// mayDuplicate excludes forwarded writes from duplication, except before writeDuplicationEnd. The
// transport duplicates nothing, and the checker holds a refusal of a write to mean that it was not applied.
func (cluster *cluster) mayDuplicate(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
	return cluster.getTime() < cluster.writeDuplicationEnd || decodeShardRequest(channel, payload).GetRequest().GetWrite() == nil
}

// scheduleLateRetry repeats an acknowledged write on every node, up to seconds later, when its
// values may have been erased. It must get its first result, if it gets one.
func (client *client) scheduleLateRetry(write *pb.WriteRequest, commit uint64) {
	cluster := client.cluster
	cluster.world.Schedule(drawDuration(cluster.random, 10*time.Millisecond, 10*time.Second), func() {
		cluster.counts["late retries"]++
		for _, target := range cluster.listRunning() {
			client.sendAttempt(target, &pb.Request{Direct: true, Write: write}, func(response *pb.Response) {
				if response.Error == nil && response.Write.CommitTimestamp != commit {
					cluster.reportFailure("a retry of the write at %d committed at %d", commit, response.Write.CommitTimestamp)
				}
			})
		}
	})
}
