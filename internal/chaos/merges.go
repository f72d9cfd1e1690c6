package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "merges", Summary: "Merges under load fail no call, and random faults during them change no answer",
		Run: runMerges, HasShortForm: true,
	})
}

func runMerges(harness *Harness) {
	config := harness.NewClusterConfig()
	config.NodeCount, config.LosesUnsyncedWrites, config.Load.Rate = 7, true, config.Load.Rate/2
	harness.StartClusterWithLoad(config)
	window := harness.Runner.StartWindow()
	harness.SustainLoad(selectSize(harness, 10*time.Second, time.Second))
	harness.recordPhase("without_merges", window)

	window = harness.Runner.StartWindow()
	for range selectSize(harness, 20, 2) {
		harness.waitUntilMerged(harness.drawMergeSource())
	}
	harness.recordPhase("with_merges", window)

	for range selectSize(harness, 30, 3) {
		source, isSent := harness.drawMergeSource(), make(chan struct{})
		go func() {
			defer close(isSent)
			_ = harness.requestMerge(source) // The fault may prevent or cancel it.
		}()
		harness.Sleep(time.Duration(harness.Random.Int64N(int64(300 * time.Millisecond))))
		fault := randomFaults[harness.Random.IntN(len(randomFaults))]
		harness.PrintProgress("%s while shard %d merges", fault.name, source.Id)
		fault.injectFault(harness, harness.DrawNodes(1+harness.Random.IntN(2)))
		<-isSent
		harness.RestoreCluster()
		harness.waitUntilMerged(source)
	}
}

// drawMergeSource splits at a random key, and returns a random data shard other than the first.
func (harness *Harness) drawMergeSource() (source *pb.ShardDescriptor) {
	config, fleet := workload.NewConfig(), pb.NewFleetClient(harness.Connection)
	config.TenantCount = harness.Runner.GetCheck().TenantCount
	keys := workload.GetSplitKeys(config, 200)
	split := &pb.SplitShardRequest{Key: keys[harness.Random.IntN(len(keys))]}
	harness.WaitUntil("a shard has split", recoveryTimeout, func() error {
		_, splitErr := fleet.SplitShard(harness.Context, split)
		list, listErr := fleet.ListShards(harness.Context, &pb.ListShardsRequest{})
		sources := slices.DeleteFunc(list.GetShards(), func(listed *pb.ShardInfo) bool {
			return listed.Route.Shard.GetShardID().IsSystem() || len(listed.Route.Shard.Start) == 0
		})
		if len(sources) == 0 {
			return errors.Join(errors.New("the list has fewer than two data shards"), splitErr, listErr)
		}
		source = sources[harness.Random.IntN(len(sources))].Route.Shard
		return splitErr
	})
	return source
}

// requestMerge returns nil once source is merged.
func (harness *Harness) requestMerge(source *pb.ShardDescriptor) error {
	ctx, cancel := context.WithTimeout(harness.Context, 2*time.Second)
	defer cancel()
	response, err := pb.NewFleetClient(harness.Connection).MergeShard(ctx, &pb.MergeShardRequest{Source: source})
	if response.GetProgress() != "" {
		return errors.New(response.Progress)
	}
	return err
}

func (harness *Harness) waitUntilMerged(source *pb.ShardDescriptor) {
	harness.WaitUntil("the shards have merged", recoveryTimeout, func() error { return harness.requestMerge(source) })
}
