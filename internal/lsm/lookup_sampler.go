package lsm

import "github.com/wilvane/tidemark/internal/table"

// lookupSampler chooses the entries that an estimate looks up, to learn whether they are current rows.
type lookupSampler struct {
	phase table.SamplePhase
	// candidateCount is the number of entries of the current table or write buffer that may be rows.
	candidateCount, exactCount int
}

// beginSource starts a table or write buffer. Its first exactCount entries are all chosen. After each further such number,
// the sampling interval grows by one.
func (sampler *lookupSampler) beginSource(exactCount int) {
	sampler.candidateCount, sampler.exactCount = 0, exactCount
}

// chooseEntry returns the number of entries that the next one represents, at most maxInterval, or zero to skip it.
// A large entry is chosen more often, because a few of them can be most of the bytes.
func (sampler *lookupSampler) chooseEntry(entryBytes, maxInterval int) int {
	const typicalEntryBytes = 1 << 10
	interval := min(1+sampler.candidateCount/sampler.exactCount/(1+entryBytes/typicalEntryBytes), maxInterval)
	if sampler.candidateCount++; sampler.phase.ChooseIndex(interval) != 0 {
		return 0
	}
	return interval
}
