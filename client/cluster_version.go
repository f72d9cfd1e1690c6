package client

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/version"
)

// checkClusterVersion precedes a request with fields that a node below version.BaselineClusterVersion may ignore.
func (client *Client) checkClusterVersion(ctx context.Context) error {
	if client.hasBaselineVersion.Load() {
		return nil
	}
	clusterVersion, err := client.fetchClusterVersion(ctx)
	if err == nil && clusterVersion < version.BaselineClusterVersion {
		return newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the request needs cluster version %d, but the cluster has %d; upgrade every node and run 'tidemark upgrade finalize'",
			version.BaselineClusterVersion, clusterVersion)
	}
	return err
}

// checkDryRun is checkClusterVersion for the dry run of a load or a mark.
func (client *Client) checkDryRun(ctx context.Context, isDryRun bool) error {
	if !isDryRun {
		return nil
	}
	return client.checkClusterVersion(ctx)
}
