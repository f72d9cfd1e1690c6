package backup

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	// maxCommandCount is the number of commands of one request that are being replicated.
	maxCommandCount = 3
	// changePageCount limits the memory of one request's changes, in units of Tuning.PageBytes, and thereby its duration.
	changePageCount = 128
)

// rowRestorer writes the rows of one part to the closed shards.
type rowRestorer struct {
	*task
	record *backuppb.RestoreRecord
	reader *repository.RowReader
	// heldPurges has the range deletes that a held part can have in its files.
	heldPurges purgeIndex
	// lastEnd ends the last command. The bounds come from restored keys, so that no purged key reaches a log.
	lastEnd []byte
	// usesTables permits table, which is nil between two tables.
	usesTables bool
	table      *restoredTable
	// activeCount is the number of commands in progress, and onResult resumes the task if it waits for one.
	activeCount int
	onResult    func(*pb.Error)
	err         error
}

// purgeIndex has the deletes of receipts by commit timestamp. Purges of different shards can have the same one.
type purgeIndex map[hlc.Timestamp][]tombstone.Tombstone

func (index purgeIndex) addReceipt(receipt *shardpb.Receipt, span keyspan.Span) {
	commit := hlc.Timestamp(receipt.CommitTimestamp)
	index[commit] = appendTombstones(index[commit], receipt, span)
}

// findID returns the request ID of the purge to which stored, a range delete of a file, belongs. It is zero without a receipt.
func (index purgeIndex) findID(stored tombstone.Tombstone) tombstone.RequestID {
	candidates := index[stored.Commit]
	if offset := slices.IndexFunc(candidates, func(next tombstone.Tombstone) bool { return next.Span.Overlaps(stored.Span) }); offset >= 0 {
		return candidates[offset].ID
	}
	return tombstone.RequestID{}
}

// visitPurges passes the cluster's receipts that overlap part to visit, unless they precede both its times and holdTimestamp.
// isApplied says that an earlier restore, which the part continues, has removed the rows of the receipt.
func (task *task) visitPurges(part *backuppb.RestorePart, holdTimestamp uint64, visit func(_ *shardpb.Receipt, isApplied bool)) error {
	after := min(part.Timestamp, cmp.Or(holdTimestamp, part.Timestamp))
	if len(part.Rollbacks) > 0 {
		after = min(after, part.Rollbacks[0].StartTimestamp)
	}
	return task.awaitCall(func(done func(*pb.Error)) {
		task.Purges.Receipts.VisitOverlappingParts(getPartSpan(part), hlc.Timestamp(after), func(receipt *shardpb.Receipt) {
			rollback := repository.FindRollback(part, receipt.CommitTimestamp)
			visit(receipt, rollback != nil && !isPurgeNamed(&pb.RestoreSource{UndonePurges: rollback.UndonePurges}, receipt))
		}, done)
	})
}

func (service *Service) getMaxChangeBytes() int {
	return min(changePageCount*service.Tuning.PageBytes, cmp.Or(int(service.Store.GetBudgets().RestoreBytes), math.MaxInt))
}

// openPart reads the purges from the cluster's receipts, which are the ledger's by now.
func (task *task) openPart(opened *repository.Repository, request *backuppb.WorkRequest, part *backuppb.RestorePart) (*rowRestorer, error) {
	restorer := &rowRestorer{task: task, record: request.Record, heldPurges: purgeIndex{}}
	query := repository.RowQuery{
		Part: part, HoldTimestamp: hlc.Timestamp(request.HoldTimestamp), MaxChangeBytes: task.getMaxChangeBytes(),
	}
	err := task.visitPurges(part, request.HoldTimestamp, func(receipt *shardpb.Receipt, isApplied bool) {
		if request.HoldTimestamp != 0 {
			restorer.heldPurges.addReceipt(receipt, getPartSpan(part))
		}
		if isApplied || receipt.CommitTimestamp > part.Timestamp && !isPurgeNamed(request.Record.Restore.Source, receipt) {
			query.Purges = appendTombstones(query.Purges, receipt, getPartSpan(part))
		}
	})
	if err != nil {
		return nil, err
	}
	return restorer, task.runBlocking(func() (err error) {
		restorer.reader, err = opened.OpenRows(query)
		return err
	})
}

// appendTombstones appends the deletes of receipt that overlap span.
func appendTombstones(tombstones []tombstone.Tombstone, receipt *shardpb.Receipt, span keyspan.Span) []tombstone.Tombstone {
	addSpan := func(deleted keyspan.Span, cutoff uint64) {
		if deleted.Overlaps(span) {
			tombstones = append(tombstones, tombstone.Tombstone{
				ID: shardpb.ConvertRequestID(receipt.Id), Span: deleted, RuleVersion: tombstone.CurrentRuleVersion,
				Cutoff: hlc.Timestamp(cutoff), Commit: hlc.Timestamp(receipt.CommitTimestamp),
			})
		}
	}
	for _, deleted := range receipt.Spans {
		addSpan(deleted.GetKeySpan(), receipt.Cutoff)
	}
	for _, key := range receipt.Keys {
		addSpan(keyspan.FromKey(key), receipt.CommitTimestamp-1)
	}
	return tombstones
}

