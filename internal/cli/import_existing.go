package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
)

// isExistingRow reports whether result is the refusal of a row whose key exists and is to be left as it is.
func (load *importer) isExistingRow(result error) bool {
	failure, _ := errors.AsType[*client.Error](result)
	return !load.flags.overwritesRows && errors.Is(result, client.ErrPreconditionFailed) && failure.Timestamp != 0
}

// countExistingRows counts rows whose keys existed at their writes. It returns those whose keys are now absent, which need another write.
func (load *importer) countExistingRows(rows []client.Row, counts *importCounts) (removedRows []client.Row, _ error) {
	exists, err := load.findExistingRows(rows)
	if errors.Is(err, client.ErrPermissionDenied) { // An import needs no read permission.
		counts.ExistingCount += uint64(len(rows))
		return nil, nil
	}
	for index, row := range rows {
		if exists[index] {
			counts.ExistingCount++
		} else {
			removedRows = append(removedRows, row)
		}
	}
	return removedRows, err
}

// findExistingRows reports for each row whether its key exists and is to be left as it is. It journals those that an import has written.
func (load *importer) findExistingRows(rows []client.Row) ([]bool, error) {
	exists := make([]bool, len(rows))
	if load.flags.overwritesRows {
		return exists, nil
	}
	versions := make([]client.GetResult, len(rows))
	waitForResults := startCalls(rows, func(index int, done func(error)) {
		load.cluster.GetAsync(load.ctx, rows[index].Key, client.ReadOptions{}, func(result client.GetResult, err error) {
			result.Row.Value = nil
			if exists[index], versions[index] = result.Found, result; !isUndoSource(result.SourceTimestamp) {
				done(err)
				return
			}
			go func() { done(load.seekCopiedVersion(rows[index].Key, &versions[index])) }()
		})
	})
	if err := cmp.Or(waitForResults()...); err != nil || load.flags.restoresPurged {
		return exists, err
	}
	var imported []journalRow
	for index, version := range versions {
		if minCutoff, _, isUndoable := parseUndoableSource(version.SourceTimestamp); isUndoable {
			imported = append(imported, journalRow{rows[index].Key, version.Row.Timestamp, minCutoff})
		}
	}
	if len(imported) > 0 && load.existingJournal == nil {
		journal, err := load.app.createImportJournal()
		if err != nil {
			return exists, err
		}
		load.existingJournal = journal
	}
	return exists, load.existingJournal.appendRows(imported, false)
}

// seekCopiedVersion replaces version, which is the put of an undo, by the version that it has copied, unless that has left the history.
func (load *importer) seekCopiedVersion(key []byte, version *client.GetResult) error {
	cursor := versionCursor{version: *version, undoneTimestamps: []client.Timestamp{0}}
	_, err := load.seekCurrentVersion(load.ctx, &cursor, journalRow{Key: key}, true)
	if *version, version.Row.Value = cursor.version, nil; isUndoRefused(err) {
		return nil
	}
	return err
}

// findUndoableRows returns an error if another import has written an existing row after the cutoff of a purge that makes it undo the row.
// Nothing says whether that import is still running.
func (load *importer) findUndoableRows(ctx context.Context) error {
	journal := load.existingJournal
	if journal == nil {
		return nil
	}
	filter := purgeFilter{app: load.app, purges: load.purges.purges, span: load.purges.span, exportTimestamp: hlc.MaxTimestamp, knownPurgeIDs: map[string]bool{}}
	for _, chunk := range journal.chunks {
		filter.exportTimestamp = min(filter.exportTimestamp, chunk.minSourceTimestamp)
	}
	if err := filter.listReceipts(ctx); err != nil {
		return fmt.Errorf("the existing rows are not checked against the purges, so run this import again, without --skip-rows: %w", err)
	}
	var undoable keySample
	for _, chunk := range journal.chunks {
		rows, _, err := journal.findOverlappedRows(chunk, filter.concurrentPurges)
		if err != nil {
			return err
		}
		for _, row := range rows {
			undoable.addKey(row.Key)
		}
	}
	if undoable.keyCount == 0 {
		return nil
	}
	return fmt.Errorf("another import wrote %s after the cutoff of a purge, and may still remove them; once it has ended, run this import again, "+
		"without --skip-rows; if this error repeats, the purge has kept those rows, and --overwrite replaces them", undoable.formatKeys(load.app))
}

// keySample counts keys, and keeps the first few for an error message.
type keySample struct {
	keyCount  uint64
	firstKeys [][]byte
}

func (sample *keySample) addKey(key []byte) {
	const maxKeyCount = 5
	if sample.keyCount++; len(sample.firstKeys) < maxKeyCount {
		sample.firstKeys = append(sample.firstKeys, key)
	}
}

func (sample *keySample) formatKeys(app *app) string {
	var texts []string
	for _, key := range sample.firstKeys {
		texts = append(texts, fmt.Sprintf("%.80s", app.formatData(key)))
	}
	if sample.keyCount > uint64(len(texts)) {
		texts = append(texts, "...")
	}
	return fmt.Sprintf("%s (%s)", formatCount(sample.keyCount, "row"), strings.Join(texts, ", "))
}
