package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/workload"
)

const (
	queueLength       = 1 << 17
	maxBatchCallCount = 256
	statementTimeout  = 30 * time.Second
	deadlockErrorCode = "40P01"
)

// call is one call of the workload.
type call struct {
	// rows are the arguments of a put, or the result of a read.
	rows []client.Row
	// span has only a Start for a get or a point delete.
	span   client.Span
	limit  int
	cutoff client.Timestamp
	done   func(rows []client.Row, err error)
}

// database runs the workload on the primary. Waiting calls of one type share a statement, and no call waits for others to arrive.
type database struct {
	*cluster
	pool    *pgxpool.Pool
	workers sync.WaitGroup
	// isClosed ends the workers.
	isClosed chan struct{}

	puts, deletes, rangeDeletes, gets, forwardScans, reverseScans chan *call

	mutex sync.Mutex
	// lastTimestamp is that of the last write sent. The timestamps are in commit order only while one call is in flight.
	lastTimestamp client.Timestamp
}

func openDatabase(ctx context.Context, cluster *cluster, workerCount int) (*database, error) {
	pool, err := pgxpool.New(ctx, cluster.primaryURL+"&pool_max_conns=390")
	if err != nil {
		return nil, err
	}
	if err := createTable(ctx, pool); err != nil {
		pool.Close()
		return nil, err
	}
	opened := &database{cluster: cluster, pool: pool, isClosed: make(chan struct{}), lastTimestamp: client.NewTimestamp(time.Now())}
	startWorkers := func(execute executor) chan *call {
		queue := make(chan *call, queueLength)
		for range workerCount {
			opened.workers.Go(func() { opened.runWorker(queue, execute) })
		}
		return queue
	}
	opened.puts, opened.deletes, opened.rangeDeletes = startWorkers(putRows), startWorkers(deleteRows), startWorkers(deleteRanges)
	opened.gets = startWorkers(getRows)
	opened.forwardScans, opened.reverseScans = startWorkers(newScanExecutor("ASC")), startWorkers(newScanExecutor("DESC"))
	return opened, nil
}

// createTable first waits until every standby is a candidate for the commit quorum.
func createTable(ctx context.Context, pool *pgxpool.Pool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	for standbyCount := 0; standbyCount < serverCount-1; {
		row := pool.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'")
		if err := errors.Join(row.Scan(&standbyCount), workload.SleepFor(ctx, 20*time.Millisecond)); err != nil {
			return fmt.Errorf("wait for %d standbys, of which %d are streaming: %w", serverCount-1, standbyCount, err)
		}
	}
	_, err = pool.Exec(ctx, createTableStatement)
	return err
}

// closeDatabase requires that no call is in flight.
func (database *database) closeDatabase() {
	close(database.isClosed)
	database.workers.Wait()
	database.pool.Close()
}

func (database *database) runWorker(queue chan *call, execute executor) {
	for {
		var batch []*call
		select {
		case first := <-queue:
			batch = append(batch, first)
		case <-database.isClosed:
			return
		}
		for len(batch) < maxBatchCallCount && len(queue) > 0 {
			select {
			case next := <-queue:
				batch = append(batch, next)
			default:
			}
		}
		err := database.executeBatch(execute, batch)
		for _, finished := range batch {
			finished.done(finished.rows, err)
		}
	}
}

// executeBatch repeats a statement that a deadlock has rolled back.
func (database *database) executeBatch(execute executor, batch []*call) error {
	ctx, cancel := context.WithTimeout(context.Background(), statementTimeout)
	defer cancel()
	for {
		err := execute(ctx, database.pool, batch)
		if failure, isFound := errors.AsType[*pgconn.PgError](err); !isFound || failure.Code != deadlockErrorCode {
			return err
		}
	}
}

// StartWrite implements workload.Database for the profile's writes: puts, one point delete or one range delete.
func (database *database) StartWrite(_ context.Context, write *workload.Write, done func(client.WriteResult, error)) {
	database.mutex.Lock()
	database.lastTimestamp = max(database.lastTimestamp+1, client.NewTimestamp(time.Now()))
	result := client.WriteResult{CommitTimestamp: database.lastTimestamp, Cutoff: write.Cutoff}
	database.mutex.Unlock()
	queued := &call{done: func(_ []client.Row, err error) {
		if err != nil {
			result.CommitTimestamp, err = 0, errors.Join(client.ErrOutcomeUnknown, err)
		}
		done(result, err)
	}}
	switch {
	case len(write.RangeDeletes) > 0:
		if !write.WrittenBefore.IsZero() {
			result.Cutoff = client.NewTimestamp(write.WrittenBefore)
		} else if write.Cutoff == 0 {
			result.Cutoff = result.CommitTimestamp - 1
		}
		queued.span, queued.cutoff = cloneSpan(write.RangeDeletes[0]), result.Cutoff
		database.rangeDeletes <- queued
	case write.Mutations[0].IsDelete:
		queued.span.Start = bytes.Clone(write.Mutations[0].Key)
		database.deletes <- queued
	default:
		for _, put := range write.Mutations {
			row := client.Row{Key: bytes.Clone(put.Key), Value: bytes.Clone(put.Value), Timestamp: result.CommitTimestamp}
			queued.rows = append(queued.rows, row)
		}
		database.puts <- queued
	}
}

func cloneSpan(span client.Span) client.Span {
	return client.NewSpan(bytes.Clone(span.Start), bytes.Clone(span.End))
}

func (database *database) getLastTimestamp() client.Timestamp {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.lastTimestamp
}

// StartGet implements workload.Database for latest reads.
func (database *database) StartGet(_ context.Context, key []byte, _ client.ReadOptions, done func(client.GetResult, error)) {
	database.gets <- &call{span: client.Span{Start: bytes.Clone(key)}, done: func(rows []client.Row, err error) {
		result := client.GetResult{ReadTimestamp: database.getLastTimestamp(), Found: len(rows) > 0}
		if result.Found {
			result.Row = rows[0]
		}
		done(result, err)
	}}
}

// StartScan implements workload.Database for latest reads with a limit.
func (database *database) StartScan(_ context.Context, span client.Span, options client.ScanOptions, done func(client.Page, error)) {
	span = cloneSpan(span)
	queue := database.forwardScans
	if options.Reverse {
		queue = database.reverseScans
	}
	queue <- &call{span: span, limit: options.Limit, done: func(rows []client.Row, err error) {
		page := client.Page{Rows: rows, ReadTimestamp: database.getLastTimestamp(), HasMore: len(rows) == options.Limit, Remaining: span}
		if page.HasMore && options.Reverse {
			page.Remaining.End = rows[len(rows)-1].Key
		} else if page.HasMore {
			page.Remaining.Start = keyspan.GetSuccessor(rows[len(rows)-1].Key)
		}
		done(page, err)
	}}
}

// ListReplicas implements workload.Database.
func (*database) ListReplicas(context.Context, client.Span) []uint32 { return nil }
