// Package purgepb holds the stored and exchanged messages of purges, holds and seals.
package purgepb

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strconv"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ComputeFingerprint ignores the cutoff, which a rerun fixes anew, the order of operations, and the values,
// whose erasure a claim outlives.
func ComputeFingerprint(write *pb.WriteRequest) []byte {
	mutations := slices.SortedFunc(slices.Values(write.Mutations), func(left, right *pb.Mutation) int {
		return bytes.Compare(left.Key, right.Key)
	})
	for index, mutation := range mutations {
		mutations[index] = &pb.Mutation{Key: mutation.Key, Delete: mutation.Delete}
	}
	canonical := &pb.WriteRequest{RangeDeletes: shardpb.MergeSpans(write.RangeDeletes), Mutations: mutations, Precondition: write.Precondition}
	if write.Purge.GetSeal() {
		canonical.Purge = &pb.PurgeOptions{Seal: true}
	}
	hash := sha256.Sum256(shardpb.MustMarshal(canonical))
	return hash[:]
}

// MayHashValues reports whether claim has only the fields of format version 1.
func (claim *Claim) MayHashValues() bool { return claim.RunId == 0 && claim.CutoffArgument == "" }

// RemoveValueHash empties the fingerprint of claim if MayHashValues holds, unless receipt, which may be nil, shows that
// it covers only spans. It reports whether claim has changed.
func (claim *Claim) RemoveValueHash(receipt *shardpb.Receipt) bool {
	if !claim.MayHashValues() || len(claim.Fingerprint) == 0 ||
		bytes.Equal(claim.Fingerprint, ComputeFingerprint(&pb.WriteRequest{RangeDeletes: receipt.GetSpans()})) {
		return false
	}
	claim.Fingerprint = nil
	return true
}

// DescribeCutoff returns the cutoff argument, or the cutoff if that is empty.
func (claim *Claim) DescribeCutoff() string {
	return cmp.Or(claim.CutoffArgument, strconv.FormatUint(claim.Cutoff, 10))
}

// BelongsTo reports whether claim, which may be nil, has the request ID of the purge with purgeID.
func (claim *Claim) BelongsTo(purgeID string) bool {
	commit, _ := shardpb.ParsePurgeID(purgeID)
	return claim.GetId() != nil && shardpb.MakePurgeID(shardpb.ConvertRequestID(claim.Id), commit) == purgeID
}
