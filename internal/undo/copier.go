package undo

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/undo/undopb"
)

const (
	// historyWorkerCount is the number of shards whose rows are copied at once. A repository's reader needs too much memory for several.
	historyWorkerCount = 8
	chunkRowCount      = 4096
	chunkBytes         = 512 << 10
	checkpointInterval = time.Second
)

// shardPart has the keys of a copy in one shard.
type shardPart struct {
	spans []keyspan.Span
	// shardID is zero if the node has no route.
	shardID uint64
	// counts is Undo.result_counts for the keys that are done.
	counts []uint64
	isDone bool
}

// copier loads the rows of a job from its cursor on. Only its runner's task writes the job's row.
type copier struct {
	runner *runner
	job    *storedJob
	// parts are those of the current purge that the cursor has not passed.
	parts []*shardPart
	// fence is the job's fence timestamp as of its last write. A worker that needs a later one sets needsFence, and waits.
	fence      uint64
	needsFence bool
	// err is the first failure, which stops all workers.
	err error
	// changed follows each change of the fields above, and the end of each part.
	changed coroutine.Condition
	// checkpointTime is the monotonic time from which progress is stored again.
	checkpointTime time.Duration
}

func newCopier(runner *runner, job *storedJob) *copier {
	job.Cursor = cmp.Or(job.Cursor, new(undopb.Cursor))
	return &copier{runner: runner, job: job, fence: job.FenceTimestamp, checkpointTime: runner.Loop.GetMonotonicTime() + checkpointInterval}
}

func (copier *copier) copyRows() error {
	runner, job := copier.runner, copier.job
	if source := job.Request.Repository; source != nil {
		return copier.copySpans([]keyspan.Span{source.Span.GetKeySpan()}, 1, copier.copyRepositoryPart)
	}
	purges, err := runner.readPurges(job.Undo.PurgeIds)
	for err == nil && int(job.Cursor.PurgeIndex) < len(purges) {
		purge := purges[job.Cursor.PurgeIndex]
		load := &pb.LoadRequest{AsOf: uint64(getAsOf(purge)), UndonePurgeIds: listExemptIDs(purge, purges, job.Undo.OtherUndoneIds)}
		err = copier.copySpans(listSpans(purge), historyWorkerCount, func(worker task, part *shardPart) error {
			return copier.copyHistoryPart(worker, part, purge, load)
		})
		if err != nil {
			return fmt.Errorf("load the rows of purge %s: %w", purge.Id, err)
		}
		job.Cursor = &undopb.Cursor{PurgeIndex: job.Cursor.PurgeIndex + 1}
	}
	return err
}

// splitAtShards takes disjoint spans in key order.
func (service *Service) splitAtShards(spans []keyspan.Span) (parts []*shardPart) {
	for _, span := range spans {
		for segment := range service.Routes.IterateSegments(span) {
			shardID := uint64(segment.Route.GetShard().GetShardID())
			if len(parts) == 0 || parts[len(parts)-1].shardID != shardID {
				parts = append(parts, &shardPart{shardID: shardID, counts: make([]uint64, pb.LoadResult_LOAD_RESULT_SEALED+1)})
			}
			last := parts[len(parts)-1]
			last.spans = append(last.spans, span.Intersect(segment.Span))
		}
	}
	return parts
}

// skipCopiedKeys removes the keys before the cursor from spans. If its shard has merged, they are copied again.
func (copier *copier) skipCopiedKeys(spans []keyspan.Span) (remaining []keyspan.Span) {
	var unread keyspan.Span
	if runner, cursor := copier.runner, copier.job.Cursor; cursor.ClusterId == uint64(runner.ClusterID) && cursor.ShardId != 0 {
		unread.Start = runner.Directory.GetRoute(identity.ShardID(cursor.ShardId)).GetShard().GetStart()
	}
	for _, span := range spans {
		if span.Overlaps(unread) {
			remaining = append(remaining, span.Intersect(unread))
		}
	}
	return remaining
}

