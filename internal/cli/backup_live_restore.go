package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func (restore *restoreCommand) restoreLive(ctx context.Context, cluster *client.Client) error {
	runner, err := restore.newImporter(ctx)
	var planned *pb.Restore
	if err == nil {
		planned, err = restore.planLiveRestore(ctx, cluster, runner)
	}
	if err == nil && !restore.isConfirmed && len(planned.Source.UndonePurges) > 0 { // The question may have outdated the checks.
		_, err = restore.checkSource(ctx, cluster, &restore.source)
	}
	switch {
	case err != nil:
	case len(restore.source.UndonePurges) == 0:
		err = restore.runLiveRestore(ctx, cluster, runner, planned)
	case runner.HasUndoJobs():
		err = restore.runLiveUndo(ctx, runner)
	default:
		err = restore.runLegacyLiveUndo(ctx, cluster, runner, planned)
	}
	if errors.Is(err, client.ErrBelowGCThreshold) {
		return newInputError("%w; --allow-lost-deletes accepts that", err)
	}
	return err
}

// visitPages calls RestoreSpan until the span is complete, or visit returns isLast. progress includes the page.
func (restore *restoreCommand) visitPages(ctx context.Context, cluster *client.Client, source *pb.RestoreSource, isDryRun bool,
	visit func(page *pb.RestoreSpanResponse, progress importer.Progress) (isLast bool),
) (progress importer.Progress, _ error) {
	request := &pb.RestoreSpanRequest{Source: proto.CloneOf(source), AllowLostDeletes: restore.allowsLostDeletes, IsDryRun: isDryRun}
	for {
		page, err := callRepository(ctx, restore.app, cluster.RestoreSpan, request)
		if err != nil {
			return progress, err
		}
		if progress.AddResultCounts(page.ResultCounts); progress.SealedKey == nil {
			progress.SealedKey = page.SealedKey
		}
		if visit(page, progress) || len(page.ResumeKey) == 0 {
			return progress, nil
		}
		request.Source, request.ResumeKey = page.Restore.Source, page.ResumeKey
	}
}

// checkSource changes nothing, and fails if the loads of the rows that source undoes would be refused. It returns the first page.
func (restore *restoreCommand) checkSource(ctx context.Context, cluster *client.Client, source *pb.RestoreSource,
) (first *pb.RestoreSpanResponse, _ error) {
	checked, err := restore.visitPages(ctx, cluster, source, true, func(page *pb.RestoreSpanResponse, progress importer.Progress) bool {
		first = cmp.Or(first, page)
		return progress.GetTotal() > progress.Sealed
	})
	if err == nil && checked.Sealed > 0 && checked.Sealed == checked.GetTotal() {
		return nil, newExitError(exitSealed, "seals refuse every row of %s, so nothing was changed; see 'tidemark seal list'",
			importer.FormatIDs(source.UndonePurges))
	}
	return first, err
}

// checkEachReference is checkSource for each of several purges, because the first call of a restore marks them all.
func (restore *restoreCommand) checkEachReference(ctx context.Context, cluster *client.Client, timestamp uint64) error {
	if len(restore.source.UndonePurges) < 2 {
		return nil
	}
	seals, err := cluster.ListSeals(ctx, toClientSpan(restore.source.Span.GetKeySpan()))
	if len(seals) == 0 {
		return err
	}
	source := proto.CloneOf(&restore.source)
	for _, reference := range restore.source.UndonePurges {
		source.Timestamp, source.UndonePurges = timestamp, []string{reference}
		if _, err := restore.checkSource(ctx, cluster, source); err != nil {
			return err
		}
	}
	return nil
}

// planLiveRestore changes nothing. It asks for confirmation, unless the loads of the undone rows would be refused.
func (restore *restoreCommand) planLiveRestore(ctx context.Context, cluster *client.Client, runner *importer.Importer) (*pb.Restore, error) {
	first, err := restore.checkSource(ctx, cluster, &restore.source)
	if err == nil {
		err = restore.checkEachReference(ctx, cluster, first.Restore.Source.Timestamp)
	}
	if err != nil {
		return nil, err
	}
	planned := first.Restore
	runner.PrintUnnamedPurges(slices.DeleteFunc(first.UnnamedPurgeIds, func(purgeID string) bool {
		return slices.Contains(planned.Source.UndonePurges, purgeID)
	}))
	if purgeIDs := planned.Source.UndonePurges; len(purgeIDs) > 0 {
		if commit, _ := shardpb.ParsePurgeID(purgeIDs[len(purgeIDs)-1]); uint64(commit)-1 > planned.GetLowestTimestamp() {
			restore.printProgress("Purge %s has committed at %s. The puts that it removed between the restored time and then do not return, "+
				"and the values that they replaced do.", purgeIDs[len(purgeIDs)-1], formatTimestamp(commit))
		}
	}
	action := "Load"
	if policyIDs := restore.listPolicyIDs(); len(policyIDs) > 0 {
		action = "Stop " + importer.FormatIDs(policyIDs) + ", and load"
	}
	span := restore.formatSpan(restore.source.Span.GetKeySpan())
	return planned, restore.confirmPlan(planned, fmt.Sprintf("%s the rows of %s that no later deletion covers?", action, span))
}

// listPolicyIDs returns the retention policies of --undo.
func (restore *restoreCommand) listPolicyIDs() (policyIDs []string) {
	for _, reference := range restore.source.UndonePurges {
		if _, isPolicy := pb.ParsePolicyID(reference); isPolicy {
			policyIDs = append(policyIDs, reference)
		}
	}
	return policyIDs
}

// runLiveRestore keeps the point deletes after the restored time while it loads.
func (restore *restoreCommand) runLiveRestore(ctx context.Context, cluster *client.Client, runner *importer.Importer, planned *pb.Restore) error {
	defer runner.StartTemporaryJobs(ctx, []keyspan.Span{restore.source.Span.GetKeySpan()}, client.Timestamp(planned.GetLowestTimestamp()))()
	progress, err := restore.loadPages(ctx, cluster, func(*pb.RestoreSpanResponse) {})
	if err != nil {
		return err
	}
	return restore.printLoadResult(progress, 0)
}

func (restore *restoreCommand) loadPages(ctx context.Context, cluster *client.Client, visit func(*pb.RestoreSpanResponse)) (importer.Progress, error) {
	restore.mayHaveChanged.Store(true)
	printProgress := restore.makeProgressLimiter()
	return restore.visitPages(ctx, cluster, &restore.source, false, func(page *pb.RestoreSpanResponse, progress importer.Progress) bool {
		visit(page)
		printProgress("%s are loaded.", formatCount(progress.Loaded, "row"))
		return false
	})
}

func (restore *restoreCommand) runLiveUndo(ctx context.Context, runner *importer.Importer) error {
	runner.CallTimeout = max(runner.CallTimeout, repositoryTimeout)
	result, err := runner.RunUndoJob(ctx, &pb.UndoRequest{Id: client.NewUndoID(), Repository: &restore.source, AllowLostDeletes: restore.allowsLostDeletes})
	if err != nil {
		return err
	}
	var progress importer.Progress
	progress.AddResultCounts(result.ResultCounts)
	return restore.printLoadResult(progress, 0)
}
