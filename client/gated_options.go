package client

import (
	"cmp"
	"context"
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/version"
)

// gatedOption is an option of a request that a node without gate would ignore. The texts are those of Gate.CheckOption.
type gatedOption struct {
	isSet             bool
	gate              version.Gate
	name, alternative string
	// code is that of the refusal. Zero means INVALID_ARGUMENT.
	code pb.ErrorCode
}

// checkGatedOptions refuses the first option that is set, and that the cluster version lacks.
func (client *Client) checkGatedOptions(ctx context.Context, options ...gatedOption) error {
	for _, option := range options {
		if !option.isSet {
			continue
		}
		routes, err := client.GetRoutes(ctx)
		if err != nil {
			return err
		} else if err := option.gate.CheckOption(routes.ClusterVersion, option.name, option.alternative); err != nil {
			return newError(cmp.Or(option.code, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT), "%v", err)
		}
	}
	return nil
}

// checkDryRun is checkGatedOptions for the dry run of a load or a mark.
func (client *Client) checkDryRun(ctx context.Context, isDryRun bool) error {
	return client.checkGatedOptions(ctx, gatedOption{isSet: isDryRun, gate: version.UndoChecks, name: "a dry run"})
}

// checkRestoreOptions is checkGatedOptions for RestoreCluster.
func (client *Client) checkRestoreOptions(ctx context.Context, request *pb.RestoreClusterRequest) error {
	return client.checkGatedOptions(ctx,
		gatedOption{isSet: request.GetSource().GetApplyUndone(), gate: version.UndoChecks, name: "apply_undone"},
		gatedOption{
			isSet: request.GetSource().GetAllowMissing(), gate: version.MissingSpans, name: "allow_missing",
			code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, // As from a node that has the option.
		},
		gatedOption{
			isSet: request.GetTakeOver() && request.GetObservesWriter(), gate: version.BackupTakeOvers,
			name:        "the check for a running writer (observes_writer)",
			alternative: "make sure that the repository's writer is stopped and pass --fence-running-writer",
		})
}

// checkUndoTimestamp is checkGatedOptions for the default timestamp of RestoreSpan. Under a schedule, that is just before
// the undone purge, while an earlier release takes the end of its change files.
func (client *Client) checkUndoTimestamp(ctx context.Context, source *pb.RestoreSource) error {
	refusal := client.checkGatedOptions(ctx, gatedOption{
		isSet: source.GetTimestamp() == 0 && len(source.GetUndonePurges()) > 0, gate: version.UndoChecks,
		name:        "a live undo without a timestamp",
		alternative: "pass --at with the purge's commit timestamp minus 1 (see 'tidemark purge status')",
	})
	if !errors.Is(refusal, ErrInvalidArgument) {
		return refusal
	}
	status, err := client.GetBackupStatus(ctx)
	if err != nil || status.GetRepository().GetSchedule().GetEverySeconds() == 0 {
		return err
	}
	return refusal
}
