// Package recipient binds a client's calls to a cluster and a node, because another node can take
// over an address at any time.
package recipient

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// The gRPC metadata keys, whose values are decimal.
	clusterKey, nodeKey = "tidemark-cluster-id", "tidemark-node-id"
	mismatchPrefix      = "the address belongs to "
)

// Identity names a node. A zero field of an expected identity matches any value.
type Identity struct {
	ClusterID identity.ClusterID
	NodeID    identity.NodeID
}

// Attach makes any other node than expected refuse the gRPC calls with the returned context. It overrides an earlier Attach.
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

// IsClusterMismatch is IsMismatch for a node of another cluster.
func IsClusterMismatch(err error) bool {
	return err != nil && strings.Contains(err.Error(), mismatchPrefix+"cluster")
}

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
