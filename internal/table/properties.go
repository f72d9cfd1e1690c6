package table

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	maxSampleCount  = 128
	minSampleStride = 256
)

// Properties summarizes a table's entries.
type Properties struct {
	// Span is the narrowest span that holds every key.
	Span                       keyspan.Span
	MinTimestamp, MaxTimestamp hlc.Timestamp
	// MinLoadedOrigin is the lowest origin of a loaded version, or hlc.MaxTimestamp if there is none.
	MinLoadedOrigin hlc.Timestamp
	// ShadowingTimestamp is the lowest timestamp of a version that shadows another in this table, or hlc.MaxTimestamp if
	// there is none. A loaded version shadows no point delete. Before format version 4, every point delete counts too.
	ShadowingTimestamp hlc.Timestamp
	EntryCount         uint64
	// RawBytes is the length of all keys and values.
	RawBytes uint64
	// Deletes is empty in format version 1.
	Deletes DeleteSummary
	// Samples are entries at equal distances in raw bytes, in order, starting with the first.
	Samples []Sample
	// SpaceSamples are entries at equal distances in stored bytes, in order. SpaceWeight is the sum of their weights.
	SpaceSamples []SpaceSample
	SpaceWeight  int64
}

// GetMinOrigin returns the lowest origin of any version.
func (properties *Properties) GetMinOrigin() hlc.Timestamp {
	return min(properties.MinTimestamp, properties.MinLoadedOrigin)
}

// GetGarbageTimestamp returns the lowest GC threshold at which the table, by itself, has a shadowed version or a point
// delete at or below deleteThreshold. It is hlc.MaxTimestamp if there is none.
func (properties *Properties) GetGarbageTimestamp(deleteThreshold hlc.Timestamp) hlc.Timestamp {
	if deletes := &properties.Deletes; deletes.Count > 0 && deletes.MinTimestamp <= deleteThreshold {
		return min(properties.ShadowingTimestamp, deletes.MinTimestamp)
	}
	return properties.ShadowingTimestamp
}

// DeleteSummary describes a set of point deletes.
type DeleteSummary struct {
	Count                      uint64
	MinTimestamp, MaxTimestamp hlc.Timestamp
}

// AddDelete counts one point delete.
func (summary *DeleteSummary) AddDelete(timestamp hlc.Timestamp) {
	if summary.Count++; summary.Count == 1 || timestamp < summary.MinTimestamp {
		summary.MinTimestamp = timestamp
	}
	summary.MaxTimestamp = max(summary.MaxTimestamp, timestamp)
}

// EstimateCount returns how many of the deletes are at or below timestamp, if they are evenly spaced.
func (summary *DeleteSummary) EstimateCount(timestamp hlc.Timestamp) float64 {
	if timestamp < summary.MinTimestamp {
		return 0
	}
	elapsed, duration := min(timestamp, summary.MaxTimestamp)-summary.MinTimestamp, summary.MaxTimestamp-summary.MinTimestamp
	return float64(summary.Count) * (float64(elapsed) + 1) / (float64(duration) + 1)
}

// Sample identifies one entry of a table.
type Sample struct {
	Key               []byte
	Origin, Timestamp hlc.Timestamp
}

func (sample *Sample) appendRecord(destination, value []byte) []byte {
	entry := Entry{Key: sample.Key, Value: value, Timestamp: sample.Timestamp}
	if sample.Origin != sample.Timestamp {
		entry.LoadedOrigin = sample.Origin
	}
	return entry.AppendRecord(destination)
}

// propertyCollector computes the Properties, except Span, of a sorted sequence of entries.
type propertyCollector struct {
	Properties
	lastKey          []byte
	lastTimestamp    hlc.Timestamp
	isLastLoaded     bool
	sampleStride     uint64
	nextSampleOffset uint64
}

// addEntry reports whether entry is the first version of its key. It panics if keys descend.
func (collector *propertyCollector) addEntry(entry *Entry) (isNewKey bool) {
	order := bytes.Compare(collector.lastKey, entry.Key)
	if collector.EntryCount == 0 {
		order = -1
		collector.MinTimestamp, collector.MinLoadedOrigin, collector.ShadowingTimestamp = hlc.MaxTimestamp, hlc.MaxTimestamp, hlc.MaxTimestamp
		collector.sampleStride = minSampleStride
	}
	switch {
	case order < 0:
		collector.lastKey = append(collector.lastKey[:0], entry.Key...)
	case order == 0 && entry.Timestamp <= collector.lastTimestamp:
		if !collector.isLastLoaded || !entry.IsDelete {
			collector.ShadowingTimestamp = min(collector.ShadowingTimestamp, collector.lastTimestamp)
		}
	default:
		panic("table entries are out of order")
	}
	if entry.IsDelete {
		collector.Deletes.AddDelete(entry.Timestamp)
	} else if entry.IsLoaded() {
		collector.MinLoadedOrigin = min(collector.MinLoadedOrigin, entry.LoadedOrigin)
	}
	collector.lastTimestamp, collector.isLastLoaded = entry.Timestamp, entry.IsLoaded()
	collector.MinTimestamp = min(collector.MinTimestamp, entry.Timestamp)
	collector.MaxTimestamp = max(collector.MaxTimestamp, entry.Timestamp)
	collector.EntryCount++
	collector.RawBytes += uint64(len(entry.Key) + len(entry.Value))
	if collector.RawBytes >= collector.nextSampleOffset {
		collector.addSample(entry)
	}
	return order < 0
}

// addSample halves the samples and doubles their distance when there are too many.
func (collector *propertyCollector) addSample(entry *Entry) {
	if len(collector.Samples) == maxSampleCount {
		collector.Samples = keepEvery(collector.Samples, 2)
		collector.sampleStride = collector.RawBytes / (maxSampleCount / 2)
	}
	collector.Samples = append(collector.Samples, Sample{bytes.Clone(entry.Key), entry.GetOrigin(), entry.Timestamp})
	// Long keys are sampled less often, so that samples stay a small part of the table.
	collector.nextSampleOffset = collector.RawBytes + max(collector.sampleStride, 16*uint64(len(entry.Key)))
}
