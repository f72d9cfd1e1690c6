package shardpb

import (
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// ContainsTimestamp reports whether timestamp lies strictly between the bounds of gap.
func (gap *LogGap) ContainsTimestamp(timestamp uint64) bool {
	return gap.StartTimestamp < timestamp && timestamp < gap.EndTimestamp
}

// GetIDSuffix returns the part after the hyphen of the ID that the purge with the request ID id gets.
func GetIDSuffix(id *pb.RequestId) string {
	_, suffix, _ := strings.Cut(MakePurgeID(ConvertRequestID(id), 0), "-")
	return suffix
}

// HasDeletes reports whether part may belong to a purge. A part does not show whether the whole write is one.
func HasDeletes(part *pb.WriteRequest) bool {
	return len(part.GetRangeDeletes()) > 0 || slices.ContainsFunc(part.GetMutations(), (*pb.Mutation).GetDelete)
}
