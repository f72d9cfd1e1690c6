package lsm

// minUncachedOutputBytes is the size below which every compaction's output stays in the page cache.
const minUncachedOutputBytes = 8 << 20

// areMostlyUncached reports whether the output of a merge of tables should leave the kernel's page cache.
func areMostlyUncached(tables []liveTable) bool {
	var totalBytes, uncachedBytes int64
	for _, live := range tables {
		if totalBytes += live.file.FileBytes; live.file.FileBytes >= minUncachedOutputBytes/2 {
			uncachedBytes += live.file.EstimateUncachedBytes()
		}
	}
	return totalBytes >= minUncachedOutputBytes && uncachedBytes > totalBytes/2
}

// warmOutput caches what readers use of inputs. Most gets that reach a tree's oldest table find their key, and need no filter.
func (compaction *Compaction) warmOutput(output *tableFile, inputs []liveTable, isOldest bool) (err error) {
	for index := 0; index < len(inputs) && err == nil; index++ {
		if err = output.WarmBlocks(inputs[index].file.Table, compaction.isCancelled); err == nil && !isOldest {
			err = output.WarmFilters(inputs[index].file.Table)
		}
	}
	return err
}
