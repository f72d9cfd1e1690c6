package cli

import (
	"context"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// Without version.UndoChecks, a node of 0.9.0 or earlier may serve any call of a live restore. It refuses the ID of a policy,
// and exempts every undone purge. The command therefore sends only requests for which all releases load the same rows.

// extractPolicyIDs moves the policies of --undo from source to expandedPolicyIDs. No dry run names their purges,
// which a later release refuses until the policy is stopped. It refuses the purge of any other current policy.
func (restore *restoreCommand) extractPolicyIDs(ctx context.Context, runner *importer.Importer) error {
	policyIDs := restore.listPolicyIDs()
	if version.UndoChecks.IsEnabled(runner.Routes.ClusterVersion) {
		return nil
	} else if len(policyIDs) > 0 && restore.source.Timestamp == 0 {
		return newInputError("--undo %s needs --at", policyIDs[0])
	}
	var remaining []string
	for _, reference := range restore.source.UndonePurges {
		var purge *pb.Purge
		var err error
		if _, isPurgeID := shardpb.ParsePurgeID(reference); isPurgeID {
			purge, err = runner.Cluster.GetPurge(ctx, reference)
		}
		switch {
		case slices.Contains(policyIDs, reference):
			continue
		case slices.Contains(policyIDs, purge.GetPolicyId()):
			restore.expandedPurgeIDs = append(restore.expandedPurgeIDs, reference)
			continue
		case purge != nil:
			_, err = runner.CheckTarget(ctx, &importer.UndoTarget{Purges: []*pb.Purge{purge}})
		}
		if err != nil {
			return err
		}
		remaining = append(remaining, reference)
	}
	restore.expandedPolicyIDs, restore.source.UndonePurges = policyIDs, remaining
	return nil
}

// listLaterPurges returns the selected purges that cover a key of planned, and commit after the time at which that key is restored.
func listLaterPurges(ctx context.Context, runner *importer.Importer, planned *pb.Restore, waitsForReceipts bool, isSelected func(*pb.Purge) bool,
) ([]*pb.Purge, error) {
	span := toClientSpan(planned.Source.Span.GetKeySpan())
	options := client.ListPurgesOptions{Span: &span, CommittedAfter: client.Timestamp(planned.GetLowestTimestamp()), WaitsForReceipts: waitsForReceipts}
	return runner.ListPurges(ctx, options, func(purge *pb.Purge) bool { return isSelected(purge) && planned.IsLaterPurge(purge) })
}

// expandPolicies adds the later purges of expandedPolicyIDs to the undone purges of planned.
func (restore *restoreCommand) expandPolicies(ctx context.Context, runner *importer.Importer, planned *pb.Restore) error {
	for _, policyID := range restore.expandedPolicyIDs {
		purges, err := listLaterPurges(ctx, runner, planned, true, func(purge *pb.Purge) bool { return purge.PolicyId == policyID })
		if err != nil {
			return err
		} else if len(purges) == 0 {
			return newInputError("%s has no purge of the span that committed after timestamp %d; --at must precede a purge to undo it",
				policyID, planned.Source.Timestamp)
		}
		purgeIDs := planned.Source.UndonePurges
		for _, purge := range purges {
			purgeIDs = append(purgeIDs, purge.Id)
		}
		slices.Sort(purgeIDs)
		planned.Source.UndonePurges = slices.Compact(purgeIDs)
		if count := len(planned.Source.UndonePurges); count > pb.MaxUndonePurgeCount {
			return newInputError("--undo names at least %d purges, above the limit of %d", count, pb.MaxUndonePurgeCount)
		}
	}
	for _, purgeID := range restore.expandedPurgeIDs {
		if !slices.Contains(planned.Source.UndonePurges, purgeID) {
			return newInputError("purge %s covers no key of the span, or committed before timestamp %d; --at must precede a purge to undo it",
				purgeID, planned.Source.Timestamp)
		}
	}
	return nil
}

// checkUnnamedPurges refuses a plan that must apply an undone purge, if a node might return its rows.
func checkUnnamedPurges(ctx context.Context, runner *importer.Importer, planned *pb.Restore) error {
	if version.UndoChecks.IsEnabled(runner.Routes.ClusterVersion) {
		return nil
	}
	purges, err := listLaterPurges(ctx, runner, planned, false, func(purge *pb.Purge) bool {
		return purge.State == pb.PurgeState_PURGE_STATE_UNDONE && !slices.Contains(planned.Source.UndonePurges, purge.Id)
	})
	if len(purges) == 0 {
		return err
	}
	var purgeIDs []string
	for _, purge := range purges {
		purgeIDs = append(purgeIDs, purge.Id)
	}
	return newInputError("%w", version.UndoChecks.CheckOption(runner.Routes.ClusterVersion,
		"leaving out the rows of the later undone purges "+importer.FormatIDs(purgeIDs), "pass --undo for each to restore its rows too"))
}
