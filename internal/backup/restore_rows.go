package backup

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	// minNodeShardCount is the number of shards that each node should lead, if the base has enough runs.
	minNodeShardCount = 4
	// maxShardRunCount gives a shard 8 GiB of rows, which take about half of that in tables. Its bounds stay, as those of any pre-split.
	maxShardRunCount = 32
)

// runWithProgress is runRequests, but periodically and finally stores the result of addProgress.
func (step *restoreStep) runWithProgress(work *dispatcher, requests []*backuppb.WorkRequest, addProgress func(*backuppb.RestoreRecord)) error {
	storeProgress := func() error {
		if step.record.Restore.State == restoreComplete { // The record describes the first run.
			return nil
		}
		step.reportTime = step.Loop.GetMonotonicTime() + step.Tuning.LedgerInterval/2
		return step.updateRecord(func(record *backuppb.RestoreRecord) {
			addProgress(record)
			record.Restore.Error = convertError(work.findStall()).GetMessage()
		})
	}
	err := step.runRequests(work, requests, func() error {
		if !step.Directory.IsLeader() {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the directory's leader has changed")
		} else if step.Loop.GetMonotonicTime() < step.reportTime {
			return nil
		}
		return storeProgress()
	})
	if err != nil {
		return err
	}
	return storeProgress()
}

// listPartRequests returns a request for each piece of parts that is in spans and has the same holds.
func (step *restoreStep) listPartRequests(parts []*backuppb.RestorePart, spans []keyspan.Span) (requests []*backuppb.WorkRequest) {
	held := step.mapRestoredHolds()
	for _, part := range parts {
		for _, span := range findOverlapping(spans, getOwnSpan, getPartSpan(part)) {
			for _, region := range divideByHolds(span.Intersect(getPartSpan(part)), held) {
				request := step.newWorkRequest()
				request.RestoreRows = narrowPart(part, region.Span)
				if region.Timestamp != hlc.MaxTimestamp {
					request.HoldTimestamp = uint64(region.Timestamp)
				}
				requests = append(requests, request)
			}
		}
	}
	return requests
}

func narrowPart(part *backuppb.RestorePart, span keyspan.Span) *backuppb.RestorePart {
	return &backuppb.RestorePart{
		Span: pb.NewSpan(span), Timestamp: part.Timestamp, Base: part.Base, Changes: part.Changes, Rollbacks: part.Rollbacks, WriterEnds: part.WriterEnds,
	}
}

// splitAtRows spreads the restore over all nodes. Only a prefix of a visible row's key may become the bound of a shard.
func (step *restoreStep) splitAtRows() error {
	plan, err := step.makePlan()
	if err != nil {
		return err
	}
	fileBytes := uint64(filePageCount * step.Tuning.PageBytes)
	shardBytes := step.record.Restore.BaseRowBytes / uint64(minNodeShardCount*max(len(step.listActiveNodes()), 1))
	shardBytes = min(max(shardBytes/2, fileBytes), maxShardRunCount*runFileCount*fileBytes)
	var firstParts []*backuppb.RestorePart
	for index, byteCount := 1, uint64(0); index < len(plan.Parts); index++ {
		if previous := plan.Parts[index-1].Base; previous != plan.Parts[index].Base {
			byteCount += previous.RowBytes
		}
		if byteCount >= shardBytes {
			firstParts, byteCount = append(firstParts, plan.Parts[index]), 0
		}
	}
	requests := step.listPartRequests(firstParts, step.listTargetSpans())
	for _, request := range requests {
		request.FindFirstKey, request.RestoreRows, request.HoldTimestamp = request.RestoreRows, nil, 0
	}
	var keys [][]byte
	work := step.newDispatcher()
	work.onSuccess = func(_ *backuppb.WorkRequest, response *backuppb.WorkResponse) *backuppb.WorkRequest {
		keys = append(keys, response.FirstKey)
		return nil
	}
	err = step.runWithProgress(work, requests, func(*backuppb.RestoreRecord) {})
	if err != nil {
		return err
	}
	return step.splitShards(keys)
}

