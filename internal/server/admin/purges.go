package admin

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

var purgeMethods = guard.Methods{
	pb.Purges_GetPurge_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Purges_ListPurges_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.PageCallCount,
	},
	pb.Purges_CheckPurge_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.PageCallCount,
		GetScope: getPurgeScope,
	},
	pb.Purges_ScanVersions_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.PageCallCount,
		GetScope: getVersionsScope,
	},
	pb.Purges_GetFence_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.CheapCallCount,
		GetScope: getFenceScope,
	},
	pb.Purges_ListHolds_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Purges_CreateHold_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
		GetScope: guard.GetSpanScope,
	},
	pb.Purges_ReleaseHold_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Purges_ListSeals_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.PageCallCount,
		GetScope: guard.GetSpanScope,
	},
	pb.Purges_CreateSeal_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.CheapCallCount,
		GetScope: guard.GetSpanScope,
	},
	pb.Purges_RemoveSeal_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.CheapCallCount,
		GetScope: guard.GetSpanScope,
	},
	pb.Purges_GetSettings_FullMethodName: {
		Level: security.LevelMonitor, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Purges_ChangeSettings_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
}

// purgeService reports on purges. A caller below the monitor level sees only the spans that it
// may read or range-delete.
type purgeService struct {
	pb.UnimplementedPurgesServer
	server  *Server
	catalog *receipt.Catalog
}

// NewPurgeCatalog returns a reader of the receipts.
func (server *Server) NewPurgeCatalog() *receipt.Catalog {
	waitForReceipts := func(ctx context.Context) error {
		return guard.WaitWithoutPermit(ctx, func() error { return server.ConfirmReceipts(ctx) })
	}
	return &receipt.Catalog{WaitForReceipts: waitForReceipts, ServeSystem: func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		return backend.CallDirectory(ctx, server.Loop, func(done func(*pb.Response, *pb.Error)) {
			server.Node.Purges.Receipts.ServeSystem(request, func(response *pb.Response) { done(response, response.Error) })
		})
	}}
}

func (service *purgeService) isMonitor(ctx context.Context) bool {
	return service.server.AuthorizeMethod(guard.GetCaller(ctx), pb.Purges_GetSettings_FullMethodName) == nil
}

// authorizeSpans fails unless the caller may read or range-delete all of spans.
func (service *purgeService) authorizeSpans(ctx context.Context, spans ...*pb.Span) *pb.Error {
	if service.isMonitor(ctx) {
		return nil
	}
	return service.server.Authorizer.AuthorizeRequest(guard.GetCaller(ctx), &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: spans}})
}

// listVisibleKeys returns those of keys that the caller may read, write or range-delete.
func (service *purgeService) listVisibleKeys(ctx context.Context, keys [][]byte) [][]byte {
	if service.isMonitor(ctx) {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		deletion := &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Delete: true}}}}
		return service.server.Authorizer.AuthorizeRequest(guard.GetCaller(ctx), deletion) != nil &&
			service.authorizeSpans(ctx, pb.NewSpan(keyspan.FromKey(key))) != nil
	})
}

// isReceiptVisible reports whether the caller may see all spans of receipt or, if it has none, all of its keys.
func (service *purgeService) isReceiptVisible(ctx context.Context, receipt *pb.Purge) bool {
	if len(receipt.Spans) == 0 {
		return len(service.listVisibleKeys(ctx, receipt.Keys)) == len(receipt.Keys)
	}
	return service.authorizeSpans(ctx, receipt.Spans...) == nil
}

// adaptToCaller follows DescribeErasure, which needs all keys of receipt, and removes those that the caller may not see.
func (service *purgeService) adaptToCaller(ctx context.Context, receipt *pb.Purge, progress *receipt.Progress, readsLedgerState bool) {
	if !readsLedgerState && receipt.State == pb.PurgeState_PURGE_STATE_ERASED && !receipt.IsComplete() { // Its wait would end too early.
		receipt.State = pb.PurgeState_PURGE_STATE_COMMITTED
		receipt.Delays = append(receipt.Delays, &pb.ErasureDelay{
			Reason:  pb.ErasureDelayReason_ERASURE_DELAY_REASON_CONFIRMATION,
			Message: "every node has finished, but the ledger of the backups is not known to have the purge; see 'tidemark status'",
		})
	}
	receipt.Keys = service.listVisibleKeys(ctx, receipt.Keys)
	progress.RedactOtherHolds(receipt)
}

