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

// undoOverlappedRows undoes the import's writes between the cutoff and the commit of a newly listed purge.
// The shard could not know of that purge yet, and the rule lets such rows survive it.
func (load *importer) undoOverlappedRows(ctx context.Context) error {
	purges := load.purges.concurrentPurges
	if len(purges) == 0 {
		return nil
	}
	// replaced holds the import's versions that a later write has replaced, perhaps another of the import.
	replaced := map[versionKey]bool{}
	for _, chunk := range load.journal.chunks {
		rows, err := load.journal.findOverlappedRows(chunk, purges)
		if err != nil {
			return err
		}
		waitForResults := startCalls(rows, func(index int, done func(error)) {
			go func() { done(load.undoWrite(ctx, rows[index], replaced)) }()
		})
		for index, err := range waitForResults() {
			row := rows[index]
			if errors.Is(err, client.ErrPreconditionFailed) {
				replaced[versionKey{string(row.Key), row.Timestamp}] = true
				continue
			} else if err != nil {
				return fmt.Errorf("remove the purged row %.80s: %w", load.app.formatData(row.Key), err)
			}
			if load.failure == nil { // The counts omit a failed chunk.
				load.counts.ImportedCount--
				load.counts.PurgedCount++
			}
			if load.purges.exportTimestamp == 0 && !load.flags.skipsPurged && load.undoneKey == nil {
				load.undoneKey = row.Key
			}
		}
	}
	load.purges.concurrentPurges = nil
	if load.undoneKey != nil {
		return load.purges.makeAmbiguityError(client.Row{Key: load.undoneKey})
	}
	return nil
}

// undoWrite deletes the version row, or restores the one that it overwrote if no purge covers that.
// It fails with ErrPreconditionFailed if row is not the key's latest version.
func (load *importer) undoWrite(ctx context.Context, row client.Row, replaced map[versionKey]bool) error {
	var batch client.Batch
	for timestamp := row.Timestamp; load.flags.overwritesRows; {
		previous, err := load.cluster.Get(ctx, row.Key, client.ReadOptions{Timestamp: timestamp - 1})
		if err != nil {
			return err
		} else if !previous.Found {
			break
		}
		if timestamp = previous.Row.Timestamp; replaced[versionKey{string(row.Key), timestamp}] {
			continue
		}
		batch.Put(row.Key, previous.Row.Value)
		batch.RequireTimestamp(row.Key, row.Timestamp)
		batch.RequireNotPurged(row.Key, timestamp, timestamp)
		if _, err := load.cluster.Write(ctx, &batch); !errors.Is(err, client.ErrPreconditionFailed) {
			return err
		}
		break
	}
	batch.Reset()
	batch.Delete(row.Key)
	batch.RequireTimestamp(row.Key, row.Timestamp)
	_, err := load.cluster.Write(ctx, &batch)
	return err
}

// checkImportedRows applies the last purges to the imported rows. No later run could do that, so it waits
// through an outage unless ctx has ended. It reports whether it has finished.
func (load *importer) checkImportedRows(ctx context.Context) (isFinished bool) {
	for {
		detached := context.WithoutCancel(ctx)
		err := load.purges.listReceipts(detached)
		if err == nil {
			err = load.undoOverlappedRows(detached)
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
