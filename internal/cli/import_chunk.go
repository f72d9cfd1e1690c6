package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wilvane/tidemark/client"
)

// A chunk of rows is written concurrently, while the next is read.
const (
	maxChunkRowCount = 4096
	maxChunkBytes    = 8 << 20
)

// journaledWriteTimeout is the time for which the cluster answers a retry with its first result, less a margin.
const journaledWriteTimeout = 9 * time.Minute

// newJournaledContext returns the context of a write whose outcome the journal needs. An interrupt does not end it.
func (load *importer) newJournaledContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), max(load.app.timeout, journaledWriteTimeout))
}

func (load *importer) addRow(row client.Row) {
	if load.rowCount++; load.rowCount <= load.flags.skipCount {
		load.counts.SkippedCount++
		return
	}
	// A repeated key starts a new chunk, so that its rows are written in the file's order.
	if len(load.chunk) == maxChunkRowCount || load.chunkBytes >= maxChunkBytes || load.chunkKeys[string(row.Key)] {
		load.sendChunk()
	}
	load.chunk, load.chunkKeys[string(row.Key)] = append(load.chunk, row), true
	load.chunkBytes += len(row.Key) + len(row.Value)
}

// startCalls starts one call for each row, and returns a function that waits for their results.
func startCalls[Row any](rows []Row, start func(index int, done func(error))) (waitForResults func() []error) {
	results := make([]error, len(rows))
	var group sync.WaitGroup
	group.Add(len(rows))
	for index := range rows {
		start(index, func(err error) {
			results[index] = err
			group.Done()
		})
	}
	return func() []error {
		group.Wait()
		return results
	}
}

// sendChunk waits for the chunk in flight, and then starts to write the rows that were read since.
func (load *importer) sendChunk() {
	load.finishChunk()
	if load.failure = cmp.Or(load.failure, load.ctx.Err()); load.failure != nil || len(load.chunk) == 0 {
		return
	}
	var counts importCounts
	rows := load.chunk
	load.chunk, load.chunkBytes = nil, 0
	clear(load.chunkKeys)
	if !load.flags.restoresPurged {
		if load.purges.areReceiptsDue() {
			if load.failure = load.refreshReceipts(load.ctx); load.failure != nil {
				return
			}
		}
		if rows, load.failure = load.removePurgedRows(rows, &counts); load.failure != nil {
			return
		}
	}
	waitForWrites := load.startWrites(rows, &counts)
	load.waitForChunk = func() (importCounts, error) {
		uncheckedRows, err := waitForWrites()
		for err == nil && len(uncheckedRows) > 0 {
			if uncheckedRows, err = load.recheckRows(uncheckedRows, &counts); err == nil {
				uncheckedRows, err = load.startWrites(uncheckedRows, &counts)()
			}
		}
		return counts, err
	}
}

// recheckRows is removePurgedRows with a new listing, which covers the purges that have left the history since the last.
func (load *importer) recheckRows(rows []client.Row, counts *importCounts) ([]client.Row, error) {
	routes, err := load.app.getRoutesAndTime(load.ctx, load.cluster)
	if err != nil {
		return nil, err
	}
	if err := load.purges.listReceipts(load.ctx); err != nil {
		return nil, fmt.Errorf("list the purges since the export: %w", err)
	}
	if err := load.purges.checkExpiry(); err != nil {
		return nil, err
	}
	load.purges.checkedThrough = max(load.purges.checkedThrough, client.Timestamp(routes.ClockTimestamp))
	return load.removePurgedRows(rows, counts)
}

// startWrites starts to write rows. The returned function adds their results to counts, except those of uncheckedRows: the
// shards have refused these, because the history begins after purgeFilter.checkedThrough, or for a row that is now absent.
func (load *importer) startWrites(rows []client.Row, counts *importCounts) (waitForWrites func() (uncheckedRows []client.Row, _ error)) {
	checkedThrough := load.purges.checkedThrough
	ctx, cancel := load.ctx, context.CancelFunc(func() {})
	if !load.flags.restoresPurged {
		ctx, cancel = load.newJournaledContext(ctx)
	}
	var batch client.Batch
	commitTimestamps := make([]client.Timestamp, len(rows))
	waitForResults := startCalls(rows, func(index int, done func(error)) {
		row := rows[index]
		batch.Reset()
		if batch.Put(row.Key, row.Value); !load.flags.overwritesRows {
			batch.RequireAbsent(row.Key)
		}
		if !load.flags.restoresPurged {
			batch.RequireNotPurged(row.Key, load.purges.getComparableTimestamp(row), load.purges.exportTimestamp)
			batch.RequireNotUndone()
			batch.SetCheckedThrough(checkedThrough)
			batch.SetSourceTimestamp(makeUndoableSource(load.purges.getMinUndoCutoff(), load.flags.overwritesRows))
			if !load.flags.restoresDeleted {
				// A row of this cluster's export existed here, so its absence needs an explanation.
				batch.RequireNotDeleted(load.header != nil && load.header.ClusterID == load.clusterID)
			}
		}
		load.cluster.WriteAsync(ctx, &batch, func(result client.WriteResult, err error) {
			commitTimestamps[index] = result.CommitTimestamp
			done(err)
		})
	})
	return func() (uncheckedRows []client.Row, failure error) {
		defer cancel()
		var written []journalRow
		var sealed, existing []client.Row
		for index, result := range waitForResults() {
			if errors.Is(result, client.ErrOutcomeUnknown) && !load.flags.restoresPurged {
				load.hasUnknownWrites = true
			}
			if errors.Is(result, client.ErrSealed) {
				sealed = append(sealed, rows[index])
				continue
			} else if threshold := getGCThreshold(result); checkedThrough != 0 && threshold > checkedThrough {
				// The threshold is a lower bound for the next listing, also if the clock of the node that is asked is behind.
				uncheckedRows, load.purges.checkedThrough = append(uncheckedRows, rows[index]), max(load.purges.checkedThrough, threshold)
				continue
			} else if load.isExistingRow(result) && !load.flags.restoresPurged {
				existing = append(existing, rows[index])
				continue
			} else if result == nil {
				written = append(written, journalRow{rows[index].Key, commitTimestamps[index], load.purges.getComparableTimestamp(rows[index])})
			}
			failure = cmp.Or(failure, load.countResult(rows[index], result, counts))
		}
		if !load.flags.restoresPurged {
			failure = cmp.Or(failure, load.journal.appendRows(written, false))
		}
		if failure != nil {
			return nil, failure
		}
		removedRows, err := load.countExistingRows(existing, counts)
		return append(uncheckedRows, removedRows...), cmp.Or(err, load.countSealedRows(sealed, counts))
	}
}