// copySpans passes each shard's part of spans to copyPart, on up to workerCount tasks. Meanwhile it stores the progress.
func (copier *copier) copySpans(spans []keyspan.Span, workerCount int, copyPart func(task, *shardPart) error) error {
	runner := copier.runner
	queue := runner.splitAtShards(copier.skipCopiedKeys(spans))
	copier.parts = queue
	activeCount := min(workerCount, len(queue))
	for range activeCount {
		runner.startTask(func(worker task) {
			for len(queue) > 0 && copier.err == nil {
				part := queue[0]
				queue = queue[1:]
				err := copyPart(worker, part)
				part.isDone = err == nil
				copier.recordError(err)
			}
			activeCount--
		})
	}
	for activeCount > 0 || copier.isWriteDue() {
		if copier.isWriteDue() {
			copier.recordError(copier.storeProgress(spans))
		} else {
			copier.changed.Wait(runner.Coroutine)
		}
	}
	if copier.err == nil {
		copier.addDoneParts(0)
	}
	return copier.err
}

func (copier *copier) recordError(err error) {
	copier.err = cmp.Or(copier.err, err)
	copier.changed.Broadcast()
}

func (copier *copier) isWriteDue() bool {
	return copier.err == nil && (copier.needsFence ||
		len(copier.parts) > 0 && copier.parts[0].isDone && copier.runner.Loop.GetMonotonicTime() >= copier.checkpointTime)
}

// addDoneParts moves the counts of the leading parts that are done to the job, and leaves at least keptCount parts.
func (copier *copier) addDoneParts(keptCount int) {
	for undo := copier.job.Undo; len(copier.parts) > keptCount && copier.parts[0].isDone; copier.parts = copier.parts[1:] {
		undo.ResultCounts = addCounts(undo.ResultCounts, copier.parts[0].counts)
	}
}

// storeProgress also raises the fence if a worker needs that. The write fails for a deposed leader, whose loads then keep
// their old fence. They cannot store a row that its successor has reported as left out.
func (copier *copier) storeProgress(spans []keyspan.Span) error {
	runner, job := copier.runner, copier.job
	if copier.needsFence {
		copier.needsFence = false
		cutoff, err := coroutine.AwaitResult(runner.Coroutine, func(done func(*pb.Fence, *pb.Error)) {
			runner.Purges.Seals.IssueSealFence([]*pb.Span{pb.NewSpan(getHull(spans))}, done)
		})
		if err != nil {
			return err
		}
		job.FenceTimestamp = max(job.FenceTimestamp+1, cutoff.Token)
	}
	if copier.addDoneParts(1); copier.parts[0].shardID != 0 {
		job.Cursor.ClusterId, job.Cursor.ShardId = uint64(runner.ClusterID), copier.parts[0].shardID
	}
	err := runner.writeJob(job, nil)
	copier.checkpointTime = runner.Loop.GetMonotonicTime() + checkpointInterval
	if err == nil {
		copier.fence = job.FenceTimestamp
	}
	return err
}

// waitForLaterFence returns once the fence is above stale, or the copy has failed.
func (copier *copier) waitForLaterFence(worker task, stale uint64) {
	if copier.fence <= stale {
		copier.needsFence = true
		copier.changed.Broadcast()
	}
	for copier.fence <= stale && copier.err == nil {
		copier.changed.Wait(worker.Coroutine)
	}
}

// retry repeats attempt until it succeeds, the copy has failed, or the runner has lost the job. A failure thus costs no progress.
func (copier *copier) retry(worker task, attempt func() error) error {
	for delay := time.Duration(0); copier.err == nil; worker.Sleep(delay) {
		if !copier.runner.isResponsible() {
			return errJobChanged
		}
		err := attempt()
		if err == nil {
			return nil
		}
		if failure, _ := errors.AsType[*pb.Error](err); failure.GetIsRateLimited() { // That only paces the job.
			copier.runner.recordFailure(nil)
		} else {
			copier.runner.recordFailure(err)
		}
		delay = getRetryDelay(delay, err)
	}
	return copier.err
}

func (copier *copier) recordProgress(part *shardPart, counts []uint64) {
	part.counts, copier.runner.failure = addCounts(part.counts, counts), nil
}

// sumCounts adds the parts that the cursor has not passed to the job's counts.
func (copier *copier) sumCounts() []uint64 {
	totals := slices.Clone(copier.job.Undo.ResultCounts)
	for _, part := range copier.parts {
		totals = addCounts(totals, part.counts)
	}
	return totals
}

func addCounts(totals, counts []uint64) []uint64 {
	totals = append(totals, make([]uint64, max(len(counts)-len(totals), 0))...)
	for result, count := range counts {
		totals[result] += count
	}
	return totals
}

