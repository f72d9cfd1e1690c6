package lsm

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
)

// minFreedFraction is the part of a tree from which a higher GC threshold is worth a log entry and a checkpoint.
const minFreedFraction = 0.02

// minTableGarbageFraction is the part of a single table from which it is worth those too.
const minTableGarbageFraction = 0.5

// rawToStoredRatio is the typical compression, by which the bytes of tables compare with those of write buffers.
const rawToStoredRatio = 2

// FreesSpace reports whether raising the GC threshold from current to next would make garbage of at least
// minFreedFraction of the tree's keys and values, or take a table to minTableGarbageFraction. The garbage must exceed minBytes.
// It does no I/O.
func (tree *Tree) FreesSpace(current, next hlc.Timestamp, minBytes int64) bool {
	view := tree.peekView()
	if view == nil || next <= current {
		return false
	}
	before, after := view.tombstones.NewCursor(current), view.tombstones.NewCursor(next)
	var totalBytes, freedBytes float64
	// The samples of tables show which rows are shadowed. Those of buffers do not, but the number of point deletes suggests it.
	var shadowedBytes float64
	// addSample reports whether a sample within the span is garbage at current, and at next.
	addSample := func(sample *table.Sample, shadowedFrom hlc.Timestamp, byteCount float64) (wasGarbage, isGarbage bool) {
		totalBytes += byteCount
		if !after.IsHidden(sample.Key, sample.Origin, sample.Timestamp) {
			if current < shadowedFrom && shadowedFrom <= next {
				shadowedBytes += byteCount
			}
			return shadowedFrom <= current, shadowedFrom <= next
		}
		wasHidden := before.IsHidden(sample.Key, sample.Origin, sample.Timestamp)
		if !wasHidden {
			freedBytes += byteCount
		}
		return wasHidden || shadowedFrom <= current, true
	}
	deletes := deleteRatio{after: current, through: next}
	for tableIndex := range view.tables {
		live := &view.tables[tableIndex]
		deletes.addSource(live.file.EntryCount, live.file.Deletes)
		span, ownsAllKeys := view.span.Intersect(live.span), view.ownsAllKeys(*live)
		var previousWeight, weight int64 // Of garbage, which includes the keys outside span.
		tableBytes := rawToStoredRatio * float64(live.file.StoredBytes)
		for index := range live.file.SpaceSamples {
			sample, wasGarbage, isGarbage := &live.file.SpaceSamples[index], true, true
			share := float64(sample.Weight) / float64(live.file.SpaceWeight)
			if ownsAllKeys || span.ContainsKey(sample.Key) {
				wasGarbage, isGarbage = addSample(&sample.Sample, live.getShadowedFrom(index), share*tableBytes)
			}
			if wasGarbage {
				previousWeight += int64(sample.Weight)
			}
			if isGarbage {
				weight += int64(sample.Weight)
			}
		}
		previousFraction, fraction := float64(previousWeight)/float64(live.file.SpaceWeight), float64(weight)/float64(live.file.SpaceWeight)
		if previousFraction < minTableGarbageFraction && fraction >= minTableGarbageFraction && fraction*tableBytes > float64(minBytes) {
			return true
		}
	}
	// Another replica may have flushed the rows that are in this one's buffers.
	for _, buffer := range view.buffers {
		deletes.addSource(buffer.getCounts())
		buffer.sampleEntries(bufferSampleCount, func(entry *table.Entry, weight float64) bool {
			sample := table.Sample{Key: entry.Key, Origin: entry.GetOrigin(), Timestamp: entry.Timestamp}
			if view.span.ContainsKey(entry.Key) {
				addSample(&sample, hlc.MaxTimestamp, weight*float64(len(entry.Key)+len(entry.Value)))
			}
			return true
		})
	}
	freedBytes += max(shadowedBytes, deletes.getFraction()*totalBytes)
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

// selectReclamation returns a rewrite of the table that frees the largest part of its file. Without one, it returns an
// erasure if point deletes and the rows that they shadow take enough of the tree.
func (current *version) selectReclamation(options PlanOptions) *Compaction {
	bestFraction := options.MinReclaimedFraction
	if bestFraction == 0 {
		return nil
	}
	var best *Compaction
	var totalShadowedBytes int64
	oldTables := current.listOldTables()
	for index, live := range oldTables {
		shadowedBytes, single := current.estimateShadowedPutBytes(live), oldTables[index:index+1]
		outputBytes, fraction := sumLiveBytes(single)-shadowedBytes, live.getReclaimedFraction(shadowedBytes, options)
		if fraction >= bestFraction && current.mayOutputFit(single, outputBytes, options) {
			best, bestFraction = &Compaction{kind: rewritesTable, inputs: single, ReclamationBytes: outputBytes}, fraction
		}
		totalShadowedBytes += current.estimateShadowedBytes(live)
	}
	liveBytes := sumLiveBytes(oldTables)
	if best == nil && float64(totalShadowedBytes) > bestFraction*float64(liveBytes) && current.mayRewritesFit(oldTables, options) {
		return &Compaction{kind: erasesGarbage, inputs: oldTables, ReclamationBytes: liveBytes - totalShadowedBytes}
	}
	return best
}

// mayRewritesFit reports whether the output of each of tables fits, without what an erasure drops.
func (current *version) mayRewritesFit(tables []liveTable, options PlanOptions) bool {
	for index, live := range tables {
		if single := tables[index : index+1]; !current.mayOutputFit(single, sumLiveBytes(single)-current.estimateShadowedBytes(live), options) {
			return false
		}
	}
	return true
}

// getReclaimedFraction returns the part of the file that a rewrite frees, if it drops shadowedBytes beyond garbageBytes.
func (live liveTable) getReclaimedFraction(shadowedBytes int64, options PlanOptions) float64 {
	reclaimedBytes := live.garbageBytes + shadowedBytes
	if !options.IsDiskFull { // The next erasure merges a fragmented table anyway.
		reclaimedBytes -= live.getFragmentedBytes()
	}
	return float64(reclaimedBytes) / float64(live.file.FileBytes)
}

// reclamationKey identifies the inputs of a plan for one version.
type reclamationKey struct {
	firstFile  *tableFile
	tableCount int
}

func makeReclamationKey(inputs []liveTable) reclamationKey {
	return reclamationKey{inputs[0].file, len(inputs)}
}

// mayOutputFit reports whether both estimatedBytes and the output of the last failed merge of inputs are within
// options.MaxReclamationBytes. The estimate can be far too low for tables of earlier formats.
func (current *version) mayOutputFit(inputs []liveTable, estimatedBytes int64, options PlanOptions) bool {
	if failedBytes, hasFailed := current.failedOutputBytes.Load(makeReclamationKey(inputs)); hasFailed {
		estimatedBytes = max(estimatedBytes, failedBytes.(int64))
	}
	return estimatedBytes <= options.MaxReclamationBytes
}
