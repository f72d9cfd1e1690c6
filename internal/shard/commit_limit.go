package shard

import (
	"encoding/binary"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/version"
)

// maxCommitDelay is part of the replicated format. Any value is safe, because a later commit aborts. It is far above the duration of
// a commit, and small enough that the keys beside a stamped one, which continue with text, are out of its reach.
const maxCommitDelay = time.Hour

// chooseCommitLimit returns the commit_limit of a part that is prepared at timestamp. Below it, no stamped key of the part
// is sealed in this shard.
func (state *State) chooseCommitLimit(part *pb.WriteRequest, timestamp hlc.Timestamp) (limit hlc.Timestamp) {
	if part.Plan == nil || !version.CommitLimits.IsEnabled(state.ClusterVersion) {
		return 0
	}
	lowestCommit := max(hlc.Timestamp(part.Plan.MinTimestamp), timestamp)
	for _, put := range part.Mutations {
		if !put.HasStampedKey() {
			continue
		}
		if limit == 0 {
			limit = lowestCommit.Add(maxCommitDelay)
		}
		for seal := range state.Seals.ListSeals(put.GetKeySpan(uint64(lowestCommit))) {
			var firstSealed [len(pb.TimestampPlaceholder)]byte // seal.Start is clipped to the span, so it begins with the key's prefix.
			copy(firstSealed[:], seal.Start[*put.Computation.KeyTimestampOffset:])
			limit = min(limit, hlc.Timestamp(binary.BigEndian.Uint64(firstSealed[:])))
			break
		}
	}
	return limit
}