// getGCThreshold returns the threshold of an ErrBelowGCThreshold, and zero for any other result.
func getGCThreshold(result error) client.Timestamp {
	if failure, isFound := errors.AsType[*client.Error](result); isFound && errors.Is(result, client.ErrBelowGCThreshold) {
		return failure.Timestamp
	}
	return 0
}

// countSealedRows counts rows that a seal has refused before their precondition was evaluated.
func (load *importer) countSealedRows(rows []client.Row, counts *importCounts) error {
	exists, err := load.findExistingRows(rows)
	for index, row := range rows {
		if exists[index] {
			counts.ExistingCount++
		} else if counts.sealedCount++; load.sealedKey == nil {
			load.sealedKey = row.Key
		}
	}
	return err
}

// refreshReceipts lists the receipts, and applies the new ones to the imported rows. No chunk is in flight.
func (load *importer) refreshReceipts(ctx context.Context) error {
	if err := load.purges.listReceipts(ctx); err != nil {
		return fmt.Errorf("list the purges since the export: %w", err)
	}
	return cmp.Or(load.undoOverlappedRows(ctx), load.purges.checkExpiry())
}

// removePurgedRows returns the rows that no receipt excludes, and counts the others.
func (load *importer) removePurgedRows(rows []client.Row, counts *importCounts) ([]client.Row, error) {
	byVerdict := map[purgeVerdict][]client.Row{}
	for _, row := range rows {
		verdict := load.purges.classifyRow(row)
		byVerdict[verdict] = append(byVerdict[verdict], row)
	}
	counts.PurgedCount += uint64(len(byVerdict[purged]))
	ambiguous := byVerdict[possiblyPurged]
	if load.flags.skipsPurged {
		counts.PurgedCount += uint64(len(ambiguous))
		return byVerdict[notPurged], nil
	}
	// A row that exists and is not overwritten needs no decision.
	counts.ExistingCount += uint64(len(ambiguous))
	exists, err := load.findExistingRows(ambiguous)
	if index := slices.Index(exists, false); err == nil && index >= 0 {
		err = load.purges.makeAmbiguityError(ambiguous[index])
	}
	return byVerdict[notPurged], err
}

// countResult counts the result of a row's write, or returns the error that ends the import.
func (load *importer) countResult(row client.Row, result error, counts *importCounts) error {
	switch {
	case result == nil:
		counts.ImportedCount++
	case errors.Is(result, client.ErrBelowGCThreshold) && load.flags.skipsPurged:
		counts.PurgedCount++
	case errors.Is(result, client.ErrBelowGCThreshold):
		return newInputError("the key %.80s is absent, and the export is older than the history, so a point delete may have removed it; "+
			"pass --restore-deleted to load such rows, or --skip-purged to leave them out", load.app.formatData(row.Key))
	case !errors.Is(result, client.ErrPreconditionFailed):
		return result
	case load.isExistingRow(result):
		counts.ExistingCount++
	case load.flags.skipsPurged || load.purges.getComparableTimestamp(row) != 0:
		counts.PurgedCount++
	case load.flags.restoresDeleted:
		return load.purges.makeAmbiguityError(row)
	default:
		return fmt.Errorf("a point delete has removed the key %.80s, in which case --restore-deleted loads it, or %w",
			load.app.formatData(row.Key), load.purges.makeAmbiguityError(row))
	}
	return nil
}

func (load *importer) finishChunk() {
	if load.waitForChunk == nil {
		return
	}
	counts, err := load.waitForChunk()
	load.waitForChunk, load.failure = nil, cmp.Or(load.failure, err)
	if err != nil {
		return
	}
	load.countBeforeSeal = load.getDoneCount()
	load.counts.ImportedCount += counts.ImportedCount
	load.counts.ExistingCount += counts.ExistingCount
	load.counts.PurgedCount += counts.PurgedCount
	load.counts.sealedCount += counts.sealedCount
	if time.Since(load.printTime) >= progressInterval {
		load.printTime = time.Now()
		if sealedCount := load.counts.sealedCount; sealedCount > 0 {
			load.app.printProgress("The first %d rows are done. In all, %d are imported, and seals have refused %d.",
				load.getDoneCount(), load.counts.ImportedCount, sealedCount)
		} else {
			load.app.printProgress("The first %d rows are done, %d of them imported.", load.getDoneCount(), load.counts.ImportedCount)
		}
	}
}
