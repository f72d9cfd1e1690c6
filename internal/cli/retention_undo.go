package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// fetchUndonePurges returns the receipt with the ID or name reference, or those of the policy with that ID, oldest first.
// Unless isDryRun is set, it first makes a current policy keep its rows forever, so that it adds no purge.
func (app *app) fetchUndonePurges(ctx context.Context, reference string, isDryRun bool) ([]*pb.Purge, error) {
	commit, isPolicy := pb.ParsePolicyID(reference)
	if !isPolicy {
		purge, err := app.fetchPurge(ctx, reference)
		return []*pb.Purge{purge}, err
	}
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return nil, err
	}
	purges, err := listPolicyPurges(ctx, cluster, reference, commit)
	if err != nil || isDryRun {
		return purges, err
	}
	for policy, err := range cluster.ListRetention(ctx, toClientSpan(keyspan.FromKey(purges[0].Spans[0].Start))) {
		if err == nil && policy.ID == reference {
			_, err = cluster.SetRetention(ctx, policy.Span, client.KeepForever, client.RetentionOptions{IfPolicyID: reference})
		}
		if err != nil {
			return nil, fmt.Errorf("make %s keep its rows forever: %w", reference, err)
		}
	}
	return listPolicyPurges(ctx, cluster, reference, commit)
}

// listPolicyPurges returns the receipts of the policy that committed at commit, oldest first. It fails if there is none.
func listPolicyPurges(ctx context.Context, cluster *client.Client, policyID string, commit client.Timestamp) (purges []*pb.Purge, _ error) {
	for options := (client.ListPurgesOptions{CommittedAfter: commit, Limit: 10_000, WaitsForReceipts: true}); ; {
		page, err := cluster.ListPurges(ctx, options)
		if err != nil {
			return nil, err
		}
		purges = append(purges, slices.DeleteFunc(page.Purges, func(purge *pb.Purge) bool { return purge.PolicyId != policyID })...)
		options.PageToken = page.NextPageToken
		switch {
		case len(purges) > pb.MaxUndonePurgeCount:
			return nil, newInputError("%s has more receipts than the %d that one load can undo", policyID, pb.MaxUndonePurgeCount)
		case options.PageToken != "":
		case len(purges) == 0:
			return nil, newInputError("no receipt has the policy ID %s; 'tidemark retention set' changes a policy", policyID)
		default:
			slices.Reverse(purges)
			return purges, nil
		}
	}
}

// undoPolicy undoes the purges of a policy that are within the history.
func (app *app) undoPolicy(ctx context.Context, policyID string, isDryRun, isConfirmed bool) error {
	runner, err := app.newImporter(ctx)
	if err != nil {
		return err
	}
	purges, err := app.fetchUndonePurges(ctx, policyID, true)
	if err != nil {
		return err
	}
	isOutsideHistory := map[string]bool{}
	var rowCount uint64
	for _, purge := range purges {
		count, _, err := runner.PlanPolicyUndo(purge).CountRows(ctx)
		if errors.Is(err, client.ErrBelowGCThreshold) && len(isOutsideHistory) < len(purges)-1 {
			isOutsideHistory[purge.Id] = true
		} else if err != nil {
			return fmt.Errorf("read the rows of purge %s: %w", purge.Id, err)
		}
		rowCount += count
	}
	purgeCount := len(purges) - len(isOutsideHistory)
	summary := fmt.Sprintf("Within the history, %s removed %s in %s. %d earlier receipts stay as they are.",
		policyID, formatCount(rowCount, "row"), formatCount(purgeCount, "purge"), len(isOutsideHistory))
	if isDryRun {
		record := map[string]any{"policy_id": policyID, "row_count": rowCount, "purge_count": purgeCount}
		return app.printResult(record, func(writer io.Writer) { printRow(writer, summary+" Nothing was changed.") })
	}
	if !isConfirmed {
		err = app.confirmAction(summary + " Stop the policy, mark its purges undone, and load the rows that no other deletion covers?")
	}
	if err == nil {
		purges, err = app.fetchUndonePurges(ctx, policyID, false)
	}
	if err != nil {
		return err
	}
	purges = slices.DeleteFunc(purges, func(purge *pb.Purge) bool { return isOutsideHistory[purge.Id] })
	return app.runUndo(ctx, runner.PlanPolicyUndo(purges...))
}
