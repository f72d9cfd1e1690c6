package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

func (service *loadService) MarkPurgeUndone(ctx context.Context, request *pb.MarkPurgeUndoneRequest) (*pb.MarkPurgeUndoneResponse, error) {
	receipt, err := service.purges.findVisibleReceipt(ctx, &pb.GetPurgeRequest{Id: request.PurgeId})
	if err != nil {
		return nil, err
	}
	server, caller := service.server, guard.GetCaller(ctx)
	receipts := server.Node.Purges.Receipts
	var undoneIDs []string
	err = server.runWithUndoFence(ctx, func(fence *pb.Precondition) (err error) {
		if denial := service.authorizeUndo(caller, receipt); denial != nil {
			return denial
		}
		undoneIDs, err = backend.CallDirectory(ctx, server.Loop, func(done func([]string, *pb.Error)) {
			if request.IsDryRun {
				receipts.CheckUndo(receipt, request.PolicyId, done)
			} else {
				receipts.MarkUndone(receipt, request.PolicyId, fence, done)
			}
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	if !request.IsDryRun {
		server.Logger.Info("purge marked undone", "purge_id", receipt.Id, "by", caller.Name)
	}
	return &pb.MarkPurgeUndoneResponse{UndonePurgeIds: undoneIDs}, nil
}

// authorizeUndo requires what the loads of all rows of purge need, so that none of those is denied after the mark.
func (service *loadService) authorizeUndo(caller guard.Caller, purge *pb.Purge) *pb.Error {
	if service.server.Authorizer == nil {
		return nil
	}
	policy, denial := service.server.Node.Access.GetPolicy(caller.Name)
	if denial == nil {
		denial = policy.AuthorizeUndo(caller.Name, purge.ListCoveredSpans())
	}
	return denial
}

// runWithUndoFence calls run, which authorizes its caller and then marks purges under fence. If a revocation has
// invalidated fence, it calls run again under the new roles. fence is nil in a cluster without roles.
func (server *Server) runWithUndoFence(ctx context.Context, run func(fence *pb.Precondition) error) error {
	if server.Authorizer == nil {
		return run(nil)
	}
	var previous *pb.Precondition
	var runError error
	for {
		fence, err := backend.CallDirectory(ctx, server.Loop, server.Node.Access.FenceSystemWrite)
		if err != nil {
			return err
		} else if previous != nil && fence.IfTimestamp == previous.IfTimestamp { // Another precondition has failed.
			return runError
		}
		previous, runError = fence, run(fence)
		if pb.GetErrorCode(runError) != pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			return runError
		}
	}
}
