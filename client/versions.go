package client

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// ScanVersions returns one page of the versions that a hold or the history keeps, deleted ones included.
// The page's NextRequest continues the scan, and is nil after the last page.
func (client *Client) ScanVersions(ctx context.Context, request *pb.ScanVersionsRequest) (*pb.ScanVersionsResponse, error) {
	return callPurges(ctx, client, pb.PurgesClient.ScanVersions, request)
}