func newReceiptNotFoundError(request *pb.GetPurgeRequest) error {
	return status.Errorf(codes.NotFound, "no receipt has the ID or name %q; the purge has not committed, or its receipt has expired",
		request.Id+request.Name)
}

// confirmNoRestore fails while a restore may have copied only some of the receipts.
func (server *Server) confirmNoRestore(ctx context.Context) error {
	backups := server.Node.Backups
	_, err := backend.CallDirectory(ctx, server.Loop, func(done func(struct{}, *pb.Error)) {
		backups.SyncRestore(func(failure *pb.Error) { done(struct{}{}, cmp.Or(failure, backups.CheckNoRestore())) })
	})
	return err
}

// findVisibleReceipt returns the receipt that request names, including the keys that the caller may not see.
func (service *purgeService) findVisibleReceipt(ctx context.Context, request *pb.GetPurgeRequest) (*pb.Purge, error) {
	if _, isWellFormed := shardpb.ParsePurgeID(request.Id); request.Id != "" && !isWellFormed {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "id is %.64q, expected a purge ID such as 18f3a9c2d4e5b607-1a2b3c4d", request.Id)
	}
	if (request.Id == "") == (request.Name == "") || len(request.Name) > pb.MaxPurgeNameBytes {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "id has %d bytes and name has %d, expected either an ID or a name of up to %d bytes",
			len(request.Id), len(request.Name), pb.MaxPurgeNameBytes)
	}
	if err := service.server.confirmNoRestore(ctx); err != nil {
		return nil, err
	}
	found, err := service.catalog.FindPurge(ctx, request)
	if err != nil {
		return nil, err
	}
	if found == nil {
		return nil, newReceiptNotFoundError(request)
	}
	if !service.isReceiptVisible(ctx, found) { // The authorizer's message would reveal the spans.
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"user %q may not read or range-delete all spans of the purge, or has no access to one of its keys", guard.GetCaller(ctx).Name)
	}
	return found, nil
}

func (service *purgeService) GetPurge(ctx context.Context, request *pb.GetPurgeRequest) (*pb.Purge, error) {
	found, err := service.findVisibleReceipt(ctx, request)
	if err != nil {
		return nil, err
	}
	progress, err := backend.CallDirectory(ctx, service.server.Loop, service.server.Node.Purges.Receipts.GetProgress)
	if err == nil {
		err = service.catalog.DescribeErasure(ctx, progress, found)
	}
	if err != nil {
		return nil, err
	}
	keyCount := len(found.Keys)
	service.adaptToCaller(ctx, found, progress, request.ReadsLedgerState)
	found.HasHiddenKeys = len(found.Keys) < keyCount
	if found.State != pb.PurgeState_PURGE_STATE_ERASED {
		return found, nil
	}
	if hasReceipt, err := service.catalog.AddErasureTime(ctx, found, progress); !hasReceipt {
		return nil, cmp.Or(err, newReceiptNotFoundError(request))
	}
	return found, nil
}

// ConfirmReceipts returns once the system shards hold the receipt of every purge that was acknowledged before the call.
func (server *Server) ConfirmReceipts(ctx context.Context) error {
	failure, err := backend.CallDirectory(ctx, server.Loop, func(done func(*pb.Error, *pb.Error)) {
		server.Node.Coordinator.WaitForReceipts(func(failure *pb.Error) { done(failure, nil) })
	})
	const message = "the directory has no such receipt, but a shard that does not answer may hold it; see 'tidemark status'"
	switch {
	case failure != nil:
		return status.Errorf(codes.Unavailable, "%s: %s", message, failure.Message)
	case status.Code(err) == codes.Unavailable:
		return status.Error(codes.Unavailable, message)
	}
	return err
}

// DescribeErasure sets the erasure state of each of purges.
func (server *Server) DescribeErasure(ctx context.Context, purges ...*pb.Purge) error {
	progress, err := backend.CallDirectory(ctx, server.Loop, server.Node.Purges.Receipts.GetProgress)
	if err != nil {
		return err
	}
	return server.NewPurgeCatalog().DescribeErasure(ctx, progress, purges...)
}

