package cli

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/version"
)

const recoveryRisk = `RISK: recovery can lose acknowledged writes and undo acknowledged purges.
It restarts the nodes that answer as a successor, with a new cluster ID. No other disk can ever join that.
It loses nothing only if none of them had its disk restored from a backup or snapshot, or otherwise lost
synced data. A reboot or power loss is safe.
If a missing node can return, start it instead: the shards then recover by themselves, without risk.`

const dataLossRisk = `RISK: nodes %v are known to have lost data.
The writes and purges that only they and the missing nodes had logged are lost for good:
rows can disappear, and purged rows can return.
If a file of theirs was only absent, put it back first: the recovery discards what depends on it.`

const directoryLossRisk = `A loss on the directory's nodes can also undo recent changes of roles, holds and purge limits.
Check 'tidemark role list', 'hold list' and 'purge settings' at once afterwards: 'recover finish' lets a lost hold's rows be erased.`

const finishStatement = `By finishing the recovery, you state that:
  1. Every disk that is not in cluster %d, with its copies, is wiped or destroyed. Purges can then be reported as erased.
  2. Each named purge that may have begun before the recovery was rerun with its first cutoff, or will never be rerun.
     An unknown name then takes a new cutoff.
  3. Each recent 'purge undo' or 'import --undo' that began before the recovery was repeated.
     Otherwise its purge can be reported as erased while the restored rows exist.`

const restoreFinishStatement = `The cluster was restored. By finishing, you state that each named purge that was interrupted, or that the
ledger lacks, was rerun with its first cutoff, or will never be rerun. An unknown name then takes a new cutoff.
You also state that 'tidemark retention list' has the last changes of the policies, which then remove rows again.`

const (
	// nodeStartTimeout bounds the whole command's wait for nodes that read their files.
	nodeStartTimeout     = 30 * time.Minute
	recoveryPollInterval = 100 * time.Millisecond
	// recoveryAttemptCount is the number of calls after which a node with a closed port counts as missing.
	recoveryAttemptCount = 4
	// maxRecoveryCallCount bounds the memory of the reports in transfer.
	maxRecoveryCallCount = 16
)

func newRecoverCommand(app *app) *cobra.Command {
	var isConfirmed, detachesBackup bool
	var destroyedNodeIDs []uint
	command := &cobra.Command{
		Use:   "recover",
		Short: "Continue as a new cluster, without the nodes that are missing or the data that is lost",
		Long: recoveryRisk + "\n\nUse it when 'tidemark status' says that a shard needs it. It cannot replace a lost majority.\n" +
			"It calls each node at its advertised address. If it is interrupted, run it again.\n\n" + recoverDetails,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var destroyedIDs []identity.NodeID
			for _, id := range destroyedNodeIDs {
				if uint(identity.NodeID(id)) != id {
					return newExitError(exitInvalidInput, "--destroyed-nodes has %d, which is no node ID", id)
				}
				destroyedIDs = append(destroyedIDs, identity.NodeID(id))
			}
			return app.recoverCluster(command.Context(), isConfirmed, detachesBackup, destroyedIDs)
		},
	}
	finish := &cobra.Command{
		Use: "finish", Short: "State that the disks which a recovery left behind are wiped, and the purges that it or a restore lost are settled",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.finishRecovery(command.Context(), isConfirmed)
		},
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "accept the risk without being asked")
	command.Flags().BoolVar(&detachesBackup, "detach-backup", false, "end the backups for good, instead of taking over their repository")
	command.Flags().UintSliceVar(&destroyedNodeIDs, "destroyed-nodes", nil,
		"leave the data shards unavailable that have no majority without the nodes with these `IDs`, whose disks no longer exist")
	finish.Flags().BoolVar(&isConfirmed, "yes", false, "make the statement without being asked")
	cancel := &cobra.Command{
		Use: "cancel", Short: "Let the nodes that an interrupted recovery has frozen run again", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.cancelRecovery(command.Context(), destroyedNodeIDs)
		},
	}
	cancel.Flags().UintSliceVar(&destroyedNodeIDs, "destroyed-nodes", nil, "do not wait for the nodes with these `IDs`, whose disks no longer exist")
	command.AddCommand(finish, cancel)
	return command
}

