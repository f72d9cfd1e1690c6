package lsm

import "cmp"

// A cold scan takes one disk request per run. A tree whose scans wait for the disk is therefore held to
// defaultMaxRunCount runs, which about doubles its writes. Followers and cached trees do not pay that.
// See journal/cold-reads.md.
const (
	defaultMaxRunCount = 4
	// mergedBytesPerWait is how much a merge may rewrite for each disk request that it would have saved.
	mergedBytesPerWait = 128 << 10
)

// selectExcessRuns returns the newest of runs, if merging them is worth the disk requests that scans have spent on them.
func selectExcessRuns(runs [][]liveTable, options PlanOptions) [][]liveTable {
	maxRunCount := cmp.Or(options.MaxRunCount, defaultMaxRunCount)
	if len(runs) <= maxRunCount || options.IsDiskFull {
		return nil
	}
	// A run joins the merge once keeping it apart has cost more, in rewrites of the newer ones, than the merge.
	for index, oldest := range runs[:maxRunCount] {
		var mergedBytes, waitCount, highestWaitCount int64
		for _, run := range runs[index:] {
			count := sumDiskWaits(run)
			mergedBytes, waitCount, highestWaitCount = mergedBytes+sumSpanBytes(run), waitCount+count, max(highestWaitCount, count)
		}
		isWorthMerging := (waitCount-highestWaitCount)*mergedBytesPerWait > mergedBytes
		if isWorthMerging && oldest[len(oldest)-1].newerRewrittenBytes >= int64(maxRunCount-1-index)*mergedBytes {
			return runs[index:]
		}
	}
	return nil
}

func sumDiskWaits(tables []liveTable) (count int64) {
	for index := range tables {
		count += tables[index].file.GetDiskWaitCount()
	}
	return count
}
