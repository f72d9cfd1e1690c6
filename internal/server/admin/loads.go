package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

var loadMethods = guard.Methods{
	pb.Loads_LoadRows_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.ChunkCallCount,
		GetScope: getLoadScope,
	},
	pb.Loads_MarkPurgeUndone_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Loads_CreateLoadJob_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
		GetScope: guard.GetSpanScope,
	},
	pb.Loads_ListLoadJobs_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Loads_EndLoadJob_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
}

// loadService authorizes loads, their jobs and undos.
type loadService struct {
	pb.UnimplementedLoadsServer
	server *Server
	purges *purgeService
}

func (service *loadService) authorizeRequest(caller guard.Caller, request *pb.Request) *pb.Error {
	if service.server.Authorizer == nil {
		return nil
	}
	return service.server.Authorizer.AuthorizeRequest(caller, request)
}

func (service *loadService) LoadRows(ctx context.Context, request *pb.LoadRequest) (*pb.LoadResponse, error) {
	if failure := request.Validate(); failure != nil {
		return nil, failure
	}
	caller := guard.GetCaller(ctx)
	if denial := service.authorizeRequest(caller, request.NewEquivalentRequest()); denial != nil {
		return nil, denial
	}
	response, err := guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.LoadResponse, *pb.Error)) {
		service.server.Node.Coordinator.LoadRows(request, caller.Name, done)
	})
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN { // That holds for every failed load, and callers repeat it.
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	return response, err
}

// authorizeJob requires read on span. That already permits an expiring hold, which keeps more than a job does.
func (service *loadService) authorizeJob(caller guard.Caller, span *pb.Span) *pb.Error {
	return service.authorizeRequest(caller, &pb.Request{Scan: &pb.ScanRequest{Span: span}})
}

func (service *loadService) CreateLoadJob(ctx context.Context, request *pb.CreateLoadJobRequest) (*pb.LoadJob, error) {
	if failure := request.Validate(); failure != nil {
		return nil, failure
	}
	server, caller := service.server, guard.GetCaller(ctx)
	if denial := service.authorizeJob(caller, request.Span); denial != nil {
		return nil, denial
	}
	owner := hold.LoadJobOwner{
		Principal: caller.Name, MayHold: service.purges.authorizeHold(caller, request.Span) == nil,
		HasQuota: server.AuthorizeMethod(caller, pb.Purges_ChangeSettings_FullMethodName) != nil,
	}
	return backend.CallDirectory(ctx, server.Loop, func(done func(*pb.LoadJob, *pb.Error)) {
		server.Node.Purges.Holds.CreateLoadJob(request, owner, done)
	})
}

func (service *loadService) ListLoadJobs(ctx context.Context, _ *pb.ListLoadJobsRequest) (*pb.ListLoadJobsResponse, error) {
	jobs, err := backend.CallDirectory(ctx, service.server.Loop, service.server.Node.Purges.Holds.ListLoadJobs)
	return &pb.ListLoadJobsResponse{Jobs: slices.DeleteFunc(slices.Clone(jobs), func(job *pb.LoadJob) bool {
		return service.authorizeJob(guard.GetCaller(ctx), job.Span) != nil && service.purges.authorizeSpans(ctx, job.Span) != nil
	})}, err
}

func (service *loadService) EndLoadJob(ctx context.Context, request *pb.EndLoadJobRequest) (*pb.LoadJob, error) {
	caller := guard.GetCaller(ctx)
	authorize := func(job *pb.LoadJob) *pb.Error {
		if job.Principal == caller.Name || service.purges.authorizeHold(caller, job.Span) == nil {
			return nil
		}
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"user %q did not create the job %q, and has no hold permission on its span", caller.Name, job.Name)
	}
	job, err := backend.CallDirectory(ctx, service.server.Loop, func(done func(*pb.LoadJob, *pb.Error)) {
		service.server.Node.Purges.Holds.EndLoadJob(request, caller.Name, authorize, done)
	})
	if job == nil && err == nil {
		return nil, status.Errorf(codes.NotFound, "no job has the name %.200q", request.Name)
	}
	return job, err
}

func getLoadScope(request any) guard.Scope {
	rows := request.(*pb.LoadRequest).Rows
	if len(rows) == 0 {
		return guard.Scope{}
	}
	return guard.Scope{Spans: []*pb.Span{{Start: rows[0].GetKey(), End: keyspan.GetSuccessor(rows[len(rows)-1].GetKey())}}}
}
