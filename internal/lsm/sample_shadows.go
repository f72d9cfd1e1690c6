package lsm

import (
	"slices"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

// sampleShadows holds, for each space sample of a table, the lowest known timestamp of a newer version of its key, or hlc.MaxTimestamp.
type sampleShadows struct {
	timestamps []atomic.Uint64
	// isSearched is set once a shadowSearch has included the table. The manifest then keeps timestamps, which spares a start that search.
	isSearched atomic.Bool
}

func newSampleShadows(samples []table.SpaceSample) *sampleShadows {
	shadows := &sampleShadows{timestamps: make([]atomic.Uint64, len(samples))}
	for index, sample := range samples {
		shadows.timestamps[index].Store(uint64(sample.ShadowedFrom))
	}
	return shadows
}

// encodeShadows returns nil unless the table has been searched.
func (live liveTable) encodeShadows() *manifestpb.SampleShadows {
	if live.shadows == nil || !live.shadows.isSearched.Load() {
		return nil
	}
	encoded := &manifestpb.SampleShadows{}
	for index := range live.file.SpaceSamples {
		if timestamp := live.getShadowedFrom(index); timestamp != live.file.SpaceSamples[index].ShadowedFrom {
			encoded.SampleIndexes, encoded.Timestamps = append(encoded.SampleIndexes, uint32(index)), append(encoded.Timestamps, uint64(timestamp))
		}
	}
	return encoded
}

// decodeShadows leaves the table to a new search if encoded is nil, or does not fit samples.
func decodeShadows(samples []table.SpaceSample, encoded *manifestpb.SampleShadows) *sampleShadows {
	shadows := newSampleShadows(samples)
	isOutside := func(index uint32) bool { return int64(index) >= int64(len(samples)) }
	if encoded == nil || len(encoded.SampleIndexes) != len(encoded.Timestamps) || slices.ContainsFunc(encoded.SampleIndexes, isOutside) {
		return shadows
	}
	for position, index := range encoded.SampleIndexes {
		shadows.timestamps[index].Store(encoded.Timestamps[position])
	}
	shadows.isSearched.Store(true)
	return shadows
}

func (live *liveTable) getShadowedFrom(sampleIndex int) hlc.Timestamp {
	return hlc.Timestamp(live.shadows.timestamps[sampleIndex].Load())
}

// observeVersion takes the timestamp of any version of the sample's key.
func (live liveTable) observeVersion(sampleIndex int, timestamp hlc.Timestamp) {
	sample := &live.file.SpaceSamples[sampleIndex]
	if !sample.IsDelete && sample.Timestamp < timestamp && timestamp < live.getShadowedFrom(sampleIndex) {
		live.shadows.timestamps[sampleIndex].Store(uint64(timestamp))
	}
}

// estimateShadowedBytes returns the bytes beyond garbageBytes that a merge of live with all other tables would drop.
func (current *version) estimateShadowedBytes(live liveTable) int64 {
	var weight int64
	for _, index := range live.visibleSamples {
		sample := &live.file.SpaceSamples[index]
		if live.getShadowedFrom(int(index)) <= current.gcThreshold || sample.IsDelete && sample.Timestamp <= current.deleteThreshold {
			weight += int64(sample.Weight)
		}
	}
	return live.file.StoredBytes * weight / live.file.SpaceWeight
}

// estimateShadowedPutBytes is estimateShadowedBytes without the point deletes, which stay while an older table does.
func (current *version) estimateShadowedPutBytes(live liveTable) int64 {
	var weight int64
	for _, index := range live.visibleSamples {
		if sample := &live.file.SpaceSamples[index]; !sample.IsDelete && live.getShadowedFrom(int(index)) <= current.gcThreshold {
			weight += int64(sample.Weight)
		}
	}
	return live.file.StoredBytes * weight / live.file.SpaceWeight
}
