package raftlog

// SealSegment is Rotate, but seals the active segment whatever it holds.
func (log *Log) SealSegment() {
	log.eraseThrough = log.getActiveSegment().header.Number
	log.startSegment(log.eraseThrough+1, nil)
	log.requestWrite()
	log.retireSegments()
}

// GetRestartBytes returns the size of the last segments of earlier runs that were sealed before they were full, as each start does.
// It counts only those that follow both another such segment and the segment of GetPinningGroups.
func (log *Log) GetRestartBytes() (byteCount int64) {
	oldest := log.findOldestPinnedIndex()
	for index := len(log.segments) - 1; oldest >= 0 && index > oldest; index-- {
		segment := log.segments[index]
		if segment.header.Lineage == log.lineage {
			continue
		}
		if max(segment.length, log.segments[index-1].length) >= log.options.SegmentBytes {
			break
		}
		byteCount += segment.length
	}
	return byteCount
}
