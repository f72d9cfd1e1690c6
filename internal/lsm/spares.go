package lsm

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// An obsolete table stays for a while as a spare, which a new table overwrites. That saves the
// disk discarding and allocating its blocks, and the kernel its pages. Until the new table is
// complete, the spare's watermark counts. See journal/table-writes-and-log-syncs.md.
const (
	maxSpareCount = 64
	// maxSpareAge is in calls of LimitSpares.
	maxSpareAge = 200
)

// spareFile holds one reference to its file.
type spareFile struct {
	file      *tableFile
	byteCount int64
	age       int
}

// spareSet is guarded by fileSet.mutex.
type spareSet struct {
	// files are oldest first.
	files        []spareFile
	maxBytes     int64
	eraseThrough hlc.Timestamp
}

// LimitSpares lets the engine keep up to maxBytes of obsolete tables for reuse, unless their
// watermark is below eraseThrough. It keeps none before the first call. Call it before each Reclaim.
func (engine *Engine) LimitSpares(maxBytes int64, eraseThrough hlc.Timestamp) {
	set := &engine.files
	set.mutex.Lock()
	defer set.mutex.Unlock()
	previous := set.spares.files
	set.spares = spareSet{maxBytes: maxBytes, eraseThrough: eraseThrough}
	for _, spare := range previous {
		if spare.age++; spare.age >= maxSpareAge || !set.spares.addFile(spare) {
			set.releaseFileLocked(spare.file)
		}
	}
}

func (spares *spareSet) addFile(added spareFile) (isAdded bool) {
	totalBytes := added.byteCount
	for _, spare := range spares.files {
		totalBytes += spare.byteCount
	}
	if isAdded = totalBytes <= spares.maxBytes && len(spares.files) < maxSpareCount && added.file.erasedThrough >= spares.eraseThrough; isAdded {
		spares.files = append(spares.files, added)
	}
	return isAdded
}

// keepSpare makes a spare of an obsolete, complete table, if the limits permit.
func (set *fileSet) keepSpare(file *tableFile) (isKept bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	isSingleTable := file.Table != nil && !file.IsRevision() && !set.untrimmed[file.number]
	if isSingleTable && !file.wasObsolete && set.spares.addFile(spareFile{file: file, byteCount: file.FileBytes}) {
		file.referenceCount, isKept = 1, true
	}
	file.wasObsolete = true
	return isKept
}

// takeSpare passes the reference of the largest spare that a table of about expectedBytes would
// mostly overwrite. It returns nil if there is none.
func (set *fileSet) takeSpare(expectedBytes int64) *tableFile {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	spares, bestIndex := set.spares.files, -1
	for index, spare := range spares {
		if spare.byteCount <= 2*expectedBytes && (bestIndex < 0 || spare.byteCount > spares[bestIndex].byteCount) {
			bestIndex = index
		}
	}
	if bestIndex < 0 {
		return nil
	}
	best := spares[bestIndex].file
	set.spares.files = slices.Delete(spares, bestIndex, bestIndex+1)
	return best
}
