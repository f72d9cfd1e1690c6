package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// repositoryGuard admits only administrators, because a URL makes the nodes read and write files with their own credentials.
var repositoryGuard = guard.Method{Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.PageCallCount}

var backupMethods = guard.Methods{
	pb.Backups_CreateBackup_FullMethodName:     repositoryGuard,
	pb.Backups_ScheduleBackups_FullMethodName:  repositoryGuard,
	pb.Backups_DetachRepository_FullMethodName: repositoryGuard,
	pb.Backups_ListBackups_FullMethodName:      repositoryGuard,
	pb.Backups_VerifyBackups_FullMethodName:    repositoryGuard,
	pb.Backups_RestoreCluster_FullMethodName:   repositoryGuard,
	pb.Backups_RestoreSpan_FullMethodName:      repositoryGuard,
	pb.Backups_GetBackupStatus_FullMethodName: {
		Level: security.LevelMonitor, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
}

type backupService struct {
	pb.UnimplementedBackupsServer
	server *Server
}

func callBackups[Request, Response any](ctx context.Context, server *Server, method func(Request, func(Response, *pb.Error)), request Request,
) (Response, error) {
	return guard.CallOnLoop(ctx, server.Loop, func(done func(Response, *pb.Error)) { method(request, done) })
}

// logChange logs a call that has succeeded, and whose URL therefore has no credentials.
func (service *backupService) logChange(ctx context.Context, message, url string, err error) error {
	if err == nil {
		service.server.Logger.Info(message, "url", url, "by", guard.GetCaller(ctx).Name)
	}
	return err
}

func (service *backupService) CreateBackup(ctx context.Context, request *pb.ChangeBackupsRequest) (*pb.BackupStatus, error) {
	status, err := callBackups(ctx, service.server, service.server.Node.Backups.CreateBackup, request)
	return status, service.logChange(ctx, "backup requested", request.Url, err)
}

func (service *backupService) ScheduleBackups(ctx context.Context, request *pb.ChangeBackupsRequest) (*pb.BackupStatus, error) {
	status, err := callBackups(ctx, service.server, service.server.Node.Backups.ScheduleBackups, request)
	return status, service.logChange(ctx, "backups scheduled", request.Url, err)
}

func (service *backupService) DetachRepository(ctx context.Context, request *pb.ChangeBackupsRequest) (*pb.BackupStatus, error) {
	status, err := callBackups(ctx, service.server, service.server.Node.Backups.DetachRepository, request)
	return status, service.logChange(ctx, "backup repository detached", request.Url, err)
}

func (service *backupService) GetBackupStatus(ctx context.Context, _ *pb.GetBackupStatusRequest) (*pb.BackupStatus, error) {
	return backend.CallDirectory(ctx, service.server.Loop, service.server.Node.Backups.ReadStatus)
}

func (service *backupService) ListBackups(ctx context.Context, request *pb.ListBackupsRequest) (*pb.Repository, error) {
	return callBackups(ctx, service.server, service.server.Node.Backups.ListBackups, request)
}

func (service *backupService) VerifyBackups(ctx context.Context, request *pb.VerifyBackupsRequest) (*pb.VerifyBackupsResponse, error) {
	return callBackups(ctx, service.server, service.server.Node.Backups.VerifyBackups, request)
}

func (service *backupService) RestoreCluster(ctx context.Context, request *pb.RestoreClusterRequest) (*pb.Restore, error) {
	restore, err := callBackups(ctx, service.server, service.server.Node.Backups.RestoreCluster, request)
	if request.IsDryRun {
		return restore, err
	}
	return restore, service.logChange(ctx, "restore requested", request.Source.GetUrl(), err)
}

func (service *backupService) RestoreSpan(ctx context.Context, request *pb.RestoreSpanRequest) (*pb.RestoreSpanResponse, error) {
	server, caller := service.server, guard.GetCaller(ctx)
	var response *pb.RestoreSpanResponse
	restoreSpan := func(fence *pb.Precondition) (err error) {
		if denial := server.AuthorizeMethod(caller, pb.Backups_RestoreSpan_FullMethodName); denial != nil {
			return denial
		}
		response, err = guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.RestoreSpanResponse, *pb.Error)) {
			server.Node.Backups.RestoreSpan(caller.Name, fence, request, done)
		})
		return err
	}
	if request.IsDryRun || len(request.ResumeKey) > 0 {
		err := restoreSpan(nil)
		return response, err
	}
	err := server.runWithUndoFence(ctx, restoreSpan)
	return response, service.logChange(ctx, "live restore started", request.Source.GetUrl(), err)
}
