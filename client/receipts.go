package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// GetNamedPurge is GetPurge for the name that Batch.SetPurgeName gave.
func (client *Client) GetNamedPurge(ctx context.Context, name string) (*pb.Purge, error) {
	if failure := pb.ValidateText("name", name); failure != nil {
		return nil, convertError(failure, nil)
	}
	return callPurges(ctx, client, pb.PurgesClient.GetPurge, &pb.GetPurgeRequest{Name: name, ReadsLedgerState: true})
}

// ListPurgesOptions selects one page of receipts.
type ListPurgesOptions struct {
	// Span selects the purges that overlap it. Nil selects all, which needs the monitor role.
	Span *Span
	// CommittedAfter selects the purges with a higher commit timestamp.
	CommittedAfter Timestamp
	// Limit is the most receipts in the page. Zero means 100.
	Limit uint32
	// PageToken is the NextPageToken of the previous page.
	PageToken string
	// WaitsForReceipts includes every purge that was acknowledged before the call, which needs each shard's leader.
	WaitsForReceipts bool
}

// ListPurges returns one page of receipts, newest first. The last page has an empty NextPageToken.
func (client *Client) ListPurges(ctx context.Context, options ListPurgesOptions) (*pb.ListPurgesResponse, error) {
	request := &pb.ListPurgesRequest{CommittedAfter: uint64(options.CommittedAfter), Limit: options.Limit,
		PageToken: options.PageToken, WaitForReceipts: options.WaitsForReceipts, ReadsLedgerState: true}
	if options.Span != nil {
		request.Span = options.Span.toProto()
	}
	return callPurges(ctx, client, pb.PurgesClient.ListPurges, request)
}

// CheckPurge writes nothing. It fails as Write would because of the batch's purge name or the cluster's limits,
// and otherwise returns the cutoff that Write would have now, and any earlier run with the name.
func (client *Client) CheckPurge(ctx context.Context, batch *Batch) (*pb.CheckPurgeResponse, error) {
	ctx = client.BindContext(ctx)
	startTime := client.getTime()
	if batch.misuse != nil {
		return nil, convertError(batch.misuse, nil)
	}
	request := &pb.CheckPurgeRequest{Spans: batch.rangeDeletes, Cutoff: uint64(batch.cutoff), Purge: proto.CloneOf(batch.purge)}
	if request.Purge.GetName() != "" {
		write := &pb.WriteRequest{Mutations: batch.mutations, RangeDeletes: batch.rangeDeletes, Purge: batch.purge}
		write.Precondition, write.Preconditions = batch.getPreconditions()
		if write.IsExtended() {
			return nil, convertError(write.Validate(), nil)
		}
		request.Mutations, request.Precondition = write.Mutations, write.Precondition
	}
	if failure := pb.ValidateStrings(request); failure != nil {
		return nil, convertError(failure, nil)
	}
	isKeyPurge := len(request.Spans) == 0 && request.Purge.GetName() != ""
	if batch.cutoff == 0 && !isKeyPurge && !batch.purge.GetSeal() {
		cutoff, err := waitForResult(ctx, client, func(done func(Timestamp, error)) { client.requestTimestamp(ctx, request.Spans, startTime, done) })
		if err != nil {
			return nil, err
		}
		if request.Cutoff = uint64(cutoff); request.Purge.GetName() != "" {
			request.Purge.CutoffArgument = pb.DefaultCutoffArgument
		}
	}
	return callPurges(ctx, client, pb.PurgesClient.CheckPurge, request)
}

// GetPurgeSettings returns the purge limits, the history and the erasure deadline. It needs the monitor role.
func (client *Client) GetPurgeSettings(ctx context.Context) (*pb.PurgeSettings, error) {
	return callPurges(ctx, client, pb.PurgesClient.GetSettings, &pb.GetPurgeSettingsRequest{})
}
