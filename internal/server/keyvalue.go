package server

import (
	"context"
	"slices"

	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// keyValueService implements the data API. Its unary methods and its stream share one path.
type keyValueService struct {
	pb.UnimplementedKeyValueServer
	server *Server
	// reservedBytes is the charge of a large unary request, until serveUnary takes it. Each unary call has its own service.
	reservedBytes int64
	// hasLargeResponse is set if the response counts against the response budget.
	hasLargeResponse bool
}

func (service *keyValueService) Write(ctx context.Context, request *pb.WriteRequest) (*pb.WriteResponse, error) {
	response, err := service.serveUnary(ctx, &pb.Request{Write: request})
	return response.GetWrite(), err
}

func (service *keyValueService) Get(ctx context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
	response, err := service.serveUnary(ctx, &pb.Request{Get: request})
	return response.GetGet(), err
}

func (service *keyValueService) Scan(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	response, err := service.serveUnary(ctx, &pb.Request{Scan: request})
	if err != nil {
		return nil, err
	}
	page := response.Scan
	result := &pb.ScanResponse{ReadTimestamp: page.ReadTimestamp, RemainingSpan: page.RemainingSpan, RowCount: page.RowCount}
	// The encoder copies unknown fields verbatim, so the rows reach the caller without being decoded here.
	result.ProtoReflect().SetUnknown(page.EncodedRows)
	return result, nil
}

func (service *keyValueService) MultiGet(ctx context.Context, request *pb.MultiGetRequest) (*pb.MultiGetResponse, error) {
	response, err := service.serveUnary(ctx, &pb.Request{MultiGet: request})
	if err != nil {
		return nil, err
	}
	result := &pb.MultiGetResponse{ReadTimestamp: response.Scan.ReadTimestamp}
	result.ProtoReflect().SetUnknown(response.Scan.EncodedRows) // As in Scan.
	return result, nil
}

func (service *keyValueService) GetUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	response, err := service.serveUnary(ctx, &pb.Request{GetUsage: request})
	return response.GetGetUsage(), err
}

func (service *keyValueService) GetTimestamp(ctx context.Context, request *pb.GetTimestampRequest) (*pb.GetTimestampResponse, error) {
	response, err := service.serveUnary(ctx, &pb.Request{GetTimestamp: request})
	return response.GetGetTimestamp(), err
}

func (service *keyValueService) GetRoutes(ctx context.Context, request *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	if request.Span != nil {
		if failure := request.Span.Validate("span"); failure != nil {
			return nil, failure
		}
	}
	server, span := service.server, request.Span.GetKeySpan()
	return callOnLoop(ctx, server, func(done func(*pb.GetRoutesResponse, *pb.Error)) {
		stored := server.identity.Load()
		response := &pb.GetRoutesResponse{ApiVersion: pb.APIVersion, NodeId: uint32(stored.NodeID), ClusterId: uint64(stored.ClusterID),
			ClockTimestamp: uint64(server.clock.GetPhysicalTime()), IsClockUnchecked: !server.clock.HasEstimate(), Routes: server.node.Routes.List(span)}
		for _, plan := range server.node.Directory.GetRecoveries() {
			response.PredecessorClusterIds = append(response.PredecessorClusterIds, plan.PredecessorId)
			response.PredecessorEndTimestamps = append(response.PredecessorEndTimestamps, plan.StartTimestamp)
		}
		if server.authorizer != nil {
			// Whether span overlaps the hidden part of a shard would reveal that shard's bounds.
			response.Routes = slices.DeleteFunc(server.node.Access.ClipRoutes(getCaller(ctx).Name, response.Routes),
				func(route *pb.Route) bool { return !route.Shard.GetKeySpan().Overlaps(span) })
		}
		isListed := map[uint32]bool{response.NodeId: true}
		response.Nodes = []*pb.NodeAddress{{NodeId: response.NodeId, Address: server.config.AdvertiseAddress}}
		for _, route := range response.Routes {
			for _, replica := range route.Shard.Replicas {
				if nodeID := uint32(replica.GetNode()); !isListed[nodeID] {
					isListed[nodeID] = true
					if address := server.node.Directory.GetAddress(replica.GetNode()); address != "" {
						response.Nodes = append(response.Nodes, &pb.NodeAddress{NodeId: nodeID, Address: address})
					}
				}
			}
		}
		done(response, nil)
	})
}

// serveUnary runs one request of a gRPC caller. A failed request returns its *pb.Error.
func (service *keyValueService) serveUnary(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	server, reservedBytes := service.server, service.reservedBytes
	service.reservedBytes = 0
	operation, startTime := getOperation(request), server.getUptime()
	chargedBytes, failure := server.admitRequest(getCaller(ctx), request, reservedBytes)
	if failure != nil {
		server.metrics.recordRequest(operation, failure, 0)
		return nil, failure
	}
	response, err := callOnLoop(ctx, server, func(done func(*pb.Response, *pb.Error)) {
		server.loop.CountRequest()
		request.ShortenCutoffTimeout(server.getUptime() - startTime)
		server.serve(request, func(response *pb.Response) {
			if server.releaseRequest(chargedBytes); getRowBytes(response) < minReferencedBytes {
				server.metrics.recordRequest(operation, response.Error, server.getUptime()-startTime)
			}
			done(response, response.Error)
		})
	})
	if service.hasLargeResponse = err == nil && getRowBytes(response) >= minReferencedBytes; !service.hasLargeResponse {
		return response, err
	}
	failure = server.responseBudget.checkRows(&getConnection(ctx).outbound.account, getRowBytes(response))
	if server.metrics.recordRequest(operation, failure, server.getUptime()-startTime); failure != nil {
		return nil, failure
	}
	return response, nil
}

// callOnLoop runs start on the node's loop, and waits until it calls done, once, on any goroutine.
// If ctx ends first, the operation continues and its result is discarded. A call with a callCharge keeps
// that charge until then, and starts no operation once its caller has gone.
func callOnLoop[T any](ctx context.Context, server *Server, start func(done func(T, *pb.Error))) (T, error) {
	type outcome struct {
		value   T
		failure *pb.Error
	}
	outcomes := make(chan outcome, 1)
	charge, isCharged := ctx.Value(callChargeKey{}).(*callCharge)
	dropReference := func() {}
	if isCharged {
		dropReference = charge.addReference()
	}
	server.loop.Post(func() {
		if isCharged && ctx.Err() != nil {
			dropReference()
			return
		}
		start(func(value T, failure *pb.Error) {
			dropReference()
			outcomes <- outcome{value, failure}
			server.loop.RequestYield()
		})
	})
	var zero T
	select {
	case result := <-outcomes:
		if result.failure != nil {
			return zero, result.failure
		}
		return result.value, nil
	case <-ctx.Done():
		return zero, status.FromContextError(ctx.Err()).Err()
	}
}
