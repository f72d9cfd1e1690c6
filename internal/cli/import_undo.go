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
	// restored is the put that has restored the overwritten value. Its timestamp is zero if there is none.
	restored journalRow
	// skippedVersions are the import's own versions below the undone one, which are undone with it.
	skippedVersions []versionKey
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
	for chunkIndex, chunk := range load.journal.chunks {
		rows, rowIndexes, err := load.journal.findOverlappedRows(chunk, purges)
		if err == nil {
			err = load.undoWrites(ctx, rows)
		}
		if err != nil {
			return err
		}
		load.journal.chunks[chunkIndex].markUndone(rowIndexes)
	}
	load.purges.concurrentPurges = nil
	if load.undoneKey != nil {
		return load.purges.makeAmbiguityError(client.Row{Key: load.undoneKey})
	}
	return nil
}

// undoWrites journals the puts that restore a row, because they can overlap another purge in turn.
func (load *importer) undoWrites(ctx context.Context, rows []journalRow) (failure error) {
	ctx, cancel := load.newJournaledContext(ctx)
	defer cancel()
	results := make([]undoResult, len(rows))
	waitForResults := startCalls(rows, func(index int, done func(error)) {
		go func() { done(load.undoWrite(ctx, rows[index], &results[index])) }()
	})
	var restored []journalRow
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
		if result.restored.Timestamp != 0 {
			restored = append(restored, result.restored)
			load.replacedVersions[version], load.restoredVersions[versionKey{version.key, result.restored.Timestamp}] = true, true
		}
		for _, undone := range append(result.skippedVersions, version) {
			load.countUndoneVersion(undone)
		}
		if result.restoreError != nil && load.restoreError == nil {
			load.restoreError = fmt.Errorf("a purge ran during the import, whose rows are removed again, but values that --overwrite had replaced "+
				"may be lost, first that of %.80s: %w", load.app.formatData(row.Key), result.restoreError)
		}
		if load.purges.exportTimestamp == 0 && row.sourceTimestamp == 0 && !load.flags.skipsPurged && load.undoneKey == nil {
			load.undoneKey = row.Key
		}
	}
	return cmp.Or(failure, load.journal.appendRows(restored))
}

// countUndoneVersion counts an imported row as purged, once. The counts omit a failed chunk, and a restored row.
func (load *importer) countUndoneVersion(version versionKey) {
	if load.failure == nil && !load.restoredVersions[version] && !load.countedVersions[version] {
		load.counts.ImportedCount--
		load.counts.PurgedCount++
	}
	if load.replacedVersions[version] {
		load.countedVersions[version] = true
	}
}

// undoWrite replaces the version row by the live one that it overwrote, and otherwise deletes it.
// It fails with ErrPreconditionFailed if row is not the key's latest version.
func (load *importer) undoWrite(ctx context.Context, row journalRow, result *undoResult) error {
	if load.flags.overwritesRows {
		switch err := load.restoreRow(ctx, row, result); {
		case result.restored.Timestamp != 0:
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
	batch.SetSourceTimestamp(row.Timestamp) // A later run must not take this for an application's delete.
	_, err := load.cluster.Write(ctx, &batch)
	return err
}

// restoreRow writes the version that row overwrote again, unless there was none or a purge covers it.
// Another import's version counts as live, because that import may have finished.
func (load *importer) restoreRow(ctx context.Context, row journalRow, result *undoResult) error {
	previous := client.Row{Timestamp: row.Timestamp}
	for {
		read, err := load.cluster.Get(ctx, row.Key, client.ReadOptions{Timestamp: previous.Timestamp - 1})
		if err != nil || !read.Found {
			return err
		}
		previous = read.Row
		version := versionKey{string(row.Key), previous.Timestamp}
		if !load.replacedVersions[version] {
			break
		}
		result.skippedVersions = append(result.skippedVersions, version)
	}
	if load.purges.receipts.index.IsCoveredAfter(row.Key, previous.Timestamp, previous.Timestamp) {
		return nil
	}
	var batch client.Batch
	batch.Put(row.Key, previous.Value)
	batch.RequireTimestamp(row.Key, row.Timestamp)
	batch.RequireNotPurged(row.Key, previous.Timestamp, previous.Timestamp)
	written, err := load.cluster.Write(ctx, &batch)
	result.restored = journalRow{row.Key, written.CommitTimestamp, previous.Timestamp}
	return err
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
