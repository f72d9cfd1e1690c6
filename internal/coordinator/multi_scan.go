package coordinator

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// maxConcurrentReads bounds the pages that a multi-scan or an unordered multi-get has in flight. readWindows bounds their bytes.
const maxConcurrentReads = 256

// multiScan reads one page of each of several spans.
type multiScan struct {
	job     *job
	request *pb.MultiScanRequest
	held    heldRows
	// pages is nil once the response is sent.
	pages   []*pb.ScanPage
	respond Responder
	// readTimestamp is zero for an unordered latest read, whose pages choose their own.
	readTimestamp               uint64
	startedCount, finishedCount int
}

func (job *job) serveMultiScan(request *pb.MultiScanRequest, respond Responder) {
	scan := &multiScan{job: job, request: request, held: heldRows{coordinator: job.coordinator}, pages: make([]*pb.ScanPage, len(request.Spans))}
	scan.respond = func(response *pb.Response) {
		scan.held.releaseRows()
		scan.pages, job.isCancelled = nil, true
		respond(response)
	}
	if request.ReadTimestamp != 0 || request.Unordered || len(request.Spans) == 1 {
		scan.start(request.ReadTimestamp)
		return
	}
	job.coordinator.stats.MultiShardReadCount++
	job.findStrictTimestamp(convertSpans(request.Spans), false, scan.respond, scan.start)
}

func (scan *multiScan) start(readTimestamp uint64) {
	scan.readTimestamp = readTimestamp
	scan.startPages()
}

func (scan *multiScan) startPages() {
	request := scan.request
	for scan.startedCount < min(len(scan.pages), scan.finishedCount+maxConcurrentReads) {
		index, pageJob := scan.startedCount, *scan.job // A page may cancel its job after an attempt, and then continue.
		scan.startedCount++
		pageJob.serveScan(&pb.ScanRequest{
			Span: request.Spans[index], ReadTimestamp: scan.readTimestamp, Limit: request.Limit, Reverse: request.Reverse, KeysOnly: request.KeysOnly,
		}, func(response *pb.Response) { scan.addPage(index, response) })
	}
}

func (scan *multiScan) addPage(index int, response *pb.Response) {
	if scan.pages == nil {
		return
	}
	failure := response.Error
	if failure == nil {
		// A remaining span can have 16 KiB, and the response must fit a message.
		byteCount := len(response.Scan.EncodedRows) + response.Scan.RemainingSpan.SizeVT()
		failure = scan.held.addRows(byteCount, "spans", "request fewer spans, or a lower limit")
	}
	if failure != nil {
		scan.respond(&pb.Response{Error: failure})
		return
	}
	scan.pages[index] = response.Scan
	if scan.finishedCount++; scan.finishedCount < len(scan.pages) {
		scan.startPages()
		return
	}
	scan.respond(&pb.Response{Scan: joinPages(scan.pages, scan.held.byteCount)})
}

// joinPages returns a page whose EncodedRows are a MultiScanResponse that has only pages.
func joinPages(pages []*pb.ScanPage, rowBytes int) *pb.ScanPage {
	const pagesField, usualTrailerBytes = 1, 64
	joined := &pb.ScanPage{EncodedRows: make([]byte, 0, rowBytes+len(pages)*usualTrailerBytes)}
	for _, page := range pages {
		trailer, _ := (&pb.ScanResponse{ReadTimestamp: page.ReadTimestamp, RemainingSpan: page.RemainingSpan, RowCount: page.RowCount}).MarshalVT()
		encoded := protowire.AppendTag(joined.EncodedRows, pagesField, protowire.BytesType)
		encoded = protowire.AppendVarint(encoded, uint64(len(page.EncodedRows)+len(trailer)))
		joined.EncodedRows = append(append(encoded, page.EncodedRows...), trailer...)
		joined.ReadTimestamp, joined.RowCount = max(joined.ReadTimestamp, page.ReadTimestamp), joined.RowCount+page.RowCount
	}
	return joined
}