func (service *purgeService) ListPurges(ctx context.Context, request *pb.ListPurgesRequest) (*pb.ListPurgesResponse, error) {
	if failure := request.Span.Validate("span"); request.Span != nil && failure != nil {
		return nil, failure
	}
	if _, isWellFormed := shardpb.ParsePurgeID(request.PageToken); request.PageToken != "" && !isWellFormed {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "page_token is %.64q, expected the next_page_token of a response", request.PageToken)
	}
	span := request.Span.GetKeySpan()
	if failure := service.authorizeSpans(ctx, pb.NewSpan(span)); failure != nil {
		return nil, failure
	}
	if err := service.server.confirmNoRestore(ctx); err != nil {
		return nil, err
	}
	if request.WaitForReceipts && request.PageToken == "" {
		if err := guard.WaitWithoutPermit(ctx, func() error {
			_, err := guard.CallOnLoop(ctx, service.server.Loop, func(done func(struct{}, *pb.Error)) {
				service.server.Node.Coordinator.WaitForReceipts(func(failure *pb.Error) { done(struct{}{}, failure) })
			})
			return err
		}); err != nil {
			return nil, err
		}
	}
	response, err := service.catalog.List(ctx, request)
	if err != nil {
		return nil, err
	}
	progress, err := backend.CallDirectory(ctx, service.server.Loop, service.server.Node.Purges.Receipts.GetProgress)
	if err != nil {
		return nil, err
	}
	for _, listed := range response.Purges {
		if !service.isReceiptVisible(ctx, listed) {
			listed.Keys = slices.DeleteFunc(listed.Keys, func(key []byte) bool { return !span.ContainsKey(key) })
			listed.Name, listed.Spans = "", shardpb.ClipWrite(&pb.WriteRequest{RangeDeletes: listed.Spans}, span).GetRangeDeletes()
		}
	}
	if err := service.catalog.DescribeErasure(ctx, progress, response.Purges...); err != nil {
		return nil, err
	}
	for _, listed := range response.Purges {
		service.adaptToCaller(ctx, listed, progress, request.ReadsLedgerState)
	}
	return response, nil
}

// ListRecentPurges returns up to limit purges, newest first, without authorization.
func (server *Server) ListRecentPurges(ctx context.Context, limit int) ([]*pb.Purge, error) {
	response, err := server.NewPurgeCatalog().List(ctx, &pb.ListPurgesRequest{Limit: uint32(limit)})
	if err != nil {
		return nil, err
	}
	return response.Purges, server.DescribeErasure(ctx, response.Purges...)
}

func (service *purgeService) CheckPurge(ctx context.Context, request *pb.CheckPurgeRequest) (*pb.CheckPurgeResponse, error) {
	write := &pb.WriteRequest{
		RangeDeletes: request.Spans, Cutoff: request.Cutoff, Purge: request.Purge, Mutations: request.Mutations, Precondition: request.Precondition,
	}
	if failure := write.Validate(); failure != nil {
		return nil, failure
	}
	if !write.IsPurge() || write.RequireCutoff() != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "cutoff is 0, expected the result of GetTimestamp or an earlier timestamp")
	}
	if failure := service.authorizeSpans(ctx, request.Spans...); failure != nil {
		return nil, failure
	}
	// The answer tells whether an earlier run had these keys and values.
	if authorizer := service.server.Authorizer; authorizer != nil && (len(write.Mutations) > 0 || write.Precondition != nil) {
		if failure := authorizer.AuthorizeRequest(guard.GetCaller(ctx), &pb.Request{Write: write}); failure != nil {
			return nil, failure
		}
	}
	write.Purge = cmp.Or(write.Purge, &pb.PurgeOptions{})
	write.Purge.Principal = guard.GetCaller(ctx).Name
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.CheckPurgeResponse, *pb.Error)) {
		service.server.Node.Purges.CheckPurge(write, done)
	})
}

func (service *purgeService) GetSettings(ctx context.Context, _ *pb.GetPurgeSettingsRequest) (*pb.PurgeSettings, error) {
	node := service.server.Node
	return backend.CallDirectory(ctx, service.server.Loop, func(done func(*pb.PurgeSettings, *pb.Error)) {
		node.Directory.SyncRecords(func(failure *pb.Error) { done(node.Purges.GetSettings(), failure) })
	})
}

func (service *purgeService) ChangeSettings(ctx context.Context, change *pb.ChangePurgeSettingsRequest) (*pb.PurgeSettings, error) {
	principal := guard.GetCaller(ctx).Name
	settings, err := backend.CallDirectory(ctx, service.server.Loop, func(done func(*pb.PurgeSettings, *pb.Error)) {
		service.server.Node.Purges.ChangeSettings(change, principal, done)
	})
	if err == nil {
		service.server.Logger.Info("purge settings changed", "change", change.String(), "by", principal)
	}
	return settings, err
}

func getPurgeScope(request any) guard.Scope {
	check := request.(*pb.CheckPurgeRequest)
	return guard.Scope{Spans: check.Spans, NeedsDirectory: check.Purge.GetName() != ""}
}