// splitShards ignores empty keys.
func (step *restoreStep) splitShards(keys [][]byte) error {
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return len(key) == 0 })
	slices.SortFunc(keys, bytes.Compare)
	for keys = slices.CompactFunc(keys, bytes.Equal); len(keys) > 0; step.sleep(step.getPollInterval()) {
		if failure := step.checkState(step.restore); failure != nil {
			return failure
		}
		response, err := awaitResult(step.task, func(done func(*pb.PreSplitResponse, *pb.Error)) { step.Directory.PreSplit(keys, nil, done) })
		if err != nil || response.RemainingKeyCount+response.MovingShardCount == 0 {
			return err
		}
	}
	return nil
}

// copyRows continues after the spans that an earlier attempt has finished.
func (step *restoreStep) copyRows() error {
	plan, err := step.makePlan()
	if err != nil {
		return err
	}
	finished, work := pb.ConvertSpans(step.record.FinishedSpans), step.newDispatcher()
	rowCount, rowBytes := step.record.Restore.RestoredRowCount, step.record.Restore.RestoredRowBytes
	work.listCandidates, work.mayForward = step.listBuilders, true
	work.onSuccess = func(request *backuppb.WorkRequest, response *backuppb.WorkResponse) *backuppb.WorkRequest {
		run, part := response.Run, request.RestoreRows
		finished, rowCount, rowBytes = append(finished, run.Span.GetKeySpan()), rowCount+run.RowCount, rowBytes+run.RowBytes
		if bytes.Equal(run.Span.End, part.Span.End) {
			return nil
		}
		next := proto.CloneOf(request)
		next.RestoreRows = narrowPart(part, keyspan.Span{Start: run.Span.End, End: part.Span.End})
		return next
	}
	requests := step.listPartRequests(plan.Parts, subtractSpans(step.listTargetSpans(), finished))
	requests = interleaveByShard(requests, 2*maxNodeWorkCount*max(len(step.listActiveNodes()), 1), func(request *backuppb.WorkRequest) uint64 {
		return step.findRoute(request).GetShard().GetId()
	})
	return step.runWithProgress(work, requests, func(record *backuppb.RestoreRecord) {
		finished = keyspan.Merge(finished)
		if progress := (&backuppb.RestoreRecord{FinishedSpans: pb.NewSpans(finished)}); progress.SizeVT() < directory.MaxSettingBytes/2 {
			record.FinishedSpans, record.Restore.RestoredRowCount, record.Restore.RestoredRowBytes = progress.FinishedSpans, rowCount, rowBytes
		}
	})
}

// interleaveByShard reorders requests, which are in key order, so that groupSize adjacent shards take turns. All nodes then have work,
// and each shard gets ascending keys, whose tables no merge rewrites.
func interleaveByShard[Request any](requests []Request, groupSize int, getShardID func(Request) uint64) (interleaved []Request) {
	var shards [][]Request
	for index, request := range requests {
		if index == 0 || getShardID(request) != getShardID(requests[index-1]) {
			shards = append(shards, nil)
		}
		shards[len(shards)-1] = append(shards[len(shards)-1], request)
	}
	for group := range slices.Chunk(shards, groupSize) {
		for len(group) > 0 {
			for index, remaining := range group {
				interleaved, group[index] = append(interleaved, remaining[0]), remaining[1:]
			}
			group = slices.DeleteFunc(group, func(remaining []Request) bool { return len(remaining) == 0 })
		}
	}
	return interleaved
}

// findRoute returns that of the request's last keys. A shard begins at a row, and so after the start of its first request.
func (step *restoreStep) findRoute(request *backuppb.WorkRequest) *pb.Route {
	return step.Routes.FindEdge(getPartSpan(request.RestoreRows), true).Route
}

// listBuilders returns the nodes that can make tables of the request's rows, or else the one from which they need not be forwarded.
func (step *restoreStep) listBuilders(request *backuppb.WorkRequest) []identity.NodeID {
	route := step.findRoute(request)
	if route != nil && request.HoldTimestamp == 0 && version.RestoredTables.IsEnabled(step.Directory.GetClusterVersion()) {
		return placement.GetVoters(route.Shard)
	} else if leader := route.GetLeaderNodeId(); leader != 0 {
		return []identity.NodeID{identity.NodeID(leader)}
	}
	return nil
}
