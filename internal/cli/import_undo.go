package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wilvane/tidemark/client"
)

// versionKey identifies a version.
type versionKey struct {
	key       string
	timestamp client.Timestamp
}

// undoResult is what undoWrite has left in place of an imported version.
type undoResult struct {
	// restoredTimestamp is that of the put that has restored the overwritten value, or zero.
	restoredTimestamp client.Timestamp
	// restoreError is why an overwritten row that may be live could not be restored.
	restoreError error
}

// undoOverlappedRows undoes the import's writes between the cutoff and the commit of a newly listed purge.
// The shard could not know of that purge yet, and the rule lets such rows survive it.
func (load *importer) undoOverlappedRows(ctx context.Context) error {
	purges := load.purges.concurrentPurges
	if len(purges) == 0 {
		return nil
	}
	for _, chunk := range load.journal.chunks {
		rows, err := load.journal.findOverlappedRows(chunk, purges)
		if err == nil {
			err = load.undoWrites(ctx, rows)
		}
		if err != nil {
			return err
		}
	}
	load.purges.concurrentPurges = nil
	if load.undoneKey != nil {
		return load.purges.makeAmbiguityError(client.Row{Key: load.undoneKey})
	}
	return nil
}

// undoWrites journals the puts that restore a row, because they can overlap another purge in turn.
func (load *importer) undoWrites(ctx context.Context, rows []client.Row) (failure error) {
	ctx, cancel := load.newJournaledContext(ctx)
	defer cancel()
	results := make([]undoResult, len(rows))
	waitForResults := startCalls(rows, func(index int, done func(error)) {
		go func() { done(load.undoWrite(ctx, rows[index], &results[index])) }()
	})
	var restored []client.Row
	for index, err := range waitForResults() {
		row, result := rows[index], results[index]
		version := versionKey{string(row.Key), row.Timestamp}
		if errors.Is(err, client.ErrPreconditionFailed) {
			load.replacedVersions[version] = true
			continue
		} else if err != nil {
			load.hasUnknownWrites = load.hasUnknownWrites || errors.Is(err, client.ErrOutcomeUnknown)
			failure = cmp.Or(failure, fmt.Errorf("remove the purged row %.80s: %w", load.app.formatData(row.Key), err))
			continue
		}
		// The counts omit a failed chunk, and a restored row.
		if load.failure == nil && !load.restoredVersions[version] {
			load.counts.ImportedCount--
			load.counts.PurgedCount++
		}
		if result.restoredTimestamp != 0 {
			restored = append(restored, client.Row{Key: row.Key, Timestamp: result.restoredTimestamp})
			load.replacedVersions[version], load.restoredVersions[versionKey{version.key, result.restoredTimestamp}] = true, true
		}
		if result.restoreError != nil && load.restoreError == nil {
			load.restoreError = fmt.Errorf("a purge ran during the import, whose rows are removed again, but values that --overwrite had replaced "+
				"may be lost, first that of %.80s: %w", load.app.formatData(row.Key), result.restoreError)
		}
		if load.purges.exportTimestamp == 0 && !load.flags.skipsPurged && load.undoneKey == nil {
			load.undoneKey = row.Key
		}
	}
	return cmp.Or(failure, load.journal.appendRows(restored))
}

// undoWrite replaces the version row by the live one that it overwrote, and otherwise deletes it.
// It fails with ErrPreconditionFailed if row is not the key's latest version.
func (load *importer) undoWrite(ctx context.Context, row client.Row, result *undoResult) error {
	if load.flags.overwritesRows {
		var err error
		switch result.restoredTimestamp, err = load.restoreRow(ctx, row); {
		case result.restoredTimestamp != 0:
			return nil
		case errors.Is(err, client.ErrSealed), errors.Is(err, client.ErrBelowGCThreshold), errors.Is(err, client.ErrPermissionDenied):
			result.restoreError = err
		case err != nil && !errors.Is(err, client.ErrPreconditionFailed):
			return err
		}
	}
	var batch client.Batch
	batch.Delete(row.Key)
	batch.RequireTimestamp(row.Key, row.Timestamp)
	_, err := load.cluster.Write(ctx, &batch)
	return err
}

// restoreRow writes the version that row overwrote again, and returns the new timestamp. That is zero if
// there was none, or a purge covers it.
func (load *importer) restoreRow(ctx context.Context, row client.Row) (client.Timestamp, error) {
	previous := row
	for isOwn := true; isOwn; isOwn = load.replacedVersions[versionKey{string(row.Key), previous.Timestamp}] {
		result, err := load.cluster.Get(ctx, row.Key, client.ReadOptions{Timestamp: previous.Timestamp - 1})
		if err != nil || !result.Found {
			return 0, err
		}
		previous = result.Row
	}
	if load.purges.receipts.index.IsCoveredAfter(row.Key, previous.Timestamp, previous.Timestamp) {
		return 0, nil
	}
	var batch client.Batch
	batch.Put(row.Key, previous.Value)
	batch.RequireTimestamp(row.Key, row.Timestamp)
	batch.RequireNotPurged(row.Key, previous.Timestamp, previous.Timestamp)
	written, err := load.cluster.Write(ctx, &batch)
	return written.CommitTimestamp, err
}

// checkImportedRows applies the last purges to the imported rows. No later run could do that, so it waits
// through an outage unless ctx has ended. It reports whether it has finished.
func (load *importer) checkImportedRows(ctx context.Context) (isFinished bool) {
	for {
		detached := context.WithoutCancel(ctx)
		err := load.purges.listReceipts(detached)
		if err == nil {
			restoredCount := len(load.restoredVersions)
			if err = load.undoOverlappedRows(detached); len(load.restoredVersions) > restoredCount {
				continue
			}
			if len(load.purges.concurrentPurges) == 0 {
				load.failure = cmp.Or(load.failure, err, load.purges.checkExpiry())
				return true
			}
		}
		if code := getExitCode(err); ctx.Err() != nil || code != exitUnavailable && code != exitOutcomeUnknown {
			load.failure = cmp.Or(load.failure, err)
			return false
		}
		load.app.printProgress("Waiting to check the imported rows against the latest purges: %s", describeError(err))
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}