// findFirstKey returns the shortest prefix of the part's first row that is not below the part. The request has no hold, because a
// shard's bound would outlive the erasure of a held, purged row.
func (task *task) findFirstKey(opened *repository.Repository, request *backuppb.WorkRequest) (key []byte, _ error) {
	restorer, err := task.openPart(opened, request, request.FindFirstKey)
	if err != nil {
		return nil, err
	}
	err = task.runBlocking(func() error {
		records, err := restorer.reader.ReadRecords(1)
		first, _ := rowblock.CutRecords(records, 1, 1)
		return cmp.Or(err, rowblock.VisitRecords(first, func(record *rowblock.Record) { key = bytes.Clone(record.Key) }))
	})
	length := min(len(key), 1)
	for length < len(key) && bytes.Compare(key[:length], request.FindFirstKey.Span.Start) < 0 {
		length++
	}
	return key[:length], err
}

// restoreRows returns once none of its commands is in progress.
func (task *task) restoreRows(opened *repository.Repository, request *backuppb.WorkRequest) (*backuppb.Run, error) {
	run, part := &backuppb.Run{}, request.RestoreRows
	for failureCount := 0; ; failureCount++ {
		restorer, err := task.openPart(opened, request, part)
		if err != nil {
			return nil, err
		}
		restorer.usesTables = request.HoldTimestamp == 0 && failureCount < maxTableFailureCount
		run.Span = &pb.Span{Start: request.RestoreRows.Span.Start, End: restorer.reader.Span.End}
		err = restorer.copyRows(run)
		restorer.closeTable(nil)
		if err == nil {
			restorer.copyHeldTombstones()
		}
		restorer.waitForCommands(0)
		if restorer.err != nil || !errors.Is(err, errTableFailed) {
			task.stats.RestoredBytes += run.RowBytes
			return run, cmp.Or(restorer.err, err)
		} else if restorer.lastEnd != nil {
			part = narrowPart(part, keyspan.Span{Start: restorer.lastEnd, End: part.Span.End})
		}
	}
}

// copyRows adds the sizes of the rows below restorer.lastEnd to run.
func (restorer *rowRestorer) copyRows(run *backuppb.Run) error {
	for isFirstPage := true; restorer.err == nil; isFirstPage = false {
		var records []byte
		err := restorer.runBlocking(func() (err error) {
			records, err = restorer.reader.ReadRecords(restorer.Tuning.PageBytes)
			return err
		})
		if err != nil {
			return err
		} else if len(records) == 0 {
			return restorer.finishTable(run)
		}
		restorer.usesTables = restorer.usesTables && (!isFirstPage || len(records) >= restorer.Tuning.PageBytes)
		if records, err = restorer.addToTables(records, run); err != nil {
			return err
		} else if len(records) == 0 {
			continue
		}
		var commands []*shardpb.Restore
		_ = restorer.runBlocking(func() error {
			commands = restorer.makeCommands(records, run)
			return nil
		})
		for _, command := range commands {
			restorer.sendCommand(command)
		}
	}
	return nil
}

func (restorer *rowRestorer) copyHeldTombstones() {
	reader := restorer.reader
	getBytes := func(next tombstone.Tombstone) int { return len(next.Span.Start) + len(next.Span.End) + 64 }
	for batch := range divideBatches(reader.ListHeldTombstones(), getBytes, restorer.Tuning.PageBytes) {
		for index, next := range batch {
			batch[index].ID = cmp.Or(next.ID, restorer.heldPurges.findID(next))
		}
		command := restorer.newCommand(reader.Span)
		command.Tombstones = tombstone.AppendEncoded(nil, batch)
		restorer.sendCommand(command)
	}
}

func (restorer *rowRestorer) newCommand(span keyspan.Span) *shardpb.Restore {
	command := newAddCommand(restorer.record, span)
	if held := restorer.reader.HoldTimestamp; held != 0 {
		command.Timestamp, command.IsHeld = uint64(held), true
	}
	return command
}

// makeCommands also adds the sizes of records, which are well formed, to run.
func (restorer *rowRestorer) makeCommands(records []byte, run *backuppb.Run) (commands []*shardpb.Restore) {
	for len(records) > 0 {
		var block, lastKey []byte
		start := restorer.lastEnd
		block, records = rowblock.CutRecords(records, 2*restorer.Tuning.PageBytes, math.MaxInt)
		_ = rowblock.VisitRecords(block, func(record *rowblock.Record) {
			if lastKey == nil && (start == nil || bytes.Compare(record.Key, start) < 0) {
				start = record.Key
			}
			lastKey = record.Key
			countRecord(run, record)
		})
		restorer.lastEnd = keyspan.GetSuccessor(lastKey)
		command := restorer.newCommand(keyspan.Span{Start: start, End: restorer.lastEnd})
		command.Records, commands = block, append(commands, command)
	}
	return commands
}

func (restorer *rowRestorer) sendCommand(command *shardpb.Restore) {
	restorer.waitForCommands(maxCommandCount - 1)
	if restorer.err != nil {
		return
	}
	restorer.activeCount++
	restorer.Coordinator.LogRestore(command, func(_ hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			restorer.err = failure
		}
		resume := restorer.onResult
		restorer.activeCount, restorer.onResult = restorer.activeCount-1, nil
		if resume != nil {
			resume(nil)
		}
	})
}

func (restorer *rowRestorer) waitForCommands(maxCount int) {
	for restorer.activeCount > maxCount {
		_ = restorer.awaitCall(func(done func(*pb.Error)) { restorer.onResult = done })
	}
}
