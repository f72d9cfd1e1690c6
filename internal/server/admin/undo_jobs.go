package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

var (
	undoPlanGuard = guard.Method{Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.PageCallCount}
	undoReadGuard = guard.Method{Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount}
	undoMethods   = guard.Methods{
		pb.Undos_CheckUndo_FullMethodName: undoPlanGuard, pb.Undos_PrepareUndo_FullMethodName: undoPlanGuard,
		pb.Undos_CommitUndo_FullMethodName: undoPlanGuard, pb.Undos_GetUndo_FullMethodName: undoReadGuard,
		pb.Undos_ListUndos_FullMethodName: undoReadGuard, pb.Undos_EndUndo_FullMethodName: undoReadGuard,
	}
)

// undoService passes calls to the node, which authorizes each step of a job.
type undoService struct {
	pb.UnimplementedUndosServer
	server *Server
}

func (service *undoService) planUndo(ctx context.Context, method func(string, *pb.UndoRequest, func(*pb.Undo, *pb.Error)), request *pb.UndoRequest,
) (*pb.Undo, error) {
	user := guard.GetCaller(ctx).Name
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.Undo, *pb.Error)) { method(user, request, done) })
}

func (service *undoService) CheckUndo(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	return service.planUndo(ctx, service.server.Node.Undos.Check, request)
}

func (service *undoService) PrepareUndo(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	return service.planUndo(ctx, service.server.Node.Undos.Prepare, request)
}

func (service *undoService) CommitUndo(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	return service.planUndo(ctx, service.server.Node.Undos.Commit, request)
}

func (service *undoService) callByID(ctx context.Context, method func(string, string, func(*pb.Undo, *pb.Error)), id string) (*pb.Undo, error) {
	user := guard.GetCaller(ctx).Name
	found, err := backend.CallDirectory(ctx, service.server.Loop, func(done func(*pb.Undo, *pb.Error)) { method(user, id, done) })
	if found == nil && err == nil {
		return nil, status.Errorf(codes.NotFound, "user %q sees no undo with the ID %s", user, id)
	}
	return found, err
}

func (service *undoService) GetUndo(ctx context.Context, request *pb.GetUndoRequest) (*pb.Undo, error) {
	return service.callByID(ctx, service.server.Node.Undos.Get, request.Id)
}

func (service *undoService) EndUndo(ctx context.Context, request *pb.GetUndoRequest) (*pb.Undo, error) {
	return service.callByID(ctx, service.server.Node.Undos.End, request.Id)
}

func (service *undoService) ListUndos(ctx context.Context, _ *pb.ListUndosRequest) (*pb.ListUndosResponse, error) {
	user := guard.GetCaller(ctx).Name
	undos, err := backend.CallDirectory(ctx, service.server.Loop, func(done func([]*pb.Undo, *pb.Error)) { service.server.Node.Undos.List(user, done) })
	return &pb.ListUndosResponse{Undos: undos}, err
}
