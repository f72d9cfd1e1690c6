package data

import (
	"context"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/metrics"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

var keyValueMethods = guard.Methods{
	pb.KeyValue_Write_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true, HasOwnReceiveQueue: true,
	},
	pb.KeyValue_Stream_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true,
	},
	pb.KeyValue_Get_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true,
	},
	pb.KeyValue_MultiGet_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true,
	},
	pb.KeyValue_MultiScan_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true,
	},
	pb.KeyValue_Scan_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true,
	},
	pb.KeyValue_GetUsage_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true,
	},
	pb.KeyValue_GetTimestamp_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.AdmittedPerRequest,
		ValidatesOwnText: true, IsUrgent: true,
	},
	pb.KeyValue_GetRoutes_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
		ValidatesOwnText: true, IsDiagnostic: true,
	},
}

// keyValueService implements the data API. Its unary methods and its stream share one path.
type keyValueService struct {
	pb.UnimplementedKeyValueServer
	server *Server
	// call and trace are the state of a unary call, each of which has its own service.
	call  guard.DataCall
	trace stagetrace.Trace
}

// BindCall implements guard.DataService.
func (service *keyValueService) BindCall() (any, *guard.DataCall) {
	bound := &keyValueService{server: service.server}
	return bound, &bound.call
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

func (service *keyValueService) MultiScan(ctx context.Context, request *pb.MultiScanRequest) (*pb.MultiScanResponse, error) {
	response, err := service.serveUnary(ctx, &pb.Request{MultiScan: request})
	if err != nil {
		return nil, err
	}
	result := &pb.MultiScanResponse{ReadTimestamp: response.Scan.ReadTimestamp}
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
	server := service.server
	query := &routeQuery{request: request, user: guard.GetCaller(ctx).Name}
	response, err := guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.GetRoutesResponse, *pb.Error)) {
		stored := server.GetIdentity()
		response := &pb.GetRoutesResponse{ApiVersion: pb.APIVersion, NodeId: uint32(stored.NodeID), ClusterId: uint64(stored.ClusterID),
			ClockTimestamp: uint64(server.Clock.GetPhysicalTime()), IsClockUnchecked: !server.Clock.HasEstimate()}
		response.IsIsolated = server.Node.Directory.IsIsolated()
		var failure *pb.Error
		if response.ClusterVersion, failure = server.Node.Directory.FindClusterVersion(); failure != nil {
			done(nil, failure)
			return
		}
		for _, plan := range server.Node.Directory.GetRecoveries() {
			response.PredecessorClusterIds = append(response.PredecessorClusterIds, plan.PredecessorId)
			response.PredecessorEndTimestamps = append(response.PredecessorEndTimestamps, plan.StartTimestamp)
		}
		server.snapshotRoutes(query, response.ClusterId)
		done(response, nil)
	})
	if err != nil {
		return nil, err
	}
	return response, server.addRoutes(ctx, response, query)
}

// serveUnary runs one request of a gRPC caller. A failed request returns its *pb.Error.
func (service *keyValueService) serveUnary(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	server, reservedBytes := service.server, service.call.ReservedBytes
	service.call.ReservedBytes = 0
	operation, trace := metrics.GetOperation(request), &service.trace
	trace.ArrivalTime = server.Loop.GetMonotonicTime()
	chargedBytes, failure := server.admitRequest(guard.GetCaller(ctx), request, reservedBytes)
	if failure != nil {
		server.Metrics.RecordRequest(operation, failure, 0)
		return nil, failure
	}
	trace.RecordCaller(request.Principal, request.Write.GetId())
	response, err := guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.Response, *pb.Error)) {
		server.Loop.CountRequest()
		respond := func(response *pb.Response) {
			server.Budgets.ReleaseRequest(chargedBytes)
			if getRowBytes(response) < guard.MinReferencedBytes {
				server.recordRequest(trace, operation, response.Error)
			}
			done(response, response.Error)
		}
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			request.SetTimeout(time.Until(deadline))
		}
		request.ShortenCutoffTimeout(server.Loop.GetMonotonicTime() - trace.ArrivalTime)
		server.admission.Serve(&guard.GetConnection(ctx).Source, request, chargedBytes, respond, func(request *pb.Request, respond func(*pb.Response)) {
			if ctx.Err() != nil {
				respond(newAbandonedResponse())
			} else {
				server.serveTraced(trace, request, respond)
			}
		})
	})
	if service.call.HasLargeResponse = err == nil && getRowBytes(response) >= guard.MinReferencedBytes; !service.call.HasLargeResponse {
		return response, err
	}
	failure = guard.GetConnection(ctx).CheckRows(getRowBytes(response))
	if server.recordRequest(trace, operation, failure); failure != nil {
		return nil, failure
	}
	return response, nil
}
