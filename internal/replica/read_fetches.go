package replica

import "github.com/wilvane/tidemark/internal/env"

// maxFetchRoundCount bounds how often a read waits for the disk without a thread. Each round repeats the read's search.
const maxFetchRoundCount = 5

// tryAddFetches follows an attempt that would have blocked. If it returns true, read is ready again once the disk has delivered what it lacked.
func (read *read) tryAddFetches() bool {
	if !read.fetches.HasUnstarted() || read.fetchRoundCount == maxFetchRoundCount {
		return false
	}
	host := read.replica.host
	read.fetchRoundCount++
	host.fetchingReadCount.Add(1)
	host.fetchQueue.AddFetches(&read.fetches, func() {
		host.fetchingReadCount.Add(-1)
		host.runningReadCount.Add(-1)
		host.readCount++
		host.stats.FetchRounds++
		host.addReadyRead(read)
	})
	return true
}

// GetFetchUtilization returns the share of the read workers that would wait for the disk, if direct reads took one each.
func (host *Host) GetFetchUtilization() float64 {
	const workerCount = 16
	return min(float64(host.fetchingReadCount.Load())/workerCount, 1)
}

// startFetches is called on the loop.
func (host *Host) startFetches() {
	if !host.fetchQueue.CanStart() {
		return
	}
	task := func() { host.fetchQueue.StartReads(host.Loop.Post) }
	if runner, isRunner := host.Loop.(env.BriefTaskRunner); !isRunner || !runner.TryRunBriefTask(task) {
		host.Executor.Submit(env.TaskRead, task)
	}
}
