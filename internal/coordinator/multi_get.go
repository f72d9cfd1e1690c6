package coordinator

import (
	"bytes"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
)

// sortedKeys is a keySet of distinct keys.
type sortedKeys [][]byte

// findIndexes returns the bounds of the keys in region.
func (keys sortedKeys) findIndexes(region keyspan.Span) (start, end int) {
	start, _ = slices.BinarySearchFunc(keys, region.Start, bytes.Compare)
	return start, sort.Search(len(keys), func(index int) bool { return !region.EndsAfter(keys[index]) })
}

func (keys sortedKeys) findFirstKey(region keyspan.Span) (key []byte, isFound bool) {
	if start, end := keys.findIndexes(region); start < end {
		return keys[start], true
	}
	return nil, false
}

// multiGet joins the pages of the keys' shards, all at one timestamp unless it is unordered.
type multiGet struct {
	job      *job
	keys     sortedKeys
	respond  Responder
	isStrict bool
	// pages holds the encoded rows of each page, at the index of its first requested key.
	pages         [][]byte
	readTimestamp uint64
	rowCount      uint32
	held          heldRows
	// isUnordered makes each page a latest read. readTimestamp is then the highest of theirs.
	isUnordered bool
}

func (job *job) serveMultiGet(request *pb.MultiGetRequest, respond Responder) {
	keys := slices.Clone(request.Keys)
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	get := &multiGet{job: job, keys: keys, pages: make([][]byte, len(keys)), readTimestamp: request.ReadTimestamp, isStrict: request.Strict}
	get.held.coordinator, get.isUnordered = job.coordinator, request.Unordered && request.ReadTimestamp == 0
	get.respond = func(response *pb.Response) {
		get.held.releaseRows()
		get.pages = nil // Unanswered attempts still refer to get.
		respond(response)
	}
	if hull := shard.GetKeyHull(keys); get.readTimestamp == 0 && !get.isUnordered {
		get.readLatest(hull)
	} else {
		get.readSpan(hull)
	}
}

// readLatest lets a leader that holds all keys choose the timestamp. Otherwise it asks each leader first.
func (get *multiGet) readLatest(hull keyspan.Span) {
	call := get.job.newKeyCall(hull.Start, nil, nil)
	call.buildRequest = func(segment routing.Segment) *coordinatorpb.ShardRequest {
		if !segment.Span.ContainsSpan(hull) {
			return nil
		}
		return &coordinatorpb.ShardRequest{Key: hull.Start, End: hull.End, Request: get.buildRequest(hull)}
	}
	call.done = func(response *coordinatorpb.ShardResponse) {
		switch {
		case response == nil:
			get.chooseTimestamp(hull)
		case response.Error != nil:
			get.respond(convertResponse(response))
		default:
			get.continueAfterPage(hull, response)
		}
	}
	call.start()
}

// chooseTimestamp asks the leaders for the timestamp of a latest read, and then reads the keys.
func (get *multiGet) chooseTimestamp(hull keyspan.Span) {
	get.job.coordinator.stats.MultiShardReadCount++
	readAt := func(readTimestamp uint64) {
		get.readTimestamp = readTimestamp
		get.readSpan(hull)
	}
	spans := make(spanSet, len(get.keys))
	for index, key := range get.keys {
		spans[index] = keyspan.FromKey(key)
	}
	get.job.findStrictTimestamp(spans, get.isStrict, get.respond, readAt)
}

func (get *multiGet) continueAfterPage(hull keyspan.Span, response *coordinatorpb.ShardResponse) {
	if failure := get.addPage(hull, response); failure != nil {
		get.respond(&pb.Response{Error: failure})
	} else if remaining := response.Response.Scan.RemainingSpan; remaining != nil {
		get.readSpan(remaining.GetKeySpan())
	} else {
		get.sendResponse()
	}
}

func (get *multiGet) readSpan(span keyspan.Span) {
	read := partitionedRead{job: get.job, keys: get.keys, buildRequest: get.buildRequest, addResult: get.addPage}
	if get.isUnordered {
		read.maxActiveCount = maxConcurrentReads
	}
	read.readSpan(span, get.respond, get.sendResponse)
}

func (get *multiGet) buildRequest(part keyspan.Span) *pb.Request {
	start, end := get.keys.findIndexes(part)
	request := &pb.MultiGetRequest{Keys: get.keys[start:end]}
	if !get.isUnordered {
		request.ReadTimestamp = get.readTimestamp
	}
	return &pb.Request{Direct: true, MultiGet: request}
}

func (get *multiGet) addPage(part keyspan.Span, response *coordinatorpb.ShardResponse) *pb.Error {
	page := response.Response.Scan
	start, _ := get.keys.findIndexes(part)
	get.pages[start], get.readTimestamp = page.EncodedRows, max(get.readTimestamp, page.ReadTimestamp)
	get.rowCount += page.RowCount
	return get.held.addRows(len(page.EncodedRows), "keys", "request fewer keys")
}

func (get *multiGet) sendResponse() {
	page := &pb.ScanPage{EncodedRows: bytes.Join(get.pages, nil), ReadTimestamp: get.readTimestamp, RowCount: get.rowCount}
	get.respond(&pb.Response{Scan: page})
}
