package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Few keys make every purge race with writes. Splits fall inside tenants, so many purges cross shards.
const (
	tenantCount   = 16
	keysPerTenant = 40
	maxShardCount = 28
	writerCount   = 24
	readerCount   = 12
	sessionCount  = 8
)

var allKeys = span{"t", "u"}

func makeKey(tenant, index int) string { return fmt.Sprintf("t%02d/k%02d", tenant, index) }

func makeKeySpan(key string) span { return span{key, key + "\x00"} }

// drawSpan returns a span within the tenant that contains the key at index, and no marker key.
func drawSpan(tenant, index int) span {
	return span{makeKey(tenant, rand.IntN(index+1)), makeKey(tenant, index+1+rand.IntN(keysPerTenant-index))}
}

func (run *auditRun) startLoad(ctx context.Context, group *sync.WaitGroup) {
	for range writerCount {
		writer := &writer{auditRun: run, clientID: rand.Uint64() | 1}
		startRepeating(ctx, group, 5*time.Millisecond, writer.runStep)
	}
	for range readerCount {
		startRepeating(ctx, group, 2*time.Millisecond, run.runRandomRead)
	}
	for range readerCount / 3 {
		startRepeating(ctx, group, 5*time.Millisecond, run.repeatRead)
		startRepeating(ctx, group, 2*time.Millisecond, run.runCacheableScan)
	}
	for range 4 {
		startRepeating(ctx, group, 0, run.recordSeal)
	}
	for range sessionCount {
		startRepeating(ctx, group, 5*time.Millisecond, run.startSession().runStep)
	}
	startRepeating(ctx, group, 20*time.Millisecond, run.readArchive)
	startRepeating(ctx, group, 5*time.Millisecond, run.runMultiGet)
	startRepeating(ctx, group, 5*time.Millisecond, run.auditScanOptions)
	startRepeating(ctx, group, 20*time.Millisecond, func() { group.Go(func() { run.recordCutoff(run.pickNode()) }) })
}

// writer is one client with one write in progress.
type writer struct {
	*auditRun
	clientID, sequence uint64
}

func (writer *writer) issueID() *pb.RequestId {
	writer.sequence++
	return &pb.RequestId{ClientId: writer.clientID, Sequence: writer.sequence, Timestamp: uint64(time.Now().UnixNano())}
}

// drawWrite returns a put of the given key, with up to three more mutations. A third of those are in other tenants.
func (run *auditRun) drawWrite(tenant, index int) *writeRecord {
	write := &writeRecord{id: run.lastWriteID.Add(1), puts: []string{makeKey(tenant, index)}}
	for range rand.IntN(4) {
		key := makeKey([]int{tenant, tenant, rand.IntN(tenantCount)}[rand.IntN(3)], rand.IntN(keysPerTenant))
		switch {
		case slices.Contains(write.puts, key) || slices.Contains(write.deletes, key):
		case rand.IntN(6) == 0:
			write.deletes = append(write.deletes, key)
		default:
			write.puts = append(write.puts, key)
		}
	}
	return write
}

func (writer *writer) runStep() {
	tenant, index := rand.IntN(tenantCount), rand.IntN(keysPerTenant)
	write := writer.drawWrite(tenant, index)
	switch choice := rand.IntN(100); {
	case choice < 12:
		key := write.puts[0]
		read, err := writer.runRead(readRecord{span: makeKeySpan(key)}, 1)
		if err != nil {
			return
		}
		if write.precondition = (&precondition{key: key}); len(read.rows) > 0 {
			write.precondition.timestamp = read.rows[0].timestamp
		}
		sleepUpTo(20 * time.Millisecond)
	case choice < 15:
		// The purge's cutoff ties with the put, or misses it by one nanosecond.
		if writer.runWrite(write); write.commit == 0 {
			return
		}
		write = &writeRecord{id: writer.lastWriteID.Add(1), rangeDeletes: []span{drawSpan(tenant, index)}, sentCutoff: write.commit - rand.Uint64N(2)}
	case choice < 20:
		write.rangeDeletes, write.hasDefaultCutoff = []span{drawSpan(tenant, index)}, true
		if rand.IntN(2) == 0 {
			write.rangeDeletes = append(write.rangeDeletes, drawSpan(rand.IntN(tenantCount), index))
		}
		if rand.IntN(2) == 0 {
			write.puts, write.deletes = nil, nil
		}
		if rand.IntN(10) == 0 {
			write.name = fmt.Sprint("audit-", write.id)
		}
	case choice < 25 && len(write.deletes) > 0:
		write.name = fmt.Sprint("audit-", write.id)
	}
	writer.runWrite(write)
	if len(write.rangeDeletes) > 0 && write.commit != 0 {
		for _, timestamp := range []uint64{write.cutoff, write.commit - 1, write.commit} {
			_, _ = writer.runRead(readRecord{span: write.rangeDeletes[0], requestedTimestamp: timestamp}, keysPerTenant)
		}
	}
}

