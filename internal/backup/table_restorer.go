package backup

import (
	"bytes"
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/store/staging"
)

// A restore builds each table once, on a node with a replica of its shard. The other replicas get the file, and the log only names it.
// Held history, small parts and shards that lack a replica pass through the log instead. See journal/restored-tables.md.

// maxTableFailureCount is the number of failed tables after which a request logs its other rows.
const maxTableFailureCount = 2

// errTableFailed marks the loss of a table's rows, which the request then reads again.
var errTableFailed = errors.New("a table was not adopted")

// restoredTable is the table that a rowRestorer is building.
type restoredTable struct {
	*staging.Outgoing
	// span ends after the last row, and counts has the sizes of the rows.
	span          keyspan.Span
	counts        backuppb.Run
	highestOrigin hlc.Timestamp
}

// beginTable sets restorer.table if one can take the first of records.
func (restorer *rowRestorer) beginTable(records []byte) {
	var start []byte
	first, _ := rowblock.CutRecords(records, 1, 1)
	_ = rowblock.VisitRecords(first, func(record *rowblock.Record) { start = bytes.Clone(record.Key) })
	local := restorer.Store.FindReplicaByKey(start, false)
	if local == nil {
		return
	}
	// Adjacent spans keep the shard's list of them short.
	if state := local.GetState(); restorer.lastEnd != nil && state.Descriptor.GetKeySpan().ContainsKey(restorer.lastEnd) {
		if span := state.FindUnrestoredSpan(restorer.lastEnd); span != nil && span.ContainsKey(start) {
			start = restorer.lastEnd
		}
	}
	if outgoing := restorer.Store.Staging.BeginTable(local, restorer.record.Id, start); outgoing != nil {
		restorer.table = &restoredTable{Outgoing: outgoing, span: keyspan.Span{Start: start}}
	}
}

// addRecords blocks. It returns the records, which are well formed, from the first that the table cannot take.
// A row is stored at its origin, as a compaction would store it once the shard has opened.
func (table *restoredTable) addRecords(records []byte) (remaining []byte, err error) {
	addedCount, isAdded := 0, true
	var lastKey []byte
	_ = rowblock.VisitRecords(records, func(record *rowblock.Record) {
		if !isAdded || err != nil {
			return
		}
		if isAdded, err = table.AddRow(record.Key, record.Value, record.Origin); isAdded {
			addedCount, lastKey, table.highestOrigin = addedCount+1, record.Key, max(table.highestOrigin, record.Origin)
			countRecord(&table.counts, record)
		}
	})
	if addedCount > 0 {
		table.span.End = keyspan.GetSuccessor(lastKey)
	}
	if !isAdded {
		_, remaining = rowblock.CutRecords(records, len(records), addedCount)
	}
	return remaining, err
}

// addToTables passes records to the current table and its successors. It returns those that must be logged.
func (restorer *rowRestorer) addToTables(records []byte, run *backuppb.Run) (remaining []byte, _ error) {
	for len(records) > 0 {
		if restorer.table == nil && restorer.usesTables {
			restorer.beginTable(records)
		}
		if restorer.table == nil {
			break
		}
		var writeError error
		_ = restorer.runBlocking(func() error {
			records, writeError = restorer.table.addRecords(records)
			return nil
		})
		if writeError != nil {
			restorer.closeTable(writeError)
			return nil, errTableFailed
		} else if len(records) > 0 {
			if err := restorer.finishTable(run); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}

// finishTable stages the current table, if any, on all replicas, and logs its adoption.
func (restorer *rowRestorer) finishTable(run *backuppb.Run) (err error) {
	table := restorer.table
	if table == nil {
		return nil
	}
	_ = restorer.runBlocking(func() error {
		err = table.FinishRows()
		return nil
	})
	if err == nil {
		err = restorer.awaitCall(func(done func(*pb.Error)) { table.Send(table.span, func(err error) { done(convertError(err)) }) })
	}
	if err == nil {
		command := restorer.newCommand(table.span)
		command.Table, command.AfterTimestamp = table.GetReference(), max(command.AfterTimestamp, uint64(table.highestOrigin))
		err = restorer.awaitCall(func(done func(*pb.Error)) {
			restorer.Coordinator.LogRestore(command, func(_ hlc.Timestamp, failure *pb.Error) { done(failure) })
		})
	}
	if restorer.closeTable(err); err != nil {
		return errTableFailed
	}
	restorer.lastEnd, run.RowCount, run.RowBytes = table.span.End, run.RowCount+table.counts.RowCount, run.RowBytes+table.counts.RowBytes
	restorer.stats.RestoredTableCount++
	return nil
}

// closeTable ends the current table, if any. cause is nil unless it has failed.
func (restorer *rowRestorer) closeTable(cause error) {
	if restorer.table != nil {
		restorer.table.Close(cause)
		restorer.table = nil
	}
	if cause != nil {
		restorer.Logger.Info("a restore repeats the rows of a table", "error", cause)
	}
}
