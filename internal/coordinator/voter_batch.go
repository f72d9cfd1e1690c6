package coordinator

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

const (
	// maxVoterRequestCount limits the shards of one message.
	maxVoterRequestCount = 128
	// maxRejoinChecksumCount bounds voterPollState.rejoinRounds. A forgotten checksum costs one round.
	maxRejoinChecksumCount = 1 << 16
)

var voterMethod = rpc.NewMethod[coordinatorpb.VoterRequests, coordinatorpb.VoterResponses](8)

// voterPollState is what the node's cutoffs share.
type voterPollState struct {
	// openBatches has each node's batch of this cycle that is not full.
	openBatches map[identity.NodeID]*voterBatch
	// roundCount numbers the rounds. rejoinRounds has its value when each rejoin checksum was first reported.
	roundCount   uint64
	rejoinRounds map[rejoinKey]uint64
}

type rejoinKey struct{ shardID, checksum uint64 }

// voterBatch is one message to a node. It is sent after all of its waiters began, so they can share reports.
type voterBatch struct {
	message coordinatorpb.VoterRequests
	waiters []voterWaiter
}

type voterWaiter struct {
	requestIndex int
	done         func(*storepb.VoterReport)
}

func (coordinator *Coordinator) startVoterPolls() {
	coordinator.voterPolls = voterPollState{openBatches: map[identity.NodeID]*voterBatch{}, rejoinRounds: map[rejoinKey]uint64{}}
	voterMethod.Handle(coordinator.options.Endpoint, coordinator.handleVoterRequests)
}

// requestReport returns the request for the shard of route in this cycle's message to node. The caller passes it to
// mergeVoterRequest. key is in the shard. done gets nil after any failure.
func (job *job) requestReport(node identity.NodeID, route *pb.Route, key []byte, done func(*storepb.VoterReport),
) *coordinatorpb.ShardRequest {
	coordinator, descriptor := job.coordinator, route.Shard
	batch := coordinator.voterPolls.openBatches[node]
	if batch == nil || len(batch.message.Requests) == maxVoterRequestCount {
		batch = &voterBatch{}
		coordinator.voterPolls.openBatches[node] = batch
		coordinator.options.Loop.Defer(env.PhasePropose, func() { coordinator.sendVoterBatch(node, batch) })
	}
	index := slices.IndexFunc(batch.message.Requests, func(other *coordinatorpb.ShardRequest) bool {
		return other.ShardId == descriptor.Id && other.Generation == descriptor.Generation
	})
	if index < 0 {
		index, batch.message.Requests = len(batch.message.Requests), append(batch.message.Requests, &coordinatorpb.ShardRequest{
			Key: key, End: descriptor.End, GetVoterReport: true,
			IsSystem: job.isSystem, ShardId: descriptor.Id, Generation: descriptor.Generation, Term: route.Term,
		})
	}
	batch.waiters = append(batch.waiters, voterWaiter{index, done})
	return batch.message.Requests[index]
}

func mergeVoterRequest(merged, added *coordinatorpb.ShardRequest) {
	if bytes.Compare(added.Key, merged.Key) < 0 { // After a split, the response has the routes from Key on.
		merged.Key = added.Key
	}
	merged.Floor, merged.CampaignTerm = max(merged.Floor, added.Floor), max(merged.CampaignTerm, added.CampaignTerm)
	merged.QueryLeader = merged.QueryLeader || added.QueryLeader
}

func (coordinator *Coordinator) sendVoterBatch(node identity.NodeID, batch *voterBatch) {
	delete(coordinator.voterPolls.openBatches, node)
	endpoint, target := coordinator.options.Endpoint, coordinator.selectVoterPath(&batch.message, node)
	voterMethod.Call(endpoint, target, &batch.message, routing.AttemptTimeout, func(reply *coordinatorpb.VoterResponses, _ error) {
		responses := reply.GetResponses()
		for _, response := range responses {
			for _, route := range response.Routes {
				coordinator.getRoutes(route.GetShard().GetShardID().IsSystem()).Update(route)
			}
		}
		for _, waiter := range batch.waiters {
			var report *storepb.VoterReport
			if waiter.requestIndex < len(responses) {
				report = responses[waiter.requestIndex].VoterReport
			}
			waiter.done(report)
		}
	})
}

func (coordinator *Coordinator) handleVoterRequests(from identity.NodeID, message *coordinatorpb.VoterRequests,
	respond func(*coordinatorpb.VoterResponses),
) {
	if message.RelayedNodeId != 0 {
		coordinator.relayVoterRequests(message, respond)
		return
	}
	pendingCount := len(message.Requests)
	reply := &coordinatorpb.VoterResponses{Responses: make([]*coordinatorpb.ShardResponse, pendingCount)}
	for index, request := range message.Requests {
		coordinator.handleShardRequest(from, request, func(response *coordinatorpb.ShardResponse) {
			reply.Responses[index] = response
			if pendingCount--; pendingCount == 0 {
				respond(reply)
			}
		})
	}
}
