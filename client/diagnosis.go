package client

import (
	"context"
	"math"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// SampleOptions are the fields of pb.ListBusiestPrefixesRequest. Zero selects each default.
type SampleOptions struct {
	Duration        time.Duration
	MaxDepth, Limit uint32
	Separator       []byte
}

// ListBusiestPrefixes samples the requests of all nodes, and returns the tenants and channels with the most. It needs the monitor role.
func (client *Client) ListBusiestPrefixes(ctx context.Context, options SampleOptions) (*pb.ListBusiestPrefixesResponse, error) {
	request := &pb.ListBusiestPrefixesRequest{MaxDepth: options.MaxDepth, Limit: options.Limit, Separator: options.Separator}
	if options.Duration != 0 {
		request.DurationMilliseconds = uint32(min(max(options.Duration.Milliseconds(), 1), math.MaxUint32))
	}
	return callService(ctx, client, client.listRouteAddresses(), pb.NewDiagnosisClient, pb.DiagnosisClient.ListBusiestPrefixes, request)
}
