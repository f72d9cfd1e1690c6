package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/workload"
)

const (
	// markerKey is written by a transaction without puts, which would otherwise get no revision.
	markerKey   = "\x00"
	queueLength = 1 << 17
	callTimeout = 30 * time.Second
	// batchWorkerCount is the number of batched transactions in flight, for writes and for reads.
	batchWorkerCount = 10
)

// operation is one call of the workload.
type operation struct {
	steps []clientv3.Op
	// keys are those that a write mutates. One transaction may not mutate a key twice.
	keys           []string
	hasRangeDelete bool
	done           func(revision int64, results []*etcdserverpb.ResponseOp, err error)
}

// etcdDatabase runs the workload on etcd. A revision serves as a timestamp. Writes go to the
// leader, and linearizable reads to every member.
type etcdDatabase struct {
	cluster *etcdCluster
	// origin is the timestamp of revision zero. It is above every retention cutoff.
	origin client.Timestamp
	// batchSize is the most calls that share one transaction.
	batchSize     int
	writes, reads chan operation
}

// newEtcdDatabase starts workers that end with ctx.
func newEtcdDatabase(ctx context.Context, cluster *etcdCluster, batchSize int) *etcdDatabase {
	database := &etcdDatabase{
		cluster: cluster, origin: client.NewTimestamp(time.Now().Add(24 * time.Hour)), batchSize: batchSize,
		writes: make(chan operation, queueLength), reads: make(chan operation, queueLength),
	}
	workerCount := batchWorkerCount
	if batchSize == 1 {
		workerCount = 4096
	}
	for index := range workerCount {
		go database.runWorker(ctx, database.writes, cluster.leader)
		go database.runWorker(ctx, database.reads, cluster.clients[index%len(cluster.clients)])
	}
	return database
}

