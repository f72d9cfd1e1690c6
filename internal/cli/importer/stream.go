package importer

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wilvane/tidemark/client"
)

const (
	// FirstBatchRowCount is the length of a stream's first batch. Each later one may be twice as long as the last,
	// so that a refusal comes early, and an unsorted file still has many rows for each shard.
	FirstBatchRowCount  = 4096
	maxActiveBatchCount = 2
	// rowOverheadBytes is the memory that a row of a batch needs beside its key and value.
	rowOverheadBytes = 200
)

// batch is the rows of one call of Client.Load. result and err may be read once done is closed.
type batch struct {
	rows      []client.Row
	byteCount int
	// keyHashes are sorted.
	keyHashes []uint64
	done      chan struct{}
	result    client.LoadResult
	err       error
}

// mayShareKey is false only if the batches have no key in common.
func (rows *batch) mayShareKey(other *batch) bool {
	for left, right := rows.keyHashes, other.keyHashes; len(left) > 0 && len(right) > 0; {
		switch cmp.Compare(left[0], right[0]) {
		case 0:
			return true
		case -1:
			left = left[1:]
		default:
			right = right[1:]
		}
	}
	return false
}

// stream loads one sequence of rows. Batches run concurrently unless they share a key, so a tie keeps the earlier row.
type stream struct {
	*loader
	options client.LoadOptions
	// isFileStart is set if the rows are the first of their file, and so count towards Progress.DoneCount.
	isFileStart bool
	// active holds the started batches, oldest first.
	active []*batch
}

// loadStream loads rows until they end or yield an error. Unless a load fails, every row before that error is loaded.
func (loader *loader) loadStream(ctx context.Context, rows iter.Seq2[client.Row, error], options client.LoadOptions,
	isFileStart bool) error {
	ctx, cancel := context.WithCancel(ctx)
	current := &stream{loader: loader, options: options, isFileStart: isFileStart}
	defer func() {
		cancel()
		for _, abandoned := range current.active {
			<-abandoned.done
		}
	}()
	next, maxRowCount := new(batch), FirstBatchRowCount
	var readError error
	for row, err := range rows {
		if err != nil {
			readError = err
			break
		}
		next.rows, next.byteCount = append(next.rows, row), next.byteCount+len(row.Key)+len(row.Value)
		if len(next.rows) < maxRowCount && next.byteCount+rowOverheadBytes*len(next.rows) < loader.maxBatchBytes {
			continue
		}
		err = current.startBatch(ctx, next)
		if err != nil {
			return err
		}
		next, maxRowCount = &batch{rows: make([]client.Row, 0, len(next.rows))}, max(maxRowCount, 2*len(next.rows))
	}
	err := current.startBatch(ctx, next)
	for err == nil && len(current.active) > 0 {
		err = current.finishOldestBatch()
	}
	return cmp.Or(err, readError)
}

func (current *stream) startBatch(ctx context.Context, next *batch) (err error) {
	if len(next.rows) == 0 {
		return ctx.Err()
	}
	next.keyHashes, next.done = make([]uint64, len(next.rows)), make(chan struct{})
	for index, row := range next.rows {
		next.keyHashes[index] = xxhash.Sum64(row.Key)
	}
	slices.Sort(next.keyHashes)
	for err == nil && (len(current.active) == maxActiveBatchCount || slices.ContainsFunc(current.active, next.mayShareKey)) {
		err = current.finishOldestBatch()
	}
	if err == nil {
		err = current.waitForRate(ctx, next.byteCount)
	}
	if err != nil {
		return err
	}
	current.active = append(current.active, next)
	go func() {
		defer close(next.done)
		next.result, next.err = current.loadRows(ctx, next.rows, current.options)
	}()
	return nil
}

func (current *stream) finishOldestBatch() error {
	oldest := current.active[0]
	<-oldest.done
	current.active = slices.Delete(current.active, 0, 1)
	if oldest.err == nil {
		current.recordResult(oldest.rows, oldest.result, current.isFileStart)
	}
	return oldest.err
}
