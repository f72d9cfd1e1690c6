package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// LoadJobOptions configures CreateLoadJob.
type LoadJobOptions struct {
	// AsOf is zero for the present: at or above every acknowledged write in the span, and below every later one.
	AsOf Timestamp
	// Duration is how long the job lasts from now: 1 second to 30 days. Zero means 24 hours, and shortens no job.
	Duration time.Duration
}

// CreateLoadJob makes the shards of span keep the keys of their point deletes after the job's AsOf, so that loads as of
// that time can outlast the history. To renew the job, repeat the call with that AsOf: without it, an expired job would get a new one.
func (client *Client) CreateLoadJob(ctx context.Context, name string, span Span, options LoadJobOptions) (*pb.LoadJob, error) {
	if options.Duration != 0 && (options.Duration < time.Second || options.Duration > pb.MaxLoadJobDuration) {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the job's duration is %s, expected 1s to 30 days", options.Duration)
	}
	return callLoads(ctx, client, pb.LoadsClient.CreateLoadJob, &pb.CreateLoadJobRequest{
		Name: name, Span: span.toProto(), AsOf: uint64(options.AsOf), DurationSeconds: uint32(options.Duration / time.Second),
	})
}

// ListLoadJobs returns the jobs whose spans the caller may access, by name.
func (client *Client) ListLoadJobs(ctx context.Context) ([]*pb.LoadJob, error) {
	response, err := callLoads(ctx, client, pb.LoadsClient.ListLoadJobs, &pb.ListLoadJobsRequest{})
	return response.GetJobs(), err
}

// EndLoadJob ends a job and returns it, or nil if none has that name.
func (client *Client) EndLoadJob(ctx context.Context, name string) (*pb.LoadJob, error) {
	return callLoads(ctx, client, pb.LoadsClient.EndLoadJob, &pb.EndLoadJobRequest{Name: name})
}

// UndoOptions configures MarkPurgeUndoneWithOptions.
type UndoOptions struct {
	// PolicyID is that of the retention policy which made the purge. It is required for the policy's latest erased receipt
	// of a span, because a load that exempts it also returns the rows of the earlier ones.
	PolicyID string
	// IsDryRun returns the result or the refusal, but marks nothing. It needs cluster version 4.
	IsDryRun bool
}

// MarkPurgeUndone gives a receipt the final state undone, which lets loads exempt the purge. It loads no row.
// It returns purgeID, and the IDs of the undone purges that overlap it and did not commit before it.
func (client *Client) MarkPurgeUndone(ctx context.Context, purgeID string) (undonePurgeIDs []string, _ error) {
	return client.MarkPurgeUndoneWithOptions(ctx, purgeID, UndoOptions{})
}

// MarkPurgeUndoneWithOptions is MarkPurgeUndone with options.
func (client *Client) MarkPurgeUndoneWithOptions(ctx context.Context, purgeID string, options UndoOptions) (undonePurgeIDs []string, _ error) {
	if err := client.checkDryRun(ctx, options.IsDryRun); err != nil {
		return nil, err
	}
	request := &pb.MarkPurgeUndoneRequest{PurgeId: purgeID, PolicyId: options.PolicyID, IsDryRun: options.IsDryRun}
	response, err := callLoads(ctx, client, pb.LoadsClient.MarkPurgeUndone, request)
	if response == nil && err == nil {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "no receipt has the ID %q", purgeID)
	}
	return response.GetUndonePurgeIds(), err
}

// callLoads is callService for the service Loads.
func callLoads[Request proto.Message, Response any](ctx context.Context, client *Client,
	method serviceMethod[pb.LoadsClient, Request, Response], request Request,
) (*Response, error) {
	return callService(ctx, client, client.listRouteAddresses(), pb.NewLoadsClient, method, request)
}