// isPortOpen holds for a node that restarts within its process, however long it takes to close its files.
func isPortOpen(ctx context.Context, address string) bool {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return err == nil && connection.Close() == nil
}

// runOperator calls use with an operator for the cluster at --endpoints. A node that refuses a call ends the run, because it is not missing.
func (app *app) runOperator(ctx context.Context, use func(*recovery.Operator) error) error {
	tlsConfig, err := app.loadTLSConfig()
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var sharedParts recovery.SharedParts
	callSlots := make(chan struct{}, maxRecoveryCallCount)
	operatorContext := ctx
	callNode := func(ctx context.Context, address string, request *recovery.Request) (*recovery.Report, error) {
		channel, err := recipient.NewChannel(address, tlsConfig, grpc.WithNoProxy())
		if err != nil {
			return nil, err
		}
		defer channel.Close()
		// A silent node takes no slot, and the wait for one does not count against a node that has answered.
		if recipient.WaitForHandshake(ctx, channel); channel.GetState() == connectivity.Ready {
			callSlots <- struct{}{}
			defer func() { <-callSlots }()
			var cancel context.CancelFunc
			ctx, cancel = app.newRequestContext(operatorContext)
			defer cancel()
		}
		report, err := recoverypb.NewRecoveryClient(channel).Step(ctx, sharedParts.AddKnownDigests(request), grpc.MaxCallRecvMsgSize(maxAdminResponseBytes))
		if err == nil {
			err = sharedParts.ShareParts(report)
		}
		return report, err
	}
	callWithRetries := func(address string, request *recovery.Request) *recovery.Report {
		ctx, cancel := app.newRequestContext(ctx)
		defer cancel()
		for attempt := 0; attempt < recoveryAttemptCount || isPortOpen(ctx, address); attempt++ {
			switch report, err := callNode(ctx, address, request); status.Code(err) {
			case codes.OK, codes.DeadlineExceeded:
				return report
			case codes.Unavailable:
				time.Sleep(recoveryPollInterval)
			default:
				fail(fmt.Errorf("%s: %w", address, err))
				return nil
			}
		}
		return nil
	}
	deadline := time.Now().Add(nodeStartTimeout)
	err = use(&recovery.Operator{
		Endpoints: app.endpoints,
		SendRequest: func(addresses []string, request *recovery.Request) []*recovery.Report {
			request.MaxClusterVersion = version.LatestClusterVersion
			reports := make([]*recovery.Report, len(addresses))
			var calls sync.WaitGroup
			for index, address := range addresses {
				calls.Go(func() { reports[index] = callWithRetries(address, request) })
			}
			calls.Wait()
			return reports
		},
		WaitForRetry: func() error {
			time.Sleep(recoveryPollInterval)
			if time.Now().After(deadline) {
				return context.DeadlineExceeded
			}
			return nil
		},
		WaitForWriter: func() error {
			const pause = backup.WriterPauseIntervalCount * backup.DefaultLedgerInterval
			app.printProgress("Watching the backup repository for %s, in case missing nodes still serve.", pause)
			select {
			case <-time.After(pause):
			case <-ctx.Done():
			}
			return ctx.Err()
		},
	})
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return exitError{err, exitUnavailable}
	}
	return nil
}

// surveyCluster makes the command's later calls go to the cluster that it finds.
func (app *app) surveyCluster(ctx context.Context, destroyedIDs []identity.NodeID) (survey *recovery.Survey, _ error) {
	err := app.runOperator(ctx, func(operator *recovery.Operator) (err error) {
		operator.DestroyedNodeIDs = destroyedIDs
		if survey, err = operator.SurveyCluster(); err != nil {
			return err
		}
		app.clusterID.Store(survey.Reports[0].GetClusterID())
		return survey.Refusal
	})
	return survey, err
}

