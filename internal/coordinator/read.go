package coordinator

import (
	"bytes"
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
)

// maxPageTime ends a page that is still visiting shards, or skipping deleted rows.
const maxPageTime = time.Second

// maxExpiredReadCount limits the repetitions of a latest read whose timestamp has left the history.
const maxExpiredReadCount = 2

// findReadTimestamp returns the timestamp of a latest read of span: the highest one among the
// leaders of its shards, each taken after the overlapping prepared writes were resolved.
func (job *job) findReadTimestamp(span keyspan.Span, respond Responder, done func(readTimestamp uint64)) {
	job.collectLeaderReports(spanSet{span}, span, respond, func(readTimestamp uint64, _ []leaderReport) { done(readTimestamp) })
}

// leaderReport is the timestamp of a latest read of one shard's part of a read.
type leaderReport struct {
	span      keyspan.Span
	timestamp uint64
}

// collectLeaderReports is findReadTimestamp for the shards of span that hold one of keys. It also returns their reports.
func (job *job) collectLeaderReports(keys keySet, span keyspan.Span, respond Responder, done func(uint64, []leaderReport)) {
	var reports []leaderReport
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		call := job.newKeyCall(key, nil, nil)
		var requested keyspan.Span
		call.buildRequest = func(segment routing.Segment) *coordinatorpb.ShardRequest {
			requested = span.Intersect(segment.Span)
			return &coordinatorpb.ShardRequest{Key: key, End: requested.End, GetReadTimestamp: true}
		}
		call.done = func(response *coordinatorpb.ShardResponse) {
			covered := requested.Intersect(keyspan.Span{End: response.CoveredEnd})
			reports = append(reports, leaderReport{keyspan.Span{Start: key, End: covered.End}, response.Timestamp})
			done(&coordinatorpb.ShardResponse{Error: response.Error, Timestamp: response.Timestamp, CoveredEnd: covered.End})
		}
		call.start()
	}
	job.visitShards(keys, listAllKeys(), visit, job.makeFanOutHandler(respond, func(highest hlc.Timestamp) {
		done(uint64(max(highest, hlc.MinValidTimestamp)), reports)
	}))
}

// CommitTimestamp calls done once each shard of span has committed an entry at or above timestamp, so that no later latest read is below it.
// timeout limits the retries on each shard.
func (coordinator *Coordinator) CommitTimestamp(span keyspan.Span, timestamp hlc.Timestamp, timeout time.Duration, done func(*pb.Error)) {
	operation := &coordinatorpb.ShardRequest{ReachTimestamp: uint64(timestamp)}
	coordinator.sweepSpan(span, operation, timeout, func(response *coordinatorpb.SweepResponse) { done(response.Error) })
}

func (handler *shardHandler) reachTimestamp() {
	store := handler.coordinator.options.Store
	store.WaitForCutoff(handler.shardID, hlc.Timestamp(handler.request.ReachTimestamp), func(_ *shard.Machine, failure *pb.Error) {
		handler.finishCovered(store.GetRoute(handler.shardID).GetShard(), &coordinatorpb.ShardResponse{Error: failure})
	})
}

// makeFanOutHandler returns the callback of a fan-out whose failure ends the job with a call of respond.
func (job *job) makeFanOutHandler(respond Responder, done func(highest hlc.Timestamp)) func(hlc.Timestamp, *pb.Error) {
	return func(highest hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			job.isCancelled = true
			respond(&pb.Response{Error: failure})
			return
		}
		done(highest)
	}
}

// serveRead serves a get, scan, multi-get or multi-scan. A latest read whose timestamp leaves the history before it has read its rows,
// as after a long stall, starts again up to retryCount times.
func (job *job) serveRead(request *pb.Request, retryCount int, respond Responder) {
	attempt := *job
	finish := func(response *pb.Response) {
		switch {
		case response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD || request.GetReadTimestamp() != 0:
			respond(response)
		case retryCount > 0:
			job.serveRead(request, retryCount-1, respond)
		default:
			respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"each attempt of the latest read has outlasted the history: %s", response.Error.Message)})
		}
	}
	if request.GetSession() != nil {
		attempt.serveSessionRead(request, finish)
	} else {
		attempt.startRead(request, finish)
	}
}

func (job *job) startRead(request *pb.Request, respond Responder) {
	switch {
	case request.Get != nil:
		job.serveGet(request.Get, respond)
	case request.Scan != nil:
		job.serveScan(request.Scan, respond)
	case request.MultiScan != nil:
		job.serveMultiScan(request.MultiScan, respond)
	default:
		job.serveMultiGet(request.MultiGet, respond)
	}
}

func (job *job) serveGet(get *pb.GetRequest, respond Responder) {
	readAt := func(readTimestamp uint64) {
		buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
			forwarded := &pb.GetRequest{Key: get.Key, ReadTimestamp: readTimestamp, Session: get.Session}
			return &coordinatorpb.ShardRequest{Request: &pb.Request{Direct: true, Get: forwarded}}
		}
		call := job.newKeyCall(get.Key, buildRequest, func(response *coordinatorpb.ShardResponse) { respond(convertResponse(response)) })
		call.replicaNode, call.isSessionRead = identity.NodeID(get.ReplicaNodeId), get.Session != nil
		call.start()
	}
	if get.ReadTimestamp == 0 && get.ReplicaNodeId != 0 {
		job.findReadTimestamp(keyspan.FromKey(get.Key), respond, readAt)
	} else {
		readAt(get.ReadTimestamp)
	}
}

