package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// ShardLoader makes one attempt to load the rows of request for user, on the local replica of a shard.
type ShardLoader func(id identity.ShardID, request *pb.LoadRequest, user string, done func(*pb.LoadResponse, *pb.Error))

// SetShardLoader names the function that serves the parts of LoadRows on this node. It is called before the loop runs.
func (coordinator *Coordinator) SetShardLoader(loader ShardLoader) {
	coordinator.loadIntoShard = loader
}

// LoadRows loads a validated chunk for principal. It sends each shard its rows concurrently, with retries.
func (coordinator *Coordinator) LoadRows(request *pb.LoadRequest, principal string, done func(*pb.LoadResponse, *pb.Error)) {
	size := request.SizeVT()
	failure := coordinator.checkCapacity(size)
	if failure != nil {
		done(nil, failure)
		return
	}
	coordinator.beginRequest(size)
	load := &chunkLoad{
		job:     &job{coordinator: coordinator, principal: principal, timeout: requestTimeout, transferTime: routing.GetTransferTime(size)},
		request: request, keys: pb.ListKeys(request.Rows), response: &pb.LoadResponse{Results: make([]pb.LoadResult, len(request.Rows))},
	}
	for _, row := range request.Rows {
		if _, isLowered := request.GetOrigin(row); isLowered {
			load.response.LoweredCount++
		}
	}
	finish := func(highest hlc.Timestamp, failure *pb.Error) {
		coordinator.endRequest(size)
		load.job.isCancelled, load.response.Timestamp = true, uint64(highest)
		if failure != nil {
			done(nil, failure)
		} else {
			done(load.response, nil)
		}
	}
	(&fanOut{
		job: load.job, keys: load.keys, regions: listAllKeys(), visit: load.sendPart, maxActiveCount: maxConcurrentVisits, done: finish,
	}).advance()
}

// chunkLoad is one call of LoadRows. Each row lies in exactly one successful part, whatever splits occur.
type chunkLoad struct {
	job      *job
	request  *pb.LoadRequest
	keys     sortedKeys
	response *pb.LoadResponse
}

// sendPart loads the rows at the start of planned that lie in one shard.
func (load *chunkLoad) sendPart(planned keyspan.Span, done func(*coordinatorpb.ShardResponse)) {
	var part keyspan.Span
	buildRequest := func(segment routing.Segment) *coordinatorpb.ShardRequest {
		part = planned.Intersect(segment.Span)
		start, end := load.keys.findIndexes(part)
		return &coordinatorpb.ShardRequest{Load: load.request.CopyWithRows(load.request.Rows[start:end])}
	}
	load.job.newKeyCall(planned.Start, buildRequest, func(response *coordinatorpb.ShardResponse) {
		start, end := load.keys.findIndexes(part)
		copy(load.response.Results[start:end], response.Load.GetResults())
		done(&coordinatorpb.ShardResponse{Error: response.Error, CoveredEnd: part.End, Timestamp: response.Load.GetTimestamp()})
	}).start()
}

// loadRows takes a turn among the large writes. The wait ends before the gateway's attempt does.
func (handler *shardHandler) loadRows(gateway identity.NodeID) {
	coordinator, request := handler.coordinator, handler.request
	key := request.Key // That may be the start of the shard.
	if rows := request.Load.Rows; len(rows) > 0 {
		key = rows[0].Key
	}
	task := admission.Task{
		Class: admission.ClassLargeWrite, Principal: request.Principal, Key: key,
		ByteCount: request.Load.GetBatchBytes(), RowCount: len(request.Load.Rows), Timeout: routing.AttemptTimeout / 2,
	}
	admission.RunTask(coordinator.options.Admission, coordinator.forwarding.getSource(gateway), task, handler.loadIfPermitted,
		func(response *pb.LoadResponse, failure *pb.Error) {
			handler.finish(&coordinatorpb.ShardResponse{Load: response, Error: failure})
		})
}

func (handler *shardHandler) loadIfPermitted(respond func(*pb.LoadResponse, *pb.Error)) {
	request := handler.request
	loadUnlessDenied := func(denial *pb.Error) {
		if denial != nil {
			respond(nil, denial)
		} else {
			handler.coordinator.loadIntoShard(handler.shardID, request.Load, request.Principal, respond)
		}
	}
	if authorizer := handler.coordinator.authorizer; authorizer != nil {
		authorizer.AuthorizeLoad(request.Principal, request.Load, loadUnlessDenied)
	} else {
		loadUnlessDenied(nil)
	}
}
