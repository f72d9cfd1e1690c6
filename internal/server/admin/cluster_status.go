package admin

import (
	"context"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/version"
)

// GetClusterStatus asks every node, so it needs no quorum. The loop does no work for each of the cluster's shards.
func (server *Server) GetClusterStatus(ctx context.Context, request *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	poller, err := backend.ReadOnLoop(ctx, server.Loop, func() *statusPoller {
		agent := server.Node.Directory
		hasReports := version.AggregatedStatus.IsEnabled(agent.GetClusterVersion())
		return &statusPoller{
			members: server.listMembers(), knownRoutes: server.Node.Routes.Clone(), plan: agent.GetRecoveries().GetLastPlan(),
			includesCounters: request.IncludeCounters, sleep: time.Sleep,
			callNodes: func(requests reportRequests) (reportReplies, error) {
				return server.callNodes(ctx, requests, hasReports)
			},
		}
	})
	if err != nil {
		return nil, err
	}
	sample, err := poller.pollCluster()
	if err != nil {
		return nil, err
	}
	erasureWarnings, err := guard.CallOnLoop(ctx, server.Loop, func(done func([]string, *pb.Error)) {
		done(listErasureWarnings(server.Node.Directory.ListNodes()), nil)
	})
	if err != nil {
		return nil, err
	}
	cluster, stored := sample.summarize(request.IncludeHealthyShards), server.GetIdentity()
	cluster.Warnings = append(cluster.Warnings, erasureWarnings...)
	if cluster.IsRecoveryUnfinished, err = backend.ReadOnLoop(ctx, server.Loop, server.Node.Directory.IsRecoveryUnfinished); err != nil {
		return nil, err
	}
	if cluster.IsRecoveryUnfinished {
		cluster.Warnings = append(cluster.Warnings, "no purge becomes erased, and a new purge name needs --cutoff, until 'tidemark recover finish'")
	}
	isMergePending, err := backend.ReadOnLoop(ctx, server.Loop, server.Node.Backups.IsSettingsMergePending)
	if err != nil {
		return nil, err
	}
	if isMergePending {
		cluster.Warnings = append(cluster.Warnings,
			"with TLS, only the user admin is served until the cluster has read its backup repository, or 'tidemark backup detach' ends the backups")
	}
	if cluster.NeedsRestoreFinish, err = backend.ReadOnLoop(ctx, server.Loop, server.Node.Backups.MayHaveLostNames); err != nil {
		return nil, err
	}
	if cluster.NeedsRestoreFinish {
		cluster.Warnings = append(cluster.Warnings,
			"the restore may have lost purge names and policies, so a new name needs --cutoff, and no policy runs, until 'tidemark recover finish'")
	}
	rateLimits, err := backend.ReadOnLoop(ctx, server.Loop, server.Node.RateLimits.GetStats)
	if err != nil {
		return nil, err
	}
	cluster.RateLimitCount = uint32(rateLimits.LimitCount)
	cluster.Backup, err = backend.ReadOnLoop(ctx, server.Loop, server.Node.Backups.GetStatus)
	if err != nil {
		return nil, err
	}
	if repository := cluster.Backup.Repository; repository != nil {
		repository.Periods = repository.Periods[max(len(repository.Periods)-1, 0):]
	}
	now, err := backend.ReadOnLoop(ctx, server.Loop, server.Clock.GetPhysicalTime)
	if err != nil {
		return nil, err
	}
	cluster.BackupAgeNanoseconds = uint64(cluster.Backup.GetAge(uint64(now)))
	cluster.Warnings = append(cluster.Warnings, listBackupWarnings(cluster.Backup)...)
	cluster.ClusterId, cluster.NodeId = uint64(stored.ClusterID), uint32(stored.NodeID)
	return cluster, nil
}

// listMembers returns this node and every other that may hold a replica, in ID order. It runs on the loop.
func (server *Server) listMembers() []*directorypb.NodeRecord {
	ownID := uint32(server.GetIdentity().NodeID)
	members := []*directorypb.NodeRecord{{Id: ownID, Address: server.AdvertiseAddress, Zone: server.Zone}}
	for _, record := range server.Node.Directory.ListNodes() {
		if record.Id != ownID && !catalog.IsRemoved(record) {
			members = append(members, record)
		}
	}
	slices.SortFunc(members, func(left, right *directorypb.NodeRecord) int { return int(left.Id) - int(right.Id) })
	return members
}
