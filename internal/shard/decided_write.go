package shard

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The steps after a Decide need only the keys of a write, because every shard has prepared its part. The pending record drops the
// values then: it lasts until all shards have a quorum, and no purge reaches it.

// copyWithoutValues returns a copy of request whose mutations have no values. It shares no array with their keys and values.
func copyWithoutValues(request *pb.WriteRequest) *pb.WriteRequest {
	copied := shardpb.CopyAllFields(request)
	copied.Mutations = make([]*pb.Mutation, len(request.Mutations))
	keyBytes := 0
	for _, original := range request.Mutations {
		keyBytes += len(original.Key)
	}
	mutations, keys := make([]pb.Mutation, len(request.Mutations)), make([]byte, 0, keyBytes)
	for index, original := range request.Mutations {
		keys = append(keys[len(keys):], original.Key...)
		mutations[index] = pb.Mutation{Key: slices.Clip(keys), Delete: original.Delete, Computation: original.Computation}
		copied.Mutations[index] = &mutations[index]
	}
	return copied
}

// computePendingFingerprint returns the fingerprint that the request of pending had with its values.
func computePendingFingerprint(pending *PendingWrite) Fingerprint {
	fingerprint := ComputeFingerprint(pending.Request)
	fingerprint.ValueHash = cmp.Or(pending.ValueHash, fingerprint.ValueHash)
	return fingerprint
}
