package replica

import (
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/lsm"
)

// maxFetchRoundCount bounds how often a read waits for the disk without a thread. Each round repeats the read's search.
const maxFetchRoundCount = 5

// tryAddFetches follows an attempt that would have blocked. If it returns true, read is ready again once batch has fetched what it lacked.
func (read *read) tryAddFetches(batch *lsm.FetchBatch) bool {
	if !read.fetches.HasUnstarted() || read.fetchRoundCount == maxFetchRoundCount {
		return false
	}
	host := read.replica.host
	read.fetchRoundCount++
	host.fetchingReadCount.Add(1)
	batch.AddFetches(&read.fetches, func() {
		host.fetchingReadCount.Add(-1)
		host.runningReadCount.Add(-1)
		host.readCount++
		host.stats.FetchRounds++
		host.addReadyRead(read)
	})
	return true
}

// startFetches is called on the loop.
func (host *Host) startFetches(batch lsm.FetchBatch) {
	task := func() { batch.StartReads(host.Loop.Post) }
	if runner, isRunner := host.Loop.(env.BriefTaskRunner); !isRunner || !runner.TryRunBriefTask(task) {
		host.Executor.Submit(env.TaskRead, task)
	}
}
