// Package bootstrap creates a cluster from running nodes that have empty data directories.
package bootstrap

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	attemptTimeout = 10 * time.Second
	retryInterval  = 50 * time.Millisecond
)

// CreateCluster tries the endpoints in turn until every founder is reachable, and creates their cluster. It reads the
// founders' tokens once, so that no later attempt applies to other data directories. onRetry receives the error of
// each attempt that is repeated, and ends the call if it returns one.
func CreateCluster(ctx context.Context, endpoints []grpc.ClientConnInterface, replicationFactor int,
	onRetry func(error) error) (identity.ClusterID, error) {
	var tokens []string
	tryEndpoint := func(client pb.FormationClient) (*pb.CreateClusterResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if tokens == nil {
			founders, err := client.GetFounders(ctx, &pb.GetFoundersRequest{ReplicationFactor: uint32(replicationFactor)})
			if err != nil {
				return nil, err
			}
			tokens = founders.Tokens
		}
		return client.CreateCluster(ctx, &pb.CreateClusterRequest{Tokens: tokens})
	}
	var lastError error
	for attempt := 0; ; attempt++ {
		response, err := tryEndpoint(pb.NewFormationClient(endpoints[attempt%len(endpoints)]))
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
			return identity.ClusterID(response.GetClusterId()), err
		} else if code == codes.Unavailable || lastError == nil {
			lastError = err
		}
		if err := onRetry(err); err != nil {
			return 0, err
		}
		select {
		case <-ctx.Done():
			if tokens != nil {
				return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the cluster may have been created: %s", status.Convert(lastError).Message())
			}
			return 0, lastError
		case <-time.After(retryInterval):
		}
	}
}