func (app *app) recoverCluster(ctx context.Context, isConfirmed, detachesBackup bool, destroyedIDs []identity.NodeID) error {
	survey, err := app.surveyCluster(ctx, destroyedIDs)
	if err != nil {
		return err
	}
	var cluster *pb.ClusterStatus
	if !survey.IsFrozen() {
		if cluster, err = app.getSurveyedStatus(ctx, survey, survey.HasResumed); err != nil {
			return err
		}
	}
	switch {
	case survey.IsFrozen() || !survey.HasResumed && needsRecovery(cluster, survey.Preview):
		if cluster, err = app.foundSuccessor(ctx, survey, isConfirmed, detachesBackup, destroyedIDs); err != nil {
			return err
		}
	case survey.HasResumed:
		app.printProgress("Completed the interrupted recovery that founded cluster %d.", cluster.ClusterId)
		if needsRecovery(cluster, survey.Preview) {
			app.printProgress("That cluster needs a recovery too. Start its missing nodes, or run 'tidemark recover' again.")
		}
	default:
		app.printProgress("No shard waits for recovery, so nothing was changed.")
	}
	if err := app.printResult(cluster, func(writer io.Writer) { app.printClusterStatus(writer, cluster) }); err != nil {
		return err
	}
	return checkRecovered(cluster)
}

// needsRecovery also holds for a shard that has a quorum only in the configuration that its logs lead to.
func needsRecovery(cluster *pb.ClusterStatus, preview *recovery.Plan) bool {
	return slices.ContainsFunc(append([]*pb.ShardStatus{cluster.Directory}, cluster.Shards...), func(shard *pb.ShardStatus) bool {
		descriptor := shard.Route.GetShard()
		if planned := preview.FindShard(descriptor); planned != nil && !recovery.HasMemberQuorum(preview, planned.Shard) {
			return false // No recovery helps it.
		}
		return shard.NeedsRecovery || !shard.IsAvailable && len(descriptor.GetReplicas()) > 0 && !recovery.HasMemberQuorum(preview, descriptor)
	})
}

func (app *app) printRecoveryRisks(survey *recovery.Survey) {
	plan := survey.Preview
	app.printProgress("%s\n%s\n\nThe successor of cluster %d gets %s. Missing nodes: %v.",
		recoveryRisk, directoryLossRisk, plan.PredecessorId, formatCount(len(plan.Members), "node"), survey.ListMissingNodes())
	var dataLossNodeIDs []uint32
	for _, member := range plan.Members {
		if member.HasLostData {
			dataLossNodeIDs = append(dataLossNodeIDs, member.NodeId)
		}
	}
	if len(dataLossNodeIDs) > 0 {
		app.printProgress(dataLossRisk, dataLossNodeIDs)
	}
	for _, shard := range plan.Shards {
		if !recovery.HasMemberQuorum(plan, shard.Shard) {
			app.printProgress("RISK: shard %d has lost its majority, so its keys %s stay unavailable for good.", shard.Shard.Id, shard.Shard.GetKeySpan())
		} else if shard.LastEntry == nil {
			app.printProgress("RISK: no node that answers has a usable replica of shard %d, so it stays unavailable.", shard.Shard.Id)
		}
	}
}

