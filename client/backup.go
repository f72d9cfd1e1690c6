package client

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// In these calls, url is file:///PATH or s3://BUCKET/PREFIX, as the nodes see it. All but GetBackupStatus need the role admin.
// Those that read a large repository need a context with a longer timeout than Options.Timeout.

// getFirstAttemptTimeout returns that of a call of callService.
func getFirstAttemptTimeout(request any) time.Duration {
	switch request := request.(type) {
	case *pb.MarkPurgeUndoneRequest:
		if request.IsDryRun { // It waits for two rounds of the ledger, and the next attempt starts that wait again.
			return 5 * purgeAttemptTimeout
		}
	case *pb.ListBackupsRequest, *pb.VerifyBackupsRequest, *pb.RestoreClusterRequest, *pb.RestoreSpanRequest, *pb.UndoRequest:
		return time.Minute
	}
	return purgeAttemptTimeout
}

func callBackups[Request proto.Message, Response any](ctx context.Context, client *Client,
	method serviceMethod[pb.BackupsClient, Request, Response], request Request,
) (*Response, error) {
	return callService(ctx, client, client.listRouteAddresses(), pb.NewBackupsClient, method, proto.CloneOf(request))
}

// CreateBackup attaches the cluster to the repository, and requests a base with every acknowledged write. That is complete
// once the BaseTimestamp of GetBackupStatus reaches the RequestedTimestamp of the result.
func (client *Client) CreateBackup(ctx context.Context, url string) (*pb.BackupStatus, error) {
	return callBackups(ctx, client, pb.BackupsClient.CreateBackup, &pb.ChangeBackupsRequest{Url: url})
}

// ScheduleBackups attaches the cluster to the repository, and makes it write continuously. A span gets a base after every,
// and a file is deleted after keep. A zero duration keeps its value, or takes its default. Others are rounded up to seconds.
func (client *Client) ScheduleBackups(ctx context.Context, url string, every, keep time.Duration) (*pb.BackupStatus, error) {
	if min(every, keep) < 0 {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "every is %s and keep is %s, expected no negative duration", every, keep)
	}
	countSeconds := func(duration time.Duration) uint64 {
		return (uint64(duration) + uint64(time.Second) - 1) / uint64(time.Second)
	}
	schedule := &pb.BackupSchedule{EverySeconds: countSeconds(every), KeepSeconds: countSeconds(keep)}
	return callBackups(ctx, client, pb.BackupsClient.ScheduleBackups, &pb.ChangeBackupsRequest{Url: url, Schedule: schedule})
}

// DetachRepository ends the cluster's writes to the repository, for good. Later purges do not apply to a restore from it.
func (client *Client) DetachRepository(ctx context.Context, url string) error {
	_, err := callBackups(ctx, client, pb.BackupsClient.DetachRepository, &pb.ChangeBackupsRequest{Url: url})
	return err
}

// DetachDeletedRepository is DetachRepository for a repository whose files are gone, attached or not. Receipts then stop listing it.
func (client *Client) DetachDeletedRepository(ctx context.Context, url string) error {
	_, err := callBackups(ctx, client, pb.BackupsClient.DetachRepository, &pb.ChangeBackupsRequest{Url: url, IsDeleted: true})
	return err
}

// GetBackupStatus describes the attached repository, and the cluster's last restore. It needs the role monitor.
func (client *Client) GetBackupStatus(ctx context.Context) (*pb.BackupStatus, error) {
	return callBackups(ctx, client, pb.BackupsClient.GetBackupStatus, &pb.GetBackupStatusRequest{})
}

// ListBackups returns the times that a repository can restore.
func (client *Client) ListBackups(ctx context.Context, url string) (*pb.Repository, error) {
	return callBackups(ctx, client, pb.BackupsClient.ListBackups, &pb.ListBackupsRequest{Url: url})
}

// VerifyBackups checks some files of a repository. pageToken is empty, or the NextPageToken of the previous result.
func (client *Client) VerifyBackups(ctx context.Context, url, pageToken string) (*pb.VerifyBackupsResponse, error) {
	return callBackups(ctx, client, pb.BackupsClient.VerifyBackups, &pb.VerifyBackupsRequest{Url: url, PageToken: pageToken})
}

// RestoreCluster starts or continues a restore into a new cluster. GetBackupStatus shows its progress.
func (client *Client) RestoreCluster(ctx context.Context, request *pb.RestoreClusterRequest) (*pb.Restore, error) {
	if err := client.checkClusterVersion(ctx); err != nil {
		return nil, err
	}
	return callBackups(ctx, client, pb.BackupsClient.RestoreCluster, cmp.Or(request, new(pb.RestoreClusterRequest)))
}

// RestoreSpan loads the first rows of a span from the attached repository. Call it again with the Restore.Source and
// the ResumeKey of the result, until that key is empty.
func (client *Client) RestoreSpan(ctx context.Context, request *pb.RestoreSpanRequest) (*pb.RestoreSpanResponse, error) {
	ctx = client.BindContext(ctx)
	if err := client.checkClusterVersion(ctx); err != nil {
		return nil, err
	}
	if span := request.GetSource().GetSpan(); span != nil && !request.IsDryRun {
		fence, err := callPurges(ctx, client, pb.PurgesClient.GetFence, &pb.GetFenceRequest{SealSpans: []*pb.Span{span}})
		if err != nil {
			return nil, err
		}
		received := &client.getBinding(ctx).received
		received.observeTimestamp(fence.GetToken())
		request = proto.CloneOf(request)
		request.FenceTimestamp = received.getAfterTimestamp()
	}
	return callBackups(ctx, client, pb.BackupsClient.RestoreSpan, request)
}
