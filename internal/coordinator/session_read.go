package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// sessionRead is shared by the job of a session read and that of its hedge.
type sessionRead struct {
	field    *pb.SessionRead
	firstJob *job
	// isLatest is set once firstJob has found several shards.
	isLatest bool
	// node is that of the first attempt, or zero if the read cannot be hedged.
	node identity.NodeID
}

// serveSessionRead chooses replicas and hedges for a caller without routes, as the Go client does for itself.
func (job *job) serveSessionRead(request *pb.Request, respond Responder) {
	coordinator, read := job.coordinator, &sessionRead{field: request.GetSession(), firstJob: job}
	job.sessionRead = read
	hedge := *job
	hedge.timeout = 1 // It has one attempt.
	timer := coordinator.options.Loop.Schedule(coordinator.hedges.StartRead(), func() {
		if read.node == 0 || read.isLatest || !coordinator.hedges.ReserveHedge() {
			return
		}
		coordinator.stats.SessionHedgeCount++
		hedge.startRead(request, func(response *pb.Response) {
			if response.Error == nil && !read.isLatest {
				job.isCancelled = true
				respond(response)
			}
		})
	})
	job.startRead(request, func(response *pb.Response) {
		timer.Cancel()
		hedge.isCancelled = true
		respond(response)
	})
}

// allowLatestRead reports whether the job may continue as a read of several shards. Those share work, so no hedge may cancel one.
func (job *job) allowLatestRead() bool {
	read := job.sessionRead
	if read != nil && read.firstJob == job {
		read.isLatest = true
	}
	return read == nil || read.firstJob == job
}

// selectSessionReplica returns the node for the first attempt of a session read or its hedge, or zero if the usual choice applies.
func (call *shardCall) selectSessionReplica(route *pb.Route) identity.NodeID {
	options, read := &call.job.coordinator.options, call.job.sessionRead
	node := call.retry.SelectSessionNode(route, call.job.coordinator.router, routing.SessionPreference{
		IsInZone: options.IsInZone, ExcludedNode: read.node,
		PrefersLeader: read.node != 0 || read.field.MinTimestamp > uint64(options.Clock.GetPhysicalTime().Add(-routing.FollowerLag)),
	})
	if node != 0 && read.node == 0 && options.Store.IsReadyForSessionRead(route.Shard.GetShardID(), read.field) {
		node = options.NodeID
		call.retry.PreferLeader()
	}
	if read.node == 0 {
		read.node = node
	}
	return node
}
