package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// auditImport exports a row, purges it and imports the export at once, all by the command line.
// Its keys lie outside allKeys. A command that fails, as it may during a fault, ends the check.
func (run *auditRun) auditImport() {
	prefix := fmt.Sprintf("%c/%d/", "ax"[rand.IntN(2)], run.lastWriteID.Add(1))
	path := filepath.Join(run.directory, fmt.Sprintf("export-%d.jsonl", rand.Uint64()))
	defer os.Remove(path)
	var scan struct{ Rows []any }
	for _, arguments := range [][]string{
		{"put", prefix + "row", "value"},
		{"export", "--prefix", prefix, path, "--hold", "1s"},
		{"delete-range", "--prefix", prefix, "--yes"},
		{"import", path},
	} {
		if run.runCommand(nil, arguments...) != nil {
			return
		}
	}
	if run.runCommand(&scan, "scan", "--prefix", prefix) == nil {
		run.checkPromise(promiseImport, len(scan.Rows) == 0, "at time %v, import restored the purged rows %v", run.record.getTime(), scan.Rows)
	}
}

// auditLimits sends invalid writes. Each also puts a value that no read may return.
func (run *auditRun) auditLimits() {
	key, cutoff := makeKey(0, 0), run.fetchCutoff([]span{allKeys})
	for name, invalidate := range map[string]func(*pb.WriteRequest){
		"long key":            func(write *pb.WriteRequest) { write.Mutations[1].Key = make([]byte, 8<<10+1) },
		"large value":         func(write *pb.WriteRequest) { write.Mutations[1].Value = make([]byte, 4<<20+1) },
		"repeated key":        func(write *pb.WriteRequest) { write.Mutations[1].Key = []byte(key) },
		"inverted span":       func(write *pb.WriteRequest) { write.RangeDeletes, write.Cutoff = convertSpans(span{"u", "t"}), cutoff },
		"empty bound":         func(write *pb.WriteRequest) { write.RangeDeletes, write.Cutoff = convertSpans(span{"t", ""}), cutoff },
		"missing cutoff":      func(write *pb.WriteRequest) { write.RangeDeletes = convertSpans(allKeys) },
		"empty key":           func(write *pb.WriteRequest) { write.Mutations[1].Key = nil },
		"wrong home position": func(write *pb.WriteRequest) { write.HomePosition = 3 },
		"large batch": func(write *pb.WriteRequest) {
			for index := range 4 {
				write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte(makeKey(1, index)), Value: make([]byte, 4<<20)})
			}
		},
		"cutoff in milliseconds": func(write *pb.WriteRequest) {
			write.RangeDeletes, write.Cutoff = convertSpans(allKeys), uint64(time.Now().UnixMilli())
		},
		"future cutoff": func(write *pb.WriteRequest) {
			write.RangeDeletes, write.Cutoff = convertSpans(allKeys), uint64(time.Now().Add(time.Hour).UnixNano())
		},
	} {
		write := makeWriteRequest(&writeRecord{id: run.lastWriteID.Add(1), puts: []string{key, makeKey(0, 1)}}, newRequestID())
		invalidate(write)
		_, _, err := sendRequest(run.pickNode(), &pb.Request{Write: write}, callTimeout)
		run.checkPromise(promiseLimits, getFailure(err).GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "a write with a %s returned %v", name, err)
	}
}

// auditRequestIDs sends a put with each kind of unusable ID. No read may return its value.
func (run *auditRun) auditRequestIDs() {
	key := makeKey(0, 0)
	used := run.runToEnd(&writeRecord{puts: []string{key}}).request.Id
	for expected, id := range map[pb.ErrorCode]*pb.RequestId{
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT: {ClientId: used.ClientId, Sequence: used.Sequence, Timestamp: used.Timestamp + 1},
		pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED:  {ClientId: used.ClientId, Sequence: used.Sequence + 1, Timestamp: used.Timestamp - uint64(11*time.Minute)},
	} {
		write := makeWriteRequest(&writeRecord{id: run.lastWriteID.Add(1), puts: []string{key}}, id)
		_, _, err := sendRequest(run.pickNode(), &pb.Request{Write: write}, callTimeout)
		run.checkPromise(promiseRetries, getFailure(err).GetCode() == expected, "a write with ID %v returned %v, expected %v", id, err, expected)
	}
}

// auditFutureReads reads ever further ahead. An accepted timestamp must not raise the limit for the next.
func (run *auditRun) auditFutureReads() {
	const maxClockOffset, step = 500 * time.Millisecond, 400 * time.Millisecond
	var err error
	for timestamp := time.Now().Add(step); err == nil; timestamp = timestamp.Add(step) {
		if _, err = run.runRead(readRecord{span: makeKeySpan(makeKey(0, 0)), requestedTimestamp: uint64(timestamp.UnixNano())}, 1); err == nil {
			if lead := time.Until(timestamp); lead > maxClockOffset+step {
				err = fmt.Errorf("a read %v ahead of the clock succeeded", lead)
			}
		}
	}
	run.checkPromise(promiseLimits, getFailure(err).GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "reads in the future ended with %v", err)
}

// readFinalState reads every row: once from the leaders, which reveals the abandoned writes, and
// then from each voter.
func (run *auditRun) readFinalState() {
	err := run.retryUntilSuccess(recoveryTimeout, func() error {
		final, err := run.runRead(readRecord{span: allKeys}, 1000)
		if err != nil {
			return err
		}
		routes, err := run.pickNode().getRoutes()
		for _, route := range routes.GetRoutes() {
			bounds := getShardSpan(route.Shard)
			for _, replica := range route.Shard.Replicas {
				if err == nil && bounds.start < bounds.end && replica.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER {
					_, err = run.runRead(readRecord{span: bounds, requestedTimestamp: final.pageTimestamps[0], replicaNode: uint32(replica.Id)}, 1000)
				}
			}
		}
		return err
	})
	run.checkPromise(promiseRecovery, err == nil, "the final read failed: %v", err)
	err = run.retryUntilSuccess(recoveryTimeout, func() error { return run.runCommand(nil, "verify") })
	run.checkPromise(promiseReplicas, err == nil, "%v", err)
}

func (run *auditRun) listReceipts() {
	run.record.receipts = map[string]receipt{}
	for request, hasMore := (&pb.ListPurgesRequest{Limit: 5000}), true; hasMore; {
		var page *pb.ListPurgesResponse
		err := run.retryUntilSuccess(recoveryTimeout, func() (err error) {
			ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
			defer cancel()
			page, err = pb.NewPurgesClient(run.pickNode().connection).ListPurges(ctx, request)
			return err
		})
		run.checkPromise(promiseRecovery, err == nil, "list the receipts: %v", err)
		for _, purge := range page.GetPurges() {
			run.record.receipts[purge.Id] = receipt{purge.CommitTimestamp, purge.Cutoff}
		}
		request.PageToken = page.GetNextPageToken()
		hasMore = request.PageToken != ""
	}
}
