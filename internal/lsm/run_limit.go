package lsm

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// A scan searches each run, and a cold one takes a disk request for each run that has its keys. Runs are merged once scans have
// spent more on them than the merge costs, so followers never pay for that. See journal/time-windows.md.
const (
	// A tree with up to defaultMaxRunCount runs is not merged for its scans.
	defaultMaxRunCount = 4
	// These are how much a merge may rewrite for each disk request, and for each search of a run, that it would have saved.
	mergedBytesPerRequest, mergedBytesPerSearch = 24 << 10, 64
	// A run joins only newer ones with 1/maxRunSizeRatio of its size: the next flush may undo what scans gain.
	maxRunSizeRatio = 3
)

// readCosts counts what scans have spent on a table besides newer runs.
type readCosts struct {
	// searchCount has the scans that also searched a newer run. requestCount has those that waited for the disk, and read
	// both this file and that of a newer run.
	searchCount, requestCount atomic.Int64
}

// recordReadCosts takes the runs of a scan that has ended, the oldest first.
func recordReadCosts(runs []runCursor) {
	isCold, hasNewerSearch, hasNewerRead := false, false, false
	for index := range runs {
		if runs[index].file != nil {
			_, hasWaited := runs[index].cursor.DescribeReads()
			isCold = isCold || hasWaited
		}
	}
	for index := len(runs) - 1; index >= 0; index-- {
		if runs[index].file == nil {
			continue
		}
		costs := &runs[index].file.readCosts
		if hasNewerSearch {
			costs.searchCount.Add(1)
		}
		if hasReadFile, _ := runs[index].cursor.DescribeReads(); isCold && hasReadFile {
			if hasNewerRead {
				costs.requestCount.Add(1)
			}
			hasNewerRead = true
		}
		hasNewerSearch = true
	}
}

// sumSavedBytes returns what a merge of tables with all newer runs may rewrite for the scans so far.
func sumSavedBytes(tables []liveTable) (byteCount int64) {
	for index := range tables {
		costs := &tables[index].file.readCosts
		byteCount += costs.requestCount.Load()*mergedBytesPerRequest + costs.searchCount.Load()*mergedBytesPerSearch
	}
	return byteCount
}

// selectExcessRuns returns the newest of runs, if merging them is worth what scans have spent on them.
func selectExcessRuns(runs [][]liveTable, options PlanOptions) (selected [][]liveTable) {
	if len(runs) <= cmp.Or(options.MaxRunCount, defaultMaxRunCount) || options.IsDiskFull {
		return nil
	}
	var newerBytes, newerSavedBytes int64
	for index, run := range slices.Backward(runs) {
		runBytes, savedBytes := sumSpanBytes(run), sumSavedBytes(run)
		if newerBytes > 0 && savedBytes > runBytes && savedBytes+newerSavedBytes > runBytes+newerBytes && runBytes <= maxRunSizeRatio*newerBytes {
			selected = runs[index:]
		}
		newerBytes, newerSavedBytes = newerBytes+runBytes, newerSavedBytes+savedBytes
	}
	return selected
}
