package client

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// SetRateLimit limits the rows that all callers together read and write in span. It replaces the limit of the same span,
// and refuses a span that overlaps another limit's. It needs the role admin.
func (client *Client) SetRateLimit(ctx context.Context, span Span, rowsPerSecond uint64) error {
	request := &pb.SetRateLimitRequest{Limit: &pb.RateLimit{Span: span.toProto(), RowsPerSecond: rowsPerSecond}}
	_, err := callService(ctx, client, client.listRouteAddresses(), pb.NewRateLimitsClient, pb.RateLimitsClient.SetRateLimit, request)
	return err
}

// ListRateLimits returns the limits in key order. It needs the role admin.
func (client *Client) ListRateLimits(ctx context.Context) (*pb.RateLimitList, error) {
	request := &pb.ListRateLimitsRequest{}
	return callService(ctx, client, client.listRouteAddresses(), pb.NewRateLimitsClient, pb.RateLimitsClient.ListRateLimits, request)
}

// RemoveRateLimit removes the limit of exactly span, if it has one. It needs the role admin.
func (client *Client) RemoveRateLimit(ctx context.Context, span Span) error {
	request := &pb.RemoveRateLimitRequest{Span: span.toProto()}
	_, err := callService(ctx, client, client.listRouteAddresses(), pb.NewRateLimitsClient, pb.RateLimitsClient.RemoveRateLimit, request)
	return err
}
