package receipt

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// FindGapPurges is a merge.PurgeFinder. After a failure, done gets the purges that were read before it.
func (service *Service) FindGapPurges(span keyspan.Span, gaps shard.LogGaps, maxCount int, done func([]*pb.Purge, *pb.Error)) {
	var purgeIDs []string
	var purges []*pb.Purge
	var readNext func(*pb.Error)
	readNext = func(failure *pb.Error) { // A part of a receipt does not show which keys the purge lacks.
		if failure != nil || len(purgeIDs) == 0 {
			done(purges, failure)
			return
		}
		service.FindReceipt(purgeIDs[0], func(found *shardpb.Receipt, failure *pb.Error) {
			if purgeIDs = purgeIDs[1:]; found != nil {
				purges = append(purges, found.ToPurge())
			}
			readNext(failure)
		})
	}
	after := hlc.Timestamp(gaps.MergeGaps(nil)[0].StartTimestamp)
	service.VisitOverlappingParts(span, after, func(part *shardpb.Receipt) {
		isInGap := slices.ContainsFunc(gaps, func(gap *shardpb.LogGap) bool { return gap.ContainsTimestamp(part.CommitTimestamp) })
		if isInGap && len(purgeIDs) < maxCount && !slices.Contains(purgeIDs, part.GetPurgeID()) {
			purgeIDs = append(purgeIDs, part.GetPurgeID())
		}
	}, readNext)
}
