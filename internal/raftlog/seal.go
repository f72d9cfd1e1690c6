package raftlog

// SealSegment is Rotate, but seals the active segment whatever it holds.
func (log *Log) SealSegment() {
	log.eraseThrough = log.getActiveSegment().header.Number
	log.startSegment(log.eraseThrough+1, nil)
	log.requestWrite()
	log.retireSegments()
}
