// Package recipient binds a client's calls to a cluster and a node, because another node can take
// over an address at any time.
package recipient

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// The gRPC metadata keys, whose values are decimal.
	clusterKey, nodeKey = "tidemark-cluster-id", "tidemark-node-id"
	mismatchPrefix      = "the address belongs to "
	// answerWait is how long FindCluster waits for the other endpoints once one has answered.
	answerWait = time.Second
)

// Identity names a node. A zero field of an expected identity matches any value.
type Identity struct {
	ClusterID identity.ClusterID
	NodeID    identity.NodeID
}

// Attach makes any other node than expected refuse the gRPC calls with the returned context.
func (expected Identity) Attach(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, clusterKey, fmt.Sprint(expected.ClusterID), nodeKey, fmt.Sprint(expected.NodeID))
}

// Check returns UNAVAILABLE unless actual is the expected node.
func (expected Identity) Check(actual Identity) *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	switch {
	case expected.ClusterID != 0 && expected.ClusterID != actual.ClusterID:
		return pb.NewError(code, mismatchPrefix+"cluster %d, expected cluster %d", actual.ClusterID, expected.ClusterID)
	case expected.NodeID != 0 && expected.NodeID != actual.NodeID:
		return pb.NewError(code, mismatchPrefix+"node %d, expected node %d", actual.NodeID, expected.NodeID)
	}
	return nil
}

// IsMismatch reports whether err is a result of Check, in this process or the called one.
func IsMismatch(err error) bool { return err != nil && strings.Contains(err.Error(), mismatchPrefix) }

// CheckCall compares the identity that an incoming gRPC call expects, if any, with own.
func CheckCall(ctx context.Context, own Identity) *pb.Error {
	var ids [2]uint64
	for index, key := range [...]string{clusterKey, nodeKey} {
		for _, text := range metadata.ValueFromIncomingContext(ctx, key) {
			var err error
			if ids[index], err = strconv.ParseUint(text, 10, 64>>index); err != nil {
				return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "metadata %s is %.64q, expected a decimal ID", key, text)
			}
		}
	}
	return Identity{identity.ClusterID(ids[0]), identity.NodeID(ids[1])}.Check(own)
}

// FetchClusterID returns the cluster of the node that connection reaches. It fails for a node with an earlier API version.
func FetchClusterID(ctx context.Context, connection grpc.ClientConnInterface) (identity.ClusterID, error) {
	response, err := pb.NewKeyValueClient(connection).GetRoutes(ctx, &pb.GetRoutesRequest{Span: pb.NewSpan(keyspan.FromKey([]byte{0}))})
	if err == nil {
		err = response.CheckAPIVersion()
	}
	return identity.ClusterID(response.GetClusterId()), err
}

// FindCluster calls fetch for the index of each address, concurrently. It returns the cluster of those
// that answer, or zero if none does, and INVALID_ARGUMENT if they belong to two clusters.
func FindCluster(ctx context.Context, addresses []string,
	fetch func(ctx context.Context, index int) (identity.ClusterID, error)) (identity.ClusterID, *pb.Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limitWait := sync.OnceFunc(func() {
		wait := answerWait
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			wait = min(wait, time.Until(deadline)/4)
		}
		time.AfterFunc(wait, cancel)
	})
	ids := make([]identity.ClusterID, len(addresses))
	var calls sync.WaitGroup
	for index := range addresses {
		calls.Go(func() {
			if id, err := fetch(ctx, index); err == nil {
				ids[index] = id
				limitWait()
			}
		})
	}
	calls.Wait()
	first := 0
	for index, id := range ids {
		if ids[first] == 0 {
			first = index
		} else if id != 0 && id != ids[first] {
			return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the endpoints name two clusters: %s belongs to %d, and %s to %d",
				addresses[first], ids[first], addresses[index], id)
		}
	}
	return ids[first], nil
}