// runWrite records write. It abandons some writes after one short attempt, and repeats others.
func (writer *writer) runWrite(write *writeRecord) {
	write.startTime = writer.record.getTime()
	choice := rand.IntN(20)
	isAbandoned, isRepeated := choice == 0 && write.name == "", choice == 1 || write.name != ""
	if write.hasDefaultCutoff {
		write.sentCutoff = writer.fetchCutoff(write.rangeDeletes)
	}
	issueID := writer.issueID
	if isAbandoned || isRepeated {
		issueID = newRequestID // The writer's later requests must not evict the result.
	}
	if isAbandoned {
		write.markerKey = fmt.Sprintf("t%02d/m%d", rand.IntN(tenantCount), write.id)
		write.puts = append(write.puts, write.markerKey)
	}
	request := makeWriteRequest(write, issueID())
	if isRepeated {
		duplicate := makeWriteRequest(write, request.Id)
		writer.retries.Go(func() { writer.repeatWrite(write, duplicate) })
	}
	if isAbandoned {
		write.writeResult, _ = writer.attemptWrite(request, rand.N(15*time.Millisecond))
	} else {
		write.writeResult = writer.finishWrite(request, issueID)
	}
	write.endTime = writer.record.getTime()
	writer.record.addWrite(write)
	if isRepeated {
		writer.retries.Go(func() {
			sleepUpTo(15 * time.Second)
			if write.name != "" { // Another process runs the same job again, with a later cutoff or none.
				request.Cutoff, request.Purge.RequiresClaim, request.Purge.RunId = 0, true, rand.Uint64()|1
				if rand.IntN(4) > 0 && len(write.rangeDeletes) > 0 {
					request.Cutoff, request.Purge.RequiresClaim = writer.fetchCutoff(write.rangeDeletes), false
				}
				request.Id = newRequestID()
			}
			writer.repeatWrite(write, request)
		})
	}
}

// repeatWrite records the answer to a duplicate or a retry, unless its ID was aborted.
func (run *auditRun) repeatWrite(write *writeRecord, request *pb.WriteRequest) {
	if result := run.finishWrite(request, nil); result.outcome != outcomeUnknown {
		run.record.mutex.Lock()
		defer run.record.mutex.Unlock()
		write.repeatedResults = append(write.repeatedResults, result)
	}
}

// runRandomRead makes a latest read. A direct one reaches deposed leaders too.
func (run *auditRun) runRandomRead() {
	tenant, index := rand.IntN(tenantCount), rand.IntN(keysPerTenant)
	read := readRecord{span: drawSpan(tenant, index), isReverse: rand.IntN(2) == 0}
	switch rand.IntN(10) {
	case 0, 1, 2, 3:
		read.span = makeKeySpan(makeKey(tenant, index))
	case 4:
		read.span.end, read.limit = makeKey(tenant+1+rand.IntN(2), index), 1+rand.IntN(100)
	case 5:
		read.limit = 1 + rand.IntN(10)
	}
	if rand.IntN(2) == 0 {
		read.directNode = run.pickNode()
	}
	_, _ = run.runRead(read, 3+rand.IntN(60))
}

// runCacheableScan makes one of a few scans of each tenant, which the nodes therefore cache, and
// repeats it at its timestamp on each replica, whose page is older.
func (run *auditRun) runCacheableScan() {
	tenant := rand.IntN(tenantCount)
	keys := span{makeKey(tenant, 0), makeKey(tenant, keysPerTenant)}
	// Like a channel's history, the marker keys mostly grow at their end.
	markers := span{fmt.Sprintf("t%02d/m", tenant), fmt.Sprintf("t%02d/n", tenant)}
	shapes := []readRecord{{span: keys}, {span: keys, limit: 8}, {span: keys, limit: 8, isReverse: true}, {span: markers, limit: 5, isReverse: true}}
	read := shapes[rand.IntN(len(shapes))]
	if latest, err := run.runRead(read, keysPerTenant+1); err == nil {
		read.requestedTimestamp = latest.pageTimestamps[0]
		run.readEveryReplica(read, keysPerTenant+1)
	}
}

// repeatRead repeats an earlier read, up to the end of the history.
func (run *auditRun) repeatRead() {
	run.record.mutex.Lock()
	reads := run.record.reads
	run.record.mutex.Unlock()
	oldestTime := run.record.getTime() - history - 5*time.Second
	oldestIndex, _ := slices.BinarySearchFunc(reads, oldestTime, func(read *readRecord, limit time.Duration) int { return int(read.endTime - limit) })
	if oldestIndex == len(reads) {
		return
	}
	read := *reads[oldestIndex+rand.IntN(len(reads)-oldestIndex)]
	read.requestedTimestamp, read.directNode, read.session, read.followsMove = read.pageTimestamps[0], nil, nil, false
	run.readEveryReplica(read, 100)
}

// readEveryReplica makes a read at a timestamp on each replica of its first key.
func (run *auditRun) readEveryReplica(read readRecord, pageLimit int) {
	routes, err := run.pickNode().getRoutes()
	if err != nil {
		return
	}
	var group sync.WaitGroup
	for _, route := range routes.Routes {
		if getShardSpan(route.Shard).containsKey(read.span.start) {
			for _, replica := range route.Shard.Replicas {
				repeated := read
				repeated.replicaNode = uint32(replica.Id)
				group.Go(func() { _, _ = run.runRead(repeated, pageLimit) })
			}
		}
	}
	group.Wait()
}

// getShardSpan returns the shard's part of allKeys.
func getShardSpan(shard *pb.ShardDescriptor) span {
	bounds := span{max(string(shard.Start), allKeys.start), allKeys.end}
	if len(shard.End) > 0 {
		bounds.end = min(bounds.end, string(shard.End))
	}
	return bounds
}
