package table

import (
	"bytes"
	"encoding/binary"

	"github.com/wilvane/tidemark/internal/hlc"
)

// SpaceSample is an entry that represents Weight equal parts of a table's stored bytes.
type SpaceSample struct {
	Sample
	// ShadowedFrom is the timestamp of the next newer version of the key in the same table, or hlc.MaxTimestamp.
	// A point delete has hlc.MaxTimestamp, because a load may need it.
	ShadowedFrom hlc.Timestamp
	Weight       int
	IsDelete     bool
}

// spaceSampleValueBytes is the value of a stored SpaceSample: ShadowedFrom, Weight and IsDelete.
const spaceSampleValueBytes = 10

// spaceSampler takes the entry at each multiple of stride in the stored data blocks.
type spaceSampler struct {
	// samples has one element, of weight 1, for each multiple. A large entry recurs.
	samples             []*SpaceSample
	stride, storedBytes int64
	// lastKey and lastTimestamp are those of the entry before the next block.
	lastKey       []byte
	lastTimestamp hlc.Timestamp
}

// addBlock takes the records of a data block, and assumes that they compress alike.
func (sampler *spaceSampler) addBlock(records []byte, storedBytes int64) {
	sampler.stride = max(sampler.stride, 1)
	start := sampler.storedBytes
	sampler.storedBytes += storedBytes
	for sampler.storedBytes > maxSampleCount*sampler.stride {
		sampler.samples, sampler.stride = keepEvery(sampler.samples, 2), 2*sampler.stride
	}
	getNextOffset := func() int {
		return int((int64(len(sampler.samples))*sampler.stride - start) * int64(len(records)) / storedBytes)
	}
	previous, endOffset, repeatsUntil := Entry{Key: sampler.lastKey, Timestamp: sampler.lastTimestamp}, 0, 0
	var last *SpaceSample
	for nextOffset := getNextOffset(); nextOffset < len(records); {
		var entry Entry
		endOffset += entry.DecodeRecord(records[endOffset:])
		// Long keys are sampled less often, so that samples stay a small part of the table.
		if nextOffset < endOffset && endOffset > repeatsUntil {
			last, repeatsUntil = makeSpaceSample(&entry, &previous), endOffset+max(minSampleStride, blockToKeyRatio*len(entry.Key))
		}
		for ; nextOffset < endOffset; nextOffset = getNextOffset() {
			sampler.samples = append(sampler.samples, last)
		}
		previous = entry
	}
}

func makeSpaceSample(entry, previous *Entry) *SpaceSample {
	sample := &SpaceSample{Sample{bytes.Clone(entry.Key), entry.GetOrigin(), entry.Timestamp}, hlc.MaxTimestamp, 1, entry.IsDelete}
	if previous.Timestamp != 0 && !entry.IsDelete && bytes.Equal(previous.Key, entry.Key) {
		sample.ShadowedFrom = previous.Timestamp
	}
	return sample
}

// appendRecords appends one record for each distinct sample.
func (sampler *spaceSampler) appendRecords(destination []byte) []byte {
	for remaining := sampler.samples; len(remaining) > 0; {
		sample, weight := remaining[0], 1
		for weight < len(remaining) && remaining[weight] == sample {
			weight++
		}
		value := append(binary.LittleEndian.AppendUint64(nil, uint64(sample.ShadowedFrom)), byte(weight), 0)
		if sample.IsDelete {
			value[spaceSampleValueBytes-1] = 1
		}
		destination, remaining = sample.appendRecord(destination, value), remaining[weight:]
	}
	return destination
}

// decodeSamples sets both kinds of samples from their block. Before format version 5, one kind serves as both.
func (properties *Properties) decodeSamples(samples *block) {
	for entry := range listRecords(samples.data) {
		sample := Sample{entry.Key, entry.GetOrigin(), entry.Timestamp}
		if value := entry.Value; len(value) == spaceSampleValueBytes {
			shadowedFrom := hlc.Timestamp(binary.LittleEndian.Uint64(value))
			properties.SpaceSamples = append(properties.SpaceSamples, SpaceSample{sample, shadowedFrom, int(value[8]), value[9] != 0})
			properties.SpaceWeight += int64(value[8])
		} else {
			properties.Samples = append(properties.Samples, sample)
		}
	}
	if properties.SpaceWeight == 0 {
		for _, sample := range properties.Samples {
			properties.SpaceSamples = append(properties.SpaceSamples, SpaceSample{sample, hlc.MaxTimestamp, 1, false})
		}
		properties.SpaceWeight = int64(len(properties.Samples))
	}
}
