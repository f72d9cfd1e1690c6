package receipt

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// planTrimming replaces the plans in the node's files by their trimmed forms, one at a time. The process keeps the plans that it started with.
type planTrimming struct {
	service   *Service
	isRunning bool
	// nextIndex is that of the first plan that may still be trimmed.
	nextIndex int
}

// startPass runs on every node. A failure is left to the next period.
func (trimming *planTrimming) startPass() {
	service, directory := trimming.service, trimming.service.options.Directory
	history := directory.GetStoredRecoveries()
	for trimming.nextIndex < len(history) && !history.CanTrim(trimming.nextIndex) {
		trimming.nextIndex++
	}
	if trimming.nextIndex == len(history) || service.options.StoreRecoveries == nil {
		directory.SetStoredRecoveries(history, true)
		return
	}
	isLastPlan := trimming.nextIndex == len(history)-1
	if trimming.isRunning || !version.TrimmedPlans.IsEnabled(directory.GetClusterVersion()) || isLastPlan && trimming.needsShards(history.GetLastPlan()) {
		return
	}
	trimming.isRunning = true
	trimming.trimPlan(history, func(failure *pb.Error) {
		if trimming.isRunning = false; failure == nil {
			trimming.nextIndex++
			trimming.startPass()
		}
	})
}

// needsShards reports whether a log in the cluster, or a replica on this node, can still be one that plan, the last, has to continue or discard.
func (trimming *planTrimming) needsShards(plan *recovery.Plan) bool {
	options, start := &trimming.service.options, hlc.Timestamp(plan.StartTimestamp)
	for _, local := range options.Store.AppendReplicas(nil) {
		if local.GetState().HighestTimestamp <= start {
			return true
		}
	}
	return options.Directory.GetReachedBase() <= start // An old disk has its own plan, and its regression waits for the trimming.
}

// trimPlan also succeeds if the plan has to stay as it is.
func (trimming *planTrimming) trimPlan(history recovery.History, done func(*pb.Error)) {
	service, trimmer := trimming.service, history.NewPlanTrimmer(trimming.nextIndex)
	trimming.waitForFinalReceipts(continueOnSuccess(done, func() {
		trimming.addPurges(trimmer, trimmer.ListWindows(), continueOnSuccess(done, func() {
			service.ReadExpiryBound(func(expiredThrough hlc.Timestamp, failure *pb.Error) {
				if failure != nil {
					done(failure)
					return
				}
				trimming.addPurges(trimmer, trimmer.ListExpiredWindows(uint64(expiredThrough)), continueOnSuccess(done, func() {
					trimming.storePlan(history, trimmer.Finish(uint64(expiredThrough)), done)
				}))
			})
		}))
	}))
}

// waitForFinalReceipts succeeds once no shard, ledger or restore can add a receipt from before the last recovery.
func (trimming *planTrimming) waitForFinalReceipts(done func(*pb.Error)) {
	service := trimming.service
	service.options.Directory.Sync(continueOnSuccess(done, func() {
		service.backups.SyncBackupState(continueOnSuccess(done, func() {
			if service.backups.IsSuccessionPending() || service.isRestoring() {
				done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "a ledger may still add receipts"))
			} else {
				service.options.Coordinator.WaitForReceipts(done)
			}
		}))
	}))
}

func (trimming *planTrimming) addPurges(trimmer *recovery.PlanTrimmer, windows []recovery.PurgeWindow, done func(*pb.Error)) {
	if len(windows) == 0 {
		done(nil)
		return
	}
	window, next := windows[0], continueOnSuccess(done, func() { trimming.addPurges(trimmer, windows[1:], done) })
	if !window.Span.Equal(keyspan.Span{}) {
		trimming.service.VisitOverlappingParts(window.Span, hlc.Timestamp(window.After), func(part *shardpb.Receipt) { trimmer.AddPurge(part.ToPurge()) }, next)
		return
	}
	trimming.service.visitReceiptsBetween(hlc.Timestamp(window.After), hlc.Timestamp(window.Through), func(page []*storedReceipt, done func(*pb.Error)) {
		for _, stored := range page {
			trimmer.AddPurge(stored.receipt.ToPurge())
		}
		done(nil)
	}, next)
}

// storePlan replaces the plan at nextIndex, unless trimmed is nil.
func (trimming *planTrimming) storePlan(previous recovery.History, trimmed *recovery.Plan, done func(*pb.Error)) {
	if trimmed == nil {
		done(nil)
		return
	}
	options, history := &trimming.service.options, slices.Clone(previous)
	history[trimming.nextIndex] = trimmed
	env.RunTask(options.Executor, options.Loop, env.TaskFlush, func() error { return options.StoreRecoveries(history) }, func(err error) {
		if err != nil {
			options.Logger.Warn("cannot remove the shard bounds from the plan of a recovery", "error", err)
			done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err))
			return
		}
		options.Directory.SetStoredRecoveries(history, false)
		done(nil)
	})
}
