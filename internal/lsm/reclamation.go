package lsm

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
)

// minFreedFraction is the part of a tree from which a higher GC threshold is worth a log entry and a checkpoint.
const minFreedFraction = 0.02

// FreesSpace reports whether raising the GC threshold from current to next would make garbage of at least
// minFreedFraction of the tree's keys and values, and of at least minBytes. It does no I/O.
func (tree *Tree) FreesSpace(current, next hlc.Timestamp, minBytes int64) bool {
	view := tree.peekView()
	if view == nil || next <= current {
		return false
	}
	before, after := view.tombstones.NewCursor(current), view.tombstones.NewCursor(next)
	var totalBytes, freedBytes float64
	addSample := func(key []byte, origin, commit hlc.Timestamp, byteCount float64) {
		if view.span.ContainsKey(key) {
			if totalBytes += byteCount; after.IsHidden(key, origin, commit) && !before.IsHidden(key, origin, commit) {
				freedBytes += byteCount
			}
		}
	}
	deletes := deleteRatio{after: current, through: next}
	for _, live := range view.tables {
		deletes.addSource(live.file.EntryCount, live.file.Deletes)
		for _, sample := range live.file.Samples {
			addSample(sample.Key, sample.Origin, sample.Timestamp, float64(live.file.RawBytes)/float64(len(live.file.Samples)))
		}
	}
	// Another replica may have flushed the rows that are in this one's buffers.
	for _, buffer := range view.buffers {
		deletes.addSource(buffer.getCounts())
		buffer.sampleEntries(bufferSampleCount, func(entry *table.Entry, weight float64) bool {
			addSample(entry.Key, entry.GetOrigin(), entry.Timestamp, weight*float64(len(entry.Key)+len(entry.Value)))
			return true
		})
	}
	freedBytes += deletes.getFraction() * totalBytes
	return freedBytes > max(minFreedFraction*totalBytes, float64(minBytes))
}

// deleteRatio estimates the fraction of the puts that the point deletes in (after, through] remove.
type deleteRatio struct {
	after, through        hlc.Timestamp
	putCount, deleteCount float64
}

func (ratio *deleteRatio) addSource(entryCount uint64, deletes table.DeleteSummary) {
	ratio.putCount += float64(entryCount - deletes.Count)
	ratio.deleteCount += deletes.EstimateCount(ratio.through) - deletes.EstimateCount(ratio.after)
}

func (ratio *deleteRatio) getFraction() float64 {
	return min(ratio.deleteCount/max(ratio.putCount, 1), 1)
}

// selectReclamation returns the table with the most garbage for its size, or else all tables that reach the GC threshold
// if enough of their rows have point deletes. outputBytes estimates the result, and is at most options.MaxReclamationBytes.
func (current *version) selectReclamation(options PlanOptions) (inputs []liveTable, outputBytes int64) {
	bestFraction := options.MinReclaimedFraction
	if bestFraction == 0 {
		return nil, 0
	}
	oldTables := current.listOldTables()
	deletes := deleteRatio{through: current.gcThreshold}
	var totalLiveBytes int64
	for index, live := range oldTables {
		liveBytes, fraction := live.file.FileBytes-live.garbageBytes, float64(live.garbageBytes)/float64(live.file.FileBytes)
		single := oldTables[index : index+1]
		if fraction >= bestFraction && current.mayOutputFit(single, liveBytes, options) {
			inputs, outputBytes, bestFraction = single, liveBytes, fraction
		}
		deletes.addSource(live.file.EntryCount, live.file.Deletes)
		if live.gcThreshold > current.deleteThreshold { // Another merge would keep these point deletes again.
			deletes.deleteCount -= live.file.Deletes.EstimateCount(live.gcThreshold) - live.file.Deletes.EstimateCount(current.deleteThreshold)
		}
		totalLiveBytes += liveBytes
	}
	mergedBytes := int64(float64(totalLiveBytes) * (1 - deletes.getFraction()))
	if inputs == nil && deletes.getFraction() >= bestFraction && current.mayOutputFit(oldTables, mergedBytes, options) {
		return oldTables, mergedBytes
	}
	return inputs, outputBytes
}

// reclamationKey identifies the inputs that selectReclamation has returned for one version.
type reclamationKey struct {
	firstFile  *tableFile
	tableCount int
}

func makeReclamationKey(inputs []liveTable) reclamationKey {
	return reclamationKey{inputs[0].file, len(inputs)}
}

// mayOutputFit reports whether both estimatedBytes and the output of the last failed merge of inputs are within
// options.MaxReclamationBytes. The estimate is far too low if the remaining rows are larger or less compressible than the deleted ones.
func (current *version) mayOutputFit(inputs []liveTable, estimatedBytes int64, options PlanOptions) bool {
	if failedBytes, hasFailed := current.failedOutputBytes.Load(makeReclamationKey(inputs)); hasFailed {
		estimatedBytes = max(estimatedBytes, failedBytes.(int64))
	}
	return estimatedBytes <= options.MaxReclamationBytes
}
