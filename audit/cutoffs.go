package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os/exec"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// cutoffTimeout is the time from a request's arrival within which its default cutoff is fixed.
const cutoffTimeout = 250 * time.Millisecond

// cutoffRecord is a default cutoff that was requested at startTime, and had to be fixed by deadline.
type cutoffRecord struct {
	span                span
	cutoff              uint64
	startTime, deadline time.Duration
}

// recordCutoff requests a default cutoff, and waits long enough to get one that was fixed late.
// A second request in the same batch is answered at once, which bounds the time of their arrival.
func (run *auditRun) recordCutoff(target *node) {
	tenant := rand.IntN(tenantCount)
	requested := cutoffRecord{span: span{makeKey(tenant, 0), makeKey(tenant+rand.IntN(3), keysPerTenant)}, startTime: run.record.getTime()}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	stream, err := pb.NewKeyValueClient(target.connection).Stream(ctx)
	if err != nil {
		return
	}
	_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{ // Recv returns the stream's error.
		{Tag: 1, GetTimestamp: &pb.GetTimestampRequest{Spans: convertSpans(requested.span)}},
		{Tag: 2, GetRoute: &pb.GetRouteRequest{Key: []byte(requested.span.start)}},
	}})
	for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
		if requested.deadline == 0 {
			requested.deadline = run.record.getTime() + cutoffTimeout
		}
		for _, response := range batch.Responses {
			switch {
			case response.Tag != 1:
				continue
			case response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT:
				run.countEvents(cutoffTimeoutEvent, 1)
			case response.Error == nil:
				requested.cutoff, requested.deadline = response.GetTimestamp.Timestamp, min(requested.deadline, run.record.getTime())
				run.record.addCutoff(requested)
			}
			return
		}
	}
}

// pauseLeaderDuringCutoffs stops the busiest leader for times around the limit, while it coordinates cutoffs.
// The command line purges meanwhile, and its client asks that node first.
func (run *auditRun) pauseLeaderDuringCutoffs(nodes []*node) {
	var calls sync.WaitGroup
	for range 8 {
		leader := findBusiestLeader(nodes)
		for range 8 {
			calls.Go(func() {
				time.Sleep(rand.N(20 * time.Millisecond))
				run.recordCutoff(leader)
			})
		}
		for range 3 {
			calls.Go(run.recordPurgeCommand)
		}
		time.Sleep(rand.N(40 * time.Millisecond))
		pauseNodesFor(rand.N(2*cutoffTimeout), leader)
		time.Sleep(300 * time.Millisecond)
	}
	calls.Wait()
}

// recordPurgeCommand runs delete-range with a default cutoff, which it must either fix in time or give up.
func (run *auditRun) recordPurgeCommand() {
	const cutoffTimeoutExitCode = 8
	bounds := drawSpan(rand.IntN(tenantCount), rand.IntN(keysPerTenant))
	write := &writeRecord{id: run.lastWriteID.Add(1), rangeDeletes: []span{bounds}, hasDefaultCutoff: true, startTime: run.record.getTime()}
	var result struct {
		Commit  uint64 `json:"commit_timestamp,string"`
		Cutoff  uint64 `json:"cutoff,string"`
		PurgeID string `json:"purge_id"`
	}
	err := run.runCommandWithTimeout(callTimeout, &result, "delete-range", "--start", bounds.start, "--end", bounds.end, "--yes")
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() == cutoffTimeoutExitCode {
		run.countEvents("purge commands beside a paused leader: cutoff timeouts", 1)
		return
	}
	if run.checkPromise(promiseRecovery, err == nil, "%v", err); err == nil {
		write.writeResult = writeResult{outcome: outcomeAcknowledged, commit: result.Commit, cutoff: result.Cutoff, purgeID: result.PurgeID}
		write.endTime = run.record.getTime()
		run.record.addWrite(write)
		run.countEvents("purge commands beside a paused leader: committed", 1)
	}
}

func (checker checker) checkCutoffTime(requested cutoffRecord) {
	var previous uint64
	following := ^previous
	for _, key := range checker.listKeys(requested.span) {
		history := checker.histories[key]
		previous = max(previous, history.getAcknowledgedBefore(requested.startTime))
		following = min(following, history.getLowestCommitSentAfter(requested.deadline))
	}
	checker.checkPromise(promiseCutoffTime, previous <= requested.cutoff && requested.cutoff < following,
		"cutoff %+v: expected at least %d, which was acknowledged earlier, and less than %d, which was sent after the deadline",
		requested, previous, following)
}