func (copier *copier) copyHistoryPart(worker task, part *shardPart, purge *pb.Purge, load *pb.LoadRequest) error {
	var rows []*pb.Row
	byteCount := 0
	for index, span := range part.spans {
		for remaining := pb.NewSpan(span); remaining != nil; {
			page, err := copier.readPage(worker, &pb.ScanRequest{Span: remaining, ReadTimestamp: load.AsOf, Limit: chunkRowCount})
			if err != nil {
				return err
			}
			rows = append(rows, slices.DeleteFunc(page.Rows, func(row *pb.Row) bool { return !purge.HasRemoved(row.Key, row.Timestamp) })...)
			remaining, byteCount = page.RemainingSpan, byteCount+page.SizeVT()
			// Only the last pages of short spans share a chunk.
			if remaining != nil || len(rows) >= chunkRowCount || byteCount >= chunkBytes || index == len(part.spans)-1 {
				if err := copier.loadRows(worker, part, load, rows); err != nil {
					return err
				}
				rows, byteCount = nil, 0
			}
		}
	}
	return nil
}

func (copier *copier) readPage(worker task, scan *pb.ScanRequest) (*pb.ScanResponse, error) {
	page := new(pb.ScanResponse)
	return page, copier.retry(worker, func() error {
		response, err := coroutine.AwaitResult(worker.Coroutine, func(done func(*pb.ScanPage, *pb.Error)) {
			worker.Serve(&pb.Request{Scan: proto.CloneOf(scan), Principal: copier.job.Undo.Principal}, func(response *pb.Response) {
				done(response.Scan, response.Error)
			})
		})
		if err != nil {
			return err
		}
		page.Rows, page.RemainingSpan = nil, response.RemainingSpan
		return page.UnmarshalVT(response.EncodedRows)
	})
}

// loadRows takes sorted rows, and repeats those whose fence was stale.
func (copier *copier) loadRows(worker task, part *shardPart, load *pb.LoadRequest, rows []*pb.Row) error {
	for len(rows) > 0 {
		chunk, fence := load.CopyWithRows(rows), copier.fence
		chunk.FenceTimestamp = max(fence, load.AsOf)
		if failure := chunk.Validate(); failure != nil {
			return failure
		}
		var response *pb.LoadResponse
		err := copier.retry(worker, func() (err error) {
			response, err = coroutine.AwaitResult(worker.Coroutine, func(done func(*pb.LoadResponse, *pb.Error)) {
				worker.Coordinator.LoadRows(chunk, copier.job.Undo.Principal, done)
			})
			return err
		})
		if err != nil {
			return err
		}
		counts := make([]uint64, len(part.counts))
		rows = nil
		for index, result := range response.Results {
			if result == pb.LoadResult_LOAD_RESULT_STALE_FENCE {
				rows = append(rows, chunk.Rows[index])
			} else {
				counts[result]++
			}
		}
		if copier.recordProgress(part, counts); len(rows) > 0 {
			copier.waitForLaterFence(worker, fence)
		}
	}
	return nil
}

func (copier *copier) copyRepositoryPart(worker task, part *shardPart) error {
	job, span := copier.job, getHull(part.spans)
	source := proto.CloneOf(job.Request.Repository)
	source.Span, source.UndonePurges = pb.NewSpan(span), job.Undo.PurgeIds
	for resumeKey := span.Start; ; {
		// A page ends at the first row whose fence is stale, as it does at its size limit.
		copier.waitForLaterFence(worker, copier.fence)
		request := &pb.RestoreSpanRequest{Source: source, AllowLostDeletes: job.Request.AllowLostDeletes, ResumeKey: resumeKey, FenceTimestamp: copier.fence}
		var page *pb.RestoreSpanResponse
		err := copier.retry(worker, func() (err error) {
			page, err = coroutine.AwaitResult(worker.Coroutine, func(done func(*pb.RestoreSpanResponse, *pb.Error)) {
				worker.Backups.LoadSpanPage(job.Undo.Principal, proto.CloneOf(request), done)
			})
			return err
		})
		if err != nil {
			return err
		}
		if copier.recordProgress(part, page.ResultCounts); len(page.ResumeKey) == 0 {
			return nil
		}
		resumeKey = page.ResumeKey
	}
}
