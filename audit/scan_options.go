package main

import (
	"math/rand/v2"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// runMultiGet records a latest multi-get of all keys of a span, in random order, as a read of that span.
func (run *auditRun) runMultiGet() {
	tenant := rand.IntN(tenantCount)
	read, request := &readRecord{span: drawSpan(tenant, rand.IntN(keysPerTenant)), startTime: run.record.getTime()}, &pb.MultiGetRequest{}
	for _, index := range rand.Perm(keysPerTenant) {
		if key := makeKey(tenant, index); read.span.containsKey(key) {
			request.Keys = append(request.Keys, []byte(key))
		}
	}
	_, page, err := sendOnStreamWithTimeout(run.pickNode(), &pb.Request{MultiGet: request})
	if err != nil {
		return
	}
	for _, returned := range page.Rows {
		read.rows = append(read.rows, convertRow(returned))
	}
	read.pageTimestamps, read.endTime = []uint64{page.ReadTimestamp}, run.record.getTime()
	run.record.addRead(read)
	run.countEvents("multi-gets", 1)
}

// auditScanOptions repeats a recorded scan at its timestamp with keys_only or count_only, and half of the time with written_after.
func (run *auditRun) auditScanOptions() {
	read, err := run.runRead(readRecord{span: drawSpan(rand.IntN(tenantCount), rand.IntN(keysPerTenant)), isReverse: rand.IntN(2) == 0}, 100)
	if err != nil {
		return
	}
	isCount := rand.IntN(2) == 0
	request := &pb.ScanRequest{
		Span: convertSpans(read.span)[0], ReadTimestamp: read.pageTimestamps[0], Reverse: read.isReverse, Limit: rand.Uint32N(20),
		KeysOnly: !isCount, CountOnly: isCount,
	}
	if len(read.rows) > 0 && rand.IntN(2) == 0 {
		request.WrittenAfter = read.rows[rand.IntN(len(read.rows))].timestamp
	}
	var expected, actual []row
	for _, recorded := range read.rows {
		if recorded.timestamp > request.WrittenAfter {
			expected = append(expected, row{key: recorded.key, timestamp: recorded.timestamp})
		}
	}
	rowCount := 0
	for request.Span != nil {
		response, page, err := sendOnStreamWithTimeout(run.pickNode(), &pb.Request{Scan: request})
		if err != nil {
			return
		}
		for _, returned := range page.Rows {
			actual = append(actual, convertRow(returned))
		}
		request.Span, rowCount = page.RemainingSpan, rowCount+int(response.Scan.RowCount)
	}
	run.checkPromise(promiseScanOptions, rowCount == len(expected) && (isCount && actual == nil || !isCount && slices.Equal(expected, actual)),
		"scan of %q with {%v}: expected %v, actual %v and a count of %d", read.span, request, expected, actual, rowCount)
}
