package main

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// findValues returns the files of nodes that hold one of values, directly or in a Zstandard frame.
func findValues(nodes []*node, values ...[]byte) []string {
	return searchFiles(nodes, func(file []byte) []byte { return append(file, decodeZstdFrames(file)...) }, values...)
}

func searchFiles(nodes []*node, decodeFile func([]byte) []byte, values ...[]byte) (paths []string) {
	for _, searched := range nodes {
		// Files come and go during the search, so errors are expected.
		_ = filepath.WalkDir(searched.directory, func(path string, _ fs.DirEntry, _ error) error {
			file, _ := os.ReadFile(path)
			content := decodeFile(file)
			for _, value := range values {
				if bytes.Contains(content, getSearchPattern(value)) {
					paths = append(paths, path)
					break
				}
			}
			return nil
		})
	}
	return paths
}

// runToEnd records write, and retries it until its answer is final.
func (run *auditRun) runToEnd(write *writeRecord) *writeRecord {
	write.id, write.startTime = run.lastWriteID.Add(1), run.record.getTime()
	if write.hasDefaultCutoff && !write.hasSeal {
		write.sentCutoff = run.fetchCutoff(write.rangeDeletes)
	}
	write.request = makeWriteRequest(write, newRequestID())
	write.writeResult = run.finishWrite(write.request, newRequestID)
	write.endTime = run.record.getTime()
	run.record.addWrite(write)
	return write
}

// repeatOldWrite retries a write whose ID may have expired. It gets its first result, or is refused.
func (run *auditRun) repeatOldWrite(write *writeRecord) {
	var result writeResult
	var isExpired bool
	err := run.retryUntilSuccess(callTimeout, func() (err error) {
		result, err = run.attemptWrite(write.request, attemptTimeout)
		if isExpired = getFailure(err).GetCode() == pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED; isExpired {
			run.countEvents("retries with an expired ID", 1)
			return nil
		}
		return err
	})
	run.checkPromise(promiseRetries, isExpired || err == nil && result == write.writeResult,
		"late retry of write %d: expected %+v or REQUEST_EXPIRED, actual %+v and %v", write.id, write.writeResult, result, err)
}

// auditErasure stores three values on random shards, and overwrites, deletes and purges one each.
// Once the purge is reported erased, no file may hold any, even after a retry of their write.
// It returns the time that the report took.
func (run *auditRun) auditErasure(age time.Duration) time.Duration {
	var keys []string
	for range 3 {
		keys = append(keys, fmt.Sprintf("t%02d/e%d", rand.IntN(tenantCount), run.lastWriteID.Add(1)))
	}
	put := run.runToEnd(&writeRecord{puts: keys})
	var values [][]byte
	for _, key := range keys {
		values = append(values, makeValue(put.id, key))
	}
	time.Sleep(age)
	// The search must be able to find a value, or its later result proves nothing.
	err := run.retryUntilSuccess(recoveryTimeout, func() error {
		for index, value := range values {
			if paths := findValues(run.nodes, value); len(paths) < 3 {
				return fmt.Errorf("the value of %s is in the files %v, expected at least 3", keys[index], paths)
			}
		}
		return nil
	})
	run.checkPromise(promiseErasure, err == nil, "%v", err)
	for _, value := range values {
		if run.age > 0 && age > run.age && len(searchFiles(run.nodes, decodeZstdFrames, value)) > 0 {
			run.countEvents(zstdErasureEvent, 1)
		}
	}
	purge := run.runToEnd(&writeRecord{puts: keys[:1], deletes: keys[1:2], rangeDeletes: []span{makeKeySpan(keys[2])}, hasDefaultCutoff: true})
	commitTime := time.Unix(0, int64(purge.commit))
	err = run.retryUntilSuccess(run.duration+callTimeout+erasureDeadline, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
		defer cancel()
		receipt, err := pb.NewPurgesClient(run.pickNode().connection).GetPurge(ctx, &pb.GetPurgeRequest{Id: purge.purgeID})
		if err == nil && receipt.State != pb.PurgeState_PURGE_STATE_ERASED {
			err = fmt.Errorf("the receipt is %v", receipt)
		}
		return err
	})
	elapsed := time.Since(commitTime)
	if run.record.getTime()-put.startTime < requestIDLifetime-callTimeout {
		run.repeatWrite(put, put.request)
	} else {
		run.repeatOldWrite(put)
	}
	var paths []string
	for _, searched := range run.nodes {
		// An old copy that is restored after the commit brings the values back, as docs/runbook.md says.
		if found := findValues([]*node{searched}, values...); searched.restoreTime.Load() < commitTime.UnixNano() {
			paths = append(paths, found...)
		}
	}
	run.checkPromise(promiseErasure, err == nil && len(paths) == 0, "purge %s: waiting for erasure returned %v, and %v hold its values", purge.purgeID, err, paths)
	run.countEvents("erasure reports searched", 1)
	run.record.mutex.Lock()
	defer run.record.mutex.Unlock()
	run.erasedValues = append(run.erasedValues, values...)
	return elapsed
}