// pageScan fills one page from the pages of consecutive shards, all at one timestamp.
type pageScan struct {
	job     *job
	request *pb.ScanRequest
	respond Responder
	// remaining is the part of the span that has not been read.
	remaining     keyspan.Span
	readTimestamp uint64
	startTime     time.Duration
	// polledShards are those of the floor poll that has fixed readTimestamp, or nil.
	polledShards []polledShard
	// parts holds the encoded rows of each shard that had any.
	parts     [][]byte
	rowCount  uint32
	byteCount int
}

func (job *job) serveScan(request *pb.ScanRequest, respond Responder) {
	scan := &pageScan{job: job, request: request, respond: respond, remaining: request.Span.GetKeySpan()}
	scan.start(request.ReadTimestamp)
}

func (scan *pageScan) start(readTimestamp uint64) {
	scan.readTimestamp, scan.startTime = readTimestamp, scan.job.getTime()
	scan.readShard()
}

func (scan *pageScan) getRemainingLimit() uint32 {
	return scan.request.GetRowLimit() - scan.rowCount
}

func (scan *pageScan) readShard() {
	job, request := scan.job, scan.request
	var requested keyspan.Span
	var session *pb.SessionRead
	if scan.readTimestamp == 0 {
		session = request.Session
	}
	call := &shardCall{
		job:           job,
		isSessionRead: session != nil,
		replicaNode:   identity.NodeID(request.ReplicaNodeId),
		findSegment:   func() routing.Segment { return job.getRoutes().FindEdge(scan.remaining, request.Reverse) },
		buildRequest: func(segment routing.Segment) *coordinatorpb.ShardRequest {
			requested = segment.Span
			// Only a leader that holds the whole span can choose the timestamp by itself.
			if scan.readTimestamp == 0 && (request.ReplicaNodeId != 0 || !requested.Equal(scan.remaining)) {
				return nil
			}
			return &coordinatorpb.ShardRequest{Key: requested.Start, End: requested.End, Request: &pb.Request{Direct: true, Scan: &pb.ScanRequest{
				Span: pb.NewSpan(requested), ReadTimestamp: getShardTimestamp(scan.polledShards, scan.readTimestamp, requested), Limit: scan.getRemainingLimit(),
				Reverse: request.Reverse, WrittenAfter: request.WrittenAfter, KeysOnly: request.KeysOnly, CountOnly: request.CountOnly, Session: session,
			}}}
		},
		done: func(response *coordinatorpb.ShardResponse) {
			switch {
			case response == nil:
				scan.chooseTimestamp()
			case response.Error != nil:
				scan.respond(convertResponse(response))
			default:
				scan.addPage(requested, response.Response.GetScan())
			}
		},
	}
	call.start()
}

// chooseTimestamp fixes the timestamp of a latest scan, and starts again.
func (scan *pageScan) chooseTimestamp() {
	if !scan.job.allowLatestRead() {
		return
	}
	scan.job.coordinator.stats.MultiShardReadCount++
	if scan.request.Strict {
		scan.askLeaders()
		return
	}
	scan.job.coordinator.joinSpanPoll(scan)
}

// askLeaders starts the scan at the highest timestamp of its leaders, which the second round makes every shard reach.
func (scan *pageScan) askLeaders() {
	scan.job.findStrictTimestamp(spanSet{scan.remaining}, scan.request.Strict, scan.respond, scan.start)
}

// addPage adds one shard's page of the span requested, and continues or responds.
func (scan *pageScan) addPage(requested keyspan.Span, page *pb.ScanPage) {
	scan.readTimestamp = cmp.Or(scan.readTimestamp, page.ReadTimestamp)
	scan.rowCount += page.RowCount
	scan.byteCount += len(page.EncodedRows)
	if page.RowCount > 0 {
		scan.parts = append(scan.parts, page.EncodedRows)
	}
	remaining := routing.GetRemainingSpan(scan.remaining, requested, page.RemainingSpan, scan.request.Reverse)
	if remaining == nil || scan.getRemainingLimit() == 0 || scan.byteCount >= pb.MaxPageBytes || scan.job.getTime()-scan.startTime >= maxPageTime {
		scan.finish(remaining)
		return
	}
	scan.remaining = remaining.GetKeySpan()
	scan.readShard()
}

func (scan *pageScan) finish(remaining *pb.Span) {
	page := &pb.ScanPage{ReadTimestamp: scan.readTimestamp, RemainingSpan: remaining, RowCount: scan.rowCount}
	if len(scan.parts) == 1 {
		page.EncodedRows = scan.parts[0]
	} else {
		page.EncodedRows = bytes.Join(scan.parts, nil)
	}
	scan.respond(&pb.Response{Scan: page})
}
