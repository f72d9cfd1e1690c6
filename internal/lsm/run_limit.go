package lsm

import "cmp"

// A cold scan takes one disk request per table. A tree whose scans wait for the disk is therefore held to
// defaultMaxRunCount tables, which about doubles its writes. Followers and cached trees do not pay that.
// See journal/cold-reads.md.
const (
	defaultMaxRunCount = 4
	// mergedBytesPerWait is how much a merge may rewrite for each disk request that it would have saved.
	mergedBytesPerWait = 128 << 10
)

// selectExcessRuns returns the newest tables, if merging them is worth the disk requests that scans have spent on them.
func (current *version) selectExcessRuns(options PlanOptions) []liveTable {
	maxRunCount := cmp.Or(options.MaxRunCount, defaultMaxRunCount)
	if len(current.tables) <= maxRunCount || options.IsDiskFull {
		return nil
	}
	// A table joins the merge once keeping it apart has cost more, in rewrites of the newer ones, than the merge.
	for index, oldest := range current.tables[:maxRunCount] {
		var mergedBytes, waitCount, highestWaitCount int64
		for _, live := range current.tables[index:] {
			count := live.file.GetDiskWaitCount()
			mergedBytes, waitCount, highestWaitCount = mergedBytes+live.spanBytes, waitCount+count, max(highestWaitCount, count)
		}
		isWorthMerging := (waitCount-highestWaitCount)*mergedBytesPerWait > mergedBytes
		if isWorthMerging && oldest.newerRewrittenBytes >= int64(maxRunCount-1-index)*mergedBytes {
			return current.tables[index:]
		}
	}
	return nil
}