func (database *etcdDatabase) runWorker(ctx context.Context, queue chan operation, member *clientv3.Client) {
	for {
		var batch []operation
		select {
		case first := <-queue:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for len(batch) < database.batchSize && len(queue) > 0 {
			select {
			case next := <-queue:
				batch = append(batch, next)
			default:
			}
		}
		for len(batch) > 0 {
			batch = database.commitCompatible(ctx, member, batch, queue == database.writes)
		}
	}
}

// commitCompatible commits the operations that may share a transaction with the first, and returns the others.
func (database *etcdDatabase) commitCompatible(ctx context.Context, member *clientv3.Client, batch []operation, isWrite bool) (deferred []operation) {
	var included []operation
	var steps []clientv3.Op
	isMutated := map[string]bool{}
	for index, candidate := range batch {
		hasConflict := slices.ContainsFunc(candidate.keys, func(key string) bool { return isMutated[key] })
		if index > 0 && (hasConflict || candidate.hasRangeDelete || batch[0].hasRangeDelete) {
			deferred = append(deferred, candidate)
			continue
		}
		for _, key := range candidate.keys {
			isMutated[key] = true
		}
		included, steps = append(included, candidate), append(steps, candidate.steps...)
	}
	if isWrite && !slices.ContainsFunc(steps, clientv3.Op.IsPut) {
		steps = append(steps, clientv3.OpPut(markerKey, ""))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := member.Txn(ctx).Then(steps...).Commit()
	resultIndex := 0
	for _, finished := range included {
		if err != nil {
			finished.done(0, nil, errors.Join(client.ErrOutcomeUnknown, err))
			continue
		}
		finished.done(response.Header.Revision, response.Responses[resultIndex:], nil)
		resultIndex += len(finished.steps)
	}
	return deferred
}

// StartWrite implements workload.Database. etcd has no delete with a cutoff. Expiry, which has
// nothing to remove in a run shorter than the retention, costs it one marker put.
func (database *etcdDatabase) StartWrite(_ context.Context, write *workload.Write, done func(client.WriteResult, error)) {
	if write.Cutoff != 0 || write.IfTimestamp != 0 {
		done(client.WriteResult{}, fmt.Errorf("cutoff is %d and if_timestamp %d, expected both to be 0", write.Cutoff, write.IfTimestamp))
		return
	}
	var queued operation
	for _, mutation := range write.Mutations {
		key := encodeKey(mutation.Key)
		if queued.keys = append(queued.keys, key); mutation.IsDelete {
			queued.steps = append(queued.steps, clientv3.OpDelete(key))
		} else {
			queued.steps = append(queued.steps, clientv3.OpPut(key, string(mutation.Value)))
		}
	}
	var expiryCutoff client.Timestamp
	if !write.WrittenBefore.IsZero() {
		expiryCutoff = client.NewTimestamp(write.WrittenBefore)
	} else {
		for _, span := range write.RangeDeletes {
			start, end := encodeSpan(span)
			queued.steps, queued.hasRangeDelete = append(queued.steps, clientv3.OpDelete(start, clientv3.WithRange(end))), true
		}
	}
	hasRangeDelete := queued.hasRangeDelete
	queued.done = func(revision int64, _ []*etcdserverpb.ResponseOp, err error) {
		result := client.WriteResult{Cutoff: expiryCutoff}
		if err == nil {
			if result.CommitTimestamp = database.getTimestamp(revision); hasRangeDelete {
				result.Cutoff = result.CommitTimestamp - 1
			}
		}
		done(result, err)
	}
	database.writes <- queued
}

func (database *etcdDatabase) getTimestamp(revision int64) client.Timestamp {
	return database.origin + client.Timestamp(revision)
}

// StartGet implements workload.Database.
func (database *etcdDatabase) StartGet(ctx context.Context, key []byte, options client.ReadOptions, done func(client.GetResult, error)) {
	scanOptions := client.ScanOptions{Timestamp: options.Timestamp, Reverse: true}
	database.StartScan(ctx, client.NewSpan(key, keyspan.GetSuccessor(key)), scanOptions, func(page client.Page, err error) {
		result := client.GetResult{ReadTimestamp: page.ReadTimestamp, Found: len(page.Rows) > 0}
		if result.Found {
			result.Row = page.Rows[0]
		}
		done(result, err)
	})
}

// StartScan implements workload.Database.
func (database *etcdDatabase) StartScan(_ context.Context, span client.Span, options client.ScanOptions, done func(client.Page, error)) {
	start, end := encodeSpan(span)
	span.Start, span.End = slices.Clone(span.Start), slices.Clone(span.End)
	rangeOptions := []clientv3.OpOption{clientv3.WithRange(end), clientv3.WithLimit(int64(options.Limit))}
	if !options.Reverse {
		rangeOptions = append(rangeOptions, clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
	}
	if options.Timestamp != 0 {
		rangeOptions = append(rangeOptions, clientv3.WithRev(int64(options.Timestamp-database.origin)))
	}
	database.reads <- operation{
		steps: []clientv3.Op{clientv3.OpGet(start, rangeOptions...)},
		done: func(revision int64, results []*etcdserverpb.ResponseOp, err error) {
			if err != nil {
				done(client.Page{}, err)
				return
			}
			result := results[0].GetResponseRange()
			page := client.Page{ReadTimestamp: options.Timestamp, HasMore: result.More, Remaining: span, Rows: make([]client.Row, len(result.Kvs))}
			if page.ReadTimestamp == 0 {
				page.ReadTimestamp = database.getTimestamp(revision)
			}
			for index, row := range result.Kvs {
				page.Rows[index] = client.Row{Key: decodeKey(row.Key), Value: row.Value, Timestamp: database.getTimestamp(row.ModRevision)}
			}
			if page.HasMore && options.Reverse {
				page.Remaining.End = page.Rows[len(page.Rows)-1].Key
			} else if page.HasMore {
				page.Remaining.Start = keyspan.GetSuccessor(page.Rows[len(page.Rows)-1].Key)
			}
			done(page, nil)
		},
	}
}

// ListReplicas implements workload.Database.
func (*etcdDatabase) ListReplicas(context.Context, client.Span) []uint32 { return nil }

// GetCPUTime implements workload.Database.
func (database *etcdDatabase) GetCPUTime(context.Context) (time.Duration, error) {
	return database.cluster.getCPUTime()
}
