package recipient

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// answerTimeout is how long FetchAncestries waits for the other addresses once one has answered.
const answerTimeout = time.Second

// Ancestry holds the IDs of a cluster's predecessors, oldest first, and then its own. Each recovery founds a successor.
// It is empty for an unknown cluster, and immutable.
type Ancestry []identity.ClusterID

// ReadAncestry returns the ancestry of the cluster that sent response.
func ReadAncestry(response *pb.GetRoutesResponse) (ancestry Ancestry) {
	for _, id := range response.PredecessorClusterIds {
		ancestry = append(ancestry, identity.ClusterID(id))
	}
	return append(ancestry, MakeAncestry(response.ClusterId)...)
}

// MakeAncestry returns that of a cluster whose predecessors are not known yet. clusterID may be zero.
func MakeAncestry(clusterID uint64) Ancestry {
	if clusterID == 0 {
		return nil
	}
	return Ancestry{identity.ClusterID(clusterID)}
}

// GetClusterID returns the cluster's own ID, or zero.
func (ancestry Ancestry) GetClusterID() identity.ClusterID {
	if len(ancestry) == 0 {
		return 0
	}
	return ancestry[len(ancestry)-1]
}

// Continues reports whether the cluster is other, or a direct or later successor of it.
func (ancestry Ancestry) Continues(other Ancestry) bool {
	return slices.Contains(ancestry, other.GetClusterID())
}

// SelectLatest returns the latest successor of the cluster among candidates, or else the cluster itself. It ignores predecessors
// and unrelated clusters, and fails if a cluster has two successors of which neither continues the other.
func (ancestry Ancestry) SelectLatest(candidates ...Ancestry) (Ancestry, *pb.Error) {
	latest := ancestry
	for _, candidate := range candidates {
		if candidate.Continues(latest) {
			latest = candidate
		}
	}
	for _, candidate := range candidates {
		if len(candidate) > 0 && slices.Contains(latest, candidate[0]) && !latest.Continues(candidate) {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"clusters %d and %d are two successors of cluster %d; stop the nodes of one, and connect again",
				latest.GetClusterID(), candidate.GetClusterID(), candidate[0])
		}
	}
	return latest, nil
}

// FetchAncestry returns the ancestry of the node that connection reaches. It fails for a node with an earlier API version.
func FetchAncestry(ctx context.Context, connection grpc.ClientConnInterface) (Ancestry, error) {
	response, err := pb.NewKeyValueClient(connection).GetRoutes(ctx, &pb.GetRoutesRequest{Span: pb.NewSpan(keyspan.FromKey([]byte{0}))})
	if err == nil {
		err = response.CheckAPIVersion()
	}
	if err != nil {
		return nil, err
	}
	return ReadAncestry(response), nil
}

// FetchAncestries calls fetch for each index below addressCount, concurrently. The result of a failed or late call is empty.
func FetchAncestries(ctx context.Context, addressCount int, fetch func(ctx context.Context, index int) (Ancestry, error)) []Ancestry {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimeout := sync.OnceFunc(func() {
		timeout := answerTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline)/4)
		}
		time.AfterFunc(timeout, cancel)
	})
	ancestries := make([]Ancestry, addressCount)
	var calls sync.WaitGroup
	for index := range ancestries {
		calls.Go(func() {
			ancestry, err := fetch(ctx, index)
			if err == nil {
				ancestries[index] = ancestry
				startTimeout()
			}
		})
	}
	calls.Wait()
	return ancestries
}

// SelectCluster returns the latest of ancestries, which are those of addresses, or nil if all are empty.
// It fails with INVALID_ARGUMENT unless that cluster continues all others.
func SelectCluster(addresses []string, ancestries []Ancestry) (Ancestry, *pb.Error) {
	firstIndex := slices.IndexFunc(ancestries, func(ancestry Ancestry) bool { return len(ancestry) > 0 })
	if firstIndex < 0 {
		return nil, nil
	}
	first := ancestries[firstIndex]
	for index, ancestry := range ancestries {
		if len(ancestry) > 0 && ancestry[0] != first[0] {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the endpoints name two clusters: %s belongs to %d, and %s to %d",
				addresses[firstIndex], first.GetClusterID(), addresses[index], ancestry.GetClusterID())
		}
	}
	return first.SelectLatest(ancestries...)
}
