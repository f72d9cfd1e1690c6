package simulation

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// servingTimeout is how long a shard with three healthy, connected voters may take for a write.
const servingTimeout = 10 * time.Second

// requireServingShards runs while at most two nodes are faulty. It fails the run unless one call of a
// routing client writes to each data shard, and some node to the directory shard, within servingTimeout.
func (cluster *cluster) requireServingShards() {
	client, pendingCount := cluster.newClient(true, servingTimeout), 0
	client.backoffFactor = 1
	for _, shard := range cluster.listShards() {
		if shard.descriptor.GetShardID().IsSystem() {
			pendingCount++
			cluster.requireSystemWrite(shard.descriptor, func() { pendingCount-- })
			continue
		}
		for index := range cluster.keyCount {
			if key := makeKey(index); shard.descriptor.GetKeySpan().ContainsKey(key) {
				pendingCount++
				write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: cluster.drawValue()}}}
				client.runWrite(write, cutoffFromClient, func(failure *pb.Error) {
					// A seal refuses a put when it is applied, so the shard has committed that write too.
					if pendingCount--; failure != nil && failure.Code != pb.ErrorCode_ERROR_CODE_SEALED {
						cluster.reportFailure("shard %d has three healthy voters, but served no write within %v: %v\n%s",
							shard.descriptor.Id, servingTimeout, failure, cluster.describeReplicas())
					}
				})
				break
			}
		}
	}
	cluster.runUntil(func() bool { return pendingCount == 0 }, progressTimeout)
}

// requireSystemWrite fails the run unless a system shard commits a write within servingTimeout, and otherwise
// calls done. No client can address that shard, so every running node repeats a delete of an unused key.
func (cluster *cluster) requireSystemWrite(shard *pb.ShardDescriptor, done func()) {
	isCommitted := false
	timer := cluster.world.Schedule(servingTimeout, func() {
		cluster.reportFailure("system shard %d has three healthy voters, but served no write within %v\n%s",
			shard.Id, servingTimeout, cluster.describeReplicas())
	})
	// A recovery can restart every node during the check, so each new process sends too.
	isSending := map[*simenv.Process]bool{}
	var startSenders func()
	startSenders = func() {
		if isCommitted {
			return
		}
		cluster.world.Schedule(time.Second, startSenders)
		for _, gateway := range cluster.listRunning() {
			process, coordinator := gateway.process, gateway.node.Coordinator
			if isSending[process] {
				continue
			}
			isSending[process] = true
			var sendWrite func()
			sendWrite = func() {
				write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: keyspan.GetSuccessor(shard.Start), Delete: true}}}
				coordinator.ServeSystem(&pb.Request{Write: write}, func(response *pb.Response) {
					switch {
					case isCommitted:
					case response.Error != nil:
						cluster.world.Schedule(100*time.Millisecond, func() { process.Post(sendWrite) })
					default:
						isCommitted = true
						timer.Cancel()
						done()
					}
				})
			}
			process.Post(sendWrite)
		}
	}
	startSenders()
}
