package feed

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// ListPartitions serves a valid request.
func (service *Service) ListPartitions(request *pb.ListPartitionsRequest, done func(*pb.ListPartitionsResponse, *pb.Error)) {
	service.options.Directory.ListShards(func(shards []*pb.ShardInfo) {
		done(&pb.ListPartitionsResponse{Partitions: divideSpan(request.Span.GetKeySpan(), shards, int(request.Count))}, nil)
	})
}

// divideSpan cuts span at the starts of shards, which are in key order, into at most count parts with similar request rates.
func divideSpan(span keyspan.Span, shards []*pb.ShardInfo, count int) (partitions []*pb.Span) {
	shards = slices.DeleteFunc(shards, func(shard *pb.ShardInfo) bool {
		return shard.Route.Shard.GetShardID().IsSystem() || !shard.Route.Shard.GetKeySpan().Overlaps(span)
	})
	getLoad := func(shard *pb.ShardInfo) float64 { return shard.RequestRate + 1 } // Idle shards are divided by number.
	var load, remainingLoad float64
	for _, shard := range shards {
		remainingLoad += getLoad(shard)
	}
	for index, shard := range shards {
		remainingCount, before := count-len(partitions), keyspan.Span{Start: span.Start, End: shard.Route.Shard.Start}
		isFull := load+getLoad(shard)/2 > remainingLoad/float64(remainingCount) || len(shards)-index < remainingCount
		if index > 0 && remainingCount > 1 && isFull && !before.IsUnbounded() && !before.IsEmpty() {
			partitions = append(partitions, pb.NewSpan(before))
			span.Start, remainingLoad, load = before.End, remainingLoad-load, 0
		}
		load += getLoad(shard)
	}
	return append(partitions, pb.NewSpan(span))
}
