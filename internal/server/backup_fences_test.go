package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// listOppositeBackupChanges is listOppositeChanges for an empty cluster that has written a base to attachedURL.
func listOppositeBackupChanges(attachedURL, otherURL string) [][2]changeCall {
	changeBackups := func(method, url string) changeCall { return changeCall{method, &pb.ChangeBackupsRequest{Url: url}} }
	create, detach := pb.Backups_CreateBackup_FullMethodName, pb.Backups_DetachRepository_FullMethodName
	restore := changeCall{pb.Backups_RestoreCluster_FullMethodName, &pb.RestoreClusterRequest{Source: &pb.RestoreSource{Url: attachedURL}}}
	return [][2]changeCall{
		{changeBackups(detach, attachedURL), changeBackups(create, attachedURL)},
		{changeBackups(create, otherURL), changeBackups(detach, attachedURL)},
		{changeBackups(pb.Backups_ScheduleBackups_FullMethodName, otherURL), changeBackups(detach, otherURL)},
		{restore, changeBackups(detach, otherURL)},
	}
}

func TestDelayedBackupChangeNeverUndoesALaterOne(t *testing.T) {
	t.Parallel()
	url, otherURL := "file://"+t.TempDir(), "file://"+t.TempDir()
	connection := dialNode(t, localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0])
	backups := pb.NewBackupsClient(connection)
	_, err := backups.CreateBackup(t.Context(), &pb.ChangeBackupsRequest{Url: url})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status, _ := backups.GetBackupStatus(t.Context(), &pb.GetBackupStatusRequest{})
		return status.GetBaseTimestamp() != 0
	}, time.Minute, 10*time.Millisecond)
	for _, pair := range listOppositeBackupChanges(url, otherURL) {
		delayed, later := pair[0], pair[1]
		field, _ := pb.FindFenceField(delayed.request)
		*field, err = pb.NewPurgesClient(connection).GetFence(t.Context(), &pb.GetFenceRequest{})
		require.NoError(t, err)
		require.NoError(t, connection.Invoke(t.Context(), later.method, later.request, &emptypb.Empty{}))
		err = connection.Invoke(t.Context(), delayed.method, delayed.request, &emptypb.Empty{})
		require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, pb.GetErrorCode(err), "%v: %v", delayed, err)
	}
}
