package scheduler

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// WatermarkSampler measures how far the node has erased.
type WatermarkSampler struct {
	scheduler *Scheduler
	sources   []func(*watermark.Builder)
	// lowestWatermarks are the lowest since TakeWatermarks last ran.
	lowestWatermarks watermark.Map
	// hasPresumed is the Builder.HasPresumed of the last sample.
	hasPresumed bool
}

// NewWatermarkSampler returns a sampler of the files of scheduler. Each of sources adds the watermarks of other data.
func NewWatermarkSampler(scheduler *Scheduler, sources ...func(*watermark.Builder)) *WatermarkSampler {
	return &WatermarkSampler{scheduler: scheduler, sources: sources}
}

// AddSource adds the watermarks of further data. It is called before the loop runs.
func (sampler *WatermarkSampler) AddSource(source func(*watermark.Builder)) {
	sampler.sources = append(sampler.sources, source)
}

// GetWatermarks returns the watermarks of the node's files, and of the snapshots that may become files.
// A shard that is behind the erasure schedule, as under a hold, lowers only those of its own keys.
func (sampler *WatermarkSampler) GetWatermarks() watermark.Map {
	return sampler.GetWatermarksWithBound(sampler.scheduler.Erasure.GetTarget(sampler.scheduler.Clock.GetPhysicalTime()))
}

// GetWatermarksWithBound is GetWatermarks with bound in place of the erasure target.
func (sampler *WatermarkSampler) GetWatermarksWithBound(bound hlc.Timestamp) watermark.Map {
	builder := watermark.NewBuilder(bound)
	marks := sampler.buildWatermarks(builder)
	sampler.hasPresumed = builder.HasPresumed
	return marks
}

// GetEvidentWatermarks is GetWatermarksWithBound without the files whose age is only presumed. It reports false if the last sample had none.
func (sampler *WatermarkSampler) GetEvidentWatermarks(bound hlc.Timestamp) (_ watermark.Map, differs bool) {
	if !sampler.hasPresumed {
		return watermark.Map{}, false
	}
	builder := watermark.NewBuilder(bound)
	builder.OmitsPresumed = true
	return sampler.buildWatermarks(builder), true
}

func (sampler *WatermarkSampler) buildWatermarks(builder *watermark.Builder) watermark.Map {
	sampler.scheduler.engine.AddWatermarks(builder)
	sampler.scheduler.log.AddWatermarks(builder)
	for _, addWatermarks := range sampler.sources {
		addWatermarks(builder)
	}
	return builder.BuildMap()
}

// GetErasedThrough returns the node's lowest watermark. It is MaxTimestamp if the node holds no data.
func (sampler *WatermarkSampler) GetErasedThrough() hlc.Timestamp {
	return sampler.GetWatermarks().GetLowest()
}

// RecordSample includes the current watermarks in the next result of TakeWatermarks.
func (sampler *WatermarkSampler) RecordSample() {
	sampler.lowestWatermarks = watermark.ComputeMin(sampler.lowestWatermarks, sampler.GetWatermarks())
}

// TakeWatermarks returns the lowest watermarks since the previous call, which are zero on the first,
// and the current ones.
func (sampler *WatermarkSampler) TakeWatermarks() (lowest, current watermark.Map) {
	current = sampler.GetWatermarks()
	lowest, sampler.lowestWatermarks = watermark.ComputeMin(sampler.lowestWatermarks, current), current
	return lowest, current
}
