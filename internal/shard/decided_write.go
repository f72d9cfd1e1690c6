package shard

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// The steps after a Decide need only the keys of a write, because every shard has prepared its part. The pending record drops the
// values then: it lasts until all shards have a quorum, and no purge reaches it.

// copyWithoutValues returns a copy of request whose mutations have no values.
func copyWithoutValues(request *pb.WriteRequest) *pb.WriteRequest {
	copied := proto.CloneOf(request)
	for _, mutation := range copied.Mutations {
		mutation.Value = nil
	}
	return copied
}

// computePendingFingerprint returns the fingerprint that the request of pending had with its values.
func computePendingFingerprint(pending *PendingWrite) Fingerprint {
	fingerprint := ComputeFingerprint(pending.Request)
	fingerprint.ValueHash = cmp.Or(pending.ValueHash, fingerprint.ValueHash)
	return fingerprint
}