func (app *app) foundSuccessor(ctx context.Context, survey *recovery.Survey, isConfirmed, detachesBackup bool,
	destroyedIDs []identity.NodeID,
) (*pb.ClusterStatus, error) {
	app.printRecoveryRisks(survey)
	if !isConfirmed {
		if err := app.confirmAction("Found the successor?"); err != nil {
			return nil, err
		}
	}
	successorID := rand.Uint64() | 1
	err := app.runOperator(ctx, func(operator *recovery.Operator) error {
		operator.DetachesBackup, operator.DestroyedNodeIDs = detachesBackup, destroyedIDs
		_, err := operator.FoundSuccessor(survey, successorID)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w; nodes may be frozen, so run 'tidemark recover' again, or 'tidemark recover cancel'", err)
	}
	app.printProgress("Founded cluster %d. Wipe every other disk, settle the interrupted purges, and run 'tidemark recover finish'.", successorID)
	app.endpoints = listMemberAddresses(survey)
	if survey, err = app.surveyCluster(ctx, nil); err != nil {
		return nil, err
	}
	return app.getSurveyedStatus(ctx, survey, true)
}

func listMemberAddresses(survey *recovery.Survey) (addresses []string) {
	for _, report := range survey.Reports {
		addresses = append(addresses, report.Address)
	}
	return addresses
}

// getSurveyedStatus asks the nodes of survey. If awaitsLeaders, it waits up to --timeout until every shard has one.
func (app *app) getSurveyedStatus(ctx context.Context, survey *recovery.Survey, awaitsLeaders bool) (*pb.ClusterStatus, error) {
	app.endpoints = listMemberAddresses(survey)
	admin, err := app.connectAdmin()
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(app.timeout); ; time.Sleep(recoveryPollInterval) {
		cluster, err := app.getClusterStatus(ctx, admin)
		if err != nil || !awaitsLeaders || cluster.HasStarted() || time.Now().After(deadline) {
			return cluster, err
		}
	}
}

// checkRecovered tolerates a system shard that is only electing its leader.
func checkRecovered(cluster *pb.ClusterStatus) error {
	if !cluster.IsAvailable && !cluster.HasStarted() {
		return newExitError(exitUnavailable, "%s still cannot serve", formatCount(cluster.UnavailableShardCount, "shard"))
	}
	isDown := func(shard *pb.ShardStatus) bool {
		return !shard.IsAvailable && (shard.NeedsRecovery || len(shard.MissingNodeIds) > 0 || len(shard.Route.GetShard().GetReplicas()) == 0)
	}
	if isDown(cluster.Directory) {
		return newExitError(exitUnavailable, "the directory still cannot serve")
	}
	if slices.ContainsFunc(cluster.Shards, func(shard *pb.ShardStatus) bool { return shard.Route.Shard.GetShardID().IsSystem() && isDown(shard) }) {
		return newExitError(exitUnavailable, "a shard of receipts still cannot serve")
	}
	return nil
}

func (app *app) finishRecovery(ctx context.Context, isConfirmed bool) error {
	connection, err := app.connect()
	if err != nil {
		return err
	}
	// The status has the node's copy of the restore, which this call makes current. Without the directory, the last call fails.
	syncContext, cancelSync := app.newRequestContext(ctx)
	_, _ = pb.NewBackupsClient(connection).GetBackupStatus(syncContext, new(pb.GetBackupStatusRequest))
	cancelSync()
	admin := pb.NewAdminClient(connection)
	cluster, err := app.getClusterStatus(ctx, admin)
	if err != nil {
		return err
	}
	if restore := cluster.Backup.GetRestore(); restore != nil && restore.State < pb.RestoreState_RESTORE_STATE_COMPLETE {
		return newExitError(exitUnavailable, "the restore is not complete yet")
	}
	if cluster.IsRecoveryUnfinished {
		app.printProgress(finishStatement, cluster.ClusterId)
	}
	if cluster.NeedsRestoreFinish {
		app.printProgress(restoreFinishStatement)
	}
	isUnfinished := cluster.IsRecoveryUnfinished || cluster.NeedsRestoreFinish
	if isUnfinished && !isConfirmed {
		if err := app.confirmAction("Finish the recovery?"); err != nil {
			return err
		}
	}
	if isUnfinished {
		ctx, cancel := app.newRequestContext(ctx)
		defer cancel()
		if _, err := admin.FinishRecovery(ctx, &pb.FinishRecoveryRequest{ClusterId: cluster.ClusterId}); err != nil {
			return err
		}
	}
	record := struct {
		ClusterID uint64 `json:"cluster_id,string"`
	}{cluster.ClusterId}
	return app.printResult(record, func(writer io.Writer) {
		fmt.Fprintf(writer, "Cluster %d has no unfinished recovery.\n", cluster.ClusterId)
	})
}

func (app *app) cancelRecovery(ctx context.Context, destroyedNodeIDs []uint) error {
	isDestroyed := func(id identity.NodeID) bool { return slices.Contains(destroyedNodeIDs, uint(id)) }
	var record struct {
		NodeCount int `json:"unfrozen_node_count"`
	}
	err := app.runOperator(ctx, func(operator *recovery.Operator) (err error) {
		record.NodeCount, err = operator.CancelRecovery(isDestroyed)
		return err
	})
	if err != nil {
		return err
	}
	return app.printResult(record, func(writer io.Writer) { fmt.Fprintf(writer, "Unfroze %s.\n", formatCount(record.NodeCount, "node")) })
}
