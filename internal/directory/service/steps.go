package service

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A pass over all shards takes shardsPerStep at a time. In one callback, 100,000 would stall the loop until the node's peers replace it.
const shardsPerStep, stepInterval = 1024, time.Millisecond

// runInSteps calls visit with each index below count, and then done, unless the service stops first. The first step runs at once.
func (service *Service) runInSteps(count int, visit func(index int), done func()) {
	var runStep func()
	index := 0
	runStep = func() {
		if service.isStopped {
			return
		}
		for endIndex := min(index+shardsPerStep, count); index < endIndex; index++ {
			visit(index)
		}
		if index < count {
			service.options.Loop.Schedule(stepInterval, runStep)
		} else {
			done()
		}
	}
	runStep()
}

// visitShardsInSteps is runInSteps for the present shards, in ID order. visit gets the latest descriptor of each that has not merged since.
func (service *Service) visitShardsInSteps(visit func(*pb.ShardDescriptor), done func()) {
	shards := service.catalog.SnapshotShards()
	service.runInSteps(shards.CountShards(), func(index int) {
		if descriptor := service.catalog.GetShard(shards.GetShardAt(index).GetShardID()); descriptor != nil {
			visit(descriptor)
		}
	}, done)
}
