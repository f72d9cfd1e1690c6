package client

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// CreateHold keeps span readable from the result's Timestamp on, until ReleaseHold. Deletes still apply;
// only their erasure waits. Repeating the call changes nothing. After ErrUnavailable the hold may exist.
func (client *Client) CreateHold(ctx context.Context, name string, span Span) (*pb.Hold, error) {
	return callPurges(ctx, client, pb.PurgesClient.CreateHold, &pb.CreateHoldRequest{Name: name, Span: span.toProto()})
}

// ListHolds returns the holds whose spans the caller may access, by name.
func (client *Client) ListHolds(ctx context.Context) ([]*pb.Hold, error) {
	response, err := callPurges(ctx, client, pb.PurgesClient.ListHolds, &pb.ListHoldsRequest{})
	return response.GetHolds(), err
}

// ReleaseHold ends a hold, so that the rows that it kept are erased. It returns the hold, or nil if none has
// that name. If the response to the attempt that released it was lost, the hold has only its name.
func (client *Client) ReleaseHold(ctx context.Context, name string) (*pb.Hold, error) {
	return callPurges(ctx, client, pb.PurgesClient.ReleaseHold, &pb.ReleaseHoldRequest{Name: name})
}
