package cli

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recipient"
)

// The steps of a command pass on cutoffs, fences and timestamps. So a command begins on the latest cluster among its endpoints,
// and ends with an unknown outcome if a recovery replaces that cluster.

// observedClusters holds the ancestries that a command's endpoints have reported. It is safe for concurrent use.
type observedClusters struct{ ancestriesByID sync.Map }

// fetchAncestry asks whichever cluster is at endpoint, and records the answer.
func (observed *observedClusters) fetchAncestry(ctx context.Context, endpoint *grpc.ClientConn) (recipient.Ancestry, error) {
	ancestry, err := recipient.FetchAncestry(recipient.Identity{}.Attach(ctx), endpoint)
	if err == nil {
		observed.ancestriesByID.Store(ancestry.GetClusterID(), ancestry)
	}
	return ancestry, err
}

// interceptMismatch records the cluster of an endpoint that has refused a call for another cluster.
func (observed *observedClusters) interceptMismatch(ctx context.Context, method string, request, response any, endpoint *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, endpoint, options...)
	if recipient.IsClusterMismatch(err) {
		_, _ = observed.fetchAncestry(ctx, endpoint) // The next refusal repeats a failed attempt.
	}
	return err
}

// checkNotReplaced fails with OUTCOME_UNKNOWN if clusterID has a successor, or shares a predecessor with another cluster.
func (observed *observedClusters) checkNotReplaced(clusterID uint64) error {
	var ancestries []recipient.Ancestry
	for _, ancestry := range observed.ancestriesByID.Range {
		ancestries = append(ancestries, ancestry.(recipient.Ancestry))
	}
	latest, conflict := recipient.MakeAncestry(clusterID).SelectLatest(ancestries...)
	switch {
	case conflict != nil:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "%s", conflict.Message)
	case uint64(latest.GetClusterID()) != clusterID:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"a recovery has replaced the cluster: cluster %d is the successor of cluster %d", latest.GetClusterID(), clusterID)
	}
	return nil
}
